package node

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/replica"
	"laketon.example/laketon/internal/replica/archive"
	"laketon.example/laketon/internal/replica/handoverlog"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

const (
	// archiveQueueLength outlasts the vote log, so a node stops voting before it
	// drops a write. Back-fill repairs the gap that a dropped write leaves.
	archiveQueueLength = 512
	// checkpointInterval is the number of certificates between checkpoints: 16 healthy batches.
	checkpointInterval = 32
	// scrubBatchCount is how many stored batches are checked after each checkpoint.
	scrubBatchCount      = 256
	archiveRetryInterval = time.Second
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
	backfill         *replica.Backfill
	syncTimer        *syncTimer
	storeCertificate func(*protocol.LeaderCertificate) error
	queue            chan archiveJob

	pending      archiveJob
	pendingSince time.Duration
	// untilCheckpoint counts down the certificates until the next checkpoint.
	untilCheckpoint int
	isStarted       bool
	// isInterrupted is set if shutdown abandoned a job, which a later checkpoint must not cover.
	isInterrupted bool
}

func (n *node) newArchiveWriter(replicaConfig replica.Config) *archiveWriter {
	writer := &archiveWriter{
		logger: n.logger, trust: n.trust, archive: n.archive, handovers: n.handovers, signer: n.signer, storeCertificate: replicaConfig.StoreCertificate,
		backfill: n.services.backfill, syncTimer: n.services.metrics.archiveSync, queue: make(chan archiveJob, archiveQueueLength),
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
	trySend(writer.queue, *pending)
	*pending, writer.isStarted = archiveJob{}, true
}

func (writer *archiveWriter) addCheckpoint(engine *consensus.Engine) {
	writer.pending.voteLogSequence = writer.signer.GetSequence()
	writer.pending.checkpoint = codec.Encode(engine.BuildCheckpoint())
}

func (writer *archiveWriter) runWrites(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case job := <-writer.queue:
			for attempt := 0; ; attempt++ {
				err := writer.writeJob(job)
				if err == nil {
					break
				}
				if attempt == 0 {
					writer.logger.Error("archive write failed; retrying", "error", err)
				}
				if !sleepContext(ctx, archiveRetryInterval) {
					writer.isInterrupted = true
					return
				}
			}
		}
	}
}

// writeRemainder runs after all goroutines have ended.
func (writer *archiveWriter) writeRemainder(engine *consensus.Engine) error {
	if !writer.isStarted || writer.isInterrupted {
		return nil
	}
	for len(writer.queue) > 0 {
		if err := writer.writeJob(<-writer.queue); err != nil {
			return err
		}
	}
	writer.addCheckpoint(engine)
	return writer.writeJob(writer.pending)
}

func (writer *archiveWriter) writeJob(job archiveJob) error {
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
	// Back-fill need not wait for the sync. It learns of a gap that ScrubBatches finds with the next job.
	writer.backfill.CheckGaps()
	if job.checkpoint != nil {
		writer.syncTimer.startWrite()
		err := writer.archive.SaveCheckpoint(job.checkpoint)
		writer.syncTimer.finishWrite(err)
		if err != nil {
			return err
		}
		writer.signer.Release(job.voteLogSequence)
		if _, err := writer.archive.ScrubBatches(scrubBatchCount); err != nil {
			writer.logger.Warn("archive check failed", "error", err)
		}
	}
	return nil
}
