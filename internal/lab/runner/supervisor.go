package runner

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/member"
	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/evidencelog"
)

// terminationTimeout is how long a member may take to exit after SIGTERM.
const terminationTimeout = 10 * time.Second

// child is a member's process.
type child struct {
	*devnet.Process
	isExitExpected atomic.Bool
	// mutex guards suspensions.
	mutex       sync.Mutex
	suspensions suspensionCause
}

// supervisor applies faults to one member. Its operations run in order, on a goroutine other
// than the timeline's, so that a slow exit or copy delays no other member's fault.
type supervisor struct {
	runner *runner
	entry  devnet.Member
	// index is the position of entry in the cluster's manifest.
	index int
	// lastOperation is closed once every queued operation is done. It belongs to the timeline.
	lastOperation chan struct{}

	process, secondProcess, signerProcess, gatewayProcess *child
	// signerIndex and gatewayIndex are positions in the manifest, or 0 before the first start.
	signerIndex, gatewayIndex int
	// gatewayDiskFaults is what the gateway's file says, or nil.
	gatewayDiskFaults *member.GatewayDiskFaults
	// faults holds the faults in force.
	faults []*scenario.Occurrence
	// hasFailedWrite lasts until the next start, because a node stops signing after a failed write or sync.
	hasFailedWrite   bool
	isUpgradePending bool
	// schedules holds the functions that end the CPU limit and the stalls in force.
	schedules []func()
	// silencedSockets holds the functions that close the sockets of the processes that a reboot has killed.
	silencedSockets []func() error
	// recorded holds what the history says about the member.
	recorded map[history.FaultKind]bool
}

func (s *supervisor) queueOperation(operation func() error) {
	previous, done := s.lastOperation, make(chan struct{})
	s.lastOperation = done
	go func() {
		defer close(done)
		if previous != nil {
			<-previous
		}
		if err := operation(); err != nil {
			s.runner.abort(fmt.Errorf("%s: %w", s.entry.Name, err))
		}
	}()
}

func (s *supervisor) hasFault(isMatch func(scenario.Action) bool) bool {
	return slices.ContainsFunc(s.faults, func(fault *scenario.Occurrence) bool { return isMatch(fault.Action) })
}

func (s *supervisor) hasAction(actions ...scenario.Action) bool {
	return s.hasFault(func(action scenario.Action) bool { return slices.Contains(actions, action) })
}

// recordState writes a fault or a heal to the history if isActive changes what that says.
func (s *supervisor) recordState(kind history.FaultKind, isActive bool) {
	if s.recorded[kind] != isActive {
		s.recorded[kind] = isActive
		s.runner.recordFault(0, kind, isActive, []protocol.MemberID{s.entry.ID})
	}
}

// reconcileProcesses starts, pauses and resumes processes as the faults in force demand.
func (s *supervisor) reconcileProcesses() (err error) {
	if err := s.reconcileSigner(); err != nil {
		return err
	}
	if s.process == nil && !s.hasFault(scenario.Action.IsStopping) {
		s.hasFailedWrite = false
		if err := s.releaseSockets(); err != nil {
			return err
		}
		if s.process, err = s.runner.startProcess(s.index, s.buildCommand(false)); err != nil {
			return err
		}
	}
	s.hasFailedWrite = s.hasFailedWrite || s.hasAction(scenario.ActionFailingFsync, scenario.ActionFullDisk)
	s.recordState(history.FaultImpaired, s.hasFailedWrite || s.hasAction(scenario.ActionBlockedDisk))
	s.recordState(history.FaultDown, s.process == nil)
	s.recordState(history.FaultBrokenRoute, s.hasAction(scenario.ActionBrokenRoute))
	s.recordState(history.FaultPaused, s.hasAction(scenario.ActionPause))
	if !s.hasAction(scenario.ActionSecondProcess) {
		stopProcess(&s.secondProcess, 0)
	}
	s.recordState(history.FaultStandby, s.secondProcess != nil && s.runner.hasSigner(s.entry.ID))
	err = s.reconcileGateway()
	s.scheduleProcesses()
	return err
}

func (process *child) sendSignal(signal os.Signal) {
	if process != nil {
		process.SendSignal(signal)
	}
}

// stopProcess returns once *process has exited, and sets it to nil. A timeout of 0 sends SIGKILL at once.
func stopProcess(process **child, timeout time.Duration) {
	if stopped := *process; stopped != nil {
		stopped.isExitExpected.Store(true)
		if timeout == 0 {
			stopped.SendSignal(os.Kill)
		}
		stopped.Terminate(timeout)
		*process = nil
	}
}

func (s *supervisor) beginFault(fault *scenario.Occurrence) (err error) {
	s.faults = append(s.faults, fault)
	if fault.Action == scenario.ActionReboot {
		s.recordState(history.FaultDown, true)
		if err := s.silenceMachine(); err != nil {
			return err
		}
	}
	if err := s.stopGateway(fault); err != nil {
		return err
	}
	switch {
	case fault.Action == scenario.ActionRestart || fault.Action == scenario.ActionUpgrade:
		s.isUpgradePending = s.isUpgradePending && fault.Action != scenario.ActionUpgrade
		s.recordState(history.FaultDown, true)
		stopProcess(&s.process, terminationTimeout)
	case fault.Action.IsStopping():
		s.recordState(history.FaultDown, true)
		stopProcess(&s.process, 0)
		err = s.damageDisk(fault)
	case fault.Action == scenario.ActionSecondProcess && s.secondProcess == nil:
		second := s.runner.describeMember(s.entry.ID, true)
		if err = s.copyDirectory(filepath.Dir(second.ConfigFile)); err == nil {
			s.secondProcess, err = s.runner.startProcess(s.runner.addProcess(second), s.buildCommand(true))
		}
	}
	return errors.Join(err, s.reconcileProcesses())
}

func (s *supervisor) endFault(fault *scenario.Occurrence) error {
	s.faults = slices.DeleteFunc(s.faults, func(other *scenario.Occurrence) bool { return other == fault })
	return s.reconcileProcesses()
}

func (s *supervisor) getDirectory() string { return filepath.Dir(s.entry.ConfigFile) }

func (s *supervisor) getBackupDirectory(backupAt scenario.Duration) string {
	return filepath.Join(s.runner.DataDirectory, "backups", backupAt.String(), s.entry.Name)
}

// copyDirectory copies the member's files while it runs, as a backup program would.
func (s *supervisor) copyDirectory(target string) error { return replaceTree(s.getDirectory(), target) }

// damageDisk applies the fault to the files of the stopped member.
func (s *supervisor) damageDisk(fault *scenario.Occurrence) (err error) {
	switch fault.Action {
	case scenario.ActionPowerLoss:
		return member.DropUnsyncedWrites(s.entry.DataDirectory)
	case scenario.ActionReboot:
		return errors.Join(member.DropUnsyncedWrites(s.entry.DataDirectory), s.removeMarker())
	}
	names := []string{config.DataDirectoryName}
	if fault.HasBothVoteLogs {
		names, err = append(names, signer.LogFileName), member.MarkVoteLogReset(s.getDirectory())
	}
	// The member must fetch the lost proofs from its peers.
	err = errors.Join(err, os.RemoveAll(filepath.Join(s.getDirectory(), signer.LogFileName+evidencelog.ProofCopySuffix)))
	for _, name := range names {
		switch path := filepath.Join(s.getDirectory(), name); fault.Action {
		case scenario.ActionEmptyDisk:
			err = errors.Join(err, os.RemoveAll(path), atomicfile.SyncDirectory(s.getDirectory()))
		case scenario.ActionOldDisk:
			err = errors.Join(err, replaceTree(filepath.Join(s.getBackupDirectory(fault.BackupAt), name), path))
		}
	}
	return err
}
