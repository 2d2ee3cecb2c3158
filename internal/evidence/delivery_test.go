package evidence_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/memorytable"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

func (c *cluster) serveStatements(log evidence.Log, statements ...protocol.SignedStatement) {
	c.servePage(0, c.nodes[0], evidence.Page{Log: log, Statements: statements})
}

// readPages makes member 0 read a log of the first node for duration, beginning with poll.
func (c *cluster) readPages(poll evidence.Poll, duration time.Duration) (pages []evidence.Page) {
	sendPoll := func() { c.nodes[0].receiveFrame(0, &evidence.Frame{Polls: []evidence.Poll{poll}}) }
	c.onFaultyMemberFrame = func(to protocol.MemberID, _ *testNode, frame *evidence.Frame) {
		for _, page := range frame.Pages {
			if to != 0 {
				require.Equal(c.t, evidence.Page{Log: evidence.LogProofs}, page, "member=%d has not polled, and may get only a notice", to)
				continue
			}
			pages, poll.Cursor = append(pages, page), page.Cursor
			sendPoll()
		}
	}
	sendPoll()
	c.runFor(duration)
	return pages
}

// listPolls returns the polls that member 0 gets from the first node after it has asked for them.
func (c *cluster) listPolls() (polls []evidence.Poll) {
	c.onFaultyMemberFrame = func(to protocol.MemberID, _ *testNode, frame *evidence.Frame) {
		if to == 0 {
			polls = append(polls, frame.Polls...)
		}
	}
	c.nodes[0].receiveFrame(0, &evidence.Frame{IsPollRequested: true})
	c.runFor(proofTimeout)
	return polls
}

func TestClaimsWaitWhileTheirAnswersAreUnread(t *testing.T) {
	const roundCount = 250
	c := newModelCluster(t, 4, 3)
	page := evidence.Page{Log: evidence.LogClaims}
	for range roundCount {
		// Both claims of a round conflict with its one certificate.
		for _, signer := range []uint16{2, 3} {
			page.Claims = append(page.Claims, evidence.Claim{Type: protocol.TypeCommit, Number: c.round, SignerIndex: signer})
		}
		c.skipRound(c.nodes...)
	}
	c.servePage(0, c.nodes[0], page)
	pages := c.readPages(evidence.Poll{Log: evidence.LogConflicts}, proofTimeout)
	require.EqualValues(t, 128, pages[0].Cursor.End)
	var rounds []uint64
	for _, answers := range pages {
		for _, answer := range answers.Statements {
			rounds = append(rounds, answer.Round)
		}
	}
	slices.Sort(rounds)
	require.Less(t, len(rounds), roundCount+10)
	require.Len(t, slices.Compact(rounds), roundCount)
}

// The peer got the vote behind its second claim after it had processed the first answer.
func TestClaimIsAnsweredAlthoughTheSameAnswerIsUnacknowledged(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	c.nodes[0].receiveFrame(0, &evidence.Frame{Polls: []evidence.Poll{{Log: evidence.LogConflicts}}})
	for _, signer := range []uint16{1, 2} {
		c.servePage(0, c.nodes[0], evidence.Page{Log: evidence.LogClaims, Claims: []evidence.Claim{{Type: protocol.TypeSkip, Number: 1, SignerIndex: signer}}})
	}
	require.EqualValues(t, 2, c.readPages(evidence.Poll{Log: evidence.LogConflicts}, time.Second)[0].Cursor.End)
}

func TestCursorOfAnotherProcessReadsTheWholeLog(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	c.nodes[0].HandleProof(c.buildProof(1))
	require.Len(t, c.readPages(evidence.Poll{Log: evidence.LogProofs, Cursor: evidence.Cursor{Session: 2, End: 9}}, time.Second), 1)
}

func TestHeldProofIsListedInPollsAndNotSentAgain(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	c.nodes[0].HandleProof(c.buildProof(1))
	require.Empty(t, c.readPages(c.listPolls()[0], proofTimeout))
}

func TestPeerOutsideTheSampleIsPolledForClaimsOnly(t *testing.T) {
	c := newModelCluster(t, 300, 299)
	var actual []evidence.Log
	for _, poll := range c.listPolls() {
		actual = append(actual, poll.Log)
	}
	require.Equal(t, []evidence.Log{evidence.LogConflicts, evidence.LogClaims, evidence.LogExcessClaims, evidence.LogDistantClaims, evidence.LogStoredClaims}, actual)
}

func TestAccusedPeerGetsOnlyProofsAndThoseSlowly(t *testing.T) {
	c := newModelCluster(t, 100, 99)
	c.sendStatement(98, c.buildStatement(protocol.TypeSkip, c.round, 0), c.nodes...)
	for accused := range 98 {
		c.nodes[0].HandleProof(c.buildProof(accused))
	}
	require.Empty(t, c.readPages(evidence.Poll{Log: evidence.LogClaims}, proofTimeout))
	require.Len(t, c.readPages(evidence.Poll{Log: evidence.LogProofs}, proofTimeout), 2)
	require.Empty(t, c.listPolls())
}

func TestBacklogOfClaimsIsReadWithoutAPause(t *testing.T) {
	for log, firstRound := range map[evidence.Log]uint64{evidence.LogClaims: 5, evidence.LogDistantClaims: 1000} {
		c := newModelCluster(t, 31, 30)
		for index := range uint64(900) {
			c.sendStatement(int(index%30), c.buildStatement(protocol.TypePrepare, firstRound+index/30, index), c.nodes...)
		}
		c.runFor(3 * time.Second)
		byteCount, claimCount := c.sumStatistics().ByteCount, 0
		for _, page := range c.readPages(evidence.Poll{Log: log}, time.Second) {
			claimCount += len(page.Claims)
		}
		require.Equal(t, 900, claimCount)
		require.Less(t, c.sumStatistics().ByteCount-byteCount, 900*51, "a single signer needs no bitmap")
	}
}

func TestInvalidEntryMakesItsSenderAnOffenderAndEndsItsPage(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	forged, noSigner := c.buildProof(1), c.signStatement(1, c.buildStatement(protocol.TypeProposal, c.round, 1))
	forged.Second.VoteSignature, noSigner.Signers = forged.First.VoteSignature, protocol.NewBitmap(4)
	forgedSkip := c.signVotes(c.buildStatement(protocol.TypeSkip, 1, 0), 1)
	forgedSkip.Signers.Add(2)
	otherSize := *noSigner
	otherSize.Signers = protocol.NewBitmap(64, 63)
	for index, page := range []evidence.Page{
		{Log: evidence.LogProofs, Proofs: []protocol.Evidence{*forged}},
		{Log: evidence.LogConflicts, Statements: slices.Repeat([]protocol.SignedStatement{*forgedSkip}, 32)},
		{Log: evidence.LogStatements, Statements: []protocol.SignedStatement{*noSigner, *c.signStatement(1, noSigner.Statement)}},
		{Log: evidence.LogStatements, Statements: []protocol.SignedStatement{otherSize}},
		{Log: evidence.LogClaims, Claims: []evidence.Claim{{Type: protocol.TypeSkip, Number: 1, SignerIndex: 4}}},
		{Log: evidence.LogClaims, Claims: []evidence.Claim{{Type: protocol.TypeSkip, Number: 1, Signers: otherSize.Signers}}},
	} {
		c.nodes[0].table = memorytable.New(c.nodes[0].table.LimitSize)
		c.restartNode(c.nodes[0])
		c.servePage(0, c.nodes[0], page)
		require.True(t, c.nodes[0].isOffender(0), "index=%d", index)
		require.LessOrEqual(t, c.sumStatistics().CheckCount, 2, "index=%d", index)
		require.Zero(t, c.sumStatistics().RecordCount, "index=%d", index)
		require.Empty(t, c.listPolls())
	}
}

func TestMalformedFrameIsAnOffence(t *testing.T) {
	for frame, expected := range map[string]bool{"": true, "\x01": true, "\x03": true, string(codec.Encode(new(evidence.Frame))): false} {
		c := newModelCluster(t, 4, 3)
		c.nodes[0].HandleFrame(c.now, 0, []byte(frame))
		require.Equal(t, expected, c.nodes[0].isOffender(0), "frame=%x", frame)
	}
}

func TestGossipFarFromTheRoundIsLimited(t *testing.T) {
	const currentRound = 3 * dayRoundCount
	for firstRound, expected := range map[uint64]int{1: 256, currentRound - 1000: 256, currentRound + 100: 0} {
		c := newModelCluster(t, 4, 3)
		c.round = currentRound
		before := c.sumStatistics().RecordCount
		c.commitRound(c.listQuorum(false), c.nodes)
		for pageIndex := range uint64(4) {
			var proposals []protocol.SignedStatement
			for offset := range uint64(128) {
				proposals = append(proposals, *c.signStatement(1, c.buildStatement(protocol.TypeProposal, firstRound+128*pageIndex+offset, 1)))
			}
			c.serveStatements(evidence.LogStatements, proposals...)
		}
		c.serveStatements(evidence.LogStatements, *c.signVotes(c.buildStatement(protocol.TypeSkip, c.round, 0), 1))
		require.InDelta(t, expected, c.sumStatistics().RecordCount-before, float64(expected)/50, "firstRound=%d", firstRound)
	}
}

func TestExpectedProposalFromGossipConvictsOnAHeldOne(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	expected := c.signStatement(1, c.buildStatement(protocol.TypeProposal, c.round, 0))
	c.sendStatement(1, c.buildStatement(protocol.TypeProposal, c.round, 1), c.nodes...)
	c.commitRound(c.listQuorum(false), c.nodes)
	c.serveStatements(evidence.LogStatements, *expected)
	c.requireProofs([]int{1})
}

// The vote is claimed before its signer becomes an offender, and the answer arrives after that.
func TestVoteOfANewOffenderIsVerifiedAndClaimedAgain(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	c.sendStatement(1, c.buildStatement(protocol.TypeSkip, c.round, 0), c.nodes...)
	cursor := c.readPages(evidence.Poll{Log: evidence.LogClaims}, proofTimeout)[0].Cursor
	c.nodes[0].offenders.AddMember(c.now, 1)
	c.serveStatements(evidence.LogConflicts, *c.signVotes(c.buildStatement(protocol.TypeCommit, c.round, 0), 1))
	require.Equal(t, 1, c.sumStatistics().CheckCount)
	require.Len(t, c.readPages(evidence.Poll{Log: evidence.LogClaims, Cursor: cursor}, proofTimeout), 1)
}

func TestPageWithoutAPollIsDropped(t *testing.T) {
	c := newModelCluster(t, 300, 299)
	for _, faultyMember := range c.faultyMembers {
		c.nodes[0].receiveFrame(protocol.MemberID(faultyMember), &evidence.Frame{Pages: []evidence.Page{{Proofs: []protocol.Evidence{*c.buildProof(1)}}}})
	}
	c.runFor(time.Second)
	require.Zero(t, c.sumStatistics().CheckCount)
}

func TestGrowingLogOfClaimsIsSentAtItsInterval(t *testing.T) {
	c := newModelCluster(t, 31, 30)
	c.onStep = func() {
		index := uint64(c.now / stepLength)
		c.sendStatement(int(index%30), c.buildStatement(protocol.TypeSkip, c.round+index/30, 0), c.nodes...)
	}
	require.InDelta(t, 4, len(c.readPages(evidence.Poll{Log: evidence.LogClaims}, proofTimeout)), 1)
}

func TestDistantVoteIsClaimedOnceMoreNearItsRound(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, c.round+40, 0), c.nodes...)
	c.runHealthyRounds(20, c.nodes)
	require.Empty(t, c.readPages(evidence.Poll{Log: evidence.LogDistantClaims}, time.Second))
	require.Len(t, c.readPages(evidence.Poll{Log: evidence.LogClaims}, time.Second)[0].Claims, 1)
}

func TestSealsFarFromTheirBatchMeetThroughClaims(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	c.round += 1000
	sendPair(protocol.TypeSeal, protocol.TypeSeal)(c, c.nodes[:1], c.nodes[1:])
	c.requireProofs(c.faultyMembers)
}

func TestClaimsReadTheArchiveOnceAndOnlyForPastRounds(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	c.round = 1000
	c.runHealthyRounds(1, c.nodes)
	c.nodes[0].readCount = 0
	claims := []evidence.Claim{{Type: protocol.TypeSkip, Number: 500}, {Type: protocol.TypeSkip, Number: 2000}, {Type: protocol.TypeProposal, Number: 990}}
	c.servePage(0, c.nodes[0], evidence.Page{Log: evidence.LogClaims, Claims: slices.Repeat(claims, 10)})
	require.Equal(t, 1, c.nodes[0].readCount)
}

func TestAnswerOfAnUnknownMemberSetIsNoOffence(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	signed := c.signVotes(c.buildStatement(protocol.TypeSkip, 1, 0), 1)
	signed.MemberSetHash = buildHash(1)
	c.serveStatements(evidence.LogConflicts, *signed)
	require.False(t, c.nodes[0].isOffender(0))
}
