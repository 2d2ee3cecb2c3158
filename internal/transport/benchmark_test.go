package transport

import (
	"runtime"
	"testing"
	"time"

	"laketon.example/laketon/internal/wire"
)

const benchmarkPeerCount = 299

// signalingHandler signals each received frame.
type signalingHandler chan struct{}

func (h signalingHandler) HandleFrame(PeerID, Lane, []byte) { h <- struct{}{} }
func (signalingHandler) HandleLinkPath(PeerID, wire.Path)   {}
func (signalingHandler) HandleLinkState(PeerID, int)        {}

// startStar links member 0 with each of the other members, which do not list each other.
func startStar(b *testing.B, handler Handler) (center *testNode, peerIDs []PeerID) {
	for _, config := range createConfigs(b, benchmarkPeerCount+1) {
		config.Handler, config.Period = handler, time.Microsecond
		if config.Self == 0 {
			config.Dial = dialUnreachable
			center = startNode(b, config)
			continue
		}
		config.Peers = config.Peers[:1]
		startNode(b, config)
		peerIDs = append(peerIDs, config.Self)
	}
	waitUntil(b, func() bool { return center.GetStatistics().LinkedPeerCount == benchmarkPeerCount })
	return center, peerIDs
}

// BenchmarkFanOut sends a certificate-sized payload to 299 peers. ns/op includes all receivers.
func BenchmarkFanOut(b *testing.B) {
	received := make(signalingHandler, benchmarkPeerCount)
	center, peerIDs := startStar(b, received)
	payload := createPayload(640)
	var sendDuration time.Duration
	b.ReportAllocs()
	for b.Loop() {
		startTime := time.Now()
		center.Send(peerIDs, Frame{Lane: LaneVoting, Payload: payload})
		sendDuration += time.Since(startTime)
		for range peerIDs {
			<-received
		}
	}
	b.ReportMetric(float64(sendDuration.Microseconds())/float64(b.N), "send-µs/op")
}

// BenchmarkMemoryPerLink reports heap and stack per link end. It includes the fixed size of the 300 meshes.
func BenchmarkMemoryPerLink(b *testing.B) {
	measureMemory := func() float64 {
		var statistics runtime.MemStats
		for range 3 {
			runtime.GC()
		}
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc + statistics.StackInuse)
	}
	initialSize, linkEndCount := measureMemory(), 0
	for b.Loop() {
		startStar(b, signalingHandler(nil))
		linkEndCount += 2 * benchmarkPeerCount
	}
	b.ReportMetric((measureMemory()-initialSize)/float64(linkEndCount), "bytes/link-end")
}

// BenchmarkHandshake measures both ends of a handshake, including the TCP connection and the preamble.
func BenchmarkHandshake(b *testing.B) {
	configs := createConfigs(b, 2)
	configs[0].Period = time.Microsecond
	dialer := startLinkedNodes(b, configs)[1]
	for b.Loop() {
		if dialer.dialPeer(b.Context(), (*dialer.peers.Load())[0], configs[1].Peers[0], dialTimeout) {
			b.Fatal("handshake was refused")
		}
	}
}
