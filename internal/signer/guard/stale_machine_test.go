package guard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
)

// detectConflict has active sign a commit vote, and then reports whether stale, after resume, votes to skip that round.
// stale reaches the honest member 2, and member 3, which reports a match for every nonce.
func detectConflict(stale, active *fixture, resume func()) bool {
	commit := active.buildAsked(protocol.TypeCommit, active.buildHeader(1))
	active.requireResult(nil, active.buildAsked(protocol.TypePrepare, commit.Header))
	active.endRound(protocol.TypePrepare, commit.Header)
	active.requireResult(nil, commit)
	resume()
	for stale.state.Round < commit.Statement.Round {
		stale.endRound(protocol.TypeSkip, nil)
	}
	delete(stale.peerRecords, 3)
	stale.addReports(2, 3)
	require.NoError(stale.t, stale.setHorizon(0))
	signed, err := stale.SignStatement(stale.buildAsked(protocol.TypeSkip, nil))
	return err == nil && signed.Statement.ConflictsWith(&commit.Statement)
}

func (f *fixture) pauseGuard() {
	f.advanceClocks(time.Minute)
	f.ReadClocks()
}

// In each case stale has a valid restart marker, and lacks a commit vote that its keys have signed on another machine.
func TestStaleMachineWithMarkerSignsNoConflict(t *testing.T) {
	restartProcess := func(stale *fixture) { stale.restartGuard(nil) }
	for name, test := range map[string]struct {
		start  func(*testing.T) *fixture
		resume func(*fixture)
	}{"restart": {startVoting, restartProcess}, "pause": {startVoting, (*fixture).pauseGuard}, "unused log": {startFixture, restartProcess}} {
		stale, active := test.start(t), startFixture(t)
		active.peerRecords = stale.peerRecords
		active.takeSnapshot()()
		active.addReports(3)
		active.passHorizon()
		require.False(t, detectConflict(stale, active, func() { test.resume(stale) }), name)
		require.True(t, stale.log.MatchesMarker(), name)
	}
}

// The fault model counts this member as faulty: the copy has all that could tell it from the original, the log nonce included.
func TestOnlyMemorySnapshotContradictsVote(t *testing.T) {
	for _, includesMemory := range []bool{true, false} {
		active, resumed := startVoting(t), startFixture(t)
		resumed.peerRecords, resumed.marker = active.peerRecords, active.marker
		resumed.restartGuard(nil)
		if !includesMemory {
			resumed.takeSnapshot()()
		}
		require.Equal(t, includesMemory, detectConflict(resumed, active, resumed.pauseGuard))
	}
}

// The second signer's node has taken its lease first. Peers that are linked to the voting signer's node send it no report.
func TestSecondSignerDoesNotHaltVotingSigner(t *testing.T) {
	voting, second := startLeasedSigner(t, time.Minute), startLeasedSigner(t, 0)
	voting.passHorizon()
	voting.requireResult(nil, voting.buildAsked(protocol.TypePrepare, voting.buildHeader(1)))
	require.NoError(t, voting.addProbeAnswer(second))
	second.peerRecords = voting.peerRecords
	second.passHorizon()
	require.NoError(t, voting.addProbeAnswer(second))
	require.ErrorIs(t, second.addProbeAnswer(voting), ErrSecondProcess)
}

// A compromised node would otherwise restore the records that another signer has ended, and so confirm this one.
func TestOnlyConfirmedSignerSignsRecordReplacement(t *testing.T) {
	f := startFixture(t)
	signReplacement := func(edit func(*protocol.RecordReplacement)) error {
		asked := &protocol.RecordReplacement{MemberSetHash: f.state.Verifier.MemberSetHash, Receiver: 2, LogNonce: f.log.GetLogNonce(), Token: 5}
		edit(asked)
		_, err := f.SignUnlogged(signer.UnloggedRequest{MemberSetHash: f.state.Verifier.MemberSetHash, Replacement: asked})
		return err
	}
	keepFields := func(*protocol.RecordReplacement) {}
	require.ErrorIs(t, signReplacement(keepFields), ErrRefused)
	require.True(t, f.addReports(1, 2))
	require.NoError(t, signReplacement(keepFields))
	require.ErrorIs(t, signReplacement(func(asked *protocol.RecordReplacement) { asked.LogNonce++ }), ErrRefused)
	require.ErrorIs(t, signReplacement(func(asked *protocol.RecordReplacement) { asked.MemberSetHash[0]++ }), signer.ErrStale)

	f.takeSnapshot()()
	require.True(t, f.addReports(1, 2, 3))
	require.ErrorIs(t, signReplacement(keepFields), ErrRefused, "witnesses do not confirm the log")
}

// The signer keeps running while it has no node, or its node has no peers. Another signer may have replaced it meanwhile.
func TestGrantAfterSilenceNeedsNewReports(t *testing.T) {
	for hasRounds, expected := range map[bool]restart.LogState{true: restart.LogConfirmed, false: restart.LogUnconfirmed} {
		f := startVoting(t)
		for range restart.SilenceLimit / time.Second {
			f.advanceClocks(time.Second)
			if f.ReadClocks(); hasRounds {
				f.endRound(protocol.TypeSkip, nil)
			}
		}
		grant, err := f.BeginLease()
		require.NoError(t, err)
		require.Equal(t, expected, grant.LogState)
		require.Equal(t, hasRounds, grant.Horizon != nil)
	}
}

func TestQueryReportIsNoWitness(t *testing.T) {
	f, _ := loseCommitVote(t)
	for member := range protocol.MemberID(3) {
		report := f.buildReport(member+1, f.state.Round)
		report.IsFencing = false
		report.Signature = f.network.Keys[member+1].SignIdentity(report.BuildMessage(f.state.Verifier.NetworkID))
		require.NoError(t, f.AddRoundReport(report))
	}
	require.Equal(t, restart.LogUnconfirmed, f.GetLogState())
}

func TestRelayedRoundsDoNotOutlastLostContact(t *testing.T) {
	f := startVoting(t)
	f.HandleLostContact()
	f.endRound(protocol.TypeSkip, nil)
	grant, err := f.BeginLease()
	require.NoError(t, err)
	require.Equal(t, restart.LogUnconfirmed, grant.LogState)
	require.Nil(t, grant.Horizon)
}
