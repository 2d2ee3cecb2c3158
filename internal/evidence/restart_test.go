package evidence_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestStatementsOfRetiredSetSurviveRestart(t *testing.T) {
	for _, hasHandover := range []bool{false, true} {
		for _, hasRestart := range []bool{false, true} {
			t.Run(fmt.Sprintf("handover=%t,restart=%t", hasHandover, hasRestart), func(t *testing.T) {
				c, network := newCurveCluster(t, 10, 3)
				west, east := c.splitHalves()
				c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round, 1), west[0])
				c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round, 2), east[0])
				c.runFor(3 * time.Second)
				var head *protocol.Header
				if hasHandover {
					_, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{2}}, nil)
					head = &next.BuildChain(1, nil)[0].Header
				}
				for _, node := range c.nodes {
					if hasRestart {
						c.restartNode(node)
					}
					if head != nil {
						node.HandleCommit(head)
					}
				}
				c.runFor(time.Second)
				c.healAndRequireProofs([]int{0})
			})
		}
	}
}

// Peers do not retain a claim about a distant round, so the holder gossips the statement once the round is near.
func TestDistantProposalBeforeFirstCertificateIsAnnouncedAgain(t *testing.T) {
	for _, leadRoundCount := range []uint64{40, 63, 200} {
		t.Run(fmt.Sprintf("lead=%d", leadRoundCount), func(t *testing.T) {
			c := newModelCluster(t, 50, 49)
			node, proposalRound := c.nodes[0], c.round+leadRoundCount
			clear(node.certificates)
			c.restartNode(node)
			receivers := c.recordReceivers(protocol.TypeProposal)
			c.sendStatement(0, c.buildStatement(protocol.TypeProposal, proposalRound, 1), node)
			c.runFor(proofTimeout)
			require.Len(t, receivers, 49, "before the first certificate")
			c.commitRound(c.listQuorum(false), c.nodes)
			c.runFor(proofTimeout)
			clear(receivers)
			for c.round <= proposalRound+1 {
				c.commitRound(c.listQuorum(false), c.nodes)
			}
			c.runFor(proofTimeout)
			require.Len(t, receivers, sampleSize, "after round=%d", proposalRound)
		})
	}
}

func TestStoredProofAccusesAgainOnceItsMemberSetIsKnown(t *testing.T) {
	c, network := newCurveCluster(t, 4, 3)
	_, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{2}}, nil)
	node, head := c.nodes[0], c.advanceHead(next, 0, 0)
	c.verifier = next.Verifier
	c.serveProof(0, node, c.buildProof(1))
	stored := node.proofs
	c.restartWithoutHandovers(node)
	node.RestoreProof(stored[0])
	require.Equal(t, stored, node.ListProofs())
	c.supplyHandovers(node, head)
	c.requireProofs([]int{1})
}

func TestRestartHoldsEachStatementOnceAndStoresNoneAgain(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	node := c.nodes[0]
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, c.round, 0), node)
	c.acceptStatement(1, c.buildStatement(protocol.TypeProposal, c.round, 0), node)
	c.runFor(proofTimeout)
	expected := node.GetStatistics().RecordCount
	outsider := evidence.Record{Statement: c.buildStatement(protocol.TypeSkip, c.round, 0), SignerIndex: 4}
	require.True(t, node.RestoreRecord(&outsider))
	require.False(t, node.RestoreRecord(&evidence.Record{Statement: protocol.Statement{Type: protocol.TypeSkip, Round: 1}}))
	c.restartNode(node)
	c.runFor(proofTimeout)
	require.Equal(t, expected, node.GetStatistics().RecordCount)
}

func TestConflictAmongStoredStatementsIsProved(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	sendPair(protocol.TypeCommit, protocol.TypeSkip)(c, c.nodes, c.nodes)
	c.restartNode(c.nodes[0])
	c.requireProofs(c.faultyMembers)
}

func TestMigratedExpectedStatementMeetsAnEarlierClaim(t *testing.T) {
	for _, isRecord := range []bool{true, false} {
		c := newModelCluster(t, 4, 2)
		c.runHealthyRounds(100, c.nodes)
		c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 1, 0), c.nodes[1])
		c.runFor(proofTimeout)
		commit := c.buildStatement(protocol.TypeCommit, 1, 0)
		if isRecord {
			c.nodes[0].RestoreRecord(&evidence.Record{Statement: commit, Signature: c.signShare(0, commit)})
		} else {
			c.nodes[0].RestoreReceived(&evidence.Received{Statement: commit, Signature: c.signShare(0, commit)})
		}
		c.requireProofs([]int{0})
	}
}
