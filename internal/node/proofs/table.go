package proofs

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"iter"
	"math/rand/v2"
	"path/filepath"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/storage/evidencetable"
)

// tableFileName is the evidence table in [evidencelog.DirectoryName].
const tableFileName = "table"

// A commit is postponed for up to maxCommitInterval while the log of received statements has all input, and the changes are below minCommitSize bytes.
const maxCommitInterval, minCommitSize = 30 * time.Second, 64 << 10

var errUncommitted = errors.New("the evidence table failed before its commit")

// committer holds the state of the table's commits. It belongs to runMachine.
type committer struct {
	// running is nil unless a commit is being written. Its result arrives on results.
	running *evidencetable.Commit
	results chan error
	// unhandledSequence is that of the service when running began.
	unhandledSequence uint64
	dueAt, begunAt    time.Duration
	// callbacks run once everything before their addition is durable. running covers the first coveredCount.
	callbacks    []func()
	coveredCount int
	failures     failureLog
	// cancelRepair is nil unless the repair of a damaged table has begun. Its result arrives on repairs.
	cancelRepair context.CancelFunc
	repairs      chan error
}

// openMachine opens the table, and creates a machine with proofs.
func (service *Service) openMachine(proofs []evidence.Proof) error {
	config := &service.config
	table, err := evidencetable.Open(evidencetable.Options{
		Path: filepath.Join(config.DataDirectory, evidencelog.DirectoryName, tableFileName), MaxSize: config.MaxTableSize, StateFiles: config.StateFiles, FaultHook: config.FaultHook,
		ReportDamage: func(err error) {
			service.damageCount++
			config.Logger.Error("the evidence table was damaged; its damaged statements are lost", "error", err)
		},
	})
	if err != nil {
		return err
	}
	machineConfig := evidence.Config{
		Trust: config.Trust, Offenders: &config.Admission.Offenders, Self: config.Self, Session: rand.Uint64() | 1, Table: table,
		ReadCertificates: service.readRoundCertificates, ReadHeader: service.readHeader, ReadUnixMillis: func() int64 { return config.Clock.ReadInstant().GetUnixMillis() },
	}
	_, _ = cryptorand.Read(machineConfig.Secret[:]) // It never returns an error.
	service.table, service.machine = table, evidence.New(machineConfig)
	for _, stored := range proofs {
		service.machine.RestoreProof(stored)
	}
	// Without a header the machine would withhold the restored accusations.
	if head := service.readHeader(config.Archive.GetLatestBatch()); head != nil {
		service.machine.HandleCommit(head)
	}
	return nil
}

// restoreStatements precedes the first commit of a machine.
func (service *Service) restoreStatements() {
	// The commits of a long replay must not release the rest of the log.
	service.isRestored, service.unhandledSequence = true, 0
	var commitErr error
	service.machine.RestoreTable()
	err := service.received.log.ReplayEntries(func(received evidencelog.Received) {
		service.machine.RestoreMessage(service.config.Clock.ReadMonotonic(), received.From, received.Message.Body)
		if commitErr == nil && service.table.IsBacklogged() {
			commitErr = service.commitNow()
		}
	})
	if err != nil {
		service.config.Logger.Warn("some received statements are unreadable; this node keeps their files and retries", "error", err)
		channels.SendSignal(service.replayFailed)
	}
}

// replaceMachine continues after a failure of the table as a new process would.
func (service *Service) replaceMachine() error {
	previous := service.machine
	if err := service.table.Close(); err != nil {
		return err
	}
	if err := service.openMachine(previous.ListProofs()); err != nil {
		return err
	}
	service.restoreStatements()
	service.claimsGeneration.Add(1)
	if fork := previous.GetFork(); fork != nil {
		service.machine.HandleFork(fork)
	}
	for _, id := range service.config.Links.SamplePeers(protocol.MaxMemberCount) {
		service.machine.HandleLinkState(id, true)
	}
	return nil
}

// advanceCommits finishes a commit that has been written, and begins the next when it is due. It waits for no write.
func (service *Service) advanceCommits() {
	commits, now := &service.commits, service.config.Clock.ReadMonotonic()
	if len(commits.results) > 0 {
		commits.failures.reportResult(service.finishCommit())
	}
	if !service.isRestored || commits.running != nil || now < commits.dueAt {
		return
	}
	commits.dueAt = now + syncInterval
	if failure := service.table.GetFailure(); failure != nil {
		isRepaired, err := service.advanceRepair(failure)
		if isRepaired {
			err = service.replaceMachine()
		}
		commits.failures.reportResult(errors.Join(failure, err))
		return
	}
	hasUnloggedInput := service.received.hasUnlogged.Swap(false)
	if hasUnloggedInput || commits.failures.isFailing || len(commits.callbacks) > 0 || service.table.GetBacklogSize() >= minCommitSize || now >= commits.begunAt+maxCommitInterval {
		commits.begunAt = now
		service.beginCommit()
	}
}

// advanceRepair reports whether the table can be opened again after failure. A repair may take minutes, in which the machine compares new statements in memory.
func (service *Service) advanceRepair(failure error) (isRepaired bool, err error) {
	commits := &service.commits
	switch {
	case !errors.Is(failure, evidencetable.ErrDamaged):
		return true, nil
	case commits.cancelRepair == nil:
		var ctx context.Context
		ctx, commits.cancelRepair = context.WithCancel(context.Background())
		table, trust := service.table, service.config.Trust
		go func() {
			commits.repairs <- table.RepairFile(ctx, evidencetable.Schema{
				IsPrimary: evidence.IsEntryKey,
				DeriveRecords: func(records iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
					return evidence.DeriveIndexes(trust, records)
				},
			})
		}()
	case len(commits.repairs) > 0:
		err = service.finishRepair()
		return err == nil, err
	}
	commits.dueAt = 0
	return false, nil
}

// finishRepair ends the running repair, and waits for that.
func (service *Service) finishRepair() error {
	commits := &service.commits
	commits.cancelRepair()
	commits.cancelRepair = nil
	return <-commits.repairs
}

func (service *Service) beginCommit() {
	commits := &service.commits
	service.machine.FlushTable()
	commit := service.table.BeginCommit()
	commits.running, commits.unhandledSequence, commits.coveredCount = commit, service.unhandledSequence, len(commits.callbacks)
	go func() { commits.results <- commit.WriteChanges() }()
}

// syncAccepted starts to make the statements durable that the engine has acted on. It waits for no write.
func (service *Service) syncAccepted() {
	channels.SendSignal(service.received.syncRequested)
	if service.received.isIncomplete(service.config.Clock.ReadMonotonic()) {
		service.inbox.pushCall(func(*evidence.Machine) {
			service.received.hasUnlogged.Store(true)
			service.commits.dueAt = 0
		})
		channels.SendSignal(service.urgentWake)
	}
}

// finishCommit waits for the running commit.
func (service *Service) finishCommit() error {
	commits := &service.commits
	commit, err := commits.running, <-commits.results
	commits.running = nil
	if err != nil {
		return err
	}
	service.table.FinishCommit(commit)
	service.received.uncommittedSequence.Store(commits.unhandledSequence)
	for _, callback := range commits.callbacks[:commits.coveredCount] {
		callback()
	}
	commits.callbacks = commits.callbacks[commits.coveredCount:]
	return nil
}

// waitForCommit reports whether the table has made all earlier input of machine durable. It is false if ctx ends or the machine is replaced.
func (service *Service) waitForCommit(ctx context.Context, machine *evidence.Machine) bool {
	committed := make(chan struct{})
	service.inbox.pushCall(func(*evidence.Machine) {
		service.commits.callbacks = append(service.commits.callbacks, func() { close(committed) })
	})
	if !channels.WaitForSignal(ctx, committed) {
		return false
	}
	isCurrent, _ := callMachine(ctx, service, func(current *evidence.Machine) bool { return current == machine })
	return isCurrent
}

// commitNow waits for a commit of everything that the machine has taken.
func (service *Service) commitNow() error {
	if service.commits.running != nil {
		_ = service.finishCommit() // The next commit repeats it.
	}
	if failure := service.table.GetFailure(); failure != nil {
		return failure
	}
	service.beginCommit()
	return service.finishCommit()
}

// closeTable commits everything that the machine has taken.
func (service *Service) closeTable() error {
	if service.commits.cancelRepair != nil {
		_ = service.finishRepair() // The next process continues it.
	}
	if !service.isRestored {
		return service.table.Close()
	}
	err := service.commitNow()
	// After a failure, the next process continues as replaceMachine does.
	if service.table.GetFailure() != nil {
		err = nil
	}
	return errors.Join(err, service.table.Close())
}
