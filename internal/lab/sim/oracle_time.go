package sim

import (
	"slices"
	"time"

	"laketon.example/laketon/protocol"
)

// medianOffset is the honest members' median clock offset from since until the next entry.
type medianOffset struct{ since, offset time.Duration }

func (o *oracle) recordClocks() {
	var offsets []time.Duration
	for _, m := range o.simulation.listMembers(func(m *member) bool { return m.isHonest() && o.getCurrentVerifier().MemberSet.FindMember(m.id) != nil }) {
		offsets = append(offsets, m.clockOffset)
	}
	slices.Sort(offsets)
	o.medianOffsets = append(o.medianOffsets, medianOffset{o.simulation.now, offsets[(len(offsets)-1)/2]})
}

// getTimeTolerance returns the bound on certified time, plus the truncation of a clock reading to milliseconds.
func (o *oracle) getTimeTolerance() time.Duration {
	return time.Duration(o.verifier.MemberSet.Parameters.MaxTimeErrorMillis+1) * time.Millisecond
}

func (o *oracle) convertTime(unixMillis int64) time.Duration {
	return time.UnixMilli(unixMillis).Sub(time.UnixMilli(o.verifier.StartTimeUnixMillis))
}

// checkTime requires a later slot than the parent's, and an instant between the
// proposal and now at which the honest median clock was within the bound.
func (o *oracle) checkTime(proposed *proposedHeader, parent *protocol.Header) {
	header, period := proposed.header, o.simulation.getPeriod()
	certified, tolerance := o.convertTime(header.TimeUnixMillis), o.getTimeTolerance()
	if (certified+period)/period <= (o.convertTime(parent.TimeUnixMillis)+period)/period {
		o.reportViolation(PropertyTime, "batch=%d has time=%d, expected a later slot than parentTime=%d", header.Batch, header.TimeUnixMillis, parent.TimeUnixMillis)
	}
	end := o.simulation.now
	for _, median := range slices.Backward(o.medianOffsets) {
		start := max(median.since, proposed.proposedAt)
		if start <= end && start+median.offset-tolerance <= certified && certified <= end+median.offset+tolerance {
			return
		}
		end = median.since
	}
	o.reportViolation(PropertyTime, "batch=%d has time=%s, expected within %s of the honest median at some instant since %s",
		header.Batch, certified, tolerance, proposed.proposedAt)
}

// checkVoterClock is called when p asks for a prepare vote. For a new header,
// it requires a time within the bound of the voter's anchor and clock.
func (o *oracle) checkVoterClock(p *process, vote protocol.Statement) {
	proposed := o.proposals[vote.HeaderHash]
	if proposed == nil || proposed.header.Round != vote.Round || slices.Contains(p.observed.restored, vote) {
		return
	}
	certified := o.convertTime(proposed.header.TimeUnixMillis)
	for _, reading := range []time.Duration{o.convertTime(p.observed.anchors[vote.Round%2].TimeUnixMillis), o.simulation.now + p.clockOffset} {
		if (certified - reading).Abs() > o.getTimeTolerance() {
			o.reportViolation(PropertyTime, "member=%d prepared time=%s with clockReading=%s", p.id, certified, reading)
		}
	}
}
