package proofs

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
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/storage/statefile"
)

// minFindingsInterval separates two replacements of the findings file, so that the proofs of a storm share their syncs.
const minFindingsInterval = 250 * time.Millisecond

// slowFindingsDuration is the duration from which a replacement of the findings file counts as blocked.
const slowFindingsDuration = 5 * time.Second

// findingsWriter stores the proofs and the fork. It has its own goroutine, so that no flood of statements delays them.
type findingsWriter struct {
	dataDirectory string
	stateFiles    *statefile.Monitor
	logger        *slog.Logger
	trust         *protocol.TrustStore
	// proofCopy is the second file of the proofs, outside dataDirectory.
	proofCopy *evidencelog.ProofCopy
	// changed wakes runSaves, which signals saved after each replacement of the file.
	changed chan struct{}
	saved   chan<- struct{}
	// urgent ends the delay before a replacement, because a vote waits for it.
	urgent chan struct{}
	// saveMutex orders the replacements of the file, and guards copyRetry.
	saveMutex sync.Mutex
	// copyRetry is nil unless the latest write of proofCopy was incomplete. It signals changed.
	copyRetry *time.Timer

	mutex    sync.Mutex
	findings evidencelog.Findings
	isDirty  bool
	// isFailing is set if the latest replacement of the file failed. saveStartedAt is zero unless one is in progress.
	isFailing     bool
	saveStartedAt time.Time
	// durable holds the proofs in both files. It is replaced, and never modified.
	durable map[*protocol.Evidence]bool
}

// newFindingsWriter returns a writer that signals saved whenever further proofs may have become durable.
func newFindingsWriter(config *Config, saved chan<- struct{}) *findingsWriter {
	return &findingsWriter{
		dataDirectory: config.DataDirectory, stateFiles: config.StateFiles, logger: config.Logger, trust: config.Trust, changed: make(chan struct{}, 1), urgent: make(chan struct{}, 1), saved: saved,
		proofCopy: &evidencelog.ProofCopy{StateFiles: config.StateFiles, Path: config.VoteLogFile + evidencelog.ProofCopySuffix, NetworkID: config.Trust.GetLatestVerifier().NetworkID},
	}
}

// loadFindings runs before any other method. It returns what has survived any damage.
func (writer *findingsWriter) loadFindings() (evidencelog.Findings, error) {
	findings, err := evidencelog.LoadFindings(writer.stateFiles, writer.dataDirectory)
	if errors.Is(err, evidencelog.ErrDamaged) {
		writer.logger.Warn("stored proofs are damaged; this node fetches them from its peers", "error", err)
		writer.isDirty, err = true, nil
	}
	// Saving replaces a damaged file, and a missing or damaged copy of the fork.
	writer.findings, writer.isDirty, writer.durable = findings, writer.isDirty || findings.Fork != nil, buildProofSet(findings.Proofs)
	if err == nil {
		writer.mergeProofCopy()
	}
	channels.SendSignal(writer.changed)
	return writer.findings, err
}

// mergeProofCopy adds the proofs that only the copy holds, and gives the copy the others and its reserve.
func (writer *findingsWriter) mergeProofCopy() {
	copied, err := writer.proofCopy.LoadProofs()
	if err != nil {
		writer.logger.Warn("the copy of the proofs is damaged or unreadable; this node replaces it", "error", err)
	}
	stored, isCopied := make(map[string]*protocol.Evidence), make(map[*protocol.Evidence]bool)
	for _, proof := range writer.findings.Proofs {
		stored[string(codec.Encode(&proof))] = proof.Evidence
	}
	for _, proof := range copied {
		if held := stored[string(codec.Encode(&proof))]; held != nil {
			isCopied[held] = true
		} else {
			writer.findings.Proofs, writer.isDirty = append(writer.findings.Proofs, proof), true
		}
	}
	if writer.saveProofCopy(writer.findings.Proofs) != nil {
		writer.durable, writer.isDirty = isCopied, true
	}
}

func buildProofSet(proofs []evidence.Proof) map[*protocol.Evidence]bool {
	set := make(map[*protocol.Evidence]bool, len(proofs))
	for _, proof := range proofs {
		set[proof.Evidence] = true
	}
	return set
}

// getDurableProofs returns the proofs that survive a power loss.
func (writer *findingsWriter) getDurableProofs() map[*protocol.Evidence]bool {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.durable
}

// getFault reports why the file is out of date, if the disk is the cause.
func (writer *findingsWriter) getFault() (isFailing, isSlow bool) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.isFailing, !writer.saveStartedAt.IsZero() && time.Since(writer.saveStartedAt) > slowFindingsDuration
}

// queueProofs replaces the stored proofs.
func (writer *findingsWriter) queueProofs(proofs []evidence.Proof) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.findings.Proofs, writer.isDirty = proofs, true
	channels.SendSignal(writer.changed)
}

// saveFork returns once the halt is durable. It runs on the voting loop, which has nothing else left to do.
func (writer *findingsWriter) saveFork(fork *consensus.Fork) {
	writer.mutex.Lock()
	isNew := writer.findings.Fork == nil
	if isNew {
		// A certificate that contradicts the genesis has no counterpart.
		writer.findings.Fork, writer.isDirty = &evidence.Fork{First: *cmp.Or(fork.Held, fork.Received), Second: *fork.Received}, true
	}
	writer.mutex.Unlock()
	if !isNew {
		return
	}
	if err := writer.saveFindings(); err != nil {
		writer.logger.Error("could not store the fork; a restart before a retry succeeds would end the halt", "error", err)
		channels.SendSignal(writer.changed)
	}
}

func (writer *findingsWriter) runSaves(ctx context.Context) {
	var dueAt time.Time
	for isFailing := false; channels.WaitForSignal(ctx, writer.changed); {
		writer.waitUntilDue(ctx, dueAt)
		err := writer.saveFindings()
		if err != nil && !isFailing {
			writer.logger.Error("proof write failed; until a retry succeeds this node gives new proofs only to its peers", "error", err)
		}
		if isFailing = err != nil; isFailing {
			channels.SendSignal(writer.changed)
			channels.WaitForDelay(ctx, syncInterval)
		} else {
			dueAt = time.Now().Add(minFindingsInterval)
		}
	}
}

// waitUntilDue blocks until dueAt, unless a vote waits for the replacement or ctx is canceled.
func (writer *findingsWriter) waitUntilDue(ctx context.Context, dueAt time.Time) {
	select {
	case <-ctx.Done():
	case <-writer.urgent:
	case <-time.After(time.Until(dueAt)):
	}
}

// saveProofCopy needs saveMutex, unless no goroutine has started. It schedules a retry until the copy also has its reserve.
func (writer *findingsWriter) saveProofCopy(proofs []evidence.Proof) error {
	isComplete, err := writer.proofCopy.SaveProofs(proofs, writer.trust.GetLatestVerifier().GetMemberCount())
	switch {
	case isComplete:
		writer.copyRetry = nil
	case writer.copyRetry == nil:
		writer.logger.Warn("could not replace the copy of the proofs; this node retries until it succeeds, and convicts nobody on a proof that does not fit", "path", writer.proofCopy.Path)
		writer.copyRetry = time.AfterFunc(syncInterval, func() { channels.SendSignal(writer.changed) })
	default:
		writer.copyRetry.Reset(syncInterval)
	}
	return err
}

// saveFindings replaces the file and its copy if they are out of date.
func (writer *findingsWriter) saveFindings() error {
	writer.saveMutex.Lock()
	defer writer.saveMutex.Unlock()
	writer.mutex.Lock()
	findings, isDirty := writer.findings, writer.isDirty
	if isDirty {
		writer.isDirty, writer.saveStartedAt = false, time.Now()
	}
	writer.mutex.Unlock()
	if !isDirty {
		if writer.copyRetry != nil {
			return writer.saveProofCopy(findings.Proofs)
		}
		return nil
	}
	err := errors.Join(evidencelog.SaveFindings(writer.stateFiles, writer.dataDirectory, findings), writer.saveProofCopy(findings.Proofs))
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.isFailing, writer.saveStartedAt = err != nil, (time.Time{}); err != nil {
		writer.isDirty = true
		return err
	}
	writer.durable = buildProofSet(findings.Proofs)
	channels.SendSignal(writer.saved)
	return nil
}
