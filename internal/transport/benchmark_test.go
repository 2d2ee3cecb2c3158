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

func runForEachDelivery(b *testing.B, run func(b *testing.B, delivery wire.Delivery)) {
	b.Run("stream", func(b *testing.B) { run(b, wire.DeliveryStream) })
	b.Run("datagram", func(b *testing.B) { run(b, wire.DeliveryDatagram) })
}

// BenchmarkFanOut sends a certificate-sized payload to 299 peers. ns/op includes all receivers.
func BenchmarkFanOut(b *testing.B) {
	received := make(signalingHandler, benchmarkPeerCount)
	center, _, peerIDs := startStar(b, benchmarkPeerCount, received)
	runForEachDelivery(b, func(b *testing.B, delivery wire.Delivery) {
		frame := Frame{Payload: createPayload(640), Delivery: delivery}
		var sendDuration time.Duration
		b.ReportAllocs()
		for b.Loop() {
			startTime := time.Now()
			center.Send(peerIDs, frame)
			sendDuration += time.Since(startTime)
			for range peerIDs {
				<-received
			}
		}
		b.ReportMetric(float64(sendDuration.Microseconds())/float64(b.N), "send-µs/op")
	})
}

// BenchmarkFanIn receives a vote-sized payload from each of 299 peers. Run it with -cpu 1, so that receive-µs/op
// covers all the work of the receiver.
func BenchmarkFanIn(b *testing.B) {
	received := make(signalingHandler, benchmarkPeerCount)
	_, leaves, _ := startStar(b, benchmarkPeerCount, received)
	runForEachDelivery(b, func(b *testing.B, delivery wire.Delivery) {
		frame := Frame{Payload: createPayload(200), Delivery: delivery}
		var receiveDuration time.Duration
		b.ReportAllocs()
		for b.Loop() {
			for _, leaf := range leaves {
				leaf.Send([]PeerID{0}, frame)
			}
			startTime := time.Now()
			for range leaves {
				<-received
			}
			receiveDuration += time.Since(startTime)
		}
		b.ReportMetric(float64(receiveDuration.Microseconds())/float64(b.N), "receive-µs/op")
	})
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
		startStar(b, benchmarkPeerCount, signalingHandler(nil))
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
		if dialer.dialPeer(b.Context(), (*dialer.peers.Load())[0], configs[1].Peers[0], dialTimeout, func() bool { return false }) != nil {
			b.Fatal("handshake was refused")
		}
	}
}
