package proofs

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/storage/evidencelog"
)

const (
	// evidenceSyncDelay lets one sync cover many statements that the node has not acted on. They share a disk with the vote log.
	evidenceSyncDelay = 2 * time.Second
	// maxUnwrittenRecordCount bounds the statements that wait for a slow disk. Further ones stay
	// only in memory. As many again are reserved for those that the node acted on.
	maxUnwrittenRecordCount = 1 << 16
)

// evidenceWriter stores the evidence machine's output on a goroutine of its own.
type evidenceWriter struct {
	*findingsWriter
	wake chan struct{}
	// statementsMutex keeps writes apart from the load, which runs on the machine's goroutine.
	statementsMutex sync.Mutex
	statements      *evidencelog.Statements

	mutex  sync.Mutex
	queued statementBatch
}

// statementBatch holds the statements of consecutive outputs. The machine bounds received, by replacing it.
type statementBatch struct {
	records          []evidence.Record
	received         []evidence.Received
	replacesReceived bool
}

// newEvidenceWriter returns a writer that signals proofsSaved whenever further proofs may have become durable.
func newEvidenceWriter(dataDirectory string, logger *slog.Logger, proofsSaved chan<- struct{}) *evidenceWriter {
	return &evidenceWriter{
		findingsWriter: &findingsWriter{dataDirectory: dataDirectory, logger: logger, changed: make(chan struct{}, 1), urgent: make(chan struct{}, 1), saved: proofsSaved},
		statements:     evidencelog.OpenStatements(dataDirectory), wake: make(chan struct{}, 1),
	}
}

func (writer *evidenceWriter) loadStatements(visitRecord func(*evidence.Record), visitReceived func(*evidence.Received)) error {
	writer.statementsMutex.Lock()
	defer writer.statementsMutex.Unlock()
	defer channels.SendSignal(writer.wake)
	return errors.Join(writer.statements.Load(visitRecord), writer.statements.LoadReceived(visitReceived))
}

func (writer *evidenceWriter) queueStatements(output *evidence.Output) {
	if len(output.Records)+len(output.Received) == 0 && !output.ReplacesReceived {
		return
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	queued := &writer.queued
	for _, record := range output.Records {
		if len(queued.records) < maxUnwrittenRecordCount || record.Class == evidence.ClassAccepted && len(queued.records) < 2*maxUnwrittenRecordCount {
			queued.records = append(queued.records, record)
		}
	}
	if output.ReplacesReceived {
		queued.received, queued.replacesReceived = nil, true
	}
	queued.received = append(queued.received, output.Received...)
	channels.SendSignal(writer.wake)
}

func (writer *evidenceWriter) runWrites(ctx context.Context) {
	var saver sync.WaitGroup
	defer saver.Wait()
	saver.Go(func() { writer.runSaves(ctx) })
	var syncDue <-chan time.Time
	for wake, isFailing := writer.wake, false; ; {
		isSyncDue := false
		select {
		case <-ctx.Done():
			return
		case <-wake:
		case <-syncDue:
			syncDue, isSyncDue = nil, true
		}
		needsSync, err := writer.writeQueued(isSyncDue)
		if err != nil && !isFailing {
			writer.logger.Error("evidence write failed; this node keeps it in memory", "error", err)
		}
		// Each retry writes all unsynced entries again, so only the timer repeats it.
		if wake, isFailing = writer.wake, err != nil; isFailing {
			wake = nil
		}
		if syncDue == nil && (isFailing || needsSync) {
			syncDue = time.After(evidenceSyncDelay)
		}
	}
}

// writeQueued syncs the statements that the node acted on, and with isSyncDue all records. It reports whether any remains unsynced.
func (writer *evidenceWriter) writeQueued(isSyncDue bool) (needsSync bool, err error) {
	writer.mutex.Lock()
	batch := writer.queued
	writer.queued = statementBatch{}
	writer.mutex.Unlock()
	writer.statementsMutex.Lock()
	defer writer.statementsMutex.Unlock()
	err = writer.statements.Append(batch.records)
	// The earlier entries are the only copy of records that could not be written.
	err = errors.Join(err, writer.statements.WriteReceived(batch.received, batch.replacesReceived && err == nil))
	hasAccepted := func(isRoutine bool) bool {
		return slices.ContainsFunc(batch.records, func(record evidence.Record) bool {
			return record.Class == evidence.ClassAccepted && record.IsRoutine() == isRoutine
		})
	}
	if isSyncDue || hasAccepted(false) {
		err = errors.Join(err, writer.statements.Sync())
	} else if hasAccepted(true) {
		err = errors.Join(err, writer.statements.SyncRoutine())
	}
	return writer.statements.NeedsSync(), err
}

// writeRemainder runs after all goroutines have ended.
func (writer *evidenceWriter) writeRemainder() error {
	_, err := writer.writeQueued(true)
	return errors.Join(err, writer.saveFindings(), writer.statements.Close())
}
