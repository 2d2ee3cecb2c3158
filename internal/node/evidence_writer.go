package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/evidence/evidencelog"
)

const (
	// evidenceSyncDelay lets one sync cover many writes. They share a disk with the vote log.
	evidenceSyncDelay = 2 * time.Second
	// maxUnwrittenRecordCount bounds the statements that wait for a slow disk. Further ones stay
	// only in memory. As many again are reserved for those that the node acted on.
	maxUnwrittenRecordCount = 1 << 16
)

// evidenceWriter stores the evidence machine's output on a goroutine of its own.
type evidenceWriter struct {
	dataDirectory string
	logger        *slog.Logger
	wake          chan struct{}
	// statementsMutex keeps writes apart from the load, which runs on the machine's goroutine.
	statementsMutex sync.Mutex
	statements      *evidencelog.Statements
	// saveMutex orders the replacements of the findings file.
	saveMutex sync.Mutex

	mutex           sync.Mutex
	records         []evidence.Record
	findings        evidencelog.Findings
	hasUnsavedProof bool
}

func (writer *evidenceWriter) loadStatements(visit func(*evidence.Record)) error {
	writer.statementsMutex.Lock()
	defer writer.statementsMutex.Unlock()
	return writer.statements.Load(visit)
}

func (writer *evidenceWriter) queueRecords(records []evidence.Record) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	for _, record := range records {
		if len(writer.records) < maxUnwrittenRecordCount || record.Class == evidence.ClassAccepted && len(writer.records) < 2*maxUnwrittenRecordCount {
			writer.records = append(writer.records, record)
			channels.SendSignal(writer.wake)
		}
	}
}

// queueProofs replaces the stored proofs.
func (writer *evidenceWriter) queueProofs(proofs []evidence.Proof) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.findings.Proofs, writer.hasUnsavedProof = proofs, true
	channels.SendSignal(writer.wake)
}

// saveFork returns once the halt is durable. It runs on the voting loop, which has nothing else left to do.
func (writer *evidenceWriter) saveFork(fork *consensus.Fork) {
	writer.mutex.Lock()
	isNew := writer.findings.Fork == nil
	if isNew {
		// A certificate that contradicts the genesis has no counterpart.
		writer.findings.Fork, writer.hasUnsavedProof = &evidence.Fork{First: *cmp.Or(fork.Held, fork.Received), Second: *fork.Received}, true
	}
	writer.mutex.Unlock()
	if !isNew {
		return
	}
	if err := writer.saveFindings(); err != nil {
		writer.logger.Error("could not store the fork; a restart before a retry succeeds would end the halt", "error", err)
		channels.SendSignal(writer.wake)
	}
}

func (writer *evidenceWriter) runWrites(ctx context.Context) {
	var syncDue <-chan time.Time
	for isFailing := false; ; {
		maySync := false
		select {
		case <-ctx.Done():
			return
		case <-writer.wake:
		case <-syncDue:
			syncDue, maySync = nil, true
		}
		needsSync, err := writer.writeQueued(maySync)
		if err != nil && !isFailing {
			writer.logger.Error("evidence write failed; this node keeps it in memory", "error", err)
		}
		if isFailing = err != nil; syncDue == nil && (isFailing || needsSync && !maySync) {
			syncDue = time.After(evidenceSyncDelay)
		}
	}
}

// writeQueued reports whether there was something to sync, which it does only if maySync is set.
func (writer *evidenceWriter) writeQueued(maySync bool) (needsSync bool, err error) {
	writer.mutex.Lock()
	records, hasUnsavedProof := writer.records, writer.hasUnsavedProof
	writer.records = nil
	writer.mutex.Unlock()
	writer.statementsMutex.Lock()
	defer writer.statementsMutex.Unlock()
	err = writer.statements.Append(records)
	needsSync = hasUnsavedProof || writer.statements.NeedsSync()
	if maySync && writer.statements.NeedsSync() {
		err = errors.Join(err, writer.statements.Sync())
	}
	if maySync && hasUnsavedProof {
		err = errors.Join(err, writer.saveFindings())
	}
	return needsSync, err
}

func (writer *evidenceWriter) saveFindings() error {
	writer.saveMutex.Lock()
	defer writer.saveMutex.Unlock()
	writer.mutex.Lock()
	findings := writer.findings
	writer.hasUnsavedProof = false
	writer.mutex.Unlock()
	err := evidencelog.SaveFindings(writer.dataDirectory, findings)
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.hasUnsavedProof = writer.hasUnsavedProof || err != nil
	return err
}

// writeRemainder runs after all goroutines have ended.
func (writer *evidenceWriter) writeRemainder() error {
	_, err := writer.writeQueued(true)
	return errors.Join(err, writer.statements.Close())
}
