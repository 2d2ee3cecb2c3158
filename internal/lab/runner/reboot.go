package runner

import (
	"errors"

	"laketon.example/laketon/internal/lab/runkeys"
	"laketon.example/laketon/internal/lab/wan"
	"laketon.example/laketon/internal/signer"
)

// silenceMachine precedes the kills of a reboot.
// The connections to the APIs still end at once, so that the clients' own timeouts are not measured.
func (s *supervisor) silenceMachine() error {
	s.stopSchedules()
	apiAddress := s.runner.Addresses[s.entry.ID].API
	_, nodePort := splitAddress(apiAddress)
	_, gatewayPort := splitAddress(s.runner.shiftToGateway(apiAddress))
	s.process.setSuspended(causePause, true)
	s.gatewayProcess.setSuspended(causePause, true)
	for process, apiPort := range map[*child]int{s.process: nodePort, s.gatewayProcess: gatewayPort} {
		if process == nil || process.hasExited() {
			continue
		}
		release, err := wan.SilenceSockets(process.GetID(), apiPort)
		if err != nil {
			return err
		}
		s.silencedSockets = append(s.silencedSockets, release)
	}
	return nil
}

func (process *child) hasExited() bool {
	select {
	case <-process.GetExitChannel():
		return true
	default:
		return false
	}
}

// releaseSockets frees the ports of the processes that a reboot has killed.
func (s *supervisor) releaseSockets() (err error) {
	for _, release := range s.silencedSockets {
		err = errors.Join(err, release())
	}
	s.silencedSockets = nil
	return err
}

func (s *supervisor) removeMarker() error {
	return signer.RemoveMarkerFile(runkeys.DeriveOwnerKey(s.runner.Plan.Seed, s.entry.ID).GetPublicKey())
}
