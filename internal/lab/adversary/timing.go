package adversary

import (
	"cmp"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// trigger is the moment, in the recipient's round, at which a held message arrives.
type trigger uint8

const (
	never trigger = iota
	immediately
	// beforeComplaint is just before the recipient complains of a missing proposal.
	beforeComplaint
	beforeSkip
	afterSkip
	// beforeSlowLimit lets the round end just before the recipient complains of a slow coordinator.
	beforeSlowLimit
	afterSlowLimit
	// beforeRequest is just before the recipient asks its relays for the commit certificate.
	beforeRequest
	beforeRepeat
	afterRepeat
	atSlotStart
)

// referenceHonestCount is the number of honest members for which group sizes are stated.
const referenceHonestCount = 201

// release has one trigger for the first groupSize honest members, and one for the others.
type release struct {
	groupSize     int
	group, others trigger
}

func releaseToAll(moment trigger) release { return release{others: moment} }

// timingPlan says when the coalition gives honest members each message of a round that one of its members
// coordinates. They receive none of its votes, and nothing that the plan omits.
type timingPlan struct {
	proposal, prepare, commit, skip release
	// isRotating selects another group in each round.
	isRotating bool
	// isAlternating applies the plan only in odd rounds.
	isAlternating bool
	// headers, if set, replaces the engine's proposal.
	headers planner
}

func (plan timingPlan) planBallots(l *Liar, template *wire.Proposal) []*ballot {
	if plan.headers == nil {
		return nil
	}
	return plan.headers.planBallots(l, template)
}

func (plan timingPlan) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	number, hasRound := findRound(p.message.Body)
	if !hasRound {
		// Catch-up data would reveal the certificates of the round that the engine has just left.
		number = l.view.progress.Round - 1
	}
	round := l.view.getRound(number)
	if !round.isLying || plan.isAlternating && number%2 == 0 {
		return nil, false
	}
	var planned release
	statement, _ := FindStatement(p.message.Body)
	switch p.message.Body.(type) {
	case *wire.Proposal, *wire.Certificate:
		planned = [...]release{protocol.TypeProposal: plan.proposal, protocol.TypePrepare: plan.prepare, protocol.TypeCommit: plan.commit, protocol.TypeSkip: plan.skip, protocol.TypeAbstain: plan.skip}[statement.Type]
	case *wire.Vote, *wire.ForwardedProposal, *wire.Complaint, *wire.ComplaintCertificate, *wire.Chain, *wire.Resignation:
	default:
		return nil, false
	}
	colluders, honest := splitMembers(p.to, l.view.isLiar)
	packets := []packet{p.replaceReceivers(colluders...)}
	if planned == (release{}) || round.coordinator != l.config.Self && !statement.Type.SkipsRound() {
		return packets, true
	}
	if proposal, isProposal := p.message.Body.(*wire.Proposal); isProposal {
		round.header = &proposal.Header
	}
	var offset uint64
	if plan.isRotating {
		offset = 97 * number
	}
	ranks := l.view.rankHonest(round, offset)
	groupSize := max(min(1, planned.groupSize), (planned.groupSize*len(ranks)+referenceHonestCount/2)/referenceHonestCount)
	if planned.others == never && round.nonForwarderCount > len(ranks)/2 {
		groupSize = min(groupSize, round.nonForwarderCount)
	}
	group, others := splitMembers(honest, func(id protocol.MemberID) bool { return ranks[id] < groupSize })
	packets = append(packets, l.holdUntilTrigger(p.replaceReceivers(group...), planned.group, round, statement.Type)...)
	return append(packets, l.holdUntilTrigger(p.replaceReceivers(others...), planned.others, round, statement.Type)...), true
}

// deadlines holds the monotonic times at which the pacemaker's rules fire at an honest member.
type deadlines struct{ complaintAt, skipAt, slowAt, requestAt, repeatAt time.Duration }

// computeDeadlines returns the deadlines of round, in which the liar proposes header. header may be nil.
func (l *Liar) computeDeadlines(round *roundView, header *protocol.Header) deadlines {
	timeout, parameters := l.getPhaseTimeout(), l.view.verifier.MemberSet.Parameters
	start := cmp.Or(round.anchoredAt, l.now.Monotonic)
	releasedAt, openDuration := round.preparedAt, round.preparedAt-start
	if header != nil {
		releasedAt = max(releasedAt, l.now.Monotonic+time.UnixMilli(header.TimeUnixMillis).Sub(time.Unix(0, l.now.UnixNanos)))
		if round.number > header.ParentRound+1 {
			openDuration = local.Never
		}
		if header.Round == round.number && round.number > header.ParentRound+1 {
			start -= min(timeout, l.view.scalePeriod(1.0/6))
		}
	}
	repeatAt := releasedAt + min(max(openDuration, timeout*7/4), timeout*5/2)
	return deadlines{
		// The skip votes follow the complaints after the shortest trip between two regions.
		complaintAt: start + 2*timeout, skipAt: start + 3*timeout + l.view.maxDelay/2,
		slowAt: start + min(4*timeout, parameters.GetRoundLead()+l.view.scalePeriod(1)), requestAt: repeatAt - timeout/4, repeatAt: repeatAt,
	}
}

func (l *Liar) holdUntilTrigger(p packet, moment trigger, round *roundView, statementType protocol.StatementType) []packet {
	due, arrivalTime, margin := l.computeDeadlines(round, round.header), l.now.Monotonic, l.getPhaseTimeout()/6
	switch moment {
	case never:
		return nil
	case immediately:
	case beforeComplaint:
		arrivalTime = due.complaintAt - margin
	case beforeSkip:
		arrivalTime = due.skipAt - margin
	case afterSkip:
		arrivalTime = due.skipAt + margin
	case beforeSlowLimit:
		if arrivalTime = due.slowAt - margin; statementType == protocol.TypePrepare {
			arrivalTime = min(arrivalTime-2*l.view.maxDelay-margin, due.skipAt-margin)
		}
	case afterSlowLimit:
		arrivalTime = due.slowAt + margin
	case beforeRequest:
		arrivalTime = due.requestAt - margin
	case beforeRepeat:
		arrivalTime = due.repeatAt - margin
	case afterRepeat:
		arrivalTime = due.repeatAt + l.view.maxDelay + margin
	case atSlotStart:
		arrivalTime = l.getNextSlotStart() - margin/2
	}
	if statementType == protocol.TypePrepare && round.preparedAt == 0 && len(p.to) > 0 {
		round.preparedAt = max(arrivalTime, l.now.Monotonic)
	}
	// A copy that the engine sends later, in answer to a retransmission, is held no longer than the first.
	firstTime := &round.arrivalTimes[statementType][moment]
	if *firstTime == 0 {
		*firstTime = arrivalTime
	} else if p.delivery == wire.DeliveryRetransmission && l.now.Monotonic < *firstTime {
		return nil
	}
	return l.scheduleArrival(p, *firstTime)
}

// listTimingPlans returns the schedules that cost most in a search over a model of the pacemaker.
func listTimingPlans() []entry {
	var (
		postdated = editFunc(postdateProposal)
		// With the coalition, 101 honest members are a quorum, and 170 are too few for an honest collector.
		toQuorum, toMost          = release{101, immediately, never}, release{170, immediately, never}
		lateProposal, dueProposal = release{170, beforeSkip, never}, release{170, beforeComplaint, never}
		latePrepare, lateCommit   = releaseToAll(beforeSkip), releaseToAll(beforeRequest)
	)
	buildEntry := func(name string, plan timingPlan) entry { return entry{name, groupCoordinator, covert, plan} }
	return []entry{
		buildEntry("delayed_certificates", timingPlan{proposal: releaseToAll(immediately), prepare: releaseToAll(beforeSlowLimit), commit: releaseToAll(beforeSlowLimit)}),
		buildEntry("overdue_certificates", timingPlan{proposal: releaseToAll(immediately), prepare: releaseToAll(beforeSlowLimit), commit: releaseToAll(afterSlowLimit)}),
		buildEntry("late_proposal", timingPlan{proposal: lateProposal, prepare: releaseToAll(immediately), commit: releaseToAll(beforeSlowLimit)}),
		buildEntry("late_steps", timingPlan{proposal: lateProposal, prepare: latePrepare, commit: lateCommit, headers: postdated}),
		buildEntry("alternating_delay", timingPlan{proposal: dueProposal, prepare: latePrepare, commit: lateCommit, isAlternating: true}),
		buildEntry("steps_at_deadlines", timingPlan{proposal: dueProposal, prepare: latePrepare, commit: lateCommit, headers: postdated}),
		buildEntry("slowest_tolerated", timingPlan{proposal: dueProposal, prepare: releaseToAll(immediately), commit: releaseToAll(beforeSlowLimit)}),
		buildEntry("withheld_commit", timingPlan{proposal: toMost, prepare: release{170, beforeSkip, never}, headers: postdated}),
		buildEntry("quorum_only", timingPlan{proposal: toQuorum, prepare: toQuorum, commit: toQuorum}),
		buildEntry("late_quorum_only", timingPlan{proposal: dueProposal, prepare: toQuorum, commit: release{101, beforeSlowLimit, never}}),
		buildEntry("late_minority_only", timingPlan{proposal: dueProposal, prepare: toQuorum, commit: release{52, beforeSlowLimit, never}}),
		buildEntry("rotating_delay", timingPlan{
			proposal: toMost, prepare: release{110, beforeSlowLimit, beforeSkip}, commit: release{110, beforeSlowLimit, beforeRequest}, isRotating: true,
		}),
		buildEntry("split_commit_and_skip", timingPlan{proposal: toMost, prepare: release{101, beforeSkip, never}, commit: release{2, beforeRepeat, afterRepeat}}),
		buildEntry("selective_skip_certificate", timingPlan{proposal: release{100, immediately, never}, skip: release{2, immediately, never}}),
		buildEntry("prepare_and_skip_certificates", timingPlan{
			proposal: release{134, immediately, never}, prepare: release{2, beforeSkip, never},
			commit: release{101, beforeRepeat, beforeSlowLimit}, skip: release{199, afterSkip, atSlotStart},
		}),
		buildEntry("chosen_leader", timingPlan{proposal: toMost, prepare: latePrepare, commit: releaseToAll(atSlotStart), headers: editFunc(chooseLeader)}),
		{"timed_conflicting_proposals", groupCoordinator, provable, timingPlan{
			proposal: release{100, immediately, beforeSkip}, prepare: release{10, beforeSkip, never},
			commit: release{67, beforeSlowLimit, never}, skip: release{1, never, atSlotStart}, headers: equivocatingCoordinator{variantCount: 2},
		}},
	}
}
