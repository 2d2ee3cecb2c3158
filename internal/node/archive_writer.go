package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/replica/archive"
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
	*node
	queue chan archiveJob

	pending      archiveJob
	pendingSince time.Duration
	// untilCheckpoint counts down the certificates until the next checkpoint.
	untilCheckpoint int
	isStarted       bool
	// isInterrupted is set if shutdown abandoned a job, which a later checkpoint must not cover.
	isInterrupted bool
}

func (n *node) startArchiveWriter() error {
	writer := &archiveWriter{node: n, queue: make(chan archiveJob, archiveQueueLength)}
	n.hooks.onActions = append(n.hooks.onActions, writer.gatherWrites)
	n.hooks.tasks = append(n.hooks.tasks, writer.runWrites)
	n.closers = append(n.closers, writer.writeRemainder)
	return nil
}

func (writer *archiveWriter) gatherWrites(now consensus.Instant, actions *consensus.Actions) {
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
	period := writer.getPeriod()
	if writer.isStarted && len(pending.commits) < 2 && now.Monotonic < writer.pendingSince+period/4 {
		actions.Deadline = min(actions.Deadline, writer.pendingSince+period*3/4)
		return
	}
	if writer.untilCheckpoint -= len(pending.certificates); writer.untilCheckpoint <= 0 {
		writer.addCheckpoint()
		writer.untilCheckpoint = checkpointInterval
		if !writer.isStarted {
			// Members that share a disk then sync in different slots.
			writer.untilCheckpoint = rand.IntN(checkpointInterval)
		}
	}
	trySend(writer.queue, *pending)
	*pending, writer.isStarted = archiveJob{}, true
}

func (writer *archiveWriter) addCheckpoint() {
	writer.pending.voteLogSequence = writer.signer.GetSequence()
	writer.pending.checkpoint = codec.Encode(writer.engine.BuildCheckpoint())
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
func (writer *archiveWriter) writeRemainder() error {
	if !writer.isStarted || writer.isInterrupted {
		return nil
	}
	for len(writer.queue) > 0 {
		if err := writer.writeJob(<-writer.queue); err != nil {
			return err
		}
	}
	writer.addCheckpoint()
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
	if _, _, hasGap := writer.archive.FindNewestGap(); hasGap {
		signalChannel(writer.backfillWake)
	}
	if job.checkpoint != nil {
		writer.metrics.archiveSync.startWrite()
		err := writer.archive.SaveCheckpoint(job.checkpoint)
		writer.metrics.archiveSync.finishWrite(err)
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

// storeCertificate archives a verified certificate, and halts the node if the archive contradicts it.
func (n *node) storeCertificate(certificate *protocol.LeaderCertificate) error {
	err := n.archive.PutCertificate(certificate)
	if fork, isFork := errors.AsType[*archive.ForkError](err); isFork {
		n.reportFork(&consensus.Fork{Held: fork.Stored, Received: fork.Received})
		return nil
	}
	return err
}
