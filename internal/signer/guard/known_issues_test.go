package guard

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
)

// In each case stale has a valid restart marker, and lacks a commit vote that its keys have signed.
func TestKnownIssueStaleMachineWithMarkerContradictsVote(t *testing.T) {
	hasConflict := func(resume func(stale *fixture)) bool {
		stale, active := startVoting(t), startVoting(t)
		commit := active.buildAsked(protocol.TypeCommit, active.buildHeader(1))
		for _, f := range []*fixture{stale, active} {
			f.requireResult(nil, f.buildAsked(protocol.TypePrepare, commit.Header))
		}
		active.endRound(protocol.TypePrepare, commit.Header)
		active.requireResult(nil, commit)
		resume(stale)
		require.NoError(t, stale.setHorizon(0))
		signed, err := stale.SignStatement(stale.buildAsked(protocol.TypeSkip, nil))
		return err == nil && signed.Statement.ConflictsWith(&commit.Statement)
	}
	rebootMachine := func(stale *fixture) { stale.takeSnapshot()() }
	restartProcess := func(stale *fixture) { stale.restartGuard(nil) }
	resumeMemorySnapshot := func(stale *fixture) {
		stale.advanceClocks(time.Minute)
		stale.ReadClocks()
	}
	// The keys have voted with another marker directory than keygen, and a block device rollback has restored the inodes in its token.
	restoreUnusedLog := func(stale *fixture) {
		*stale = *startFixture(t)
		stale.passHorizon()
	}
	require.False(t, hasConflict(rebootMachine), "control: a reboot removes the marker")
	knownissue.RequireReproduced(t, hasConflict(restartProcess))
	knownissue.RequireReproduced(t, hasConflict(resumeMemorySnapshot))
	knownissue.RequireReproduced(t, hasConflict(restoreUnusedLog))
}

// The second signer's node has taken its lease first, but has reached no peer until the other signer votes.
func TestKnownIssueSecondSignerHaltsVotingSigner(t *testing.T) {
	voting, second := startLeasedSigner(t, time.Minute), startLeasedSigner(t, 0)
	voting.passHorizon()
	voting.requireResult(nil, voting.buildAsked(protocol.TypePrepare, voting.buildHeader(1)))
	require.NoError(t, voting.addProbeAnswer(second), "control: the second signer has no horizon")
	second.passHorizon()
	knownissue.RequireReproduced(t, errors.Is(voting.addProbeAnswer(second), ErrSecondProcess))
}
