package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestReceivedStatementSurvivesKillAfterOnePass(t *testing.T) {
	for _, statementType := range []protocol.StatementType{protocol.TypePrepare, protocol.TypeProposal, protocol.TypeSeal} {
		c := newModelCluster(t, 4, 1)
		for variant, node := range c.nodes[:2] {
			c.sendStatement(0, c.buildStatement(statementType, c.round, uint64(variant)), node)
			for range 2 {
				c.runStep()
				c.restartNode(node)
			}
		}
		c.requireProofs(c.faultyMembers)
	}
}

// collectVotes makes node a collector whose votes arrive a pass before their certificate.
func (c *cluster) collectVotes(node *testNode, roundCount int) {
	for range roundCount {
		for _, index := range c.listQuorum(false) {
			c.sendStatement(index, c.buildStatement(protocol.TypeCommit, c.round, 0), node)
		}
		c.sendStatement(c.coordinator, c.buildStatement(protocol.TypeProposal, c.round, 0), c.nodes...)
		c.runStep()
		c.runHealthyRounds(1, c.nodes)
	}
}

func TestHealthyRoundsLeaveOnlyTheirProposalsInTheTable(t *testing.T) {
	const roundCount = 150
	c := newModelCluster(t, 31, 29)
	node := c.nodes[0]
	recordCount := node.GetStatistics().RecordCount
	c.collectVotes(node, roundCount)
	c.restartNode(node)
	c.runFor(proofTimeout)
	require.Equal(t, recordCount+roundCount, node.GetStatistics().RecordCount)
}

func TestStoredStatementsWaitForTheirMemberSet(t *testing.T) {
	for name, delay := range map[string]time.Duration{"received": stepLength, "classified": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c, network := newCurveCluster(t, 4, 3)
			_, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{2}}, nil)
			node, head := c.nodes[0], c.advanceHead(next, 0, 0)
			c.verifier = next.Verifier
			c.sendStatement(1, c.buildStatement(protocol.TypePrepare, head.Round, 1), node)
			c.runFor(delay)
			table := node.table
			c.restartWithoutHandovers(node)
			node.table = table
			c.restartNode(node)
			c.runFor(time.Second)
			c.supplyHandovers(node, head)
			c.runFor(3 * time.Second)
			require.Len(t, node.ListClaims(evidence.ClaimsRequest{}, evidence.MaxClaimsPageLength).Claims, 1)
			c.sendStatement(1, c.buildStatement(protocol.TypePrepare, head.Round, 2), node)
			c.requireProofs([]int{1})
		})
	}
}

func TestExpectedProposalsLeaveMemory(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	c.runHealthyRounds(100, c.nodes)
	c.runFor(proofTimeout)
	require.Zero(t, c.nodes[0].CountActiveRecords())
}
