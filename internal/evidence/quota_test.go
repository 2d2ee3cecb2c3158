package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// sendDistantVotes sends count valid votes of member 0, each for another distant round.
func (c *cluster) sendDistantVotes(count int, receivers ...*testNode) {
	for range count {
		c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 1<<40+c.random.Uint64N(1<<40), 0), receivers...)
	}
}

func TestExhaustedRateHidesNoConflictWithHeldStatement(t *testing.T) {
	// Each gives node or a peer one half, and returns the other.
	for name, holdHalf := range map[string]func(c *cluster, node *testNode) wire.Body{
		"archived certificate": func(c *cluster, _ *testNode) wire.Body {
			skip := c.buildMessage(0, c.buildStatement(protocol.TypeSkip, c.round, 0))
			c.commitRound(c.listQuorum(true), c.nodes)
			c.runHealthyRounds(40, c.nodes)
			return skip
		},
		"unverified vote": func(c *cluster, node *testNode) wire.Body {
			c.sendStatement(0, c.buildStatement(protocol.TypeCommit, 1000, 0), node)
			return c.buildMessage(0, c.buildStatement(protocol.TypeSkip, 1000, 0))
		},
		"retained claim": func(c *cluster, _ *testNode) wire.Body {
			skip := c.buildMessage(0, c.buildStatement(protocol.TypeSkip, c.round, 0))
			c.sendStatement(0, c.buildStatement(protocol.TypeCommit, c.round, 1), c.nodes[1])
			c.runHealthyRounds(40, c.nodes)
			return skip
		},
		"accepted proposal": func(c *cluster, _ *testNode) wire.Body {
			c.coordinator = 0
			c.runHealthyRounds(1, c.nodes)
			return &wire.ForwardedProposal{Proposal: *c.buildMessage(0, c.buildStatement(protocol.TypeProposal, c.round-1, 1)).(*wire.Proposal)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newModelCluster(t, 4, 1)
			node := c.nodes[0]
			otherHalf := holdHalf(c, node)
			c.sendDistantVotes(300, node)
			deliverMessage(0, otherHalf, node)
			c.requireProofs(c.faultyMembers)
		})
	}
}

func TestForgedCitationBeyondTheRateBlamesNobody(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	node, coordinator := c.nodes[0], protocol.MemberID(c.coordinator)
	c.sendDistantVotes(300, node)
	forged := c.buildMessage(0, c.buildStatement(protocol.TypeProposal, c.round-1, 1)).(*wire.Proposal)
	deliverMessage(0, &wire.ForwardedProposal{Coordinator: coordinator, Proposal: *forged}, node)
	c.runFor(proofTimeout)
	require.False(t, node.isOffender(coordinator))
	c.requireProofs(nil)
}

// limitTable gives node a small table, and returns the quota of each sender.
func (c *cluster) limitTable(node *testNode) (senderQuota int) {
	node.table.LimitSize = 1 << 18
	senderQuota, _ = evidence.ComputeQuotas(node.table.LimitSize, len(c.keys))
	return senderQuota
}

// fillOtherQuotas leaves member 0 no room beyond its own quota at node.
func (c *cluster) fillOtherQuotas(node *testNode) (senderQuota int) {
	senderQuota = c.limitTable(node)
	for sender := 1; sender < len(c.keys); sender++ {
		node.RestoreMessage(c.now, protocol.MemberID(sender), buildUnknownSetChain(c, senderQuota))
	}
	return senderQuota
}

// The second half is compared before it displaces the first, and the check proceeds although both have left the table.
func TestHalfIsHeldUntilItsSenderHasDeliveredAWholeQuota(t *testing.T) {
	for excessCount, expected := range []bool{true, false} {
		c := newModelCluster(t, 4, 3)
		node := c.nodes[0]
		senderQuota := c.fillOtherQuotas(node)
		c.sendStatement(0, c.buildStatement(protocol.TypeCommit, 1000, 0), node)
		c.sendDistantVotes(senderQuota/2, node)
		c.restartNode(node)
		c.sendDistantVotes(senderQuota-senderQuota/2-1+excessCount, node)
		c.runFor(time.Second)
		require.Equal(t, excessCount, node.GetStatistics().EarlyEvictionCount)
		require.Len(t, node.stored.OverQuota, excessCount)
		c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 1000, 0), node)
		c.sendDistantVotes(senderQuota, node)
		c.runFor(proofTimeout)
		require.Equal(t, expected, node.accused[0], "excessCount=%d", excessCount)
	}
}

func TestFullQuotasOfOtherSendersDisplaceNoHalf(t *testing.T) {
	for _, isTableFull := range []bool{false, true} {
		c := newModelCluster(t, 10, 9)
		node := c.nodes[0]
		senderQuota := c.limitTable(node)
		c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round, 1), node)
		expectedCount := node.GetStatistics().RecordCount - 1 + 10*senderQuota
		for round := range uint64(3 * senderQuota) {
			for _, sender := range c.faultyMembers[1:] {
				c.sendStatement(sender, c.buildStatement(protocol.TypeSkip, 1<<40+round, 0), node)
			}
			if c.runStep(); isTableFull && round == 10 {
				node.table.UsedSize, expectedCount = node.table.LimitSize+1, node.GetStatistics().RecordCount
			}
		}
		c.restartNode(node)
		require.Equal(t, expectedCount, node.GetStatistics().RecordCount, "isTableFull=%t", isTableFull)
		c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round, 2), node)
		c.requireProofs([]int{0})
	}
}

func TestNodeLosesTheOldestRoundsThatItActedOn(t *testing.T) {
	for excessCount, expected := range []bool{true, false} {
		c := newModelCluster(t, 4, 3)
		node, round := c.nodes[0], c.round
		c.limitTable(node)
		_, nodeQuota := evidence.ComputeQuotas(node.table.LimitSize, len(c.keys))
		c.coordinator = 0
		c.runHealthyRounds(nodeQuota+excessCount, c.nodes)
		c.sendStatement(0, c.buildStatement(protocol.TypeProposal, round, 1), node)
		c.runFor(proofTimeout)
		require.Equal(t, expected, node.accused[0], "excessCount=%d", excessCount)
	}
}

func TestInvalidVotesDisplaceNoHalfThatConflictsWithACertificate(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	node, round := c.nodes[0], c.round
	c.commitRound(c.listQuorum(true), c.nodes)
	c.sendInvalid(0, protocol.TypePrepare, round, 20, node)
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, round, 0), node)
	c.sendInvalid(0, protocol.TypePrepare, round, 20, node)
	c.requireProofs(c.faultyMembers)
}

func TestForwardedProposalsDisplaceNothingThatTheirSignerDelivered(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	node := c.nodes[0]
	senderQuota := c.limitTable(node)
	c.sendStatement(0, c.buildStatement(protocol.TypeCommit, 1000, 0), node)
	for offset := range uint64(5 * senderQuota) {
		proposal := c.buildMessage(0, c.buildStatement(protocol.TypeProposal, 2000+offset, 0)).(*wire.Proposal)
		deliverMessage(1, &wire.ForwardedProposal{Coordinator: 0, Proposal: *proposal}, node)
	}
	c.restartNode(node)
	node.RequireConsistentTable(t)
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 1000, 0), node)
	c.requireProofs([]int{0})
}

func TestReplayedStatementsOfAnUnknownSetAreStoredOnce(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	node := c.nodes[0]
	senderQuota := c.fillOtherQuotas(node)
	initialCount := node.GetStatistics().RecordCount
	for _, count := range []int{senderQuota / 2, senderQuota / 2, senderQuota + 1} {
		c.restartNode(node)
		for round := range uint64(count) {
			node.RestoreMessage(c.now, 0, c.buildMessage(0, protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: buildHash(1), Round: 1 + round}))
		}
		require.Equal(t, initialCount+min(count, senderQuota), node.GetStatistics().RecordCount)
		node.RequireConsistentTable(t)
	}
}
