package node

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/replica"
	"laketon.example/laketon/internal/replica/archive"
	"laketon.example/laketon/internal/replica/handoverlog"
	"laketon.example/laketon/internal/signer"
)

const (
	// archiveQueueLength outlasts the vote log, so a node stops voting before it
	// drops a batch. Back-fill repairs the gap that a dropped batch leaves.
	archiveQueueLength = 512
	// checkpointInterval is the number of certificates between checkpoints: 16 healthy batches.
	checkpointInterval = 32
	// After each checkpoint, at least minScrubBatchCount stored batches are checked. A pass
	// takes at most maxScrubCheckpointCount checkpoints: two weeks at the default period.
	maxScrubCheckpointCount = 150_000
	minScrubBatchCount      = 256
	archiveRetryInterval    = time.Second
)

// archiveJob is written as a unit, and may be retried.
type archiveJob struct {
	commits      []*protocol.LeaderCertificate
	certificates []consensus.RoundCertificate
	// checkpoint, if set, covers the vote log up to voteLogSequence.
	checkpoint      []byte
	voteLogSequence uint64
}

// archiveWriter keeps archive writes out of the voting phase: the voting loop
// gathers them, and hands them over in the quiet middle of a slot.
type archiveWriter struct {
	logger           *slog.Logger
	trust            *protocol.TrustStore
	archive          *archive.Archive
	handovers        *handoverlog.Log
	signer           *signer.Signer
	status           *statusBoard
	backfill         *replica.Backfill
	syncTimer        *syncTimer
	storeCertificate func(*protocol.LeaderCertificate) error
	scrubWake        chan struct{}
	queue            chan archiveJob

	pending      archiveJob
	pendingSince time.Duration
	// untilCheckpoint counts down the certificates until the next checkpoint.
	untilCheckpoint int
	isStarted       bool
	// isInterrupted is set if shutdown abandoned a job, which a later checkpoint must not cover.
	isInterrupted bool

	// unsynced holds the jobs that were written since the last checkpoint. It belongs to the writing goroutine.
	unsynced []archiveJob
	// deferred holds the jobs that left the queue during a checkpoint. It belongs to the same goroutine.
	deferred []archiveJob
	// isFailing is set from a failed write until one succeeds.
	isFailing atomic.Bool
}

func (n *node) newArchiveWriter(replicaConfig replica.Config) *archiveWriter {
	writer := &archiveWriter{
		logger: n.logger, trust: n.trust, archive: n.archive, handovers: n.handovers, signer: n.signer, storeCertificate: replicaConfig.StoreCertificate,
		status: n.status, backfill: n.services.backfill, syncTimer: n.services.metrics.archiveSync,
		scrubWake: make(chan struct{}, 1), queue: make(chan archiveJob, archiveQueueLength),
	}
	n.closers = append(n.closers, func() error { return writer.writeRemainder(n.engine.engine) })
	return writer
}

// followActions runs on the voting loop.
func (writer *archiveWriter) followActions(engine *consensus.Engine, now consensus.Instant, actions *consensus.Actions) {
	pending := &writer.pending
	if len(pending.certificates) == 0 {
		writer.pendingSince = now.Monotonic
	}
	for _, commit := range actions.Commits {
		pending.commits = append(pending.commits, commit.Certificate)
	}
	pending.certificates = append(pending.certificates, actions.Certificates...)
	if writer.isStarted && len(pending.certificates) == 0 {
		return
	}
	// The loop wakes in the middle of each slot in any case, so waiting for
	// that costs no wake-up. Several commits at once mean a catch-up, where
	// subscribers wait for the archive.
	period := getPeriod(writer.trust)
	if writer.isStarted && len(pending.commits) < 2 && now.Monotonic < writer.pendingSince+period/4 {
		actions.Deadline = min(actions.Deadline, writer.pendingSince+period*3/4)
		return
	}
	if writer.untilCheckpoint -= len(pending.certificates); writer.untilCheckpoint <= 0 {
		writer.addCheckpoint(engine)
		writer.untilCheckpoint = checkpointInterval
		if !writer.isStarted {
			// Members that share a disk then sync in different slots.
			writer.untilCheckpoint = rand.IntN(checkpointInterval)
		}
	}
	if writer.isStarted = true; channels.TrySend(writer.queue, *pending) {
		*pending = archiveJob{}
		return
	}
	// A later checkpoint relies on the round certificates after the latest batch, so those are never dropped.
	if count := len(pending.commits); count > 0 {
		pending.commits = pending.commits[count-1:]
		pending.certificates = slices.DeleteFunc(pending.certificates, func(certificate consensus.RoundCertificate) bool {
			return certificate.Round < pending.commits[0].VoteRound
		})
	}
	writer.pendingSince = now.Monotonic
}

func (writer *archiveWriter) addCheckpoint(engine *consensus.Engine) {
	if writer.signer != nil {
		writer.pending.voteLogSequence = writer.signer.GetSequence()
	}
	writer.pending.checkpoint = codec.Encode(engine.BuildCheckpoint())
}

func (writer *archiveWriter) runWrites(ctx context.Context) {
	for {
		job, isOpen := writer.takeJob(ctx.Done())
		if !isOpen {
			return
		}
		for attempt := 0; ; attempt++ {
			err := writer.writeJob(job)
			if writer.isFailing.Store(err != nil); err == nil {
				break
			}
			if attempt == 0 {
				writer.logger.Error("archive write failed; retrying", "error", err)
			}
			if !channels.WaitForDelay(ctx, archiveRetryInterval) {
				writer.isInterrupted = true
				return
			}
		}
	}
}

func (writer *archiveWriter) takeJob(done <-chan struct{}) (job archiveJob, isOpen bool) {
	if len(writer.deferred) > 0 {
		job, writer.deferred = writer.deferred[0], writer.deferred[1:]
		return job, true
	}
	select {
	case <-done:
		return job, false
	case job = <-writer.queue:
		return job, true
	}
}

// writeRemainder runs after all goroutines have ended.
func (writer *archiveWriter) writeRemainder(engine *consensus.Engine) error {
	if !writer.isStarted || writer.isInterrupted {
		return nil
	}
	for len(writer.deferred)+len(writer.queue) > 0 {
		job, _ := writer.takeJob(nil)
		if err := writer.writeJob(job); err != nil {
			return err
		}
	}
	writer.addCheckpoint(engine)
	return writer.writeJob(writer.pending)
}

func (writer *archiveWriter) storeCertificates(job archiveJob) error {
	// A stored certificate or checkpoint is useless without its member set.
	if err := writer.handovers.Sync(); err != nil {
		return err
	}
	for _, certificate := range job.commits {
		if err := writer.storeCertificate(certificate); err != nil {
			return err
		}
	}
	for _, certificate := range job.certificates {
		// Two certificates for different headers in one round reach the evidence service by themselves.
		var conflict *archive.RoundConflictError
		if err := writer.archive.PutRoundCertificate(certificate.SetNumber, certificate.SignedStatement); err != nil && !errors.As(err, &conflict) {
			return err
		}
	}
	return nil
}

func (writer *archiveWriter) writeJob(job archiveJob) error {
	if writer.isFailing.Load() {
		// The kernel may have dropped the pages of a failed sync.
		for _, earlier := range slices.Concat(writer.unsynced, writer.deferred) {
			if err := writer.storeCertificates(earlier); err != nil {
				return err
			}
		}
	}
	if err := writer.storeCertificates(job); err != nil {
		return err
	}
	// Back-fill need not wait for the sync.
	writer.backfill.CheckGaps()
	if job.checkpoint == nil {
		writer.unsynced = append(writer.unsynced, job)
		return nil
	}
	writer.syncTimer.startWrite()
	err := writer.saveCheckpoint(job.checkpoint)
	writer.syncTimer.finishWrite(err)
	if err != nil {
		return err
	}
	writer.unsynced = nil
	// A remote signer keeps its own checkpoint.
	if writer.signer != nil {
		writer.signer.Release(job.voteLogSequence)
		writer.status.isVoteLogFull.Store(false)
	}
	channels.SendSignal(writer.scrubWake)
	return nil
}

// saveCheckpoint stores the certificates of later jobs while it waits for the disk. A checkpoint takes
// several successive syncs, and back-fill and lagging subscribers wait for those certificates.
func (writer *archiveWriter) saveCheckpoint(checkpoint []byte) error {
	result := make(chan error)
	go func() { result <- writer.archive.SaveCheckpoint(checkpoint) }()
	for len(writer.deferred) < archiveQueueLength {
		select {
		case err := <-result:
			return err
		case job := <-writer.queue:
			// The job is written again in its turn, which reports an error.
			if writer.deferred = append(writer.deferred, job); writer.storeCertificates(job) == nil {
				writer.backfill.CheckGaps()
			}
		}
	}
	return <-result
}

func computeScrubBatchCount(retainedCount uint64) uint64 {
	return max(minScrubBatchCount, retainedCount/maxScrubCheckpointCount)
}

// runScrubs has its own goroutine, because a read of a failing sector must not delay the checkpoint that frees the vote log.
func (writer *archiveWriter) runScrubs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-writer.scrubWake:
		}
		latestBatch := writer.archive.GetLatestBatch()
		retainedCount := latestBatch - min(latestBatch, writer.archive.GetOldestBatch())
		if _, err := writer.archive.ScrubBatches(computeScrubBatchCount(retainedCount)); err != nil {
			writer.logger.Warn("archive check failed", "error", err)
		}
		writer.backfill.CheckGaps()
	}
}
