package guard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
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
