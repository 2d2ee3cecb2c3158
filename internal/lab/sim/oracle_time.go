package sim

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
)

// clockChange is a clock's offset from since until the next entry.
type clockChange struct{ since, offset time.Duration }

// isWithinBound reports whether, from start to end, a clock was within tolerance of certified at some instant.
func isWithinBound(changes []clockChange, start, end, certified, tolerance time.Duration) bool {
	for _, change := range slices.Backward(changes) {
		if end < start {
			break
		}
		if max(change.since, start)+change.offset <= certified+tolerance && end+change.offset >= certified-tolerance {
			return true
		}
		end = change.since
	}
	return false
}

func (o *oracle) getParameters(header *protocol.Header) protocol.Parameters {
	return o.verifiers[header.MemberSetHash].MemberSet.Parameters
}

// getTimeTolerance returns the bound on certified time, plus the truncation of a clock reading to milliseconds.
func (o *oracle) getTimeTolerance(header *protocol.Header) time.Duration {
	return time.Duration(o.getParameters(header).MaxTimeErrorMillis+1) * time.Millisecond
}

func (o *oracle) convertTime(unixMillis int64) time.Duration {
	return time.UnixMilli(unixMillis).Sub(time.UnixMilli(o.verifier.StartTimeUnixMillis))
}

func (o *oracle) listHonestMembers(header *protocol.Header) []*member {
	return o.simulation.listMembers(func(m *member) bool {
		return m.isHonest() && o.verifiers[header.MemberSetHash].MemberSet.FindMember(m.id) != nil
	})
}

// checkTime requires a later slot than the parent's, and a majority of honest members whose clocks were within the bound
// between the proposal and now. Unless clocks stepped meanwhile, the honest median was then within it at some instant.
func (o *oracle) checkTime(proposed *proposedHeader, parent *protocol.Header) {
	header, period := proposed.header, o.getParameters(proposed.header).GetPeriod()
	certified, tolerance := o.convertTime(header.TimeUnixMillis), o.getTimeTolerance(header)
	if (certified+period)/period <= (o.convertTime(parent.TimeUnixMillis)+period)/period {
		o.reportViolation(PropertyTime, "batch=%d has time=%d, expected a later slot than parentTime=%d", header.Batch, header.TimeUnixMillis, parent.TimeUnixMillis)
	}
	honest := o.listHonestMembers(header)
	agreeing := slices.DeleteFunc(slices.Clone(honest), func(m *member) bool {
		return !isWithinBound(m.clockHistory, proposed.proposedAt, o.simulation.now, certified, tolerance)
	})
	if 2*len(agreeing) <= len(honest) {
		o.reportViolation(PropertyTime, "batch=%d has time=%s, expected within %s of most honest clocks at some instant since %s",
			header.Batch, certified, tolerance, proposed.proposedAt)
	}
}

// roundTripChange is the round trip to peer from since until that peer's next entry. It is 0 without a link.
type roundTripChange struct {
	peer             protocol.MemberID
	since, roundTrip time.Duration
}

func (p *process) observeRoundTrip(peer protocol.MemberID, roundTrip time.Duration) {
	p.observed.roundTripChanges = append(p.observed.roundTripChanges, roundTripChange{peer, p.simulation.now, roundTrip})
}

// computeVoterRoundTrip returns the longest round trip that p could apply to header at an instant from start until now.
// That is the one to its nearest quorum or, in an unestimated attempt, the capped one to its most distant member.
func (o *oracle) computeVoterRoundTrip(p *process, header *protocol.Header, start time.Duration) (longest time.Duration) {
	const maxUnconfirmedRoundTrip = 3 * time.Second
	verifier, attempt, changes := o.verifiers[header.MemberSetHash], header.Round-header.ParentRound, p.observed.roundTripChanges
	roundTrips := make([]time.Duration, verifier.GetMemberCount())
	for changeIndex, change := range changes {
		if index, isMember := verifier.MemberSet.FindIndex(change.peer); isMember {
			roundTrips[index] = change.roundTrip
		}
		if changeIndex+1 < len(changes) && changes[changeIndex+1].since < start {
			continue
		}
		sorted := slices.Sorted(slices.Values(roundTrips))
		longest = max(longest, sorted[verifier.QuorumSize-1])
		if local.IsUnestimatedAttempt(attempt) {
			longest = max(longest, min(sorted[len(sorted)-1], maxUnconfirmedRoundTrip))
		}
	}
	return longest
}

// computeAllowance returns how far the time of header may be after the median of its anchors, unless queues have aged those.
// No measurement raises the allowance above the largest of 4 periods, 2 round trips and half the time bound.
func (o *oracle) computeAllowance(header *protocol.Header, roundTrip time.Duration) time.Duration {
	const constantAttemptCount, maxPeriodCount, minCountedBound = 4, 4, 250 * time.Millisecond
	parameters, bound := o.getParameters(header), o.getTimeTolerance(header)-time.Millisecond
	period := parameters.GetPeriod()
	maxAllowance := max(maxPeriodCount*period, 2*roundTrip, bound/2)
	if parameters.Format != protocol.FormatV1 {
		bound = min(bound, max(period, minCountedBound))
	}
	allowance := max(bound, period/2) / 2
	for attempt := uint64(constantAttemptCount); attempt < header.Round-header.ParentRound && allowance < maxAllowance; attempt++ {
		allowance = min(2*allowance, maxAllowance)
	}
	return max(allowance, roundTrip)
}

// checkVoterClock is called when p asks for a prepare vote. For a new header with time T, the voter's clock must
// have shown at most T+ε and at least T-ε since the proposal arrived, and T must fit the voter's anchor.
func (o *oracle) checkVoterClock(p *process, vote protocol.Statement) {
	proposed := o.proposals[vote.HeaderHash]
	if proposed == nil || proposed.header.Round != vote.Round || proposed.header.MemberSetHash != vote.MemberSetHash || slices.Contains(p.observed.restored, vote) {
		return
	}
	header, arrivedAt := proposed.header, proposed.proposedAt
	certified, tolerance := o.convertTime(header.TimeUnixMillis), o.getTimeTolerance(header)
	if index := p.observed.findArrival(vote.HeaderHash); index >= 0 && p.id != header.Coordinator {
		arrivedAt = p.observed.proposals[index].arrivedAt
	}
	allowance := max(o.computeAllowance(header, o.computeVoterRoundTrip(p, header, arrivedAt)), o.computeQueuedAnchorAge(p, header))
	proposed.maxVoterAllowance = max(proposed.maxVoterAllowance, allowance)
	maxLead := 2*allowance + o.getLead(header)
	if anchored := o.convertTime(p.observed.anchors[vote.Round%2][header.Batch%2].TimeUnixMillis); certified < anchored-tolerance || certified > anchored+tolerance+maxLead {
		o.reportViolation(PropertyTime, "member=%d prepared time=%s with anchorTime=%s and maxLead=%s", p.id, certified, anchored, maxLead)
	}
	if !isWithinBound(p.clockHistory, arrivedAt, o.simulation.now, certified, tolerance) {
		o.reportViolation(PropertyTime, "member=%d prepared time=%s with clockReading=%s, %s after the proposal arrived",
			p.id, certified, o.simulation.now+p.clockOffset, o.simulation.now-arrivedAt)
	}
}
