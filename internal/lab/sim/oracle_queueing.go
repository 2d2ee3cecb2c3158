package sim

import (
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// retainedLatencyCount exceeds the eight samples of a member, which omits those of outages and of some skip votes.
const retainedLatencyCount = 32

// voteTimer measures one interval in the life of a process's votes.
type voteTimer struct {
	startTimes map[protocol.Statement]time.Duration
	latencies  []time.Duration
}

func (timer *voteTimer) startInterval(vote protocol.Statement, now time.Duration) {
	if timer.startTimes == nil {
		timer.startTimes = make(map[protocol.Statement]time.Duration)
	}
	if _, isStarted := timer.startTimes[vote]; !isStarted {
		maps.DeleteFunc(timer.startTimes, func(earlier protocol.Statement, _ time.Duration) bool {
			return earlier.Round+retainedLatencyCount < vote.Round
		})
		timer.startTimes[vote] = now
	}
}

// endInterval records sampleCount samples, if the interval of vote has started.
func (timer *voteTimer) endInterval(vote protocol.Statement, now time.Duration, sampleCount int) {
	if startedAt, isStarted := timer.startTimes[vote]; isStarted {
		delete(timer.startTimes, vote)
		timer.latencies = append(timer.latencies[max(0, len(timer.latencies)+sampleCount-retainedLatencyCount):], slices.Repeat([]time.Duration{now - startedAt}, sampleCount)...)
	}
}

func (timer *voteTimer) findSecondLongest() time.Duration {
	if len(timer.latencies) < 2 {
		return 0
	}
	return slices.Sorted(slices.Values(timer.latencies))[len(timer.latencies)-2]
}

// toleratedLateness is how late a step may be without extending a timeout.
const toleratedLateness = 25 * time.Millisecond

// deadlineTimer measures how long after its deadline each step of a process has run, on that process's monotonic clock.
type deadlineTimer struct {
	deadline time.Duration
	// excesses maps the time of each late step to its lateness beyond toleratedLateness.
	excesses map[time.Duration]time.Duration
}

func (timer *deadlineTimer) recordStep(now, nextDeadline time.Duration) {
	if timer.excesses == nil {
		timer.excesses = make(map[time.Duration]time.Duration)
	} else if excess := now - timer.deadline - toleratedLateness; excess > 0 {
		timer.excesses[now] = excess
	}
	timer.deadline = nextDeadline
}

// findSecondLargest returns the second largest excess from startTime on, or 0. It forgets the earlier ones.
func (timer *deadlineTimer) findSecondLargest(startTime time.Duration) time.Duration {
	maps.DeleteFunc(timer.excesses, func(stepTime, _ time.Duration) bool { return stepTime < startTime })
	if len(timer.excesses) < 2 {
		return 0
	}
	return slices.Sorted(maps.Values(timer.excesses))[len(timer.excesses)-2]
}

// timeHeldCommits starts the interval of each logged commit vote whose header p has, once the clock of p shows that header's time.
// The only collector of a group sends its own vote to no peer, so timeVotes cannot see that release.
func (o *oracle) timeHeldCommits(p *process) {
	now := o.simulation.now
	p.observed.heldCommits = slices.DeleteFunc(p.observed.heldCommits, func(vote protocol.Statement) bool {
		proposed := o.proposals[vote.HeaderHash]
		if proposed == nil || proposed.header.Batch <= p.observed.batch {
			return true
		}
		hasHeader := proposed.header.Coordinator == p.id || p.observed.findArrival(vote.HeaderHash) >= 0
		isReleased := hasHeader && now+p.clockOffset >= o.convertTime(proposed.header.TimeUnixMillis)
		if isReleased {
			p.observed.quorum.startInterval(vote, now)
		}
		return isReleased
	})
}

// timeVotes follows the votes of one process from outside its engine. The signer's return ends the signing interval.
func (observed *observations) timeVotes(actions *consensus.Actions, now time.Duration) {
	for _, request := range actions.SignRequests {
		if voteType := request.Statement.Type; voteType == protocol.TypePrepare || voteType == protocol.TypeSkip {
			observed.signing.startInterval(request.Statement, now)
		}
	}
	for _, send := range actions.Sends {
		if vote, isVote := send.Message.Body.(*wire.Vote); isVote && vote.Statement.Type != protocol.TypePrepare {
			observed.quorum.startInterval(vote.Statement, now)
		}
	}
	for _, certificate := range actions.Certificates {
		if certificate.Type == protocol.TypeSkip {
			// A member may count the skip vote of a retry twice.
			observed.quorum.endInterval(certificate.Statement, now, 2)
		}
	}
	for _, commit := range actions.Commits {
		observed.quorum.endInterval(commit.Certificate.BuildCommit().Statement, now, 1)
	}
}

// computeQueuedAnchorAge returns the largest allowance for header that the latencies of the votes and timers of p justify.
// It is 0 while the votes fit in the declared phase timeout and the timers are punctual.
func (o *oracle) computeQueuedAnchorAge(p *process, header *protocol.Header) time.Duration {
	const queueCount, maxPeriodCount, phaseMargin = 3, 4, 50 * time.Millisecond
	parameters := o.getParameters(header)
	declared := parameters.GetMaxRoundTrip()/2 + phaseMargin
	if parameters.Format == protocol.FormatV1 {
		declared = max(time.Duration(parameters.MaxTimeErrorMillis)*time.Millisecond, parameters.GetPeriod()/2) * 35 / 100
	}
	measured := (p.observed.signing.findSecondLongest() + p.observed.quorum.findSecondLongest()) * 14 / 10
	// A member keeps a late step for 16 periods, and may prepare a header that it checked up to maxPeriodCount periods earlier.
	scheduling := 4 * p.observed.timer.findSecondLargest(p.readClocks().Monotonic-(16+maxPeriodCount)*parameters.GetPeriod())
	return min(queueCount*max(scheduling, measured-declared), maxPeriodCount*parameters.GetPeriod())
}
