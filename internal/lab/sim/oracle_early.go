package sim

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// PropertyNeverEarly is that no certificate exists before the honest median clock has reached its time.
const PropertyNeverEarly Property = "never early"

// getLead returns how much earlier the anchors of header may be, because it is dated at the first slot after its parent.
// A first attempt of the pipelined round may have any time in that slot.
func (o *oracle) getLead(header *protocol.Header) time.Duration {
	parent, verifier, timeUnixMillis := o.proposals[header.ParentHash], o.verifiers[header.MemberSetHash], header.TimeUnixMillis
	if o.simulation.scenario.IsPipelined && header.Round == header.ParentRound+1 {
		timeUnixMillis = verifier.ComputeSlotStart(timeUnixMillis)
	}
	if parent == nil || timeUnixMillis != verifier.ComputeNextSlotStart(parent.header) {
		return 0
	}
	if o.simulation.scenario.IsPipelined {
		return o.getParameters(header).GetMaxRoundLead()
	}
	return o.getParameters(header).GetRoundLead()
}

// hasClockReached reports whether the clock of m has ever shown the time of header.
func (o *oracle) hasClockReached(m *member, header *protocol.Header) bool {
	end := o.simulation.now
	for _, change := range slices.Backward(m.clockHistory) {
		if end+change.offset >= o.convertTime(header.TimeUnixMillis) {
			return true
		}
		end = change.since
	}
	return false
}

// findOwnVote returns the vote of p that body reveals, alone or in the sum of its group.
func (o *oracle) findOwnVote(p *process, body wire.Body) (vote protocol.Statement, isFound bool) {
	switch body := body.(type) {
	case *wire.Vote:
		return body.Statement, true
	case *wire.GroupSum:
		index, isMember := o.verifiers[body.MemberSetHash].MemberSet.FindIndex(p.id)
		return body.Statement, isMember && body.Signers.Contains(index)
	}
	return vote, false
}

// checkCommitRelease is called when p sends a commit vote.
func (o *oracle) checkCommitRelease(p *process, vote protocol.Statement) {
	proposed := o.proposals[vote.HeaderHash]
	if proposed == nil {
		return
	}
	if !o.hasClockReached(p.member, proposed.header) {
		o.reportViolation(PropertyNeverEarly, "member=%d sent a commit vote for time=%s at clockReading=%s",
			p.id, o.convertTime(proposed.header.TimeUnixMillis), o.simulation.now+p.clockOffset)
	}
	if proposed.certifiedAt != 0 || slices.Contains(proposed.commitSenders, p.id) {
		return
	}
	if proposed.commitSenders = append(proposed.commitSenders, p.id); len(proposed.commitSenders)+o.simulation.scenario.LiarCount >= o.quorumSize {
		liarCount := o.verifiers[vote.MemberSetHash].GetMemberCount() - len(o.listHonestMembers(proposed.header))
		if len(proposed.commitSenders)+liarCount >= o.quorumSize {
			o.checkNotEarly(vote)
		}
	}
}

// checkNotEarly is called when an honest member holds a certificate for vote, or the liars can complete one.
func (o *oracle) checkNotEarly(vote protocol.Statement) {
	proposed := o.proposals[vote.HeaderHash]
	if vote.Type != protocol.TypeCommit || proposed == nil || proposed.certifiedAt != 0 {
		return
	}
	proposed.certifiedAt, proposed.commitSenders = o.simulation.now, nil
	honest := o.listHonestMembers(proposed.header)
	reached := slices.DeleteFunc(slices.Clone(honest), func(m *member) bool { return !o.hasClockReached(m, proposed.header) })
	memberCount := o.verifiers[vote.MemberSetHash].GetMemberCount()
	if memberCount-len(honest) <= protocol.ComputeFaultLimit(memberCount) && 2*len(reached) <= len(honest) {
		o.reportViolation(PropertyNeverEarly, "batch=%d is certified, although only %d of %d honest clocks have reached its time", proposed.header.Batch, len(reached), len(honest))
	}
}
