package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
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

// fillReceivedLog makes node a collector whose votes arrive a pass before their certificate.
func (c *cluster) fillReceivedLog(node *testNode, roundCount int) {
	for range roundCount {
		for _, index := range c.listQuorum(false) {
			c.sendStatement(index, c.buildStatement(protocol.TypeCommit, c.round, 0), node)
		}
		c.sendStatement(c.coordinator, c.buildStatement(protocol.TypeProposal, c.round, 0), c.nodes...)
		c.runStep()
		c.runHealthyRounds(1, c.nodes)
	}
}

func TestReceivedLogOfHealthyRoundsStaysShortAndRestoresNothing(t *testing.T) {
	const roundCount = 150
	c := newModelCluster(t, 31, 29)
	node := c.nodes[0]
	recordCount, storedCount := node.GetStatistics().RecordCount, len(node.stored.Records)
	c.fillReceivedLog(node, roundCount)
	require.NotEmpty(t, node.stored.Received)
	require.Less(t, len(node.stored.Received), 1200)
	c.restartNode(node)
	require.Equal(t, recordCount+roundCount, node.GetStatistics().RecordCount)
	c.runFor(proofTimeout)
	require.Len(t, node.stored.Records, storedCount+roundCount, "one accepted proposal for each round")
}

func TestReplacedReceivedLogKeepsUnclassifiedStatements(t *testing.T) {
	c := newModelCluster(t, 4, 2)
	node := c.nodes[0]
	c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round, 1), node)
	for round := range uint64(2000) {
		deliverMessage(1, &wire.Vote{Statement: protocol.Statement{Type: protocol.TypeSkip, Round: round + 1}}, node)
	}
	c.runFor(700 * time.Millisecond)
	require.Len(t, node.stored.Received, 1+32, "the pending vote, and the latest of an unknown member set")
	c.restartNode(node)
	c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round, 2), c.nodes[1])
	c.requireProofs([]int{0})
}

func TestStoredStatementsWaitForTheirMemberSet(t *testing.T) {
	for name, delay := range map[string]time.Duration{"received": stepLength, "classified": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c, network := newCurveCluster(t, 4, 3)
			_, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{2}}, nil)
			node, head := c.nodes[0], c.advanceHead(next, 0, 0)
			c.verifier = next.Verifier
			c.sendStatement(1, c.buildStatement(protocol.TypePrepare, head.Round, 1), node)
			if c.runFor(delay); delay > stepLength {
				node.stored.Received = nil
			}
			stored := node.stored
			c.restartWithoutHandovers(node)
			node.stored = stored
			c.restartNode(node)
			c.runFor(time.Second)
			c.supplyHandovers(node, head)
			c.sendStatement(1, c.buildStatement(protocol.TypePrepare, head.Round, 2), node)
			c.requireProofs([]int{1})
		})
	}
}

func TestFloodOfOtherMembersDisplacesNoStatementFromDisk(t *testing.T) {
	t.Parallel()
	c := newModelCluster(t, 100, 99)
	node := c.nodes[0]
	c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round, 1), node)
	c.runFor(3 * time.Second)
	// The disk keeps only the latest RetainedRecordCount records, of which the test keeps those of member 0.
	node.stored.Records, node.stored.Received = nil, nil
	const deletedCount = 1000
	for round, storedCount := uint64(1<<40), 0; storedCount < evidence.RetainedRecordCount+deletedCount; c.now += period {
		for range 8 {
			round++
			vote := c.buildMessage(1, c.buildStatement(protocol.TypeSkip, round, 0))
			for _, sender := range c.faultyMembers[1:] {
				deliverMessage(sender, vote, node)
			}
		}
		for _, record := range node.AdvanceState(c.now).Records {
			if storedCount++; record.SignerIndex == 0 && storedCount > 2*deletedCount {
				node.stored.Records = append(node.stored.Records, record)
			}
		}
	}
	require.LessOrEqual(t, len(node.stored.Records), 1, "rewrites")
	c.restartNode(node)
	c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round, 2), node)
	c.requireProofs([]int{0})
}
