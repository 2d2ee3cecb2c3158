package guard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

func TestProbeAnswerIsVerifiedWithKeyOfLatestSet(t *testing.T) {
	f := startFixture(t)
	_, next := f.network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	f.config.Keyring.SetKeys([]*signer.OnlineKeys{f.network.Keys[0], next.Keys[0]})
	require.NoError(t, f.AddHandover(f.network.Trust.ListHandovers()[0]))
	addAnswer := func(keys *signer.OnlineKeys) error {
		answer := wire.ProbeAnswer{Nonce: f.restart.probe.Nonce, IsVoting: true}
		return f.AddProbeReply(&wire.ProbeReply{Answer: answer, Signature: keys.SignIdentity(protocol.DomainProbe.BuildMessage(&next.Verifier.NetworkID, &answer))})
	}
	require.ErrorIs(t, addAnswer(f.network.Keys[0]), ErrRefused)
	require.ErrorIs(t, addAnswer(next.Keys[0]), ErrSecondProcess)
}

// startLeasedSigner returns a guard one second after its first lease, which began delay after its start.
func startLeasedSigner(t *testing.T, delay time.Duration) *fixture {
	f := startFixture(t)
	f.beginLeaseAfter(delay)
	f.advanceClocks(time.Second)
	f.ReadClocks()
	return f
}

func (f *fixture) beginLeaseAfter(delay time.Duration) {
	f.advanceClocks(delay)
	_, err := f.BeginLease()
	require.NoError(f.t, err)
}

func (f *fixture) addProbeAnswer(other *fixture) error {
	reply, err := other.AnswerProbe(f.restart.probe.Nonce)
	require.NoError(f.t, err)
	return f.AddProbeReply(reply)
}

func TestSignerThatRecoveredLaterHalts(t *testing.T) {
	for range 16 { // Random process ids pass half of the trials.
		voting, second := startLeasedSigner(t, 0), startLeasedSigner(t, time.Second)
		voting.passHorizon()
		second.passHorizon()
		voting.beginLeaseAfter(time.Second)
		require.NoError(t, voting.addProbeAnswer(second))
		require.ErrorIs(t, second.addProbeAnswer(voting), ErrSecondProcess)
	}
}

func TestResumedSignerYieldsToItsReplacement(t *testing.T) {
	for range 16 {
		resumed, replacement := startLeasedSigner(t, 0), startLeasedSigner(t, 2*time.Second)
		resumed.passHorizon()
		replacement.passHorizon()
		resumed.beginLeaseAfter(time.Minute)
		resumed.advanceClocks(time.Second)
		resumed.passHorizon()
		require.NoError(t, replacement.addProbeAnswer(resumed))
		require.ErrorIs(t, resumed.addProbeAnswer(replacement), ErrSecondProcess)
	}
}
