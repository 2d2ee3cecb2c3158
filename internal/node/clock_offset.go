package node

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

const (
	// clockSampleInterval is the number of periods between requests. A sample is used for clockSampleLifetime periods.
	clockSampleInterval = 8
	clockSampleLifetime = 64 * clockSampleInterval
	// clockBurstSize peers are asked at once while samples are few or the offset is large, and otherwise one.
	clockBurstSize = 31
	// maxClockRoundTrip bounds the error of a sample, which is half its round trip.
	maxClockRoundTrip = time.Second
)

type clockSample struct {
	// originUnixNanos is what the peer's wall clock read at this node's monotonic time 0.
	originUnixNanos int64
	takenAt         time.Duration
}

// clockMonitor estimates the offset of this node's wall clock from the median of
// its peers' clocks, by round trips as NTP does. An anchor cannot show that
// offset: a member takes it when its own clock reads the slot's start, however
// wrong that clock is (journal/operations.md). Samples refer to the monotonic
// clock, so a step of the wall clock shows at once.
type clockMonitor struct {
	trust             *protocol.TrustStore
	clock             *clock
	links             *peerLinks
	isRequestAdmitted func(protocol.MemberID) bool
	// medianOriginUnixNanos is nil until a peer has replied.
	medianOriginUnixNanos atomic.Pointer[int64]
	// nextRequestAt belongs to the voting loop.
	nextRequestAt time.Duration

	mutex       sync.Mutex
	nonce       uint64
	requestedAt time.Duration
	// awaited holds the peers that were asked, so that no peer can select itself for the sample.
	awaited []protocol.MemberID
	samples map[protocol.MemberID]clockSample
}

func newClockMonitor(trust *protocol.TrustStore, clock *clock, links *peerLinks) *clockMonitor {
	return &clockMonitor{trust: trust, clock: clock, links: links, isRequestAdmitted: newPeerLimiter(4), samples: make(map[protocol.MemberID]clockSample)}
}

func (monitor *clockMonitor) handleMessage(from protocol.MemberID, body wire.Body) {
	switch body := body.(type) {
	case *wire.ClockRequest:
		if monitor.isRequestAdmitted(from) {
			monitor.links.SendMessage(&wire.Message{Body: &wire.ClockReply{Nonce: body.Nonce, UnixNanos: monitor.clock.readInstant().UnixNanos}}, from)
		}
	case *wire.ClockReply:
		monitor.recordSample(from, body)
	}
}

// getOffset returns how far the wall clock of now is ahead of the peers' median, or 0 without a sample.
func (monitor *clockMonitor) getOffset(now consensus.Instant) time.Duration {
	origin := monitor.medianOriginUnixNanos.Load()
	if origin == nil {
		return 0
	}
	return time.Duration(now.UnixNanos-*origin) - now.Monotonic
}

// followActions requests samples in a wake-up that the voting loop has in any case, outside a round if it can.
func (monitor *clockMonitor) followActions(now consensus.Instant, actions *consensus.Actions) {
	if now.Monotonic < monitor.nextRequestAt && len(actions.Commits) == 0 {
		return
	}
	parameters := monitor.trust.GetLatestVerifier().MemberSet.Parameters
	period := parameters.GetPeriod()
	if len(actions.Commits) > 0 {
		monitor.nextRequestAt = max(monitor.nextRequestAt, now.Monotonic+period/4)
		return
	}
	monitor.nextRequestAt = now.Monotonic + clockSampleInterval*period

	monitor.mutex.Lock()
	maps.DeleteFunc(monitor.samples, func(_ protocol.MemberID, sample clockSample) bool {
		return now.Monotonic-sample.takenAt > clockSampleLifetime*period
	})
	requestCount := 1
	if len(monitor.samples) < min(clockBurstSize, monitor.links.countPeers()) || monitor.getOffset(now).Abs().Milliseconds() > int64(parameters.MaxTimeErrorMillis/4) {
		requestCount = clockBurstSize
	}
	receivers := monitor.links.SamplePeers(requestCount)
	request := &wire.ClockRequest{Nonce: rand.Uint64()}
	monitor.nonce, monitor.awaited, monitor.requestedAt = request.Nonce, slices.Clone(receivers), monitor.clock.readMonotonic()
	monitor.mutex.Unlock()
	monitor.links.SendMessage(&wire.Message{Body: request}, receivers...)
}

func (monitor *clockMonitor) recordSample(from protocol.MemberID, reply *wire.ClockReply) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	now := monitor.clock.readMonotonic()
	index, roundTrip := slices.Index(monitor.awaited, from), now-monitor.requestedAt
	if index < 0 || reply.Nonce != monitor.nonce || roundTrip > maxClockRoundTrip {
		return
	}
	monitor.awaited = slices.Delete(monitor.awaited, index, index+1)
	monitor.samples[from] = clockSample{originUnixNanos: reply.UnixNanos - int64(now-roundTrip/2), takenAt: now}
	origins := make([]int64, 0, len(monitor.samples))
	for _, sample := range monitor.samples {
		origins = append(origins, sample.originUnixNanos)
	}
	slices.Sort(origins)
	monitor.medianOriginUnixNanos.Store(new(origins[len(origins)/2]))
}
