package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/pacemaker"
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

// The anchors were taken as the batch opened, and the coordinator has stalled since.
func TestLateFirstProposalIsStillFreshOnArrival(t *testing.T) {
	parameters := protocol.GetDefaultParameters().UpgradeFormat(260)
	network := testnet.New(4, 1, parameters)
	m := &local.Member{State: safety.NewState(network.Trust, nil), Peers: local.NewPeers(0, new(admission.Offenders))}
	m.SetMembers(network.Verifier.MemberSet)
	m.RefreshSummary()
	c, slotStart := &Coordinator{anchorPool: anchorPool{member: m}, pacemaker: pacemaker.New(m)}, m.GetTimeRule().SlotStartUnixMillis
	median, lateClock := slotStart-int64(parameters.RoundLeadMillis), slotStart+100
	require.Equal(t, slotStart, c.chooseTime(median, lateClock, m.GetTimeRule()))

	m.IsPipelined = true
	rule := m.GetTimeRule()
	require.Equal(t, slotStart, c.chooseTime(median, median+100, rule))
	actual := c.chooseTime(median, lateClock, rule)
	require.True(t, rule.FitsMedian(actual, median) && rule.FitsAnchor(actual, median))
	require.True(t, rule.IsFresh(actual, lateClock+m.GetPhaseTimeout(1).Milliseconds()+rule.MaxErrorMillis/4))
	require.False(t, rule.IsPostdated(actual, median, lateClock))
	postdated := median + rule.MaxErrorMillis + 2*rule.AllowanceMillis + 1
	require.True(t, rule.FitsAnchor(postdated, median) && rule.IsPostdated(postdated, median, median+100))
	require.False(t, rule.FitsMedian(slotStart+rule.AllowanceMillis+rule.AnchorAgeMillis+1, median))
	require.False(t, rule.FitsMedian(slotStart+int64(parameters.PeriodMillis), slotStart))
}
