package safety

import (
	"time"

	"laketon.example/laketon/internal/protocol"
)

// The bound on certified time rests on one check. A member that prepares a new header with time T has read its
// wall clock as at most T+MaxErrorMillis after the proposal arrived, and as at least T-MaxErrorMillis before it
// signed, and that clock has not stepped across the bound in between.
// The honest signers of a prepare certificate are a majority of the honest members. So, unless honest
// clocks stepped meanwhile, the honest median clock was within the bound of T at some instant between the proposal and the certificate.

const (
	// baseAttemptCount attempts at a batch have the base allowance. Each further one doubles it, up to maxAllowancePeriodCount
	// periods, maxAllowanceRoundTripCount round trips or half the time bound, whichever is longest.
	baseAttemptCount           = 4
	maxAllowancePeriodCount    = 4
	maxAllowanceRoundTripCount = 2
	maxDoublingCount           = 16
	// In version 2, a time bound counts for the base allowance only up to the period or minCountedErrorMillis.
	minCountedErrorMillis = 250
)

// TimeRule holds the limits on the time of a new header in one attempt. All times are Unix milliseconds.
type TimeRule struct {
	MaxErrorMillis int64
	// AllowanceMillis is how far the time may lie after the median of its anchors.
	// It makes progress independent of the network's delay, and has no effect on the bound.
	AllowanceMillis int64
	// SlotStartUnixMillis is the earliest time that the header may have. Only the times
	// up to LeadWindowMillis after it may lie a further LeadMillis after the anchors.
	SlotStartUnixMillis, LeadWindowMillis, LeadMillis int64
	// AnchorAgeMillis is a further allowance after the median, for anchors that were sent with a vote of the previous round.
	AnchorAgeMillis int64
}

// NewTimeRule returns the rule of a batch's attempt, counted from 1, on a network with roundTrip.
func NewTimeRule(parameters protocol.Parameters, attempt uint64, roundTrip time.Duration) TimeRule {
	maxError, period := int64(parameters.MaxTimeErrorMillis), int64(parameters.PeriodMillis)
	base, doublingCount := max(maxError, period/2)/2, min(max(attempt, baseAttemptCount)-baseAttemptCount, maxDoublingCount)
	maxAllowance := max(base, maxAllowancePeriodCount*period, maxAllowanceRoundTripCount*roundTrip.Milliseconds())
	// Timeouts and the hold of a postdated header follow the allowance. Only version 1 declares its network's delay through the bound.
	if parameters.Format != protocol.FormatV1 {
		base = min(base, max(period, minCountedErrorMillis)/2)
	}
	return TimeRule{MaxErrorMillis: maxError, LeadMillis: int64(parameters.RoundLeadMillis), AllowanceMillis: min(base<<doublingCount, maxAllowance)}
}

// GetAttempt returns the number of the current attempt at the next batch, on which all members in a round agree.
func (view *View) GetAttempt() uint64 { return view.Round - view.Tip.Header.Round }

// HasGrownAllowance reports whether so many attempts at the next batch have failed that its allowance doubles.
func (view *View) HasGrownAllowance() bool { return view.GetAttempt() > baseAttemptCount }

// GetTimeRule returns the rule of the current attempt for a caller that measures no round trip.
func (view *View) GetTimeRule() TimeRule {
	return NewTimeRule(view.GetParameters(), view.GetAttempt(), 0)
}

// IsFresh reports whether proposed passes against clock, which was read after the proposal arrived.
func (rule TimeRule) IsFresh(proposed, clock int64) bool {
	return IsAtMostAfter(clock, proposed, rule.MaxErrorMillis)
}

// IsReached reports whether proposed passes against clock, which was read before the vote is signed.
func (rule TimeRule) IsReached(proposed, clock int64) bool {
	return IsAtMostAfter(proposed, clock, rule.MaxErrorMillis)
}

// FitsAnchor holds proposed against this member's anchor of the round, which limits the wait for IsReached.
func (rule TimeRule) FitsAnchor(proposed, anchor int64) bool {
	return IsAtMostAfter(anchor, proposed, rule.MaxErrorMillis) && IsAtMostAfter(proposed, anchor, rule.MaxErrorMillis+2*rule.AllowanceMillis+rule.getLeadMillis(proposed))
}

// FitsMedian holds proposed against the median of the selected anchors.
func (rule TimeRule) FitsMedian(proposed, median int64) bool {
	return median <= proposed && IsAtMostAfter(proposed, median, rule.AllowanceMillis+rule.AnchorAgeMillis+rule.getLeadMillis(proposed))
}

// IsPostdated reports whether proposed fits anchor only through the lead window, although clock, which was read
// as the proposal arrived, shows that it is not late. A faulty coordinator could otherwise delay every batch by most of its slot.
func (rule TimeRule) IsPostdated(proposed, anchor, clock int64) bool {
	rule.LeadWindowMillis = 0
	return !rule.FitsAnchor(proposed, anchor) && !IsAtMostAfter(proposed, clock, rule.AllowanceMillis+rule.MaxErrorMillis/2)
}

// GetLatestTime returns the latest time that fits median, and that is not postdated for voters whose clocks show about clock.
func (rule TimeRule) GetLatestTime(median, clock int64) (unixMillis int64) {
	unixMillis = median + rule.AllowanceMillis + rule.AnchorAgeMillis
	latestWithLead := min(unixMillis+rule.LeadMillis, clock+rule.AllowanceMillis, rule.SlotStartUnixMillis+rule.LeadWindowMillis)
	if rule.FitsMedian(latestWithLead, median) {
		return max(unixMillis, latestWithLead)
	}
	return unixMillis
}

func (rule TimeRule) getLeadMillis(proposed int64) int64 {
	if proposed < rule.SlotStartUnixMillis || !IsAtMostAfter(proposed, rule.SlotStartUnixMillis, rule.LeadWindowMillis) {
		return 0
	}
	return rule.LeadMillis
}

// GetMaxAdvanceMillis returns how far proposed may be ahead of the clock at the prepare vote, which limits the hold of a postdated header.
// It is at most MaxErrorMillis.
func (rule TimeRule) GetMaxAdvanceMillis(proposed int64) int64 {
	if proposed == rule.SlotStartUnixMillis {
		return rule.MaxErrorMillis
	}
	return min(rule.MaxErrorMillis, rule.AllowanceMillis)
}

// GetMaxSpan returns how far apart the selected anchors may be.
func (rule TimeRule) GetMaxSpan() int64 { return rule.MaxErrorMillis + rule.AllowanceMillis }

// IsAtMostAfter reports whether value <= reference+limit, for a limit of at least 0. It cannot overflow.
func IsAtMostAfter(value, reference, limit int64) bool {
	return value <= reference || uint64(value)-uint64(reference) <= uint64(limit)
}
