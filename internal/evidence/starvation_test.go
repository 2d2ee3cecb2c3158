package evidence_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// The colluders sign no conflict and stay within their limits. Their claims only precede that of the equivocator's vote.
func TestColludersCannotDisplaceAClaimThatPrecedesItsExpectedVote(t *testing.T) {
	c := newModelCluster(t, 10, 3)
	const equivocator, leadRoundCount = 0, 100
	round := c.round + leadRoundCount
	for _, colluder := range c.faultyMembers[1:] {
		for earlier := round - 80; earlier < round; earlier++ {
			for _, voteType := range []protocol.StatementType{protocol.TypePrepare, protocol.TypeCommit} {
				c.sendStatement(colluder, c.buildStatement(voteType, earlier, uint64(colluder)), c.nodes[0])
			}
		}
	}
	c.sendStatement(equivocator, c.buildStatement(protocol.TypePrepare, round, 1), c.nodes[0])
	c.runHealthyRounds(leadRoundCount, c.nodes)
	c.sendStatement(equivocator, c.buildStatement(protocol.TypePrepare, round, 0), c.nodes[1])
	c.runHealthyRounds(1, c.nodes)
	c.requireProofs([]int{equivocator})
}

func TestUselessEntriesCostBoundedArchiveReads(t *testing.T) {
	for _, log := range []evidence.Log{evidence.LogClaims, evidence.LogConflicts} {
		// The shared pool pays for 714 reads of the archive and the table in a slot, and a lone peer may draw on it.
		require.Less(t, countArchiveReads(newModelCluster(t, 4, 1), log), 1000, "reads in a slot for the endless log=%d of one peer", log)
		require.InDelta(t, 714, countArchiveReads(newModelCluster(t, 300, 299), log), 200, "reads in a slot for the endless log=%d of 32 peers", log)
	}
}

// countArchiveReads returns a node's reads in one slot while each faulty peer serves an endless log of old votes.
func countArchiveReads(c *cluster, log evidence.Log) int {
	node, skip := c.nodes[0], c.signVotes(c.buildStatement(protocol.TypeSkip, 1, 0), 3)
	c.restartNode(node)
	deliverCertificate(c.signVotes(c.buildStatement(protocol.TypeCommit, 1<<20, 0), c.listQuorum(false)...), node)
	c.onFaultyMemberFrame = func(faultyMember protocol.MemberID, _ *testNode, frame *evidence.Frame) {
		page := evidence.Page{Log: log, Cursor: evidence.Cursor{Gaps: []evidence.Gap{{End: 1}}}}
		for range 32 {
			skip.Round += 10
			page.Claims, page.Statements = append(page.Claims, evidence.Claim{Type: skip.Type, Number: skip.Round, SignerIndex: 3}), append(page.Statements, *skip)
		}
		node.receiveFrame(faultyMember, answerPolls(frame, page))
	}
	c.runFor(proofTimeout)
	node.readCount = 0
	c.runFor(20 * period)
	return node.readCount / 20
}

// The faulty member's distant votes are more than a peer reads in 10 s.
func TestNewClaimOvertakesABacklog(t *testing.T) {
	slowtest.SkipIfShort(t)
	const claimCount = 60_000
	c := newModelCluster(t, 4, 2)
	c.runFor(proofTimeout)
	for round := range uint64(claimCount) {
		c.sendStatement(1, c.buildStatement(protocol.TypeSkip, 1<<40+round, 0), c.nodes...)
	}
	c.runFor(2 * time.Second)
	c.round, c.faultyMembers = 1<<50, c.faultyMembers[:1]
	sendPair(protocol.TypeCommit, protocol.TypeSkip)(c, c.nodes[:1], c.nodes[1:2])
	c.faultyMembers = c.faultyMembers[:2]
	c.requireProofs([]int{0})
	require.Less(t, c.nodes[0].GetStatistics().ByteCount, claimCount*17/2, "the peer must not yet have read half of the claims of 17 bytes")
}

func TestFloodOfAllFaultyMembersDisplacesNoEntry(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := newModelCluster(t, 300, 298)
	west, east := c.splitHalves()
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 1000, 0), west...)
	for round := range uint64(256) {
		statement := c.buildStatement(protocol.TypeSkip, 1<<40+round, 0)
		for _, faultyMember := range c.faultyMembers[1:] {
			c.sendStatement(faultyMember, statement, west...)
		}
	}
	require.InDelta(t, 297*256, west[0].GetStatistics().RecordCount, 10)
	c.sendStatement(0, c.buildStatement(protocol.TypeCommit, 1000, 0), east...)
	c.splitNodes(0)
	c.runFor(proofTimeout)
	require.True(t, west[0].accused[0] || east[0].accused[0])
}

// A colluder's false claims queue the checks of many valid votes of the equivocator, faster than that member's quota pays for them.
func TestFalseClaimsAboutAMemberDoNotHideItsConflict(t *testing.T) {
	t.Parallel()
	c := newModelCluster(t, 300, 298)
	c.splitHalves()
	page := evidence.Page{Log: evidence.LogClaims}
	for round := c.round; round < c.round+250; round++ {
		for side, node := range c.nodes {
			for faultyMember := range 3 {
				variant := uint64(faultyMember + 1)
				if faultyMember == 0 && round == c.round {
					variant += uint64(10 * side)
				}
				c.sendStatement(faultyMember, c.buildStatement(protocol.TypePrepare, round, variant), node)
			}
		}
		page.Claims = append(page.Claims, evidence.Claim{Type: protocol.TypePrepare, Number: round, Signers: protocol.NewBitmap(300, 0, 1, 2)})
	}
	c.onFaultyMemberFrame = func(faultyMember protocol.MemberID, from *testNode, frame *evidence.Frame) {
		if faultyMember == 3 {
			from.receiveFrame(faultyMember, answerPolls(frame, page))
		}
	}
	for _, node := range c.nodes {
		node.setLinked(3, true)
	}
	c.runFor(2 * time.Second)
	require.Less(t, c.healAndRequireProofs([]int{0}), time.Second)
}

func TestChecksStayWithinThePeakRate(t *testing.T) {
	c := newModelCluster(t, 300, 299)
	node := c.nodes[0]
	sendPair(protocol.TypeCommit, protocol.TypeSkip)(c, c.nodes, c.nodes)
	// Input causes calls before the deadline.
	c.onStep = func() {
		for range 10 {
			c.performOutput(node, node.AdvanceState(c.now))
		}
	}
	c.runFor(time.Second)
	require.InDelta(t, 170, node.GetStatistics().CheckCount, 20)
}

func TestTwoProcessesOfOneMemberBothReadALog(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	pollCount := 0
	c.onFaultyMemberFrame = func(_ protocol.MemberID, _ *testNode, frame *evidence.Frame) { pollCount += len(frame.Polls) }
	c.nodes[0].receiveFrame(0, &evidence.Frame{Pages: []evidence.Page{{Log: evidence.LogProofs, PollNumber: 1}}})
	c.runFor(proofTimeout)
	require.Equal(t, 1, pollCount, "polls after a page that answered the poll of another process")
}

// The link stays up, so the holder still has the polls of the old process.
func TestReplacedProcessIsAskedForItsPoll(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	c.readAllLogs()
	c.sendStatement(1, c.buildStatement(protocol.TypeSkip, c.round, 0), c.nodes...)
	c.runFor(proofTimeout)
	isRequested := false
	c.onFaultyMemberFrame = func(_ protocol.MemberID, _ *testNode, frame *evidence.Frame) {
		isRequested = isRequested || frame.IsPollRequested
	}
	c.nodes[0].setLinked(0, true)
	c.runFor(period)
	require.True(t, isRequested)
}

// The colluders give one node invalid votes and the other valid ones, whose checks the first node's claims then queue.
func TestConflictIsNotDelayedBehindInvalidVotesOfColluders(t *testing.T) {
	t.Parallel()
	c := newModelCluster(t, 31, 10)
	west, east := c.splitHalves()
	for round := c.round; round < c.round+30; round++ {
		for _, colluder := range c.faultyMembers[1:] {
			c.sendInvalid(colluder, protocol.TypePrepare, round, 1, west[0])
			for _, voteType := range []protocol.StatementType{protocol.TypePrepare, protocol.TypeCommit} {
				c.sendStatement(colluder, c.buildStatement(voteType, round, uint64(colluder)), east[0])
			}
		}
	}
	c.runFor(3 * time.Second)
	c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round-1, 1), west[0])
	c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round-1, 0), east[0])
	c.runFor(3 * time.Second)
	require.Less(t, c.healAndRequireProofs([]int{0}), time.Second)
}

func TestInvalidLateVotesDoNotStopOtherWork(t *testing.T) {
	c := newModelCluster(t, 100, 33)
	collector, round := c.nodes[0], c.round
	c.skipRound(c.nodes...)
	for _, faultyMember := range c.faultyMembers {
		deliverMessage(faultyMember, &wire.Vote{Statement: c.buildStatement(protocol.TypeSkip, round, 0), Share: c.signShare(faultyMember, c.buildStatement(protocol.TypeSkip, round+1, 0))}, collector)
	}
	c.now += period
	c.performOutput(collector, collector.AdvanceState(c.now))
	require.True(t, collector.isOffender(0))
	require.Less(t, collector.GetStatistics().CheckCount, 16)
}

func TestProofsOfOnePageAreVerifiedInBatches(t *testing.T) {
	// The batches have 1, 1, 2, 4 and then 8 proofs. Each costs one check, and one for each proof.
	for accusedCount, batchCount := range map[int]int{16: 5, 32: 7} {
		c := newModelCluster(t, accusedCount+1, accusedCount)
		page := evidence.Page{Log: evidence.LogProofs}
		for _, accused := range c.faultyMembers {
			page.Proofs = append(page.Proofs, slices.Repeat([]protocol.Evidence{*c.buildProof(accused)}, 32/accusedCount)...)
		}
		c.servePage(0, c.nodes[0], page)
		require.Equal(t, c.faultyMembers, c.nodes[0].listAccused())
		require.Equal(t, accusedCount+batchCount, c.nodes[0].GetStatistics().CheckCount)
	}
}
