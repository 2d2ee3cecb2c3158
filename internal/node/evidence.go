package node

import (
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/proofs"
)

func (n *node) newEvidenceService() (*proofs.Service, error) {
	service, err := proofs.New(proofs.Config{
		Self: n.identity.ID, Logger: n.logger, Trust: n.trust, Clock: n.clock, Archive: n.archive, Links: n.links, Engine: n.engine,
		Accused: n.accused, Admission: n.admission, DataDirectory: n.config.DataDirectory, VoteLogFile: n.config.VoteLogFile, StateFiles: n.stateFiles,
		MaxTableSize: n.config.EvidenceMaxBytes, FaultHook: n.environment.FaultHook,
		IsForked:         func() bool { return n.status.GetSnapshot().Reason == consensus.ReasonFork },
		ReportStoredFork: n.status.ReportStoredFork, ReportWriteFault: n.status.ReportProofWriteFault,
		GetAddress: n.services.membership.GetAddress, MergeAddresses: n.services.membership.MergeAddresses, SignUpload: n.identity.SignUpload,
		RequestProvedAge: n.services.freshness.RequestProvedAge,
	})
	if err == nil {
		n.closers = append(n.closers, service.Close)
	}
	return service, err
}
