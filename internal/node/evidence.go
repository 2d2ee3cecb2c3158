package node

import (
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/proofs"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func (n *node) newEvidenceService() (*proofs.Service, error) {
	membership := n.services.membership
	service, err := proofs.New(proofs.Config{
		Self: n.identity.id, Logger: n.logger, Trust: n.trust, Clock: n.clock, Archive: n.archive, Links: n.links, Engine: n.engine,
		Accused: n.accused, Admission: n.admission, DataDirectory: n.config.DataDirectory, VoteLogFile: n.config.VoteLogFile, StateFiles: n.stateFiles,
		IsForked: func() bool { return n.status.getStatus().IsForked },
		ReportStoredFork: func() {
			// The API may answer before the voting loop has run.
			n.status.snapshot.Store(&statusSnapshot{Status: consensus.Status{State: consensus.StateHalted, Reason: consensus.ReasonFork}})
		},
		ReportWriteFault: func(isFailing, isSlow bool) {
			n.status.isProofWriteFailing.Store(isFailing)
			n.status.isProofWriteSlow.Store(isSlow)
		},
		GetAddress: func(id protocol.MemberID) string {
			defer membership.lockManager()()
			return membership.manager.GetAddress(id)
		},
		MergeAddresses: func(addresses []wire.MemberAddress) {
			defer channels.SendSignal(membership.events.Wake)
			defer membership.lockManager()()
			membership.manager.AdoptAddresses(addresses)
		},
	})
	if err == nil {
		n.closers = append(n.closers, service.Close)
	}
	return service, err
}
