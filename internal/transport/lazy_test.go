package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func createLazyConfigs(t *testing.T, memberCount int) []Config {
	configs := createConfigs(t, memberCount)
	for index := range configs {
		configs[index].IsLazy = true
	}
	return configs
}

func TestDialOnlyReceiverAndDeliverQueuedFramesInOrder(t *testing.T) {
	configs, release := createLazyConfigs(t, 3), make(chan struct{})
	configs[0].Dial = func(_ context.Context, peer Peer) (net.Conn, error) {
		<-release
		return dialTCP(t.Context(), peer)
	}
	sender, receiver, idle := startNode(t, configs[0]), startNode(t, configs[1]), startNode(t, configs[2])
	sender.waitForProcessCount(t, 1, 1)
	var expected []receivedFrame
	for range 4 {
		payload := createPayload(MaxVotingFrameSize - len(expected))
		sender.Send([]PeerID{1}, LaneVoting, payload)
		expected = append(expected, receivedFrame{0, LaneVoting, payload})
	}
	close(release)
	require.EqualValues(t, 1, sender.GetStatistics().FramesDropped, "the fourth frame exceeds the queue limit")
	require.Equal(t, expected[:3], receiver.waitForFrames(t, 3))
	require.Equal(t, []int{1}, sender.getStates(1))
	require.Equal(t, Statistics{}, idle.GetStatistics())
}

func TestReportPresumedPeerDownAfterFailedDial(t *testing.T) {
	configs := createLazyConfigs(t, 2)
	require.NoError(t, configs[1].Listener.Close())
	sender := startNode(t, configs[0])
	sender.waitForProcessCount(t, 1, 1)
	sender.Send([]PeerID{1}, LaneVoting, []byte("vote"))
	sender.waitForProcessCount(t, 1, 0)
	require.EqualValues(t, 1, sender.GetStatistics().FramesDropped)

	restarted := startAtNewAddress(t, configs[1])
	restarted.Send([]PeerID{0}, LaneVoting, []byte("request"))
	sender.waitForFrames(t, 1)
	require.NoError(t, restarted.Close())
	sender.waitForProcessCount(t, 1, 0)
	require.Equal(t, []int{1, 0, 1, 0}, sender.getStates(1))
}

func TestCloseIdleLinkWithoutDownReport(t *testing.T) {
	configs := createLazyConfigs(t, 2)
	configs[0].IdleTimeout, configs[1].IdleTimeout = 2*time.Second, 2*time.Second
	sender, receiver := startNode(t, configs[0]), startNode(t, configs[1])
	for index := range 2 {
		sender.Send([]PeerID{1}, LaneVoting, []byte("vote"))
		receiver.waitForFrames(t, index+1)
		waitUntil(t, func() bool {
			return sender.GetStatistics().LinkedPeerCount+receiver.GetStatistics().LinkedPeerCount == 0
		})
	}
	require.EqualValues(t, 2, sender.GetStatistics().DialsStarted)
	require.Equal(t, []int{1}, sender.getStates(1))
	require.Equal(t, []int{1}, receiver.getStates(0))
}
