package api

import (
	"net/http"

	"laketon.example/laketon/internal/protocol/document"
)

// The values of NodeStatus.Reason that change an answer.
const (
	// reasonNoQuorum is also that of a failed round whose own reason is no longer in memory.
	reasonNoQuorum     = "no_quorum"
	reasonNetworkDelay = "network_delay"
	reasonNotMember    = "not_a_member"
)

func (server *Server) handleStatus(response http.ResponseWriter, _ *http.Request) error {
	status := server.config.GetStatus()
	report := &document.Status{
		State:             status.State,
		Reason:            status.Reason,
		Member:            status.Member,
		Round:             status.Round,
		Batch:             status.Batch,
		Coordinator:       status.Coordinator,
		PeerCount:         status.PeerCount,
		ClockOffsetMillis: status.ClockOffsetMillis,
		IsCatchingUp:      status.IsCatchingUp,
		NetworkID:         server.config.Trust.GetLatestVerifier().NetworkID,
	}
	if server.config.AddStatusCounts != nil {
		server.config.AddStatusCounts(report)
	}
	setCurrentHeader(response, status)
	server.writeJSON(response, encodeLine(report))
	return nil
}

func (server *Server) handleGenesis(response http.ResponseWriter, _ *http.Request) error {
	server.writeJSON(response, server.getGenesisJSON())
	return nil
}

func (server *Server) handleHealth(response http.ResponseWriter, _ *http.Request) error {
	server.writeJSON(response, []byte(`{"status":"ok"}`+"\n"))
	return nil
}

func (server *Server) handleReadiness(response http.ResponseWriter, request *http.Request) error {
	if status := server.config.GetStatus(); !status.State.IsReady() {
		return newProblem(document.ProblemNotVoting, "state=%s reason=%q, expected state %s", status.State, status.Reason, document.StateVoting)
	}
	return server.handleHealth(response, request)
}

// checkFork refuses to serve certificates on a forked node.
func checkFork(status NodeStatus) error {
	if status.IsForked {
		return newProblem(document.ProblemForked, "the node has evidence of a fork and serves no certificates: %s", status.Reason)
	}
	return nil
}
