package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Peers have forgotten the claim of the first half by then.
func TestExpectedHalfThatArrivesVeryLateIsAnnounced(t *testing.T) {
	for _, isCertificate := range []bool{false, true} {
		c := newModelCluster(t, 4, 1)
		expected := c.buildStatement(protocol.TypePrepare, c.round, 0)
		sendOtherPrepares(c, c.nodes[:1])
		if c.runHealthyRounds(100, c.nodes); isCertificate {
			deliverCertificate(c.signVotes(expected, c.listQuorum(true)...), c.nodes[1])
		} else {
			c.sendStatement(0, expected, c.nodes[1])
		}
		c.requireProofs(c.faultyMembers)
	}
}

// A prepare vote does not conflict with a skip vote.
func TestPrepareCertificateDoesNotReplaceACommitVote(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	deliverCertificate(c.signVotes(c.buildStatement(protocol.TypePrepare, c.round, 0), c.listQuorum(true)...), c.nodes[0])
	c.sendStatement(0, c.buildStatement(protocol.TypeCommit, c.round, 0), c.nodes[0])
	deliverCertificate(c.signVotes(c.buildStatement(protocol.TypeSkip, c.round, 0), c.listQuorum(true)...), c.nodes[1])
	c.requireProofs(c.faultyMembers)
}

func TestVotesInACertificateAreNeitherKeptNorAnnounced(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	node, vote := c.nodes[0], c.buildStatement(protocol.TypePrepare, c.round, 0)
	recordCount := node.GetStatistics().RecordCount
	c.sendStatement(0, vote, node)
	c.runFor(time.Second)
	for range 2 {
		deliverCertificate(c.signVotes(vote, 0, 2, 3), node)
	}
	c.runFor(proofTimeout)
	c.sendStatement(2, vote, node)
	require.Equal(t, recordCount, node.GetStatistics().RecordCount)
}

func TestLateVotesAreStoredSinglyOrAsAFewSums(t *testing.T) {
	for groupSize, expected := range map[int]struct{ recordCount, checkCount int }{3: {15, 0}, 4: {4 + 4, 4}} {
		c := newModelCluster(t, 100, 99)
		node, vote := c.nodes[0], c.buildStatement(protocol.TypeCommit, c.round-1, 0)
		recordCount := node.GetStatistics().RecordCount
		for signer := range 5 * groupSize {
			if c.sendStatement(signer, vote, node); (signer+1)%groupSize == 0 {
				c.runFor(time.Second)
			}
		}
		require.Equal(t, expected.checkCount, node.GetStatistics().CheckCount)
		require.Equal(t, recordCount+expected.recordCount, node.GetStatistics().RecordCount)
	}
}

func TestSealIsAnnouncedUnlessAHeaderRecordsIt(t *testing.T) {
	for index, recorded := range []*protocol.Hash{new(buildHash(1)), new(buildHash(2)), nil} {
		c := newModelCluster(t, 4, 3)
		receivers := c.recordReceivers(protocol.TypeSeal)
		c.round = 1000
		c.runHealthyRounds(1, c.nodes)
		c.recordSeal(3, nil, c.nodes...)
		c.acceptStatement(0, c.buildStatement(protocol.TypeSeal, 5, 1), c.nodes...)
		c.runFor(2 * time.Second)
		c.recordSeal(5, recorded, c.nodes...)
		c.runFor(proofTimeout)
		require.Equal(t, index > 0, len(receivers) > 0, "index=%d", index)
	}
}

func TestForwardedProposalIsAStatement(t *testing.T) {
	c := newModelCluster(t, 7, 2)
	for variant, node := range c.nodes[:2] {
		proposal := c.buildMessage(0, c.buildStatement(protocol.TypeProposal, c.round, uint64(variant))).(*wire.Proposal)
		deliverMessage(1, &wire.ForwardedProposal{Proposal: *proposal}, node)
	}
	c.requireProofs([]int{0})
}

func TestMislabelledSealCountsForTheCertifiedHeader(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	header := &protocol.Header{Batch: 5, MemberSetHash: c.verifier.MemberSetHash}
	for variant, node := range c.nodes[:2] {
		node.HandleCommit(header)
		seal := c.buildMessage(0, header.BuildSealStatement(buildHash(uint64(variant)))).(*wire.Seal)
		seal.HeaderHash = buildHash(9)
		deliverMessage(0, seal, node)
	}
	c.requireProofs(c.faultyMembers)
}

func TestGossipedProposalIsStoredOnceWhenTheNodeActsOnIt(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	node, proposal := c.nodes[0], c.buildStatement(protocol.TypeProposal, c.round, 0)
	c.serveStatements(evidence.LogStatements, *c.signStatement(1, proposal))
	recordCount := node.GetStatistics().RecordCount
	c.acceptStatement(1, proposal, node, node)
	c.commitRound(c.listQuorum(false), c.nodes)
	require.Equal(t, recordCount, node.GetStatistics().RecordCount)
}

func TestStatementsOfAnAccusedMemberAreDropped(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	node := c.nodes[0]
	expected := node.GetStatistics().RecordCount
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, c.round, 0), node)
	c.runFor(3 * time.Second)
	node.HandleProof(c.buildProof(0))
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, c.round+1, 0), node)
	require.Equal(t, expected+1, node.GetStatistics().RecordCount)

	receivers := c.recordReceivers(protocol.TypeSkip)
	c.runFor(proofTimeout)
	require.Empty(t, receivers)
	for range 20 {
		c.commitRound(c.listQuorum(false), c.nodes)
	}
	require.Equal(t, expected, node.GetStatistics().RecordCount)
}

func TestInvalidConflictsOfAnOffenderDelayNoOtherProof(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	c.nodes[0].offenders.AddMember(c.now, 1)
	for offset := range uint64(200) {
		c.sendInvalid(1, protocol.TypePrepare, c.round+offset, 6, c.nodes...)
	}
	for variant := range uint64(2) {
		c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round, variant), c.nodes...)
	}
	require.Less(t, c.requireProofs([]int{0}), time.Second)
}

func TestSumOmitsOffenders(t *testing.T) {
	c := newModelCluster(t, 7, 6)
	c.nodes[0].offenders.AddMember(c.now, 5)
	for variant := range uint64(2) {
		vote := c.buildStatement(protocol.TypePrepare, c.round, variant)
		deliverMessage(5, c.buildMessage(4, c.buildStatement(protocol.TypePrepare, c.round, 0)), c.nodes...)
		for signer := range 3 {
			c.sendStatement(signer, vote, c.nodes...)
		}
	}
	c.requireProofs([]int{0, 1, 2})
	require.Equal(t, 2, c.sumStatistics().CheckCount)
}

func TestIndexesDoNotGrowWithRounds(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	c.onFaultyMemberFrame = func(faultyMember protocol.MemberID, node *testNode, frame *evidence.Frame) {
		page := evidence.Page{Log: evidence.LogClaims}
		for offset := range uint64(60) {
			page.Claims = append(page.Claims, evidence.Claim{Type: protocol.TypeSkip, Number: c.round - offset})
		}
		node.receiveFrame(faultyMember, answerPolls(frame, page))
	}
	c.nodes[0].setLinked(0, true)
	for range 100 {
		c.round += 2 * dayRoundCount
		c.skipRound(c.nodes...)
		for offset := range uint64(30) {
			c.sendStatement(0, c.buildStatement(protocol.TypeSkip, c.round+offset, 0), c.nodes...)
		}
		c.runFor(3 * time.Second)
	}
	require.Less(t, c.nodes[0].CountSubjects(), 1200)
}

func TestIndexesDoNotGrowWithHealthyRounds(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	c.runHealthyRounds(2500, c.nodes)
	require.Less(t, c.nodes[0].CountSubjects(), 1200)
}

func TestInvalidCitedSealsCountAgainstTheRateOfTheirSender(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	c.recordSeal(1, nil, c.nodes...)
	for range 257 {
		require.False(t, c.nodes[0].IsThrottled(c.now, 1))
		deliverMessage(1, &wire.Anchor{Anchor: protocol.Anchor{Batch: 3, Seal: new(protocol.SealClaim)}}, c.nodes...)
	}
	require.True(t, c.nodes[0].IsThrottled(c.now, 1))
}

func TestVoteOfANonMemberIsDropped(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	expected := c.sumStatistics().RecordCount
	deliverMessage(9, c.buildMessage(0, c.buildStatement(protocol.TypeSkip, c.round, 0)), c.nodes...)
	require.Equal(t, expected, c.sumStatistics().RecordCount)
}
