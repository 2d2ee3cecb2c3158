package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
)

const (
	// minSleep groups the requests of a high rate into few wake-ups. The delay counts in their latency.
	minSleep = time.Millisecond
	// subscriberRampDuration spreads the connections of a phase's subscribers.
	subscriberRampDuration = 2 * time.Second
)

// zipfSampler holds cumulative weights. Unlike rand.Zipf, it admits exponents of 1 and below.
type zipfSampler []float64

func (sampler zipfSampler) drawIndex(random *rand.Rand) int {
	index, _ := slices.BinarySearch(sampler, random.Float64()*sampler[len(sampler)-1])
	return index
}

// computeNextArrival returns the offset into phase of the request that follows the one at previous, at a base rate per second.
func (phase *Phase) computeNextArrival(previous time.Duration, rate float64, random *rand.Rand) time.Duration {
	// Thinning: candidates arrive at the peak rate, and outside a burst one in peakFactor is kept.
	peakFactor := max(phase.BurstFactor, 1)
	for next := previous; ; {
		next += time.Duration(min(random.ExpFloat64()/(rate*peakFactor), 1e6) * float64(time.Second))
		if peakFactor == 1 || history.Duration(next)%phase.BurstInterval >= phase.BurstInterval-phase.BurstDuration || random.Float64()*peakFactor < 1 {
			return next
		}
	}
}

// startPhases starts the load of this process's shard and, if isMain is set, the clients that are never sharded.
func (g *generator) startPhases(ctx context.Context, isMain bool) {
	// Each client has its own random stream, which differs between processes.
	stream := uint64(g.HostIndex)<<48 | uint64(g.shard.Count+g.shard.Index)<<32
	clientCount := 0
	for _, phase := range g.Config.Phases {
		start := g.Start.Add(time.Duration(phase.From))
		// startClient runs a client from delay after the start of the phase until its end.
		startClient := func(delay time.Duration, run func(context.Context, *rand.Rand)) {
			stream++
			random := g.newRandom(stream)
			g.group.Go(func() {
				phaseContext, cancel := context.WithCancel(ctx)
				defer cancel()
				if phase.To != 0 {
					defer time.AfterFunc(time.Until(g.Start.Add(time.Duration(phase.To))), cancel).Stop()
				}
				if devnet.SleepFor(phaseContext, time.Until(start.Add(delay))) == nil {
					run(phaseContext, random)
				}
			})
		}
		// Requests use ctx, so that they outlive their phase.
		startOpenLoop := func(rate float64, send func(context.Context, *member, history.Instant)) {
			if rate > 0 {
				startClient(0, func(phaseContext context.Context, random *rand.Rand) {
					g.runOpenLoop(phaseContext, &phase, rate, random, func(m *member, due history.Instant) { send(ctx, m, due) })
				})
			}
		}
		if isMain {
			startOpenLoop(phase.ReadRate, g.sendRead)
			for range phase.TimeClientCount {
				clientCount++
				client := clientCount
				startClient(0, func(ctx context.Context, random *rand.Rand) { g.runTimeClient(ctx, client, random) })
			}
		}
		if g.shard.Count == 0 {
			continue
		}
		startOpenLoop(phase.TimeRate/float64(g.shard.Count), g.sendTimeRequest)
		startOpenLoop(phase.StampRate/float64(g.shard.Count), g.sendStampRequest)
		subscriberCount := phase.SlowSubscriberCount + phase.SubscriberCount
		for index := g.shard.Index; index < subscriberCount; index += g.shard.Count {
			startClient(subscriberRampDuration*time.Duration(index)/time.Duration(subscriberCount), func(ctx context.Context, random *rand.Rand) {
				g.runSubscriber(ctx, g.members[g.zipf.drawIndex(random)], index < phase.SlowSubscriberCount)
			})
		}
	}
}

// runOpenLoop calls send concurrently at each arrival, with the time at which it was due, until ctx ends.
func (g *generator) runOpenLoop(ctx context.Context, phase *Phase, rate float64, random *rand.Rand, send func(*member, history.Instant)) {
	start := g.Start.Add(time.Duration(phase.From))
	type arrival struct {
		member *member
		due    history.Instant
	}
	// An idle goroutine is reused, because a new one must grow its stack.
	arrivals := make(chan arrival)
	defer close(arrivals)
	// A process that starts during a phase does not make up for the past.
	for offset := max(time.Since(start)-time.Second, 0); ctx.Err() == nil; {
		offset = phase.computeNextArrival(offset, rate, random)
		due := start.Add(offset)
		if delay := time.Until(due); delay > 0 && devnet.SleepFor(ctx, max(delay, minSleep)) != nil {
			return
		}
		first := arrival{g.members[g.zipf.drawIndex(random)], history.NewInstant(due)}
		select {
		case arrivals <- first:
		default:
			g.group.Go(func() {
				for next, isOpen := first, true; isOpen; next, isOpen = <-arrivals {
					send(next.member, next.due)
				}
			})
		}
	}
}
