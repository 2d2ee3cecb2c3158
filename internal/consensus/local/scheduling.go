package local

import (
	"slices"
	"time"
)

const (
	// toleratedLateness is the part of phaseMargin that is meant for the wait for a processor.
	toleratedLateness = phaseMargin / 2
	// A phase waits in about latenessFactor run queues, each as long as the one that delays a timer.
	latenessFactor = 4
	// These are in periods.
	latenessLifetime   = 16
	maxSchedulingDelay = 1.5
)

type latenessSample struct{ takenAt, excess time.Duration }

// TimerLateness measures how long this member waits for a processor. Unlike the other latencies,
// it is known before the first round of an overload fails. The zero value has no samples.
type TimerLateness struct {
	// DueAt is the deadline that the latest step returned, or 0 once it has been sampled.
	DueAt time.Duration
	// samples holds the lateness beyond toleratedLateness. Each covers its own interval of that length, which bounds their number.
	samples []latenessSample
	delay   time.Duration
}

// SampleLateness follows each change of m.Now.
func (m *Member) SampleLateness() {
	timer, now := &m.Latencies.Timer, m.Now.Monotonic
	if timer.DueAt != 0 && now >= timer.DueAt {
		if excess := now - timer.DueAt - toleratedLateness; excess > 0 {
			timer.samples = append(timer.samples, latenessSample{now, excess})
		}
		timer.DueAt = 0
	}
	if len(timer.samples) == 0 {
		return
	}
	timer.samples = slices.DeleteFunc(timer.samples, func(sample latenessSample) bool { return now-sample.takenAt > m.ScalePeriod(latenessLifetime) })
	// The second largest ignores a single pause of the process.
	var largest, second time.Duration
	for _, sample := range timer.samples {
		largest, second = max(largest, sample.excess), max(second, min(largest, sample.excess))
	}
	timer.delay = min(latenessFactor*second, m.ScalePeriod(maxSchedulingDelay))
}

// GetSchedulingDelay returns how much longer a phase may take because this member lacks CPU time. It is 0 unless timers are late.
// See journal/decisions/overload.md.
func (m *Member) GetSchedulingDelay() time.Duration { return m.Latencies.Timer.delay }

// GetTimeoutExtension returns the part of the scheduling delay that the phase timeout does not cover yet. It is not in that timeout,
// because it extends only the waits that end in a failed round or a request. So it never slows a round that succeeds.
func (m *Member) GetTimeoutExtension() time.Duration {
	if m.GetSchedulingDelay() == 0 {
		return 0
	}
	return max(0, m.GetSchedulingDelay()-m.GetQueueingDelay())
}
