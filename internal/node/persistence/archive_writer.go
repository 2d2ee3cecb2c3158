package persistence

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
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/node/health"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/handoverlog"
)

const (
	// archiveQueueLength bounds the jobs that wait for the disk. Beyond it, only the round certificates after the latest batch are kept.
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
	// headBatch is durable before the job is written.
	headBatch    uint64
	certificates []consensus.RoundCertificate
	// checkpoint, if set, covers the vote log up to voteLogSequence.
	checkpoint      []byte
	voteLogSequence uint64
	// frontier is that of checkpoint, or nil.
	frontier *protocol.Frontier
}

// archiveWriter keeps round certificates and checkpoints out of the voting phase: the voting
// loop gathers them, and hands them over in the quiet middle of a slot.
type archiveWriter struct {
	logger    *slog.Logger
	trust     *protocol.TrustStore
	archive   *archive.Archive
	handovers *handoverlog.Log
	signer    *signer.Signer
	status    *health.Board
	commits   *commitWriter
	syncTimer *core.SyncTimer
	scrubWake chan struct{}
	queue     chan archiveJob

	pending      archiveJob
	pendingSince time.Duration
	// headRound is the vote round of the batch pending.headBatch.
	headRound uint64
	// untilCheckpoint counts down the certificates until the next checkpoint.
	untilCheckpoint int
	isStarted       bool

	// unsynced holds the jobs that were written since the last checkpoint, and interrupted
	// the one that shutdown left unwritten. Both belong to the writing goroutine.
	unsynced, interrupted []archiveJob
	// isFailing is set from a failed write until one succeeds.
	isFailing atomic.Bool
}

func newArchiveWriter(config *Config) *archiveWriter {
	return &archiveWriter{
		logger: config.Logger, trust: config.Trust, archive: config.Archive, handovers: config.Handovers, signer: config.Signer, commits: newCommitWriter(config),
		status: config.Status, syncTimer: config.SyncTimer,
		scrubWake: make(chan struct{}, 1), queue: make(chan archiveJob, archiveQueueLength),
	}
}

// followActions runs on the voting loop.
func (writer *archiveWriter) followActions(engine *consensus.Engine, now consensus.Instant, actions *consensus.Actions) {
	pending := &writer.pending
	if len(pending.certificates) == 0 {
		writer.pendingSince = now.Monotonic
	}
	for _, commit := range actions.Commits {
		if commit.Certificate.Header.Batch != pending.headBatch+1 {
			// After a gap, only a checkpoint has the history tree's frontier.
			writer.untilCheckpoint = 0
		}
		pending.headBatch, writer.headRound = commit.Certificate.Header.Batch, commit.Certificate.VoteRound
	}
	pending.certificates = append(pending.certificates, actions.Certificates...)
	if writer.isStarted && len(pending.certificates) == 0 {
		return
	}
	// The loop wakes in the middle of each slot in any case, so waiting for
	// that costs no wake-up.
	period := core.GetPeriod(writer.trust)
	if writer.isStarted && now.Monotonic < writer.pendingSince+period/4 {
		actions.Deadline = min(actions.Deadline, writer.pendingSince+period*3/4)
		return
	}
	if writer.untilCheckpoint -= len(pending.certificates); writer.untilCheckpoint <= 0 && !engine.IsRestoring() {
		writer.addCheckpoint(engine)
		writer.untilCheckpoint = checkpointInterval
		if !writer.isStarted {
			// Members that share a disk then sync in different slots.
			writer.untilCheckpoint = rand.IntN(checkpointInterval)
		}
	}
	if writer.isStarted = true; channels.TrySend(writer.queue, *pending) {
		*pending = archiveJob{headBatch: pending.headBatch}
		return
	}
	// A later checkpoint relies on the round certificates after the latest batch, so those are never dropped.
	pending.certificates = slices.DeleteFunc(pending.certificates, func(certificate consensus.RoundCertificate) bool { return certificate.Round < writer.headRound })
	writer.pendingSince = now.Monotonic
}

func (writer *archiveWriter) addCheckpoint(engine *consensus.Engine) {
	if writer.signer != nil {
		writer.pending.voteLogSequence = writer.signer.GetSequence()
	}
	checkpoint := engine.BuildCheckpoint()
	writer.pending.checkpoint, writer.pending.frontier = codec.Encode(checkpoint), checkpoint.Frontier
}

func (writer *archiveWriter) runWrites(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case job := <-writer.queue:
			isWritten := writer.commits.waitForSync(ctx, job.headBatch) && retryArchiveWrite(ctx, writer.logger, writer.archive, func() error {
				err := writer.writeJob(job)
				writer.isFailing.Store(err != nil)
				return err
			})
			if !isWritten {
				writer.interrupted = []archiveJob{job}
				return
			}
		}
	}
}

// retryArchiveWrite repeats write until it succeeds, and returns false if ctx ends first.
func retryArchiveWrite(ctx context.Context, logger *slog.Logger, stored *archive.Archive, write func() error) bool {
	for attempt := 0; ; attempt++ {
		err := write()
		if err == nil {
			return true
		}
		// On a full disk, the node reaches no checkpoint that would delete them.
		if err = errors.Join(err, stored.RemoveExpiredSegments()); attempt == 0 {
			logger.Error("archive write failed; retrying", "error", err)
		}
		if !channels.WaitForDelay(ctx, archiveRetryInterval) {
			return false
		}
	}
}

// writeRemainder runs after all goroutines have ended.
func (writer *archiveWriter) writeRemainder(engine *consensus.Engine) error {
	if !writer.isStarted {
		return nil
	}
	wasFailing, jobs := writer.hasFailure(), writer.interrupted
	for len(writer.queue) > 0 {
		jobs = append(jobs, <-writer.queue)
	}
	if !engine.IsRestoring() {
		writer.addCheckpoint(engine)
	}
	err := writer.commits.syncCertificates()
	for _, job := range append(jobs, writer.pending) {
		if err == nil {
			err = writer.writeJob(job)
		}
	}
	if wasFailing {
		return nil // The failure has been logged.
	}
	return err
}

// hasFailure reports whether a write of the archive is being retried.
func (writer *archiveWriter) hasFailure() bool {
	return writer.isFailing.Load() || writer.commits.isFailing.Load()
}

func (writer *archiveWriter) storeCertificates(job archiveJob) error {
	// A stored certificate or checkpoint is useless without its member set.
	if err := writer.handovers.Sync(); err != nil {
		return err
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
		for _, earlier := range writer.unsynced {
			if err := writer.storeCertificates(earlier); err != nil {
				return err
			}
		}
	}
	if err := writer.storeCertificates(job); err != nil {
		return err
	}
	if job.frontier != nil {
		writer.archive.AdvanceHeadFrontier(*job.frontier)
	}
	if job.checkpoint == nil {
		writer.unsynced = append(writer.unsynced, job)
		return nil
	}
	writer.syncTimer.StartWrite()
	err := writer.archive.SaveCheckpoint(job.checkpoint)
	writer.syncTimer.FinishWrite(err)
	if err != nil {
		return err
	}
	writer.unsynced = nil
	// A remote signer keeps its own checkpoint.
	if writer.signer != nil {
		writer.signer.Release(job.voteLogSequence)
		writer.status.IsVoteLogFull.Store(writer.signer.IsDiskFull())
	}
	channels.SendSignal(writer.scrubWake)
	return nil
}

func computeScrubBatchCount(retainedCount uint64) uint64 {
	return max(minScrubBatchCount, retainedCount/maxScrubCheckpointCount)
}

// runScrubs has its own goroutine, because a read of a failing sector must not delay the checkpoint that frees the vote log.
func (writer *archiveWriter) runScrubs(ctx context.Context) {
	for channels.WaitForSignal(ctx, writer.scrubWake) {
		latestBatch := writer.archive.GetLatestBatch()
		retainedCount := latestBatch - min(latestBatch, writer.archive.GetOldestBatch())
		if _, err := writer.archive.ScrubBatches(computeScrubBatchCount(retainedCount)); err != nil {
			writer.logger.Warn("archive check failed", "error", err)
		}
		writer.commits.checkGaps()
	}
}
