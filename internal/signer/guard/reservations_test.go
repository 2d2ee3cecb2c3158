package guard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/signertest"
)

// addReservations gives the guard a report of each member with reservation. A renewal has no nonce.
func (f *fixture) addReservations(isRenewal bool, reservation protocol.Reservation, members ...protocol.MemberID) {
	for _, member := range members {
		report := f.buildReport(member, f.state.Round)
		if report.Reservation = reservation; isRenewal {
			report.Nonce = 0
		}
		report.Signature = f.network.Keys[member].SignIdentity(report.BuildMessage(f.state.Verifier.NetworkID))
		require.NoError(f.t, f.AddRoundReport(report))
	}
}

// The node relays rounds, takes new grants and reports no loss of contact. Member 3 lies, and member 2 has become another signer's witness.
func TestGuardSignsOnlyInReservedRounds(t *testing.T) {
	f := startFixture(t)
	f.addReservations(false, protocol.Reservation{LastRound: 3}, 2, 3)
	require.NoError(t, f.setHorizon(0))
	f.addReservations(true, protocol.Reservation{LastRound: 4}, 2, 3)
	require.Equal(t, signer.Position{Round: 4}, f.GetWindow().LastReserved)
	f.addReservations(true, protocol.Reservation{LastRound: 100}, 3)
	f.addReservations(true, protocol.Reservation{LastRound: 100, RivalBallot: 1}, 2)
	for f.endRound(protocol.TypeSkip, nil); f.state.Round < 20; f.endRound(protocol.TypeSkip, nil) {
		f.advanceClocks(time.Second)
		_, err := f.BeginLease()
		require.NoError(t, err)
		for _, asked := range []signer.Request{f.buildAsked(protocol.TypePrepare, f.buildHeader(1)), f.buildAsked(protocol.TypeSkip, nil)} {
			if f.state.Round <= 4 {
				f.requireResult(nil, asked)
			} else {
				f.requireResult(ErrRefused, asked)
			}
		}
	}
}

func TestGuardCountsOnlySignedReservationsOfItsLog(t *testing.T) {
	f := startFixture(t)
	f.addReservations(false, protocol.Reservation{LastRound: 3}, 2, 3)
	for _, member := range []protocol.MemberID{2, 3} {
		report := f.buildReport(member, 1)
		report.Nonce = 0
		require.ErrorIs(t, f.AddRoundReport(report), ErrRefused)
		report.LogNonce += 1 << 32
		report.Signature = f.network.Keys[member].SignIdentity(report.BuildMessage(f.state.Verifier.NetworkID))
		require.ErrorIs(t, f.AddRoundReport(report), ErrRefused)
	}
	require.Equal(t, signer.Position{Round: 3}, f.GetWindow().LastReserved)
}

// A faulty witness can claim any round, but adds no more than an honest one can.
func TestSecondSignerWaitsForRivalRounds(t *testing.T) {
	for claimedRound, horizonRound := range map[uint64]uint64{0: 2, 2: 3, 1000: 2 + restart.CountReservedRounds(4)} {
		f := startFixture(t)
		f.takeSnapshot()()
		f.addReservations(false, protocol.Reservation{Ballot: 1, LastRound: 100}, 1, 2)
		f.addReservations(false, protocol.Reservation{Ballot: 1, LastRound: 100, RivalRound: claimedRound}, 3)
		for ; f.state.Round < horizonRound; f.endRound(protocol.TypeSkip, nil) {
			f.requireResult(signer.ErrStale, f.buildAsked(protocol.TypeSkip, nil))
			f.requireResult(nil, f.buildAsked(protocol.TypeAbstain, nil))
		}
		f.requireResult(nil, f.buildAsked(protocol.TypeSkip, nil))
	}
}

// Another signer may have had witnesses of the outgoing set, whose records the next set need not hold.
func TestHandoverKeepsConfirmationOnlyIfItsRoundIsReserved(t *testing.T) {
	const handoverRound = 8
	for lastRound, expected := range map[uint64]error{handoverRound: nil, handoverRound - 1: ErrNoHorizon} {
		f := startFixture(t)
		f.advanceClocks(-time.Hour)
		f.restartGuard(nil)
		f.addReservations(false, protocol.Reservation{LastRound: lastRound}, 2, 3)
		require.NoError(t, f.setHorizon(0))
		f.followHandover()
		require.EqualValues(t, handoverRound+1, f.state.Round)
		f.requireResult(expected, f.buildAsked(protocol.TypeSkip, nil))
		require.Equal(t, expected == nil, f.log.GetConfirmedSet() == f.state.Verifier.MemberSetHash)
	}
}

// At a long period, a healthy network has no round for longer than any limit on silence.
func TestSignerKeepsHorizonThatItHasGranted(t *testing.T) {
	f := startVoting(t)
	grant, err := f.BeginLease()
	require.NoError(t, err)
	require.Equal(t, restart.LogConfirmed, grant.LogState)
	for range 2 * restart.SilenceLimit / time.Second {
		f.advanceClocks(time.Second)
		f.ReadClocks()
	}
	f.requireResult(nil, f.buildAsked(protocol.TypeSkip, nil))
}

// Member 4 replaces member 3. Members 1 and 4 are a bare quorum with the guard, whose reservations end before the handover's round.
func TestLateReservationsOfOutgoingSetCount(t *testing.T) {
	for lastRound, expected := range map[uint64]restart.LogState{8: restart.LogConfirmed, 7: restart.LogUnconfirmed} {
		c := newMemberChange(t, 4, testnet.Edit{Leaving: idList{3}, JoinCount: 1}, 0)
		f := c.startMachine(true)
		f.addReservations(false, protocol.Reservation{LastRound: 5}, 1, 3)
		renewals := []*protocol.RoundReport{f.buildReport(1, 1), f.buildReport(3, 1)}
		c.followHandover(f)
		require.False(t, f.addReports(1, 4))
		for _, renewal := range renewals {
			renewal.Nonce, renewal.Reservation = 0, protocol.Reservation{LastRound: lastRound}
			require.ErrorIs(t, f.AddRoundReport(renewal), ErrRefused)
			renewal.Signature = f.network.Keys[renewal.Member].SignIdentity(renewal.BuildMessage(f.state.Verifier.NetworkID))
			require.NoError(t, f.AddRoundReport(renewal))
		}
		require.Equal(t, expected, f.GetLogState(), "lastRound=%d", lastRound)
	}
}

// The fault model counts this member as faulty. Members 1 and 3 have reserved the first machine's rounds, and 3 lies.
// The second machine gets the same replies from members 2 and 3 if the first is dead, when `recover` must end the stall.
func TestRecoverOnSecondMachineContradictsVote(t *testing.T) {
	for _, isRiskAccepted := range []bool{true, false} {
		first, second := startFixture(t), startFixture(t)
		first.addReservations(false, protocol.Reservation{LastRound: 8}, 1, 3)
		require.NoError(t, first.setHorizon(0))
		if second.marker = (signertest.Marker{}); isRiskAccepted {
			require.NoError(t, signer.AcceptRisk([2]signer.File{second.files[0], second.files[1]}, signer.Options{Marker: &second.marker}))
		}
		second.restartGuard(nil)
		second.peerRecords = first.peerRecords
		second.addReservations(false, protocol.Reservation{Ballot: 1, LastRound: 100}, 2, 3)
		require.NoError(t, second.setHorizon(0))
		for first.state.Round < 4 {
			first.endRound(protocol.TypeSkip, nil)
			second.endRound(protocol.TypeSkip, nil)
		}
		vote, otherHeader := first.buildAsked(protocol.TypePrepare, first.buildHeader(1)), second.buildHeader(1)
		first.requireResult(nil, vote)
		otherHeader.TimeUnixMillis++
		signed, err := second.SignStatement(second.buildAsked(protocol.TypePrepare, otherHeader))
		require.Equal(t, isRiskAccepted, err == nil && signed.Statement.ConflictsWith(&vote.Statement), "isRiskAccepted=%t: %v", isRiskAccepted, err)
	}
}

// Member 3 lies, and follows each renewal of member 2, which has become another signer's witness, with one from before that.
func TestReplayedRenewalReservesNoLaterRound(t *testing.T) {
	f, replayed := startFixture(t), protocol.Reservation{LastRound: 3}
	f.addReservations(false, replayed, 2, 3)
	require.Equal(t, signer.Position{Round: 3}, f.GetWindow().LastReserved)
	f.addReservations(true, protocol.Reservation{LastRound: 100}, 3)
	f.addReservations(true, protocol.Reservation{LastRound: 100, RivalBallot: 1}, 2)
	f.addReservations(true, replayed, 2)
	require.Equal(t, signer.Position{Round: 3}, f.GetWindow().LastReserved)
}

// The requester has never had a link to the signer's node, and a relay's word must not fill its record.
func TestGuardSignsRelayedRenewalWithoutRecord(t *testing.T) {
	f := startVoting(t)
	_, err := f.RecordPresentations([]restart.Presentation{{Member: 2, Kind: restart.KindQuery}})
	require.NoError(t, err)
	for report, expected := range map[protocol.RoundReport]error{
		{}:                nil,
		{Nonce: 1}:        signer.ErrStale,
		{IsFencing: true}: signer.ErrStale,
		{Reservation: protocol.Reservation{Ballot: 9}}: signer.ErrStale,
	} {
		report.Requester, report.LogNonce = 2, 1<<40
		_, err := f.SignUnlogged(signer.UnloggedRequest{MemberSetHash: f.state.Verifier.MemberSetHash, RoundReport: &report})
		require.ErrorIs(t, err, expected, "%+v", report)
	}
	require.Equal(t, signer.RecordEmpty, f.log.GetNonceRecords().GetRecord(2))
}
