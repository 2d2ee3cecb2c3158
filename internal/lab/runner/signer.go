package runner

import (
	"fmt"
	"path/filepath"
	"slices"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/lab/wan"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer/remote/remotetest"
)

// signerBasePort plus a member's id is the port of its signer in the router's namespace, which both sides of a partition reach.
const signerBasePort = 10_000

func (r *runner) hasSigner(id protocol.MemberID) bool {
	return slices.Contains(r.Plan.SignerMembers, id)
}

func (r *runner) assignSignerAddress(id protocol.MemberID) (string, error) {
	if r.HasRouter {
		return fmt.Sprintf("%s:%d", wan.CallerAddress, signerBasePort+id), nil
	}
	addresses, err := devnet.AssignLoopbackAddresses(1, 0)
	if err != nil {
		return "", err
	}
	return addresses[0].Peer, nil
}

// reconcileSigner starts, kills, pauses and resumes the member's signer as the faults in force demand.
func (s *supervisor) reconcileSigner() (err error) {
	if !s.runner.hasSigner(s.entry.ID) {
		return nil
	}
	entry, directory := s.entry, s.getDirectory()+"-signer"
	if s.signerIndex == 0 {
		entry.Name, entry.LogFile = entry.Name+"-signer", filepath.Join(directory, "signer.log")
		address, err := s.runner.assignSignerAddress(entry.ID)
		if err == nil {
			err = remotetest.MoveToSigner(entry.ConfigFile, directory, address)
		}
		if err != nil {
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
	s.signerProcess.setSuspended(causePause, s.hasAction(scenario.ActionSignerPause))
	return err
}
