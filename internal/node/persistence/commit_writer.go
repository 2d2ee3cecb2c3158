package persistence

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/storage/overflowlog"
)

const (
	// maxUnsyncedCount bounds the batches that a node prepares beyond its last sync, and those that it withholds.
	maxUnsyncedCount = 512
	// maxQueuedCommitCount bounds the certificates that wait for the disk, besides the latest protocol.MaxSealLag. Back-fill
	// repairs the gap that a dropped one leaves. It exceeds the overflow log's capacity, so that overflowBatch stays before that gap.
	maxQueuedCommitCount = 4096
)

// commitWriter makes each leader certificate durable at once. Writes and syncs have a
// goroutine each, because back-fill and the peers' history requests need only the write.
type commitWriter struct {
	logger           *slog.Logger
	archive          *archive.Archive
	handovers        *handoverlog.Log
	overflow         *overflowlog.Log
	storeCertificate func(*protocol.LeaderCertificate) error
	checkGaps        func()
	wakeLoop         func()
	// restored holds the certificates that overflow had at the start, until syncCertificates has archived them.
	restored []*protocol.LeaderCertificate
	// The channels have capacity 1. waitForSync receives from syncDone.
	writeWake, syncWake, syncDone chan struct{}

	// syncedBatch is the highest batch that this process has made durable.
	syncedBatch atomic.Uint64
	// isFailing is set from a failed write or sync until a sync succeeds.
	isFailing atomic.Bool
	// isSyncLate is set by the durability gate while a sync exceeds its timeout.
	isSyncLate, isOverflowFailing atomic.Bool
	// The unsynced certificates up to overflowBatch are durable in overflow.
	overflowBatch atomic.Uint64

	mutex sync.Mutex
	// unsynced is in ascending order of batch. Its certificates up to writtenBatch have been written.
	unsynced     []*protocol.LeaderCertificate
	writtenBatch uint64
}

func newCommitWriter(config *Config) *commitWriter {
	return &commitWriter{
		logger: config.Logger, archive: config.Archive, handovers: config.Handovers, storeCertificate: config.StoreCertificate,
		overflow: config.Overflow, restored: config.OverflowCertificates, checkGaps: config.CheckGaps, wakeLoop: config.Engine.WakeLoop,
		writeWake: make(chan struct{}, 1), syncWake: make(chan struct{}, 1), syncDone: make(chan struct{}, 1),
	}
}

// followActions runs on the voting loop.
func (writer *commitWriter) followActions(actions *consensus.Actions) {
	if len(actions.Commits) == 0 {
		return
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	for _, commit := range actions.Commits {
		writer.unsynced = append(writer.unsynced, commit.Certificate)
	}
	if end := len(writer.unsynced) - protocol.MaxSealLag; end > maxQueuedCommitCount {
		writer.unsynced = slices.Delete(writer.unsynced, maxQueuedCommitCount, end)
	}
	channels.SendSignal(writer.writeWake)
}

func (writer *commitWriter) listUnsynced() (certificates []*protocol.LeaderCertificate, writtenBatch uint64) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return slices.Clone(writer.unsynced), writer.writtenBatch
}

// storeCertificates writes those of certificates that are after afterBatch.
func (writer *commitWriter) storeCertificates(certificates []*protocol.LeaderCertificate, afterBatch uint64) error {
	// A stored certificate is useless without its member set.
	if err := writer.handovers.Sync(); err != nil {
		return err
	}
	for _, certificate := range certificates {
		if certificate.Header.Batch <= afterBatch {
			continue
		}
		if err := writer.storeCertificate(certificate); err != nil {
			return err
		}
		writer.mutex.Lock()
		writer.writtenBatch = max(writer.writtenBatch, certificate.Header.Batch)
		writer.mutex.Unlock()
	}
	return nil
}

func (writer *commitWriter) runWrites(ctx context.Context) {
	for channels.WaitForSignal(ctx, writer.writeWake) {
		// runSyncs repeats a failed write, and reports its error.
		if writer.storeCertificates(writer.listUnsynced()) == nil {
			writer.checkGaps()
		}
		channels.SendSignal(writer.syncWake)
		writer.storeOverflow()
	}
}

// setSyncLate runs on the voting loop.
func (writer *commitWriter) setSyncLate(isLate bool) {
	if wasLate := writer.isSyncLate.Swap(isLate); isLate && !wasLate {
		channels.SendSignal(writer.writeWake)
	}
}

// storeOverflow writes to the overflow log what is not durable in the archive and the handover log, while their sync fails or is late.
func (writer *commitWriter) storeOverflow() {
	if !writer.isFailing.Load() && !writer.isSyncLate.Load() {
		return
	}
	certificates, _ := writer.listUnsynced()
	err := writer.overflow.PutRecords(overflowlog.Records{Certificates: certificates, Handovers: writer.handovers.ListUnsynced()})
	if wasFailing := writer.isOverflowFailing.Swap(err != nil); err != nil && !wasFailing {
		writer.logger.Error("overflow log write failed; this node delivers no further batch until its disk stores it", "error", err)
	} else if err == nil && len(certificates) > 0 {
		writer.overflowBatch.Store(certificates[len(certificates)-1].Header.Batch)
		writer.wakeLoop()
	}
}

// isArchived is false after syncedBatch, so that the overflow log keeps the batches that the engine has not reached.
func (writer *commitWriter) isArchived(batch uint64) bool {
	return batch <= writer.syncedBatch.Load() && (batch < writer.archive.GetOldestBatch() || writer.archive.FindStoredBatch(batch) == batch)
}

func (writer *commitWriter) runSyncs(ctx context.Context) {
	for channels.WaitForSignal(ctx, writer.syncWake) {
		retryArchiveWrite(ctx, writer.logger, writer.archive, writer.syncCertificates)
	}
}

func (writer *commitWriter) syncCertificates() error {
	certificates, writtenBatch := writer.listUnsynced()
	if len(certificates) == 0 {
		return nil
	}
	defer writer.wakeLoop()
	if writer.isFailing.Load() {
		// The kernel may have dropped the pages of a failed sync.
		writtenBatch = 0
		defer writer.checkGaps()
	}
	err := writer.overflow.ReleaseAfterSync(writer.isArchived, func() error {
		err := writer.storeCertificates(certificates, writtenBatch)
		// storeCertificate reports a fork if the archive has another header for a restored batch.
		for index := 0; err == nil && index < len(writer.restored); index++ {
			err = writer.storeCertificate(writer.restored[index])
		}
		return errors.Join(err, writer.archive.SyncBatches())
	})
	if writer.isFailing.Store(err != nil); err != nil {
		writer.storeOverflow()
		return err
	}
	writer.restored = nil
	lastBatch := certificates[len(certificates)-1].Header.Batch
	writer.mutex.Lock()
	writer.unsynced = slices.DeleteFunc(writer.unsynced, func(certificate *protocol.LeaderCertificate) bool { return certificate.Header.Batch <= lastBatch })
	writer.mutex.Unlock()
	writer.syncedBatch.Store(lastBatch)
	channels.SendSignal(writer.syncDone)
	return nil
}

// waitForSync returns false if ctx ends before batch is durable. Calls must not overlap.
func (writer *commitWriter) waitForSync(ctx context.Context, batch uint64) bool {
	for writer.syncedBatch.Load() < batch {
		if !channels.WaitForSignal(ctx, writer.syncDone) {
			return false
		}
	}
	return true
}
