package runner

import (
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/lab/wan"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer/remote/remotetest"
)

// signerBasePort plus a member's id is the port of its signer. Signers run in the router's namespace, which both sides of a partition reach.
const signerBasePort = 10_000

func (r *runner) hasSigner(id protocol.MemberID) bool {
	return slices.Contains(r.Plan.SignerMembers, id)
}

// reconcileSigner starts, kills, pauses and resumes the member's signer as the faults in force demand.
func (s *supervisor) reconcileSigner() (err error) {
	if !s.runner.hasSigner(s.entry.ID) {
		return nil
	}
	entry, directory := s.entry, s.getDirectory()+"-signer"
	if s.signerIndex == 0 {
		entry.Name, entry.LogFile = entry.Name+"-signer", filepath.Join(directory, "signer.log")
		if err := remotetest.MoveToSigner(entry.ConfigFile, directory, fmt.Sprintf("%s:%d", wan.CallerAddress, signerBasePort+entry.ID)); err != nil {
			return err
		}
		s.signerIndex = s.runner.addProcess(entry)
	}
	s.recordState(history.FaultSignerDown, s.hasFault(scenario.Action.IsSignerFault))
	if s.hasAction(scenario.ActionSignerKill, scenario.ActionSignerPowerLoss) {
		stopProcess(&s.signerProcess, 0)
	} else if s.signerProcess == nil {
		command := append(slices.Clone(entry.Command), "--signer-config", filepath.Join(directory, remotetest.ConfigFileName))
		s.signerProcess, err = s.runner.startProcess(s.signerIndex, command)
	}
	if s.hasAction(scenario.ActionSignerPause) {
		s.signerProcess.sendSignal(syscall.SIGSTOP)
	} else {
		s.signerProcess.sendSignal(syscall.SIGCONT)
	}
	return err
}
