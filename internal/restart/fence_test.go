package restart

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// fakeLog is an intact vote log.
type fakeLog struct {
	signer.Summary
	hasMarker    bool
	isAtRisk     bool
	minSetNumber uint32
	confirmedSet protocol.Hash
}

func (log *fakeLog) MatchesMarker() bool            { return log.hasMarker }
func (log *fakeLog) IsRiskAccepted() bool           { return log.isAtRisk }
func (log *fakeLog) GetConfirmedSet() protocol.Hash { return log.confirmedSet }
func (log *fakeLog) GetMinSetNumber() uint32        { return log.minSetNumber }

// newGenesisFence returns the fence of member 0 in round 1.
func newGenesisFence(memberCount int, log *fakeLog) *Fence {
	network := testnet.New(memberCount, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 8, SealLag: 2})
	return NewFence(safety.NewState(network.Trust, func(protocol.Hash) *protocol.Verifier { return nil }), log, 0)
}

// measureThresholds returns the numbers of matching replies at which a log with a marker has its witnesses, and is confirmed.
func measureThresholds(memberCount int) (replyThreshold, matchThreshold int) {
	fence := newGenesisFence(memberCount, &fakeLog{hasMarker: true})
	for member := range protocol.MemberID(memberCount - 1) {
		replyThreshold, matchThreshold = replyThreshold+countFlag(!fence.HasWitnesses()), matchThreshold+countFlag(fence.GetLogState() != LogConfirmed)
		for range 2 {
			fence.AddReply(member+1, Reply{Round: 1, IsMatch: true, IsWitness: true})
		}
		fence.UpdateConfirmation()
	}
	return replyThreshold, matchThreshold
}

func TestMatchesNeedOneReplyFewerThanWitnesses(t *testing.T) {
	for memberCount, quorumSize := range map[int]int{4: 3, 6: 4, 7: 5, 30: 20} {
		replyThreshold, matchThreshold := measureThresholds(memberCount)
		require.Equal(t, [2]int{quorumSize, quorumSize - 1}, [2]int{replyThreshold, matchThreshold})
	}
}

func TestMatchesConfirmOnlyLogWithMarkerInCurrentSet(t *testing.T) {
	for log, expected := range map[*fakeLog]LogState{{hasMarker: true}: LogConfirmed, {}: LogUnconfirmed, {hasMarker: true, minSetNumber: 1}: LogUnconfirmed} {
		fence := newGenesisFence(4, log)
		for member := range protocol.MemberID(3) {
			fence.AddReply(member+1, Reply{Round: 1, IsMatch: true})
		}
		fence.UpdateConfirmation()
		require.Equal(t, expected, fence.GetLogState(), "%+v", log)
	}
}

func TestFencingWaitsForQuorumOfQueryReplies(t *testing.T) {
	for matchCount, needsFencing := range map[protocol.MemberID]bool{1: true, 2: false} {
		fence := newGenesisFence(4, &fakeLog{hasMarker: true})
		for member := range protocol.MemberID(3) {
			require.False(t, fence.NeedsFencing())
			fence.AddReply(member+1, Reply{Round: 1, IsMatch: member < matchCount, IsPastHorizon: true})
			fence.UpdateConfirmation()
		}
		require.Equal(t, needsFencing, fence.NeedsFencing())
		require.False(t, fence.HasWitnesses())
		require.Equal(t, !needsFencing, fence.HasVotingWitnesses())
	}
}

// Another machine can have voted between the query and the fencing request.
func TestWitnessCountsOnlyWithRoundOfItsFencingReply(t *testing.T) {
	fence := newGenesisFence(4, new(fakeLog))
	for member := range protocol.MemberID(3) {
		for _, reply := range []Reply{{Round: 1, IsPastHorizon: true}, {Round: 5, IsPastHorizon: true, IsWitness: true}, {Round: 1, IsPastHorizon: true}} {
			fence.AddReply(member+1, reply)
		}
	}
	require.False(t, fence.HasWitnesses() || fence.HasVotingWitnesses())
	fence.state.Round = 5
	require.True(t, fence.HasWitnesses() && fence.HasVotingWitnesses())
}

func buildWitnessReply(round, ballot uint64) Reply {
	return Reply{Round: round, IsWitness: true, Reservation: protocol.Reservation{Ballot: ballot, RivalRound: round + 2}}
}

// The ballot of the requests rises with the round, and a faulty witness answers the later ones from a round that it does not prove.
func TestWitnessCannotWithdrawByHigherBallot(t *testing.T) {
	for _, reachedRound := range []uint64{1, 5} {
		fence := newGenesisFence(4, new(fakeLog))
		fence.state.Round = reachedRound
		for member := range protocol.MemberID(3) {
			fence.AddReply(member+1, buildWitnessReply(5, 7))
		}
		fence.AddReply(3, buildWitnessReply(6, 8))
		fence.state.Round = 5
		require.True(t, fence.HasWitnesses(), "reachedRound=%d", reachedRound)
		fence.TakeWitnessedHorizon()
		require.EqualValues(t, 7, fence.GetBallot())
	}
}

// Replies on two links of one member can overtake each other. The higher ballot needs a horizon above the rounds of its own reply.
func TestDelayedWitnessReplyCountsOnlyWithItsBallot(t *testing.T) {
	fence := newGenesisFence(4, new(fakeLog))
	fence.state.Round = 5
	for member := range protocol.MemberID(3) {
		fence.AddReply(member+1, buildWitnessReply(20, 8))
		fence.AddReply(member+1, buildWitnessReply(5, 7))
	}
	require.Equal(t, signer.Position{Round: 8}, fence.TakeWitnessedHorizon())
	require.EqualValues(t, 7, fence.GetBallot())
}

// One honest member can hold the ballot of an abandoned attempt from a later round. A faulty one claims the highest of all.
func TestBallotExceedsThatOfSingleMemberWithinLimit(t *testing.T) {
	const abandonedBallot = 40 << ballotShift
	fence := newGenesisFence(4, new(fakeLog))
	ballot := fence.SelectBallot(0)
	fence.state.Round = 38
	fence.AddReply(1, Reply{Round: 1, Reservation: protocol.Reservation{RivalBallot: abandonedBallot}})
	require.Greater(t, fence.SelectBallot(ballot), uint64(abandonedBallot))

	fence.AddReply(1, Reply{Round: 1, Reservation: protocol.Reservation{RivalBallot: math.MaxUint64}})
	for range 100_000 {
		ballot = fence.SelectBallot(ballot)
	}
	require.True(t, IsBallotPlausible(ballot, fence.state.GetPosition()))
}

// The change replaces two of the first log's witnesses, so the second log shares only the liars with it. One of those has raised the first log's ballot.
func TestBallotOfNextSetSupersedesRaisedOne(t *testing.T) {
	const firstNonce, secondNonce = 1 << 40, 1 << 50
	first, second := newGenesisFence(7, new(fakeLog)), newGenesisFence(7, new(fakeLog))
	first.state.Round, second.state.Round = 38, 41
	second.state.Verifier.MemberSet.Number = 1
	first.AddReply(1, Reply{Round: 38, Reservation: protocol.Reservation{RivalBallot: math.MaxUint64}})
	firstBallot, secondBallot := first.SelectBallot(0), second.SelectBallot(0)
	outcome := Presentation{LogNonce: secondNonce, Kind: KindRequest, Ballot: secondBallot}.ComputeOutcome(signer.RecordEmpty, signer.LogMaximum{})
	_, rivalBallot := outcome.Ballots.GetValues(firstNonce)
	require.True(t, isSuperseded(firstBallot, rivalBallot), "a witness of the second log reserves rounds for both")
	require.True(t, IsBallotPlausible(secondBallot, second.state.GetPosition()))
	require.False(t, IsBallotPlausible(secondBallot, first.state.GetPosition()))
}

// A rival whose ballot lies between the two may sign in the rounds that a witness has reserved for it, unless the old ballot has reserved them too.
func TestConfirmedLogRaisesBallotOnlyAboveRoundsOfRivals(t *testing.T) {
	for rivalRound, expectedBallot := range map[uint64]uint64{5: 9, 6: 0} {
		fence := newGenesisFence(4, &fakeLog{hasMarker: true})
		for _, member := range []protocol.MemberID{1, 2} {
			fence.AddReply(member, Reply{Round: 1, IsMatch: true, Reservation: protocol.Reservation{LastRound: 5}})
			fence.UpdateConfirmation()
		}
		for _, member := range []protocol.MemberID{1, 2} {
			fence.AddReservation(member, protocol.Reservation{Ballot: 9, LastRound: 5})
		}
		require.Zero(t, fence.GetBallot(), "it needs q witnesses")
		fence.AddReservation(3, protocol.Reservation{Ballot: 9, RivalBallot: 8, LastRound: 7, RivalRound: rivalRound})
		require.Equal(t, expectedBallot, fence.GetBallot())
	}
}

// The accepted risk ends with the first prepare vote, while batches from the rival's rounds may still await their seals.
func TestSignerWindowKeepsRivalHorizonOfNode(t *testing.T) {
	log := &fakeLog{isAtRisk: true}
	fence := newGenesisFence(4, log)
	for member := range protocol.MemberID(2) {
		fence.AddReply(member+1, buildWitnessReply(1, 7))
	}
	fence.TakeHorizon()
	fence.TakeRivalHorizon()
	for _, log.isAtRisk = range []bool{true, false} {
		fence.AdoptWindow(Window{LastReserved: signer.Position{Round: 9}})
		require.False(t, fence.IsAboveHorizon(signer.Position{Round: 3}), "isAtRisk=%t", log.isAtRisk)
	}
}
