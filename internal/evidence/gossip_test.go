package evidence_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

const (
	sampleSize    = 32
	dayRoundCount = uint64(protocol.RetentionTime / period)
)

// countNewHolders returns the nodes that hold more statements after run than before.
func (c *cluster) countNewHolders(run func()) (holderCount int) {
	recordCounts := make([]int, len(c.nodes))
	for index, node := range c.nodes {
		recordCounts[index] = node.GetStatistics().RecordCount
	}
	run()
	for index, node := range c.nodes {
		if node.GetStatistics().RecordCount > recordCounts[index] {
			holderCount++
		}
	}
	return holderCount
}

func TestProposalIsForwardedToEveryNodeOnlyNearItsRound(t *testing.T) {
	t.Parallel()
	const currentRound, nodeCount = 3 * dayRoundCount, 67
	for round, expected := range map[uint64]int{
		currentRound:                      nodeCount,
		currentRound - 60:                 nodeCount,
		currentRound + 30:                 nodeCount,
		currentRound - 70:                 1,
		currentRound - dayRoundCount - 10: 1,
		currentRound + 70:                 1,
		1<<64 - 1:                         1,
	} {
		c := newModelCluster(t, 100, 33)
		c.round = currentRound - 4
		c.runHealthyRounds(4, c.nodes)
		require.Equal(t, expected, c.countNewHolders(func() {
			c.sendStatement(0, c.buildStatement(protocol.TypeProposal, round, 1), c.nodes[0])
			c.runFor(proofTimeout)
		}), "round=%d", round)
	}
}

func TestProposalFarFromItsRoundIsAnnouncedToEveryPeer(t *testing.T) {
	for _, round := range []uint64{100, 1000 + 70} {
		c := newModelCluster(t, 100, 99)
		receivers := c.recordReceivers(protocol.TypeProposal)
		c.round = 1000
		c.runHealthyRounds(4, c.nodes)
		c.sendStatement(0, c.buildStatement(protocol.TypeProposal, round, 1), c.nodes...)
		c.runFor(proofTimeout)
		require.Len(t, receivers, 99, "round=%d", round)
		if clear(receivers); round > c.round {
			c.restartNode(c.nodes[0])
			c.runFor(proofTimeout)
			require.Len(t, receivers, 99, "round=%d after a restart", round)
		}
	}
}

// The equivocator sends one proposal a round, which is within its limits. After the heal no node forwards them all.
func TestProposalsAtTwoIsolatedNodesMeetAfterALongPartition(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, conflictOffset := range []uint64{60, 400} {
		c := newModelCluster(t, 300, 99)
		c.readAllLogs()
		c.splitNodes(2)
		west, east := c.nodes[0], c.nodes[1]
		east.side = 2
		c.reportLinks(west)
		c.reportLinks(east)
		for offset := range uint64(600) {
			c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round+offset, 1), west)
			if offset == conflictOffset {
				c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round+offset, 2), east)
			} else {
				c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round+offset, 1), east)
			}
			if offset%8 == 0 {
				c.runFor(period)
			}
		}
		c.round += 600
		c.runHealthyRounds(10, c.nodes[2:])
		t.Log(c.healAndRequireProofs([]int{0}))
	}
}

func TestReplayedCertifiedProposalIsNotForwarded(t *testing.T) {
	c := newModelCluster(t, 10, 3)
	signed := c.signStatement(c.coordinator, c.buildStatement(protocol.TypeProposal, c.round, 0))
	c.commitRound(c.listQuorum(false), c.nodes)
	c.runHealthyRounds(100, c.nodes)
	require.Zero(t, c.countNewHolders(func() {
		c.servePage(0, c.nodes[0], evidence.Page{Log: evidence.LogStatements, Statements: []protocol.SignedStatement{*signed}})
		c.runFor(proofTimeout)
	}))
}

// The holder has the proposals of 5,000 failed rounds, which the peers outside its sample have never been sent.
func TestOldProposalsDoNotDelayTheClaimOfAVote(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := newModelCluster(t, 300, 299)
	receivers := c.recordReceivers(protocol.TypeSkip)
	for range 5000 {
		c.sendStatement(int(c.round%299), c.buildStatement(protocol.TypeProposal, c.round, 1), c.nodes...)
		if c.skipRound(c.nodes...); c.round%10 == 0 {
			c.runFor(period)
		}
	}
	c.runHealthyRounds(120, c.nodes)
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, c.round, 0), c.nodes...)
	c.runHealthyRounds(12, c.nodes)
	require.Len(t, receivers, 299)
}

func TestProposalsOfAllFaultyMembersInEveryRoundBuildNoBacklog(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := newModelCluster(t, 300, 299)
	receivers := c.recordReceivers(protocol.TypeSeal)
	for roundCount := range 60 {
		for _, faultyMember := range c.faultyMembers {
			c.sendStatement(faultyMember, c.buildStatement(protocol.TypeProposal, c.round, uint64(faultyMember+1)), c.nodes...)
		}
		if roundCount == 45 {
			c.sendStatement(0, c.buildStatement(protocol.TypeSeal, 1, 1), c.nodes...)
		}
		c.runHealthyRounds(1, c.nodes)
	}
	require.Len(t, receivers, sampleSize)
}

func TestMissingProposalsDoNotDelayTheRequestForAConflictingVote(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	west, east := c.splitNodes(1)
	for offset := range uint64(200) {
		c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round+offset, 1), west...)
	}
	c.runFor(3 * time.Second)
	c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round, 1), west...)
	c.commitRound(c.listQuorum(true), east)
	c.runFor(3 * time.Second)
	c.healAndRequireProofs(c.faultyMembers)
}

// recordReceivers makes the faulty members read all claims, and sampleSize of them the statements of the first node. It returns
// the set to which those that get either of statementType are added. After a restart of that node it must be called again.
func (c *cluster) recordReceivers(statementType protocol.StatementType) map[protocol.MemberID]bool {
	c.readAllLogs()
	for faultyMember := range protocol.MemberID(sampleSize) {
		c.nodes[0].receiveFrame(faultyMember, &evidence.Frame{Polls: []evidence.Poll{{Log: evidence.LogStatements}}})
	}
	receivers, readFrame := map[protocol.MemberID]bool{}, c.onFaultyMemberFrame
	c.onFaultyMemberFrame = func(faultyMember protocol.MemberID, from *testNode, frame *evidence.Frame) {
		readFrame(faultyMember, from, frame)
		for _, page := range frame.Pages {
			if slices.ContainsFunc(page.Claims, func(claim evidence.Claim) bool { return claim.Type == statementType }) ||
				slices.ContainsFunc(page.Statements, func(signed protocol.SignedStatement) bool { return signed.Type == statementType }) {
				receivers[faultyMember] = true
			}
		}
	}
	return receivers
}

func TestSampleFollowsLinksAndDropsFaultyMembers(t *testing.T) {
	c := newModelCluster(t, 100, 99)
	node, polled := c.nodes[0], map[protocol.MemberID]bool{}
	c.onFaultyMemberFrame = func(faultyMember protocol.MemberID, _ *testNode, frame *evidence.Frame) {
		if answer := answerPolls(frame, evidence.Page{Log: evidence.LogStatements}); len(answer.Pages) > 0 {
			polled[faultyMember] = true
			node.receiveFrame(faultyMember, answer)
		}
	}
	listSample := func() []protocol.MemberID {
		c.runFor(proofTimeout)
		clear(polled)
		c.runFor(proofTimeout)
		require.Len(t, polled, sampleSize)
		return slices.Sorted(maps.Keys(polled))
	}
	c.restartNode(node)
	sample := listSample()
	node.setLinked(sample[0], false)
	require.NotContains(t, listSample(), sample[0])
	node.setLinked(sample[0], true)
	require.Equal(t, sample, listSample())

	node.HandleProof(c.buildProof(int(sample[0])))
	node.HandleFrame(c.now, sample[1], []byte{2})
	actual := listSample()
	require.Subset(t, actual, sample[2:])
	for _, dropped := range sample[:2] {
		require.NotContains(t, actual, dropped)
	}
}

// The votes of other faulty members fill the claims that peers keep for the holder, and the coordinator never sends it the certified proposal.
func TestEarlyProposalMeetsTheCertifiedOneAlthoughItsClaimWasDropped(t *testing.T) {
	t.Parallel()
	c := newModelCluster(t, 10, 3)
	c.readAllLogs()
	holder, others, conflictRound := c.nodes[0], c.nodes[1:], c.round+400
	for offset := range uint64(300) {
		c.sendStatement(1+int(offset%2), c.buildStatement(protocol.TypeSkip, c.round+99+offset, 0), holder)
	}
	c.runFor(proofTimeout)
	c.coordinator = 0
	c.sendStatement(0, c.buildStatement(protocol.TypeProposal, conflictRound, 1), holder)
	c.runFor(proofTimeout)
	for c.round < conflictRound {
		c.commitRound(c.listQuorum(false), c.nodes)
	}
	c.sendStatement(0, c.buildStatement(protocol.TypeProposal, conflictRound, 0), others...)
	c.commitRound(c.listQuorum(false), c.nodes)
	c.requireProofs([]int{0})
}

// The faulty members pass the certificates to two isolated nodes, which therefore gossip their proposals in time, to nobody.
func TestOldProposalsOfTwoNodesThatFollowedTheChainInIsolationMeet(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := newModelCluster(t, 300, 99)
	isolated, _ := c.splitNodes(2)
	isolated[1].side = 2
	for index, node := range isolated {
		c.reportLinks(node)
		c.acceptStatement(0, c.buildStatement(protocol.TypeProposal, c.round, uint64(index+1)), node)
	}
	c.runHealthyRounds(80, c.nodes)
	c.healAndRequireProofs([]int{0})
}

// With only two running nodes, the fixed seed leaves the holder in no sample. The later proofs need several pages.
func TestProofOfUnsampledNodeSpreads(t *testing.T) {
	t.Parallel()
	c := newModelCluster(t, 300, 298)
	holder, reader := c.nodes[0], c.nodes[1]
	holder.HandleProof(c.buildProof(0))
	require.Greater(t, c.requireProofs([]int{0}), 2*time.Second, "the reader does not sample the holder")
	for _, index := range c.faultyMembers[1:80] {
		holder.HandleProof(c.buildProof(index))
	}
	c.requireProofs(c.faultyMembers[:80])
	reader.emptyDisk()
	c.restartNode(reader)
	c.requireProofs(c.faultyMembers[:80])
}
