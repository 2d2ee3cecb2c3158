package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestPendingAuditIsRequestedAgainOnNewLink(t *testing.T) {
	network := testnet.New(4, 1, parameters)
	m, certificates := startWithLostLog(t, network).reportLinkPaths(), network.BuildChain(5, nil)
	m.deliverReplies(true, 1, 2, 3)
	m.runFor(1500 * time.Millisecond)
	m.deliverChain(buildChain(certificates, 1, 4))
	m.deliverBody(2, buildSeal(network, certificates[2]))
	m.runFor(500 * time.Millisecond)
	header := certificates[4].Header
	header.Coordinator, header.TimeUnixMillis = m.engine.GetStatus().Coordinator, m.now.GetUnixMillis()
	statement := protocol.Statement{Type: protocol.TypeProposal, MemberSetHash: header.MemberSetHash, Round: header.Round, HeaderHash: header.ComputeHash()}
	m.deliverBody(header.Coordinator, &wire.Proposal{Statement: statement, Signature: network.SignStatement(statement, int(header.Coordinator)).Signature, Header: header})
	m.runFor(0)
	renewLink := func(id protocol.MemberID) []*wire.AuditRequest {
		m.engine.HandleLinkState(m.now, id, 1)
		return listSent[*wire.AuditRequest](m.engine.AdvanceState(m.now), header.Coordinator)
	}
	require.Empty(t, renewLink(header.Coordinator%3+1))
	require.Equal(t, []*wire.AuditRequest{{HeaderHash: statement.HeaderHash}}, renewLink(header.Coordinator))
	m.deliverBody(header.Coordinator, &wire.AuditResponse{HeaderHash: statement.HeaderHash})
	m.runFor(0)
	require.Empty(t, renewLink(header.Coordinator))
}
