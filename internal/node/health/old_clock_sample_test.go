package health

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/freshness"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// clockStepScenario has 120 healthy periods, 60 in which the node's input is inboundDelay late, and 20 without a delay.
// The peers' clocks step by peerClockStep as the delay begins. The node proves no age, so only its clock keeps the node current.
type clockStepScenario struct {
	// The first silentCount peers never reply. The next liarCount reply at once, with the node's own time.
	memberCount, silentCount, liarCount int
	// unlinkedCount is the number of honest peers without a link.
	unlinkedCount                                                        int
	period, inboundDelay, peerClockStep, initialPeerOffset, initialDelay time.Duration
}

// listFreshness returns whether the node is current in each period.
func (scenario clockStepScenario) listFreshness() (isCurrent []bool) {
	type delayedReply struct {
		from      protocol.MemberID
		arrivesAt time.Duration
		reply     wire.ClockReply
	}
	parameters, now, inFlight := protocol.GetDefaultParameters(), time.Duration(0), []delayedReply(nil)
	parameters.PeriodMillis = uint32(scenario.period.Milliseconds())
	survey := newLinkedSurvey(scenario.memberCount, parameters, &now)
	survey.clock.ReadWallClock = func() time.Time { return time.Unix(0, int64(now)) }
	monitor := NewClockMonitor(survey.trust, survey.clock, survey.links)
	for id := range survey.peers {
		survey.links.SetLinked(id, int(id) < scenario.memberCount-scenario.unlinkedCount)
	}
	var delay, peerOffset, learnedAt, certifiedTime time.Duration
	delay, peerOffset = scenario.initialDelay, scenario.initialPeerOffset
	for batch := range uint64(200) {
		switch now += scenario.period; batch {
		case 120:
			delay, peerOffset = scenario.inboundDelay, scenario.peerClockStep
		case 180:
			delay = 0
		}
		if monitor.FollowActions(survey.clock.ReadInstant(), new(consensus.Actions)); monitor.requestedAt == now {
			for _, id := range monitor.awaited {
				if int(id) > scenario.silentCount+scenario.liarCount {
					inFlight = append(inFlight, delayedReply{id, now + delay, wire.ClockReply{Nonce: monitor.nonce, UnixNanos: int64(now + peerOffset)}})
				} else if int(id) > scenario.silentCount {
					inFlight = append(inFlight, delayedReply{id, now, wire.ClockReply{Nonce: monitor.nonce, UnixNanos: int64(now)}})
				}
			}
		}
		inFlight = slices.DeleteFunc(inFlight, func(delayed delayedReply) bool {
			if delayed.arrivesAt <= now {
				monitor.HandleMessage(delayed.from, &delayed.reply)
			}
			return delayed.arrivesAt <= now
		})
		// No batch arrives until the first delayed one does.
		if batch < 120 || now >= 121*scenario.period+delay-scenario.initialDelay {
			learnedAt, certifiedTime = now, now-delay+peerOffset
			monitor.FollowActions(survey.clock.ReadInstant(), &consensus.Actions{Commits: make([]consensus.Commit, 1)})
		}
		ages := freshness.Ages{Learned: now - learnedAt, Certified: now - certifiedTime, Proved: freshness.UnknownAge}
		if monitor.IsClockSuspect(survey.clock.ReadInstant()) {
			ages.Certified = freshness.UnknownAge
		}
		isCurrent = append(isCurrent, !freshness.ComputeState(parameters, ages).IsStale)
	}
	return isCurrent
}

func TestSimultaneousClockStepHidesNoLag(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, memberCount := range []int{4, 100} {
		for _, period := range []time.Duration{500 * time.Millisecond, time.Second} {
			for _, delay := range []time.Duration{5 * period, 8 * period, 20 * period} {
				for _, step := range []time.Duration{0, delay} {
					scenario := clockStepScenario{memberCount: memberCount, period: period, inboundDelay: delay, peerClockStep: step}
					isCurrent := scenario.listFreshness()
					assert.NotContains(t, isCurrent[10:120], false, "before the delay: %+v", scenario)
					assert.NotContains(t, isCurrent[123:180], true, "during the delay: %+v", scenario)
				}
			}
		}
	}
}

func TestOldClockSampleIsDistrustedAtShortPeriod(t *testing.T) {
	isCurrent := clockStepScenario{memberCount: 4, period: 100 * time.Millisecond, inboundDelay: 4 * time.Second, peerClockStep: 4 * time.Second}.listFreshness()
	assert.NotContains(t, isCurrent[10:120], false)
	assert.NotContains(t, isCurrent[129:180], true)
}

func TestClockSamplesAreTrustedAgainDespiteSilentMinority(t *testing.T) {
	isCurrent := clockStepScenario{memberCount: 31, silentCount: 10, period: 500 * time.Millisecond, inboundDelay: 4 * time.Second}.listFreshness()
	assert.NotContains(t, isCurrent[10:120], false)
	assert.NotContains(t, isCurrent[190:], false)
}

func TestSlowClockHidesNoLag(t *testing.T) {
	isCurrent := clockStepScenario{memberCount: 4, period: 500 * time.Millisecond, inboundDelay: 4 * time.Second, initialPeerOffset: 4 * time.Second, peerClockStep: 4 * time.Second}.listFreshness()
	assert.NotContains(t, isCurrent, true)
}

func TestClockIsSuspectWithoutQuorumOfLinks(t *testing.T) {
	var now time.Duration
	survey := newLinkedSurvey(7, protocol.GetDefaultParameters(), &now)
	monitor := NewClockMonitor(survey.trust, survey.clock, survey.links)
	survey.clock.ReadWallClock = func() time.Time { return time.Unix(0, 0) }
	for id := range protocol.MemberID(4) {
		assert.True(t, monitor.IsClockSuspect(protocol.Instant{}), "linkCount=%d", id)
		survey.links.SetLinked(id+1, true)
		monitor.FollowActions(protocol.Instant{}, new(consensus.Actions))
		for _, asked := range slices.Clone(monitor.awaited) {
			monitor.HandleMessage(asked, &wire.ClockReply{Nonce: monitor.nonce})
		}
	}
	assert.False(t, monitor.IsClockSuspect(protocol.Instant{}))
	survey.links.SetLinked(1, false)
	assert.True(t, monitor.IsClockSuspect(protocol.Instant{}), "the three remaining peers have confirmed the clock")
}

// The node has a bare quorum of links. The honest replies and the batches are late by the error of its clock, so only the liars yield samples.
func TestLiarsAloneConfirmNoClock(t *testing.T) {
	const delay = 3 * time.Second
	for _, memberCount := range []int{4, 7, 31, 100} {
		faultLimit := protocol.ComputeFaultLimit(memberCount)
		scenario := clockStepScenario{memberCount: memberCount, liarCount: faultLimit, unlinkedCount: faultLimit, period: 500 * time.Millisecond, inboundDelay: delay, peerClockStep: delay}
		if memberCount <= stallSampleSize {
			isCurrent := scenario.listFreshness()
			assert.NotContains(t, isCurrent[:120], false, "before the delay: %+v", scenario)
			assert.NotContains(t, isCurrent[123:180], true, "during the delay: %+v", scenario)
		}
		scenario.initialDelay, scenario.initialPeerOffset = delay, delay
		assert.NotContains(t, scenario.listFreshness()[:180], true, "from the start: %+v", scenario)
	}
}

func TestClockStaysConfirmedWhileSamplesExpire(t *testing.T) {
	var now time.Duration
	parameters := protocol.GetDefaultParameters()
	survey := newLinkedSurvey(300, parameters, &now)
	survey.clock.ReadWallClock = func() time.Time { return time.Unix(0, int64(now)) }
	monitor := NewClockMonitor(survey.trust, survey.clock, survey.links)
	for id := range survey.peers {
		survey.links.SetLinked(id, true)
	}
	for periodIndex := range 3 * clockSampleLifetime {
		now += parameters.GetPeriod()
		monitor.FollowActions(survey.clock.ReadInstant(), new(consensus.Actions))
		if !assert.Equal(t, periodIndex == 0, monitor.IsClockSuspect(survey.clock.ReadInstant()), "periodIndex=%d", periodIndex) {
			return
		}
		for _, asked := range slices.Clone(monitor.awaited) {
			monitor.HandleMessage(asked, &wire.ClockReply{Nonce: monitor.nonce, UnixNanos: int64(now)})
		}
	}
}
