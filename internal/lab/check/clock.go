package check

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

const (
	// clockTolerance covers the rounding of a certified time to milliseconds.
	clockTolerance = time.Millisecond
	// clockStepDelay bounds the distance between a step's record and its effect. Both offsets count during it.
	clockStepDelay = 250 * time.Millisecond
)

// medianClock is the lower median of the honest members' offsets from the real clock, in consecutive segments.
type medianClock []clockSegment

type clockSegment struct {
	span
	offset time.Duration
}

func (c *chainIndex) buildMedianClock() medianClock {
	honest := slices.DeleteFunc(c.listGenesisMembers(), func(member protocol.MemberID) bool { return c.isLiar[member] })
	clock, offsets := medianClock{{span: span{0, maxInstant}}}, make(map[protocol.MemberID]time.Duration)
	for _, record := range c.Records {
		if record.Clock == nil || len(honest) == 0 {
			continue
		}
		c.clockSteps = append(c.clockSteps, record)
		for _, member := range record.Clock.Members {
			offsets[member] = time.Duration(record.Clock.Offset)
		}
		slices.SortFunc(honest, func(a, b protocol.MemberID) int { return cmp.Compare(offsets[a], offsets[b]) })
		if median, last := offsets[honest[(len(honest)-1)/2]], &clock[len(clock)-1]; median != last.offset {
			last.end = record.At
			clock = append(clock, clockSegment{span{record.At, maxInstant}, median})
		}
	}
	return clock
}

func (clock medianClock) getOffset(instant history.Instant) time.Duration {
	return clock[max(slices.IndexFunc(clock, func(segment clockSegment) bool { return segment.contains(instant) }), 0)].offset
}

// listMatches returns the real instants of window, its end included, at which the median was within bound of timeUnixMillis.
func (clock medianClock) listMatches(timeUnixMillis int64, window span, bound time.Duration) (matches spans) {
	window.end++
	for _, segment := range clock {
		center := convertMillis(timeUnixMillis).Add(-segment.offset)
		validity := span{segment.start.Add(-clockStepDelay), segment.end.Add(clockStepDelay)}
		matches = append(matches, span{center.Add(-bound), center.Add(bound) + 1}.intersectSpan(validity).intersectSpan(window))
	}
	return matches.mergeSpans()
}

// listClockErrors returns when the clock of member was more than limit from the real one.
func (c *chainIndex) listClockErrors(member protocol.MemberID, limit time.Duration) (errors spans) {
	for _, record := range c.clockSteps {
		if slices.Contains(record.Clock.Members, member) {
			errors = errors.setMembership(record.At, time.Duration(record.Clock.Offset).Abs() > limit)
		}
	}
	return errors
}

// findMemberClockOffset returns how far the clock of member was ahead of the real one at instant.
func (c *chainIndex) findMemberClockOffset(member protocol.MemberID, instant history.Instant) time.Duration {
	for _, record := range slices.Backward(c.clockSteps) {
		if record.At <= instant && slices.Contains(record.Clock.Members, member) {
			return time.Duration(record.Clock.Offset)
		}
	}
	return 0
}

func (c *chainIndex) findClockOffset(header *certifiedHeader) time.Duration {
	for _, segment := range slices.Backward(c.clock) {
		if len((medianClock{segment}).listMatches(header.TimeUnixMillis, span{0, header.firstSeen}, c.getTimeBound(header.Header))) > 0 {
			return segment.offset
		}
	}
	return c.clock.getOffset(header.firstSeen)
}

// getGridTime puts the time of header on the real slot grid. If the honest median is offset, its slots begin at
// other instants; shifting a delivery by the rest of the offset, modulo the period, preserves its wait.
func (c *chainIndex) getGridTime(header *certifiedHeader) history.Instant {
	return convertMillis(header.TimeUnixMillis).Add(-header.clockOffset.Round(c.period))
}
