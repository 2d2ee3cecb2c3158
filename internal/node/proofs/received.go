package proofs

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/storage/evidencelog"
)

const (
	// minWriteInterval lets the messages of a burst share a write. The first one waits for nothing.
	minWriteInterval = 2 * time.Millisecond
	// minSyncInterval separates a sync of the log from the previous one, unless the node has acted on a statement. It exceeds
	// the default period, so a healthy slot has no further sync on the disk that also holds the vote log.
	minSyncInterval = 625 * time.Millisecond
	// syncInterval separates two commits of the table, and the retries of any failed write.
	syncInterval = 2 * time.Second
)

// loggedByteRate is four times what a coordinator sends one node. A sender's excess is first written by the table's next commit.
var loggedByteRate = admission.Rate{PerSecond: 16 << 10, Burst: 128 << 10}

// receivedWriter writes the received messages on a goroutine of its own, independently of the evidence machine.
type receivedWriter struct {
	log    *evidencelog.ReceivedLog
	logger *slog.Logger
	quota  *admission.Quota
	wake   chan struct{}
	// syncRequested starts a sync without minSyncInterval.
	syncRequested chan struct{}
	// lastSequence is the highest that was written.
	lastSequence uint64
	// uncommittedSequence is the lowest that the table may lack. It is 0 until the table has the entries of earlier processes.
	uncommittedSequence atomic.Uint64
	// hasUnlogged is set when only the table can make a message durable.
	hasUnlogged atomic.Bool
	// incompleteUntil is maxCommitInterval after the latest message that was not queued.
	incompleteUntil atomic.Int64

	mutex  sync.Mutex
	queued []input
	shares memoryShares
}

func newReceivedWriter(config *Config) (*receivedWriter, error) {
	log, err := evidencelog.OpenReceivedLog(config.DataDirectory, config.StateFiles, config.FaultHook)
	return &receivedWriter{
		log: log, logger: config.Logger, quota: admission.NewQuota(loggedByteRate, admission.Rate{}),
		wake: make(chan struct{}, 1), syncRequested: make(chan struct{}, 1),
	}, err
}

// queueMessage never waits for the disk.
func (writer *receivedWriter) queueMessage(now time.Duration, received input, memberCount int) {
	if !writer.quota.AdmitCost(now, received.from, received.size) {
		writer.markUnlogged(now)
		return
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.shares.reserveSize(received.from, received.size, memberCount) {
		writer.queued = append(writer.queued, received)
		channels.SendSignal(writer.wake)
	} else {
		writer.markUnlogged(now)
	}
}

func (writer *receivedWriter) markUnlogged(now time.Duration) {
	writer.hasUnlogged.Store(true)
	writer.incompleteUntil.Store(int64(now + maxCommitInterval))
}

// isIncomplete reports whether only the table may be able to make an earlier message durable.
func (writer *receivedWriter) isIncomplete(now time.Duration) bool {
	return int64(now) < writer.incompleteUntil.Load()
}

// writeQueued keeps the messages after an error.
func (writer *receivedWriter) writeQueued() error {
	writer.mutex.Lock()
	queued := writer.queued
	writer.mutex.Unlock()
	if len(queued) == 0 {
		return nil
	}
	entries := make([]evidencelog.Received, len(queued))
	for index, next := range queued {
		entries[index], writer.lastSequence = evidencelog.Received{From: next.from, Message: *next.message}, max(writer.lastSequence, next.sequence)
	}
	if err := writer.log.AppendEntries(entries, writer.lastSequence); err != nil {
		return err
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.queued = slices.Clone(writer.queued[len(entries):])
	writer.shares.releaseInputs(queued)
	return nil
}

// syncLog also deletes the segments that the table has committed.
func (writer *receivedWriter) syncLog() error {
	err := writer.log.SyncEntries()
	if sequence := writer.uncommittedSequence.Load(); sequence > 0 {
		err = errors.Join(err, writer.log.ReleaseEntries(sequence-1))
	}
	return err
}

func (writer *receivedWriter) runWrites(ctx context.Context) {
	// One timer is reused, because each abandoned one would still wake the process.
	syncTimer, isSyncScheduled := time.NewTimer(minSyncInterval), true
	defer syncTimer.Stop()
	var writtenAt, syncedAt time.Time
	failures := failureLog{logger: writer.logger, message: "write of received statements failed; this node keeps them in memory"}
	for wake, syncRequested := writer.wake, writer.syncRequested; ; {
		isSyncDue := true
		select {
		case <-ctx.Done():
			return
		case <-wake:
			isSyncDue = false
			time.Sleep(minWriteInterval - time.Since(writtenAt))
		case <-syncRequested:
		case <-syncTimer.C:
		}
		err := writer.writeQueued()
		if writtenAt = time.Now(); isSyncDue {
			syncTimer.Stop()
			syncedAt = writtenAt
			err, isSyncScheduled = errors.Join(err, writer.syncLog()), false
			failures.reportResult(err)
			wake, syncRequested = writer.wake, writer.syncRequested
		}
		// Each retry encodes all queued messages again, so only the timer repeats it.
		syncDelay := minSyncInterval - time.Since(syncedAt)
		if err != nil {
			wake, syncRequested, syncDelay = nil, nil, syncInterval
			writer.hasUnlogged.Store(true)
		}
		if !isSyncScheduled && (!isSyncDue || err != nil) {
			isSyncScheduled = true
			syncTimer.Reset(syncDelay)
		}
	}
}

// closeLog runs after runWrites has returned, and after the table's last commit.
func (writer *receivedWriter) closeLog() error {
	return errors.Join(writer.writeQueued(), writer.log.SyncEntries(), writer.log.Close(), writer.syncLog())
}

// failureLog logs the first of consecutive failures.
type failureLog struct {
	logger    *slog.Logger
	message   string
	isFailing bool
}

func (log *failureLog) reportResult(err error) {
	if err != nil && !log.isFailing {
		log.logger.Error(log.message, "error", err)
	}
	log.isFailing = err != nil
}
