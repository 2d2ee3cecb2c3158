package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestInflatedRoundTripPostdatesNoRetry(t *testing.T) {
	const honestRoundTrip = 60 * time.Millisecond
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	m := &local.Member{State: safety.NewState(network.Trust, nil), Peers: local.NewPeers(0, new(admission.Offenders))}
	m.SetMembers(network.Verifier.MemberSet)
	for _, peer := range m.Others {
		peer.ProcessCount, peer.RoundTrip = 1, honestRoundTrip
	}
	m.GetPeer(3).RoundTrip, m.Round = 3*time.Second, m.Head.Header.Round+5
	m.RefreshSummary()

	anchor := protocol.Anchor{Member: 3, TimeUnixMillis: testnet.StartTimeUnixMillis}
	actual := (&Coordinator{anchorPool: anchorPool{member: m}}).estimateLatestClock([]*submission{{peer: m.GetPeer(3), anchor: &anchor}}, []protocol.Anchor{anchor})
	require.Equal(t, anchor.TimeUnixMillis+(honestRoundTrip/2).Milliseconds(), actual)
}
