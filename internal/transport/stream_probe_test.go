package transport

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedPathMeasuresRoundTripOnStream(t *testing.T) {
	driver := newPathDriver(netip.AddrPort{})
	measureRoundTrip := func(delay time.Duration, probeCount int) time.Duration {
		for range probeCount {
			driver.advanceClock(maxProbeInterval)
			if driver.startStreamProbe(driver.now) {
				require.False(t, driver.startStreamProbe(driver.now.Add(time.Minute)), "the first probe is unanswered")
				driver.handleStreamResponse(driver.now.Add(delay), testPeriod)
			}
		}
		roundTrip, _ := driver.getMeasurements()
		return roundTrip
	}
	require.Equal(t, time.Millisecond, measureRoundTrip(testPeriod/2, 4))
	require.Equal(t, time.Millisecond, measureRoundTrip(2400*time.Millisecond, 3))
	require.Equal(t, 2400*time.Millisecond, measureRoundTrip(2400*time.Millisecond, 1))
	driver.respondingAddress = listedAddress
	require.Equal(t, time.Millisecond, measureRoundTrip(2400*time.Millisecond, 4))
}

// editPath calls edit under the mutex of the path from node to peer.
func editPath(node *testNode, peer PeerID, edit func(*pathState)) {
	path := node.getLinks(peer)[0].path
	path.mutex.Lock()
	defer path.mutex.Unlock()
	edit(path)
}

func TestBlockedLinkSendsStreamProbe(t *testing.T) {
	center, _, _ := startStar(t, 1, nil)
	waitUntil(t, func() (hasSample bool) {
		editPath(center, 1, func(path *pathState) {
			hasSample = path.streamSamples[0] > 0
			path.listed, path.observed, path.unansweredCount = candidate{}, candidate{}, 100
		})
		center.getLinks(1)[0].probePath(false)
		return hasSample
	})
}

func TestUnansweredStreamProbeHidesNoSecondProcess(t *testing.T) {
	configs := createConfigs(t, 2)
	nodes := startLinkedNodes(t, configs)
	editPath(nodes[0], 1, func(path *pathState) { path.awaitsStreamResponse = true })
	startAtNewAddress(t, configs[1])
	nodes[0].waitForProcessCount(t, 1, 2)
}
