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

func TestFullQueueDisplacesNoHalfBeforeItsCheck(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	c.sendStatement(0, c.buildStatement(protocol.TypeCommit, 1000, 0), c.nodes...)
	for range evidence.MaxRecordCounts[evidence.ClassUntimely] - 1 {
		c.now += time.Second
		c.sendDistantVotes(1, c.nodes...)
	}
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 1000, 0), c.nodes...)
	c.sendDistantVotes(10, c.nodes...)
	c.requireProofs([]int{0})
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

func TestSharedLimitHidesNoConflictWithHeldStatement(t *testing.T) {
	t.Parallel()
	c := newModelCluster(t, 300, 299)
	node := c.nodes[0]
	expectedCount := node.GetStatistics().RecordCount + evidence.MaxClassRecordCount
	c.sendStatement(0, c.buildStatement(protocol.TypeCommit, 1000, 0), node)
	// No queue is longer than that of member 0, so its next statement displaces the commit vote.
	const queueLength = 256
	c.sendDistantVotes(queueLength-1, node)
	for round := range uint64(queueLength) {
		statement := c.buildStatement(protocol.TypeSkip, 1<<40+round, 0)
		for _, faultyMember := range c.faultyMembers[1 : evidence.MaxClassRecordCount/queueLength] {
			c.sendStatement(faultyMember, statement, node)
		}
	}
	c.now += time.Second
	require.Equal(t, expectedCount, node.GetStatistics().RecordCount)
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 1000, 0), node)
	require.Equal(t, expectedCount, node.GetStatistics().RecordCount)
	c.runFor(proofTimeout)
	require.True(t, node.accused[0])
}
