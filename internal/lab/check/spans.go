package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
)

// maxInstant ends a span that outlasts the history. It leaves room for additions.
const maxInstant = history.Instant(math.MaxInt64 / 2048)

// span is the time from start to just before end.
type span struct{ start, end history.Instant }

func (s span) contains(instant history.Instant) bool { return s.start <= instant && instant < s.end }

func (s span) overlaps(other span) bool { return s.start < other.end && other.start < s.end }

func (s span) intersectSpan(other span) span {
	return span{max(s.start, other.start), min(s.end, other.end)}
}

// spans is a set of instants, as disjoint spans in ascending order.
type spans []span

// mergeSpans sorts list in place and joins the spans that touch.
func (list spans) mergeSpans() spans {
	slices.SortFunc(list, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	merged := list[:0]
	for _, next := range list {
		if last := len(merged) - 1; last >= 0 && next.start <= merged[last].end {
			merged[last].end = max(merged[last].end, next.end)
		} else if next.start < next.end {
			merged = append(merged, next)
		}
	}
	return merged
}

func uniteSpans(lists ...spans) spans { return slices.Concat(lists...).mergeSpans() }

// setMembership makes the instants from at onwards members of the set or not. Calls have ascending at.
func (list spans) setMembership(at history.Instant, isMember bool) spans {
	isOpen := len(list) > 0 && list[len(list)-1].end == maxInstant
	if isMember && !isOpen {
		return append(list, span{at, maxInstant})
	}
	if !isMember && isOpen {
		list[len(list)-1].end = at
	}
	return list
}

func (list spans) overlaps(other span) bool { return slices.ContainsFunc(list, other.overlaps) }

func (list spans) covers(other span) bool {
	return slices.ContainsFunc(list, func(s span) bool { return s.start <= other.start && other.end <= s.end })
}

// measureOverlap returns how much of other is in list.
func (list spans) measureOverlap(other span) (duration time.Duration) {
	for _, s := range list {
		common := s.intersectSpan(other)
		duration += max(common.end.Sub(common.start), 0)
	}
	return duration
}

// invertSpans returns the instants that are not in list.
func (list spans) invertSpans() (inverse spans) {
	var start history.Instant
	for _, s := range list {
		inverse, start = append(inverse, span{start, s.start}), s.end
	}
	return append(inverse, span{start, maxInstant}).mergeSpans()
}

// subtractSpans returns the instants of list that are not in other.
func (list spans) subtractSpans(other spans) spans {
	return uniteSpans(list.invertSpans(), other).invertSpans()
}
