package guard

import (
	"testing"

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
