package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

// sendInvalid sends count statements of faulty member about number, each with another member's signature.
func (c *cluster) sendInvalid(faultyMember int, statementType protocol.StatementType, number uint64, count int, receivers ...*testNode) {
	for range count {
		deliverMessage(faultyMember, c.buildMessage(len(c.keys)-1, c.buildStatement(statementType, number, c.random.Uint64())), receivers...)
	}
}

func TestAcceptedStatementsAreProvedWhateverElseTheirSignerSent(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, statementType := range []protocol.StatementType{protocol.TypeProposal, protocol.TypeSeal} {
		c := newModelCluster(t, 4, 1)
		west, east := c.splitHalves()
		fillQuotas := func() {
			for offset := range uint64(400) {
				c.sendInvalid(0, protocol.TypePrepare, c.round+offset, 10, c.nodes...)
				c.sendInvalid(0, statementType, c.round+offset, 10, c.nodes...)
			}
		}
		fillQuotas()
		c.acceptStatement(0, c.buildStatement(statementType, c.round, 1), west[0])
		c.acceptStatement(0, c.buildStatement(statementType, c.round, 2), east[0])
		fillQuotas()
		c.runFor(3 * time.Second)
		c.healAndRequireProofs(c.faultyMembers)
	}
}

func TestInvalidStatementsEndTheLinkAtTheLimitOfARound(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	for index, node := range c.nodes[:2] {
		c.sendInvalid(0, protocol.TypePrepare, c.round, 1000, node)
		require.True(t, node.isOffender(0))
		require.True(t, node.IsThrottled(c.now, 0))
		c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round, uint64(index)), node)
	}
	c.requireProofs(c.faultyMembers)
	require.Less(t, c.sumStatistics().CheckCount, 300, "the checks end with the proof")
}

func TestOffendersAreProvedWithinTheTimeout(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	checkOffenders(t, 300)
}

func checkOffenders(t *testing.T, memberCount int) {
	c := newModelCluster(t, memberCount, protocol.ComputeFaultLimit(memberCount))
	for _, faultyMember := range c.faultyMembers {
		c.sendInvalid(faultyMember, protocol.TypePrepare, c.round, 2, c.nodes[:2]...)
	}
	c.runHealthyRounds(6, c.nodes)
	require.True(t, c.nodes[0].isOffender(0))
	sendPair(protocol.TypePrepare, protocol.TypePrepare)(c, c.nodes[:1], c.nodes[1:2])
	t.Log(c.requireProofs(c.faultyMembers))
}

func TestInvalidVotesOfAnOffenderAreNotAnnounced(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	c.nodes[0].offenders.AddMember(c.now, 0)
	c.runFor(time.Second)
	require.Zero(t, c.countFrames(func() {
		c.sendInvalid(0, protocol.TypePrepare, c.round, 1, c.nodes[0])
		c.runFor(proofTimeout)
	}))
}

func TestConflictSurvivesTheImmediateRestartOfOneHolder(t *testing.T) {
	for name, hold := range map[string]func(c *cluster, node *testNode, variant uint64){
		"accepted seal and a crash": func(c *cluster, node *testNode, variant uint64) {
			c.acceptStatement(0, c.buildStatement(protocol.TypeSeal, c.round, variant), node)
			c.runStep()
		},
		"vote and a shutdown": func(c *cluster, node *testNode, variant uint64) {
			c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round, variant), node)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newModelCluster(t, 4, 1)
			for index, node := range c.nodes[:2] {
				hold(c, node, uint64(index))
				c.restartNode(node)
			}
			c.requireProofs(c.faultyMembers)
		})
	}
}

func TestAcceptedProposalIsProvedAfterItHasLeftMemory(t *testing.T) {
	t.Parallel()
	c := newModelCluster(t, 4, 1)
	west, east := c.splitHalves()
	c.coordinator = 0
	c.acceptStatement(0, c.buildStatement(protocol.TypeProposal, c.round, 1), east...)
	c.runHealthyRounds(200, west)
	c.healAndRequireProofs(c.faultyMembers)
}

// Collectors form different certificates for one statement, and the archive stores only the first.
func TestSecondCertificateOfAStatementIsKept(t *testing.T) {
	c := newModelCluster(t, 10, 3)
	west, east := c.splitHalves()
	sendOtherPrepares(c, east)
	second := c.signVotes(c.buildStatement(protocol.TypeCommit, c.round, 0), c.listQuorum(true)...)
	c.commitRound(c.listQuorum(false), west)
	west[0].HandleCertificate(second)
	c.runHealthyRounds(10, west)
	c.restartNode(west[0])
	c.healAndRequireProofs(c.faultyMembers)
}

// The claims are read before the certificate arrives at one node.
func TestClaimsMeetALateCertificate(t *testing.T) {
	for name, test := range map[string]struct {
		lateRoundCount, falseClaimCount int
	}{"retained": {10, 0}, "displaced": {10, 300}, "forgotten": {100, 0}} {
		t.Run(name, func(t *testing.T) {
			c := newModelCluster(t, 10, 3)
			page, holder := evidence.Page{Log: evidence.LogClaims}, c.nodes[6]
			for index := range uint64(test.falseClaimCount) {
				page.Claims = append(page.Claims, evidence.Claim{Type: protocol.TypePrepare, Number: c.round, Content: buildHash(index), SignerIndex: 9})
			}
			c.servePage(0, holder, page)
			sendOtherPrepares(c, c.nodes[:3])
			late := c.signVotes(c.buildStatement(protocol.TypeCommit, c.round, 0), c.listQuorum(true)...)
			c.runHealthyRounds(test.lateRoundCount, c.nodes)
			holder.HandleCertificate(late)
			holder.deadline = 0
			c.requireProofs(c.faultyMembers)
		})
	}
}

func TestNodeThatHasCaughtUpReadsTheClaimsAgain(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	lagging := c.nodes[0]
	c.runHealthyRounds(100, c.nodes[1:])
	expected := c.buildStatement(protocol.TypePrepare, c.round, 0)
	sendOtherPrepares(c, c.nodes[1:])
	c.runFor(proofTimeout)
	c.commitRound(c.listQuorum(false), c.nodes)
	c.sendStatement(0, expected, lagging)
	c.requireProofs(c.faultyMembers)
}

func TestRetransmittedVotesCostACollectorOneCheckForEachStatement(t *testing.T) {
	c := newModelCluster(t, 31, 10)
	collector := c.nodes[0]
	require.Zero(t, c.countFrames(func() {
		for range 10 {
			statement := c.buildStatement(protocol.TypeCommit, c.round, 0)
			c.onStep = func() {
				for index := range c.keys {
					c.sendStatement(index, statement, collector)
				}
			}
			c.runHealthyRounds(4, c.nodes)
		}
	}))
	require.Equal(t, 10, collector.GetStatistics().CheckCount)
}
