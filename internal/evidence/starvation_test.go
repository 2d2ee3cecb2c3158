package evidence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/protocol"
)

// The accomplices sign no conflict and stay within their limits. Their claims only precede that of the cheater's vote.
func TestAccomplicesCannotDisplaceAClaimThatPrecedesItsExpectedVote(t *testing.T) {
	c := newModelCluster(t, 10, 3)
	const cheater, leadRoundCount = 0, 100
	round := c.round + leadRoundCount
	for _, accomplice := range c.liars[1:] {
		for earlier := round - 80; earlier < round; earlier++ {
			for _, voteType := range []protocol.StatementType{protocol.TypePrepare, protocol.TypeCommit} {
				c.sendStatement(accomplice, c.buildStatement(voteType, earlier, uint64(accomplice)), c.nodes[0])
			}
		}
	}
	c.sendStatement(cheater, c.buildStatement(protocol.TypePrepare, round, 1), c.nodes[0])
	c.runHealthyRounds(leadRoundCount, c.nodes)
	c.sendStatement(cheater, c.buildStatement(protocol.TypePrepare, round, 0), c.nodes[1])
	c.runHealthyRounds(1, c.nodes)
	c.requireProofs([]int{cheater})
}

func TestClaimsCostBoundedArchiveReads(t *testing.T) {
	c := newModelCluster(t, 300, 299)
	node, round := c.nodes[0], uint64(0)
	c.restartNode(node)
	deliverCertificate(c.signVotes(c.buildStatement(protocol.TypeCommit, 1<<20, 0), c.listQuorum(false)...), node)
	c.onLiarFrame = func(liar protocol.MemberID, _ *testNode, frame *evidence.Frame) {
		page := evidence.Page{Log: evidence.LogClaims, Cursor: evidence.Cursor{Gaps: []evidence.Gap{{End: 1}}}}
		for range 128 {
			round++
			page.Claims = append(page.Claims, evidence.Claim{Type: protocol.TypeSkip, Number: round, SignerIndex: 3})
		}
		node.receiveFrame(liar, answerPolls(frame, page))
	}
	c.runFor(proofTimeout)
	node.readCount = 0
	c.runFor(20 * period)
	require.InDelta(t, 1000, node.readCount/20, 200, "reads in a slot for the endless claims of 32 peers")
}
