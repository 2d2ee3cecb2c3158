package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

// 99 members, each within its own rate, together exceed evidence.MaxAnnouncedCount.
func TestFloodOfAllLiarsDropsNoHalf(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const floodingCount, votesPerSecond = 99, 15
	isProved := func(floodDuration time.Duration) bool {
		c := newModelCluster(t, 300, 298)
		west, east := c.splitHalves()
		c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 1000, 0), west...)
		c.sendStatement(0, c.buildStatement(protocol.TypeCommit, 1000, 0), east...)
		for second := range uint64(floodDuration / time.Second) {
			for index := range uint64(votesPerSecond) {
				statement := c.buildStatement(protocol.TypeSkip, 1<<40+second*votesPerSecond+index, 0)
				for faultyMember := range floodingCount {
					c.sendStatement(faultyMember, statement, west...)
				}
			}
			c.runFor(time.Second)
		}
		c.splitNodes(0)
		c.runFor(3 * proofTimeout)
		return west[0].accused[0] || east[0].accused[0]
	}
	require.True(t, isProved(43*time.Second), "control: the flood stays in memory")
	require.True(t, isProved(46*time.Second))
}

// backlogHalf gives the first of two partitioned nodes a skip vote of member 0 for round, and then laterCount further claims in its backlog.
func backlogHalf(t *testing.T, round uint64, laterCount int) *cluster {
	c := newModelCluster(t, 4, 2)
	west, _ := c.splitHalves()
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, round, 0), west...)
	c.runFor(3 * time.Second)
	c.sendDistantVotes(evidence.MaxAnnouncedCount+laterCount, west...)
	c.runFor(2 * time.Second)
	require.Equal(t, evidence.MaxAnnouncedCount, west[0].CountActiveRecords(), "the older claims must have left memory")
	return c
}

func TestBacklogIsReadFromTheTableWithoutPauses(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := backlogHalf(t, 2, 5*512)
	c.sendStatement(0, c.buildStatement(protocol.TypeCommit, 2, 0), c.nodes[1])
	c.restartNode(c.nodes[0])
	c.healAndRequireProofs([]int{0})
}

func TestBackloggedClaimIsAnnouncedAgainOnceItsRoundIsNear(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const round = 200
	c := backlogHalf(t, round, 0)
	c.splitNodes(0)
	c.runHealthyRounds(round-int(c.round), c.nodes)
	c.sendStatement(0, c.buildStatement(protocol.TypeCommit, round, 0), c.nodes[1])
	c.commitRound(c.listQuorum(false), c.nodes)
	c.requireProofs([]int{0})
	c.nodes[0].RequireConsistentTable(t)
}

// The flood exceeds the rate at which the other node compares claims about old rounds.
func TestFloodOfClaimsDelaysNoProofAgainstAnotherSender(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := newModelCluster(t, 4, 2)
	c.round = 1 << 20
	c.runHealthyRounds(1, c.nodes)
	west, east := c.splitHalves()
	c.sendStatement(1, c.buildStatement(protocol.TypeSkip, 1000, 0), west...)
	east[0].certificates[1000] = []*protocol.SignedStatement{c.signVotes(c.buildStatement(protocol.TypeCommit, 1000, 0), 1, 2, 3)}
	c.runFor(time.Second)
	for offset := range uint64(60_000) {
		c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 2000+offset, 0), west...)
	}
	c.runFor(time.Second)
	c.healAndRequireProofs([]int{1})
}
