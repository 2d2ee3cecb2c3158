package delivery

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus/local"
)

func TestCollectorOnLocalNetworkForwardsForDistantCoordinator(t *testing.T) {
	const memberCount, siteSize = 20, 18
	sender, _ := newSenderWithDistantPeer(memberCount)
	m := sender.member
	for index, peer := range m.Members {
		if peer.ProcessCount, peer.RoundTrip = 1, 0; index < siteSize {
			m.Verifier.MemberSet.Members[index].Site = "london"
		}
	}
	router := NewRouter(m)
	router.StartSet()
	router.peers.GetState(m.Self).isCollector, m.IsLocalNetwork, m.Random = true, true, rand.New(rand.NewPCG(1, 1))
	// No member has subscribed in the head's epoch.
	m.Head.Header.EpochStart = 1
	for m.GetCoordinatorPeer().Index < siteSize {
		m.Round++
	}
	require.Empty(t, router.listServed())
	m.GetCoordinatorPeer().RoundTrip = 260 * time.Millisecond
	require.ElementsMatch(t, local.FilterPeers(m.Others, router.isInGroup), router.listServed())
}
