package health

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/freshness"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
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
	originUnixNanos    int64
	takenAt, roundTrip time.Duration
}

// ClockMonitor estimates the offset of this node's wall clock from the median of
// its peers' clocks, by round trips as NTP does. An anchor cannot show that
// offset: a member takes it when its own clock reads the slot's start, however
// wrong that clock is (journal/decisions/operations.md). Samples refer to the monotonic
// clock, so a step of the wall clock shows at once.
type ClockMonitor struct {
	trust        *protocol.TrustStore
	clock        *core.Clock
	links        *core.Links
	requestQuota *admission.Quota
	// medianOriginUnixNanos is nil until a peer has replied.
	medianOriginUnixNanos atomic.Pointer[int64]
	// honestOriginUnixNanos is at least the origin of one honest member's sample. It is nil while all samples may be from faulty members.
	honestOriginUnixNanos atomic.Pointer[int64]
	// isOutvoted is set while so many clocks differ from this one by more than the time bound that the rest are no quorum.
	isOutvoted atomic.Bool
	// areSamplesOutdated is set while most peers reply too late for a sample, so that a step of their clocks would not show.
	areSamplesOutdated atomic.Bool
	// nextRequestAt and replyDeadline belong to the voting loop. replyDeadline is 0 once the latest request has been evaluated.
	nextRequestAt, replyDeadline time.Duration
	// stallCheckAt is when a lack of new batches causes a request, or 0. A delay may have begun together with a step of the peers' clocks.
	stallCheckAt time.Duration
	// hadLinkedQuorum is the result of hasLinkedQuorum in the voting loop's previous pass.
	hadLinkedQuorum bool

	mutex sync.Mutex
	// suspectSince is when the offset passed the time bound, or 0 while it is within. Only the voting loop writes it.
	suspectSince time.Duration
	nonce        uint64
	requestedAt  time.Duration
	// missingSampleCount is how many more recipients of the latest request must yield a sample for half of them to have done so.
	missingSampleCount int
	// isBurst is set if the latest request was meant for more than one peer.
	isBurst bool
	// awaited holds the peers that were asked and have yielded no sample, so that no peer can select itself for the sample.
	awaited []protocol.MemberID
	samples map[protocol.MemberID]clockSample
}

func NewClockMonitor(trust *protocol.TrustStore, clock *core.Clock, links *core.Links) *ClockMonitor {
	requestQuota := admission.NewQuota(admission.Rate{PerSecond: 4, Burst: 4}, admission.Rate{})
	return &ClockMonitor{
		trust: trust, clock: clock, links: links, requestQuota: requestQuota,
		samples: make(map[protocol.MemberID]clockSample),
	}
}

func (monitor *ClockMonitor) HandleMessage(from protocol.MemberID, body wire.Body) {
	switch body := body.(type) {
	case *wire.ClockRequest:
		if monitor.requestQuota.AdmitCost(monitor.clock.ReadMonotonic(), from, 1) {
			monitor.links.SendMessage(&wire.Message{Body: &wire.ClockReply{Nonce: body.Nonce, UnixNanos: monitor.clock.ReadInstant().UnixNanos}}, from)
		}
	case *wire.ClockReply:
		monitor.recordSample(from, body)
	}
}

// getOffset returns how far the wall clock of now is ahead of the peers' median, or 0 without a sample.
func (monitor *ClockMonitor) getOffset(now consensus.Instant) time.Duration {
	origin := monitor.medianOriginUnixNanos.Load()
	if origin == nil {
		return 0
	}
	return time.Duration(now.UnixNanos-*origin) - now.Monotonic
}

func (monitor *ClockMonitor) getTimeBound() time.Duration {
	return time.Duration(monitor.trust.GetLatestVerifier().MemberSet.Parameters.MaxTimeErrorMillis) * time.Millisecond
}

// CheckClock returns the offset, and whether it keeps this member from voting. Byzantine
// peers can dominate a small sample, so the median alone does not decide that.
func (monitor *ClockMonitor) CheckClock(now consensus.Instant) (offset time.Duration, isWrong bool) {
	offset = monitor.getOffset(now)
	return offset, monitor.isOutvoted.Load() && offset.Abs() > monitor.getTimeBound()
}

// IsClockSuspect implements freshness.Config.IsClockSuspect. A slow clock hides an equal lag of the batches.
// Lying peers may supply most samples, so more members than can be faulty must have confirmed the clock.
func (monitor *ClockMonitor) IsClockSuspect(now consensus.Instant) bool {
	honestOrigin := monitor.honestOriginUnixNanos.Load()
	return monitor.areSamplesOutdated.Load() || !monitor.hasLinkedQuorum() || monitor.IsClockSlow(now) || honestOrigin == nil || *honestOrigin > monitor.getMaxConfirmingOrigin(now)
}

func (monitor *ClockMonitor) hasLinkedQuorum() bool {
	return monitor.links.CountPeers()+1 >= monitor.trust.GetLatestVerifier().QuorumSize
}

// getMaxConfirmingOrigin returns the highest originUnixNanos of a sample that does not show the wall clock of now to be slow.
func (monitor *ClockMonitor) getMaxConfirmingOrigin(now consensus.Instant) int64 {
	return now.UnixNanos - int64(now.Monotonic) + int64(freshness.ComputeClockAllowance(monitor.trust.GetLatestVerifier().MemberSet.Parameters))
}

// updateHonestOrigin counts only the latest member set. The caller holds the mutex.
func (monitor *ClockMonitor) updateHonestOrigin() {
	verifier, origins := monitor.trust.GetLatestVerifier(), make([]int64, 0, len(monitor.samples))
	for id, sample := range monitor.samples {
		if verifier.MemberSet.FindMember(id) != nil {
			origins = append(origins, sample.originUnixNanos)
		}
	}
	slices.Sort(origins)
	var honestOrigin *int64
	if faultLimit := protocol.ComputeFaultLimit(verifier.GetMemberCount()); len(origins) > faultLimit {
		honestOrigin = new(origins[faultLimit])
	}
	monitor.honestOriginUnixNanos.Store(honestOrigin)
}

// lacksConfirmations reports whether too few samples of the last half lifetime confirm the clock. So their
// replacements arrive before the older ones expire. The caller holds the mutex.
func (monitor *ClockMonitor) lacksConfirmations(now consensus.Instant) bool {
	verifier, maxOrigin, confirmationCount := monitor.trust.GetLatestVerifier(), monitor.getMaxConfirmingOrigin(now), 0
	for _, sample := range monitor.samples {
		if sample.originUnixNanos <= maxOrigin && now.Monotonic-sample.takenAt <= clockSampleLifetime/2*verifier.MemberSet.Parameters.GetPeriod() {
			confirmationCount++
		}
	}
	return confirmationCount < min(protocol.ComputeFaultLimit(verifier.GetMemberCount())+clockBurstSize, monitor.links.CountPeers())
}

// IsClockSlow implements freshness.Config.IsClockSlow.
func (monitor *ClockMonitor) IsClockSlow(now consensus.Instant) bool {
	return monitor.getOffset(now) < -freshness.ComputeClockAllowance(monitor.trust.GetLatestVerifier().MemberSet.Parameters)
}

// expireRequest runs at replyDeadline. One late peer causes a burst, and a burst with mostly late peers outdates the samples.
// A peer that is late in a burst loses its earlier sample, because both of this node's clocks may have stopped since.
func (monitor *ClockMonitor) expireRequest(now time.Duration) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if monitor.isBurst && len(monitor.awaited) > 0 {
		for _, id := range monitor.awaited {
			delete(monitor.samples, id)
		}
		monitor.updateHonestOrigin()
	}
	switch monitor.replyDeadline = 0; {
	case monitor.missingSampleCount <= 0:
	case monitor.isBurst:
		monitor.areSamplesOutdated.Store(true)
	default:
		monitor.nextRequestAt = now
	}
}

// FollowActions requests samples in a wake-up that the voting loop has in any case, outside a round if it can.
func (monitor *ClockMonitor) FollowActions(now consensus.Instant, actions *consensus.Actions) {
	if monitor.replyDeadline != 0 && now.Monotonic > monitor.replyDeadline {
		monitor.expireRequest(now.Monotonic)
	}
	hasLinkedQuorum := monitor.hasLinkedQuorum()
	if hasLinkedQuorum && !monitor.hadLinkedQuorum && monitor.honestOriginUnixNanos.Load() == nil {
		monitor.nextRequestAt = now.Monotonic
	}
	monitor.hadLinkedQuorum = hasLinkedQuorum
	isSuspect := monitor.getOffset(now).Abs() > monitor.getTimeBound()
	if isSuspect != (monitor.suspectSince != 0) {
		monitor.mutex.Lock()
		if monitor.suspectSince = 0; isSuspect {
			monitor.suspectSince, monitor.nextRequestAt = now.Monotonic, min(monitor.nextRequestAt, monitor.requestedAt+core.GetPeriod(monitor.trust))
		}
		monitor.isOutvoted.Store(false)
		monitor.mutex.Unlock()
	}
	isStalled := monitor.stallCheckAt != 0 && now.Monotonic >= monitor.stallCheckAt && (monitor.replyDeadline == 0 || !monitor.isBurst)
	if now.Monotonic < monitor.nextRequestAt && len(actions.Commits) == 0 && !isStalled {
		return
	}
	parameters := monitor.trust.GetLatestVerifier().MemberSet.Parameters
	period := parameters.GetPeriod()
	if len(actions.Commits) > 0 {
		monitor.nextRequestAt = max(monitor.nextRequestAt, now.Monotonic+period/4)
		monitor.stallCheckAt = now.Monotonic + freshness.ComputeStaleTimeout(parameters)/2
		return
	}
	// An earlier request would replace replyDeadline before it passes.
	monitor.nextRequestAt = now.Monotonic + max(clockSampleInterval*period, maxClockRoundTrip+period)
	if isStalled {
		monitor.stallCheckAt = 0
	}

	monitor.mutex.Lock()
	maps.DeleteFunc(monitor.samples, func(_ protocol.MemberID, sample clockSample) bool {
		return now.Monotonic-sample.takenAt > clockSampleLifetime*period
	})
	monitor.updateHonestOrigin()
	lacksSamples := monitor.missingSampleCount > 0 || monitor.areSamplesOutdated.Load() || monitor.lacksConfirmations(now)
	lacksHonestSample := hasLinkedQuorum && monitor.honestOriginUnixNanos.Load() == nil && !monitor.areSamplesOutdated.Load()
	requestCount := 1
	if isSuspect && !monitor.isOutvoted.Load() || lacksHonestSample {
		requestCount = protocol.MaxMemberCount
	} else if lacksSamples || monitor.getOffset(now).Abs().Milliseconds() > int64(parameters.MaxTimeErrorMillis/4) {
		requestCount = clockBurstSize
	} else if isStalled {
		requestCount = stallSampleSize
	}
	recipients := monitor.links.SamplePeers(requestCount)
	if len(recipients) == 0 {
		// A node whose clock is wrong at its start must learn that about when it has a quorum of links.
		monitor.nextRequestAt = now.Monotonic + period
	}
	request := &wire.ClockRequest{Nonce: rand.Uint64()}
	monitor.nonce, monitor.awaited, monitor.requestedAt = request.Nonce, slices.Clone(recipients), monitor.clock.ReadMonotonic()
	monitor.missingSampleCount, monitor.isBurst, monitor.replyDeadline = (len(recipients)+1)/2, requestCount > 1, monitor.requestedAt+maxClockRoundTrip
	monitor.mutex.Unlock()
	monitor.links.SendMessage(&wire.Message{Body: request}, recipients...)
}

func (monitor *ClockMonitor) recordSample(from protocol.MemberID, reply *wire.ClockReply) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	instant := monitor.clock.ReadInstant()
	now := instant.Monotonic
	index, roundTrip := slices.Index(monitor.awaited, from), now-monitor.requestedAt
	if index < 0 || reply.Nonce != monitor.nonce || roundTrip > maxClockRoundTrip {
		return
	}
	monitor.awaited = slices.Delete(monitor.awaited, index, index+1)
	monitor.samples[from] = clockSample{originUnixNanos: reply.UnixNanos - int64(now-roundTrip/2), takenAt: now, roundTrip: roundTrip}
	origins := make([]int64, 0, len(monitor.samples))
	ownOrigin, verifier, distantCount := time.Unix(0, instant.UnixNanos-int64(now)), monitor.trust.GetLatestVerifier(), 0
	for _, sample := range monitor.samples {
		origins = append(origins, sample.originUnixNanos)
		// An older sample may precede a step that all clocks took together.
		if sample.takenAt >= monitor.suspectSince && ownOrigin.Sub(time.Unix(0, sample.originUnixNanos)).Abs() > monitor.getTimeBound()+sample.roundTrip/2 {
			distantCount++
		}
	}
	monitor.isOutvoted.Store(monitor.suspectSince != 0 && distantCount > verifier.GetMemberCount()-verifier.QuorumSize)
	slices.Sort(origins)
	monitor.medianOriginUnixNanos.Store(new(origins[len(origins)/2]))
	monitor.updateHonestOrigin()
	if monitor.missingSampleCount--; monitor.missingSampleCount == 0 {
		monitor.areSamplesOutdated.Store(false)
	}
}
