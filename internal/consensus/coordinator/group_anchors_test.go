package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/payload"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestBundledAnchorReplacesExpiredEarlyAnchor(t *testing.T) {
	const earlyTime, bundledTime = testnet.StartTimeUnixMillis, testnet.StartTimeUnixMillis + 500
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	m := &local.Member{State: safety.NewState(network.Trust, nil), Peers: local.NewPeers(0, new(admission.Offenders))}
	m.SetMembers(network.Verifier.MemberSet)
	pool, verifier := &anchorPool{member: m, payload: payload.New(m, nil, nil)}, network.Verifier
	ticket := &protocol.TicketClaim{Proof: network.Keys[0].ProveTicket(verifier.BuildTicketInput(m.Child.Seed, m.Child.Batch))}
	signAnchor := func(id protocol.MemberID, timeUnixMillis int64) wire.Anchor {
		anchor := protocol.Anchor{Member: id, Round: m.Round, Batch: m.Child.Batch, TimeUnixMillis: timeUnixMillis, Ticket: ticket}
		anchor.Signature = network.Keys[id].SignIdentity(anchor.BuildMessage(verifier.NetworkID, verifier.MemberSetHash))
		return wire.Anchor{Anchor: anchor}
	}
	var bundled []wire.Anchor
	for _, peer := range m.Others {
		pool.addAnchor(peer, new(signAnchor(peer.ID, earlyTime)), m.Round-1)
		bundled = append(bundled, signAnchor(peer.ID, bundledTime))
	}
	m.Now.Monotonic += 2 * m.GetEarlyAnchorLifetime()
	require.Nil(t, pool.collectAnchors())

	pool.bundles = []receivedBundle{{m.GetPeer(1), wire.BuildAnchorBundle(bundled)}}
	actual := pool.collectAnchors()
	require.Len(t, actual, verifier.QuorumSize)
	for _, held := range actual {
		require.EqualValues(t, bundledTime, held.anchor.TimeUnixMillis)
	}
}

// The sender of an early anchor may have voted for another header than the one that became the tip.
func TestEarlyAnchorThatCitesConvictedTicketIsIgnoredWithoutBlame(t *testing.T) {
	const convictedID = 3
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	m := &local.Member{State: safety.NewState(network.Trust, nil), Peers: local.NewPeers(0, new(admission.Offenders))}
	m.SetMembers(network.Verifier.MemberSet)
	m.Child.Convicted.Add(convictedID)
	pool, verifier := &anchorPool{member: m, payload: payload.New(m, nil, nil)}, network.Verifier
	addAnchors := func(citedID protocol.MemberID, senderRound uint64) {
		proof := network.Keys[citedID].ProveTicket(verifier.BuildTicketInput(m.Child.Seed, m.Child.Batch))
		for _, peer := range m.Others {
			ticket := &protocol.TicketClaim{Member: citedID, Proof: proof}
			anchor := protocol.Anchor{Member: peer.ID, Round: m.Round, Batch: m.Child.Batch, Ticket: ticket}
			anchor.Signature = network.Keys[peer.ID].SignIdentity(anchor.BuildMessage(verifier.NetworkID, verifier.MemberSetHash))
			pool.addAnchor(peer, &wire.Anchor{Anchor: anchor}, senderRound)
		}
	}
	addAnchors(convictedID, m.Round-1)
	require.Nil(t, pool.collectAnchors())
	require.Empty(t, local.FilterPeers(m.Others, m.IsOffender))

	addAnchors(0, m.Round)
	require.Len(t, pool.collectAnchors(), verifier.QuorumSize)
}

// In a retry, the anchors wait for the last skip vote of a quorum, which takes up to a phase timeout.
func TestRetryAnchorLastsForPhaseTimeoutInPipelinedRound(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters().UpgradeFormat(260))
	m := &local.Member{State: safety.NewState(network.Trust, nil), Peers: local.NewPeers(0, new(admission.Offenders))}
	m.SetMembers(network.Verifier.MemberSet)
	m.RefreshSummary()
	m.Round++
	m.Now.Monotonic = m.GetPhaseTimeout(1)
	require.True(t, m.IsEarlyAnchorExpired(0))
	m.IsPipelined = true
	require.False(t, m.IsEarlyAnchorExpired(0))
	require.True(t, m.IsEarlyAnchorExpired(-1))

	rule := m.GetTimeRule()
	median := rule.SlotStartUnixMillis
	sentAt := median + (m.GetPhaseTimeout(1) + m.GetAssumedTrip()/2).Milliseconds()
	require.True(t, rule.IsFresh(rule.GetLatestTime(median, sentAt), sentAt+m.GetPhaseTimeout(1).Milliseconds()))
}
