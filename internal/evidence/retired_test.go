package evidence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestFarAheadProposalOfRetiredSetIsAnnouncedToEveryPeerAfterRestart(t *testing.T) {
	c, network := newCurveCluster(t, 50, 49)
	receivers := c.recordReceivers(protocol.TypeProposal)
	c.sendStatement(0, c.buildStatement(protocol.TypeProposal, 1000, 1), c.nodes...)
	c.runFor(proofTimeout)
	require.Len(t, receivers, 49)
	_, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{2}}, nil)
	head := &next.BuildChain(1, nil)[0].Header
	node := c.nodes[0]
	clear(node.certificates)
	clear(receivers)
	c.restartNode(node)
	node.HandleCommit(head)
	node.HandleCertificate(&protocol.SignedStatement{Statement: protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: head.MemberSetHash, Round: head.Round + 1}, Signers: protocol.NewBitmap(50)})
	c.runFor(proofTimeout)
	require.Equal(t, 49, len(receivers), "after a restart")
}
