package local

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestMostDistantMemberExtendsOnlyUnestimatedAttempts(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	m := &Member{State: safety.NewState(network.Trust, nil), Peers: NewPeers(0, new(admission.Offenders))}
	m.SetMembers(network.Verifier.MemberSet)
	for _, peer := range m.Others {
		peer.ProcessCount, peer.RoundTrip = 1, time.Duration(peer.ID)*600*time.Millisecond
	}
	// The nearest quorum is members 0 to 2, so quorumRoundTrip is 1.2 s.
	for _, test := range []struct {
		attempt        uint64
		isUnestimated  bool
		maxRoundTrip   time.Duration
		expectedMillis int64
	}{
		{5, true, time.Minute, 1200},
		{20, false, time.Minute, 2400},
		{26, true, 2 * time.Second, 4000},
		{26, true, time.Minute, 6000},
	} {
		require.Equal(t, test.isUnestimated, IsUnestimatedAttempt(test.attempt), "attempt=%d", test.attempt)
		m.EditPeer(3).RoundTrip = test.maxRoundTrip
		m.RefreshSummary()
		assert.Equal(t, test.expectedMillis, m.buildTimeRule(test.attempt).AllowanceMillis, "%+v", test)
	}
}
