package check

import (
	"slices"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

// faultTimeline says when the scenario itself kept members from working.
type faultTimeline struct {
	byKind map[faultKey]spans
	// stopped is when a member was down, paused or impaired.
	stopped map[protocol.MemberID]spans
	// isolated is when the running members that a member could reach, itself included, were no quorum.
	isolated map[protocol.MemberID]spans
	// outnumbered is when a member was on a side of a partition other than the one with the most honest members.
	outnumbered map[protocol.MemberID]spans
	// partitioned is when any partition was in force.
	partitioned spans
	// noQuorum is when no running member could reach a quorum of members that can sign.
	noQuorum spans
	// stalls is when a member was suspended by a stall, which is no outage.
	stalls map[protocol.MemberID]spans
	// dataLosses holds the instants at which a member's stored data was removed or rolled back.
	dataLosses map[protocol.MemberID][]history.Instant
}

type faultKey struct {
	kind   history.FaultKind
	member protocol.MemberID
}

func (c *availability) buildFaultTimeline() *faultTimeline {
	timeline := &faultTimeline{
		byKind: make(map[faultKey]spans), stopped: make(map[protocol.MemberID]spans),
		outnumbered: make(map[protocol.MemberID]spans), stalls: make(map[protocol.MemberID]spans),
		isolated: make(map[protocol.MemberID]spans), dataLosses: make(map[protocol.MemberID][]history.Instant),
	}
	partition, laterTerms := &history.Partition{}, c.terms[1:]
	for _, record := range c.Records {
		for ; len(laterTerms) > 0 && laterTerms[0].start <= record.At; laterTerms = laterTerms[1:] {
			timeline.updateReach(laterTerms[0].start, laterTerms[0].Verifier, partition)
		}
		switch {
		case record.Stall != nil:
			timeline.stalls[record.Stall.Member] = append(timeline.stalls[record.Stall.Member], span{record.Stall.Start, record.At})
			continue
		case record.Fault != nil:
			timeline.setFault(record.At, record.Fault, true)
		case record.Heal != nil:
			timeline.setFault(record.At, record.Heal, false)
		case record.Partition != nil:
			partition = record.Partition
			timeline.partitioned = timeline.partitioned.setMembership(record.At, len(partition.Sides) > 0)
			c.updateOutnumbered(timeline, record.At, partition)
		default:
			continue
		}
		timeline.updateReach(record.At, c.findTerm(record.At).Verifier, partition)
	}
	for _, member := range c.listGenesisMembers() {
		timeline.stopped[member] = uniteSpans(timeline.listFaults(member, history.FaultDown, history.FaultPaused, history.FaultImpaired, history.FaultStandby), spans{{c.findRemoval(member), maxInstant}})
	}
	return timeline
}

var (
	// linkFaults make a member's messages late or keep them from its peers, and slowingFaults also its signatures.
	linkFaults    = []history.FaultKind{history.FaultCutOff, history.FaultCPULimit, history.FaultLinkDelay, history.FaultBandwidthLimit}
	slowingFaults = append([]history.FaultKind{history.FaultSlowDisk}, linkFaults...)
)

// listFaults returns when member had a fault of one of kinds.
func (timeline *faultTimeline) listFaults(member protocol.MemberID, kinds ...history.FaultKind) (list spans) {
	for _, kind := range kinds {
		list = append(list, timeline.byKind[faultKey{kind, member}]...)
	}
	return list.mergeSpans()
}

func (c *availability) updateOutnumbered(timeline *faultTimeline, at history.Instant, partition *history.Partition) {
	var largest, all []protocol.MemberID
	for _, side := range partition.Sides {
		honest := slices.DeleteFunc(slices.Clone(side), func(member protocol.MemberID) bool { return c.isLiar[member] })
		if all = append(all, honest...); len(honest) > len(largest) {
			largest = honest
		}
	}
	for _, member := range c.listGenesisMembers() {
		timeline.outnumbered[member] = timeline.outnumbered[member].setMembership(at, slices.Contains(all, member) && !slices.Contains(largest, member))
	}
}

func (timeline *faultTimeline) setFault(at history.Instant, fault *history.Fault, isActive bool) {
	for _, member := range fault.Members {
		key := faultKey{fault.Kind, member}
		timeline.byKind[key] = timeline.byKind[key].setMembership(at, isActive)
		if isActive && (fault.Kind == history.FaultEmptyDisk || fault.Kind == history.FaultOldDisk) {
			timeline.dataLosses[member] = append(timeline.dataLosses[member], at)
		}
	}
}

// updateReach extends isolated and noQuorum by the state that begins at the instant at. Votes
// need messages both ways, so a one-way partition of two sides counts as a full one.
func (timeline *faultTimeline) updateReach(at history.Instant, verifier *protocol.Verifier, partition *history.Partition) {
	hasFault := func(member protocol.MemberID, kinds ...history.FaultKind) bool {
		return slices.ContainsFunc(kinds, func(kind history.FaultKind) bool {
			return timeline.byKind[faultKey{kind, member}].covers(span{at, maxInstant})
		})
	}
	isLinked := func(member protocol.MemberID) bool {
		return !hasFault(member, history.FaultDown, history.FaultPaused, history.FaultCutOff)
	}
	// Side 0 holds the members that reach all.
	sideOf, voterCounts, totalCount := make(map[protocol.MemberID]int), make([]int, len(partition.Sides)+1), 0
	for index, side := range partition.Sides {
		for _, member := range side {
			sideOf[member] = index + 1
		}
	}
	for _, member := range verifier.MemberSet.Members {
		side, mayVote := sideOf[member.ID], isLinked(member.ID)
		if hasFault(member.ID, history.FaultStandby) {
			side, mayVote = 0, true
		}
		if mayVote && !hasFault(member.ID, history.FaultBlockedDisk, history.FaultFailingFsync, history.FaultFullDisk, history.FaultSignerDown) {
			voterCounts[side]++
			totalCount++
		}
	}
	// With more sides, a middle one can collect the votes of the later sides and pass them on to the earlier ones.
	hasAnyQuorum := partition.IsOneWay && len(partition.Sides) > 2 && totalCount >= verifier.QuorumSize
	for _, member := range verifier.MemberSet.Members {
		reachableCount := totalCount
		if side := sideOf[member.ID]; side > 0 {
			reachableCount = voterCounts[0] + voterCounts[side]
		}
		hasQuorum := isLinked(member.ID) && reachableCount >= verifier.QuorumSize
		timeline.isolated[member.ID] = timeline.isolated[member.ID].setMembership(at, !hasQuorum)
		hasAnyQuorum = hasAnyQuorum || hasQuorum
	}
	timeline.noQuorum = timeline.noQuorum.setMembership(at, !hasAnyQuorum)
}

// listOutages returns when member was stopped or isolated.
func (timeline *faultTimeline) listOutages(member protocol.MemberID) spans {
	return uniteSpans(timeline.stopped[member], timeline.isolated[member])
}
