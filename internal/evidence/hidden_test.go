package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// readAllLogs makes the faulty members read each log of the nodes that contact them, and do nothing about it.
func (c *cluster) readAllLogs() {
	c.onFaultyMemberFrame = func(faultyMember protocol.MemberID, from *testNode, frame *evidence.Frame) {
		answer := new(evidence.Frame)
		for _, page := range frame.Pages {
			answer.Polls = append(answer.Polls, evidence.Poll{Log: page.Log, Number: 1, Cursor: page.Cursor})
		}
		if frame.IsPollRequested {
			answer.Polls = append([]evidence.Poll{{Log: evidence.LogConflicts}, {Log: evidence.LogClaims}, {Log: evidence.LogDistantClaims}}, answer.Polls...)
		}
		if len(answer.Polls) > 0 {
			from.receiveFrame(faultyMember, answer)
		}
	}
}

func (c *cluster) skipRound(receivers ...*testNode) {
	deliverCertificate(c.signVotes(c.buildStatement(protocol.TypeSkip, c.round, 0), c.listQuorum(false)...), receivers...)
	c.round++
}

// recordSeal gives receivers the header that records digest, or void, for batch.
func (c *cluster) recordSeal(batch uint64, digest *protocol.Hash, receivers ...*testNode) {
	for _, node := range receivers {
		node.HandleCommit(&protocol.Header{Batch: batch, MemberSetHash: c.verifier.MemberSetHash})
		node.HandleCommit(&protocol.Header{Batch: batch + 2, MemberSetHash: c.verifier.MemberSetHash, SealDigest: digest})
		node.deadline = 0
	}
}

// hiddenConflicts gives holder one statement of member 0, and the other to the fewest nodes that the voting rules allow.
// No link changes, so nothing else makes a node announce.
var hiddenConflicts = map[string]func(c *cluster, holder *testNode, others []*testNode){
	"two proposals in a skipped round": func(c *cluster, holder *testNode, others []*testNode) {
		c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round, 1), holder)
		c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round, 2), others[0])
		c.skipRound(c.nodes...)
	},
	"two proposals in a round that never ends": func(c *cluster, holder *testNode, others []*testNode) {
		c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round, 1), holder)
		c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round, 2), others[0])
	},
	"prepared proposal in a skipped round": func(c *cluster, holder *testNode, others []*testNode) {
		c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round, 1), holder)
		c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round, 0), others...)
		deliverCertificate(c.signVotes(c.buildStatement(protocol.TypePrepare, c.round, 0), c.listQuorum(false)...), others...)
		c.skipRound(c.nodes...)
	},
	"committed proposal whose certificate the holder never gets": func(c *cluster, holder *testNode, others []*testNode) {
		c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round, 1), holder)
		c.runHealthyRounds(1, others)
		c.skipRound(c.nodes...)
	},
	"committed proposal whose certificate the holder gets after its announcement": func(c *cluster, holder *testNode, others []*testNode) {
		c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round, 1), holder)
		c.runHealthyRounds(1, others)
		c.runFor(10 * time.Second)
		deliverCertificate(others[0].certificates[c.round-1][0], holder)
	},
	"two seals of a void batch": func(c *cluster, holder *testNode, others []*testNode) {
		c.sendStatement(0, c.buildStatement(protocol.TypeSeal, 1, 1), holder)
		c.sendStatement(0, c.buildStatement(protocol.TypeSeal, 1, 2), others[0])
		c.recordSeal(1, nil, c.nodes...)
	},
	"recorded seal whose header the holder never gets": func(c *cluster, holder *testNode, others []*testNode) {
		c.sendStatement(0, c.buildStatement(protocol.TypeSeal, 1, 1), holder)
		c.sendStatement(0, c.buildStatement(protocol.TypeSeal, 1, 2), others...)
		c.recordSeal(1, new(buildHash(2)), others...)
		c.recordSeal(4, nil, c.nodes...)
	},
	"two proposals while the signer exhausts its rate limit": func(c *cluster, holder *testNode, others []*testNode) {
		c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round, 1), holder)
		c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round, 2), others[0])
		c.skipRound(c.nodes...)
		var round uint64 = 1 << 40
		c.recordSeal(1, nil, c.nodes...)
		c.onStep = func() {
			// An invalid cited seal counts against the limit of its sender, and causes no announcement.
			for range 20 {
				deliverMessage(0, &wire.Anchor{Anchor: protocol.Anchor{Batch: 3, Seal: new(protocol.SealClaim)}}, c.nodes...)
			}
			for range 40 {
				round++
				c.sendStatement(0, c.buildStatement(protocol.TypeSkip, round, 0), c.nodes[0])
			}
		}
	},
}

func TestProposalsAndSealsMeetAlthoughFaultyMembersForwardNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, play := range hiddenConflicts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkHiddenConflict(t, 300, play)
		})
	}
}

func TestProposalsOfAllFaultyMembersMeetDuringAStall(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := newModelCluster(t, 300, 99)
	c.readAllLogs()
	c.sendStatement(c.coordinator, c.buildStatement(protocol.TypeProposal, c.round, 0), c.nodes...)
	sendPair(protocol.TypeProposal, protocol.TypeProposal)(c, c.nodes[1:101], c.nodes[101:])
	t.Log(c.requireProofs(c.faultyMembers))
}

func TestProposalsMeetWhileAnHonestMemberIsUnreachable(t *testing.T) {
	c := newModelCluster(t, 31, 10)
	c.readAllLogs()
	unreachable, _ := c.splitNodes(1)
	hiddenConflicts["two proposals in a skipped round"](c, c.nodes[10], c.nodes[11:])
	c.runFor(proofTimeout)
	require.Empty(t, unreachable[0].listAccused())
	for _, node := range c.nodes[1:] {
		require.Equal(t, []int{0}, node.listAccused(), "node=%d", node.id)
	}
}

// countFrames returns the frames that the average node sends during run.
func (c *cluster) countFrames(run func()) int {
	startCount := c.sumStatistics().FrameCount
	run()
	return (c.sumStatistics().FrameCount - startCount) / len(c.nodes)
}

func TestFailedRoundsCostEachNodeAFewFramesASlot(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	checkFailedRoundCost(t, 300)
}

func checkFailedRoundCost(t *testing.T, memberCount int) {
	c := newModelCluster(t, memberCount, 0)
	failRounds := func(count int, settlingTime time.Duration) int {
		frameCount := c.countFrames(func() {
			for range count {
				c.sendStatement(c.coordinator, c.buildStatement(protocol.TypeProposal, c.round, 0), c.nodes...)
				c.skipRound(c.nodes...)
				c.runFor(period)
			}
			c.runFor(settlingTime)
		})
		t.Logf("roundCount=%d framesPerNode=%d", count, frameCount)
		return frameCount
	}
	// Each of the 32 peers that sample a node gets one page, and polls again.
	require.LessOrEqual(t, failRounds(1, 30*time.Second), 80)
	require.Zero(t, failRounds(0, 30*time.Second))
	failRounds(20, 0)
	// A slot has 4 pages of gossip, and as many polls.
	require.LessOrEqual(t, failRounds(40, 0), 40*2*4)
	require.Zero(t, c.sumStatistics().CheckCount)
}

func TestVotesForDistantRoundsCostFewFramesAndStillMeet(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := newModelCluster(t, 300, 99)
	c.readAllLogs()
	var round uint64 = 1 << 40
	sendVotes := func(slotCount int) {
		for range slotCount {
			round++
			c.sendStatement(1, c.buildStatement(protocol.TypeSkip, round, 0), c.nodes...)
			c.runHealthyRounds(1, c.nodes)
		}
	}
	sendVotes(24)
	frameCount := c.countFrames(func() { sendVotes(12) })
	t.Logf("framesPerNodeAndSlot=%d", frameCount/12)
	require.LessOrEqual(t, frameCount, 12*26)

	// The first half is announced before the second exists.
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 1<<50, 0), c.nodes[0])
	sendVotes(14)
	c.sendStatement(0, c.buildStatement(protocol.TypeCommit, 1<<50, 0), c.nodes[1])
	sendVotes(int(proofTimeout / period))
	for _, node := range c.nodes {
		require.Equal(t, []int{0}, node.listAccused(), "node=%d", node.id)
	}
}
