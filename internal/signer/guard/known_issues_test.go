package guard

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/signertest"
	"laketon.example/laketon/internal/wire"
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
	require.False(t, hasConflict(rebootMachine), "control: a reboot removes the marker")
	knownissue.RequireReproduced(t, hasConflict(restartProcess))
	knownissue.RequireReproduced(t, hasConflict(resumeMemorySnapshot))
}

func TestKnownIssueSecondSignerHaltsVotingSigner(t *testing.T) {
	isHalted := func(second *fixture) bool {
		voting := startVoting(t)
		voting.restart.probe.ProcessID, second.restart.probe.ProcessID = 2, 1
		for _, f := range []*fixture{voting, second} {
			f.advanceClocks(time.Second)
			f.ReadClocks()
		}
		voting.requireResult(nil, voting.buildAsked(protocol.TypePrepare, voting.buildHeader(1)))
		answer := second.buildAnswer(voting.restart.probe.Nonce)
		signature := second.network.Keys[0].SignIdentity(protocol.DomainProbe.BuildMessage(&second.network.Verifier.NetworkID, &answer))
		return errors.Is(voting.AddProbeReply(&wire.ProbeReply{Answer: answer, Signature: signature}), ErrSecondProcess)
	}
	require.False(t, isHalted(startFixture(t)), "control: the second signer has no horizon")
	knownissue.RequireReproduced(t, isHalted(startVoting(t)))
}

// Members 1 to 3 admit member 4 while member 0 is down, so the new set certifies no receipt without member 4.
func TestKnownIssueJoiningSignerWithoutVoteLogSignsReadiness(t *testing.T) {
	admitJoiner := func(hasVoteLog bool) (readinessErr, horizonErr error) {
		f := startFixture(t)
		certificates, next := f.network.HandOver(testnet.Edit{JoinCount: 1}, nil)
		f.network.Keys, f.marker = next.Keys[4:], signertest.Marker{}
		for index := range f.files {
			f.files[index] = signertest.NewFile(nil)
			if hasVoteLog {
				require.NoError(t, signer.InitializeLog(f.files[index], signer.Options{}))
			}
		}
		f.advanceClocks(-time.Hour) // The guard starts before the handover's certified time.
		f.restartGuard(nil)
		_, readinessErr = f.config.Keyring.SignReadiness(next.Keys[4].GetIdentityKey(), protocol.Readiness{})
		f.addHandover(certificates, next)
		f.addReports(1, 2, 3)
		return readinessErr, f.setHorizon(0)
	}
	require.NoError(t, errors.Join(admitJoiner(true)), "control: the signer has its vote log")
	readinessErr, horizonErr := admitJoiner(false)
	knownissue.RequireReproduced(t, readinessErr == nil && errors.Is(horizonErr, signer.ErrLogLost))
}
