package check

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// availability says when each member was able to vote and to serve.
type availability struct {
	*chainIndex
	faults   *faultTimeline
	statuses map[protocol.MemberID][]statusSpan
	// viable is when a quorum of honest members was connected and able to vote.
	viable spans
}

func newAvailability(chain *chainIndex) *availability {
	c := &availability{chainIndex: chain}
	c.faults, c.statuses = c.buildFaultTimeline(), c.buildStatusSpans()
	c.viable = c.listViableSpans()
	return c
}

// statusSpan is a status, from the poll that first showed it until the poll that showed another. A leaderless event is one without length.
type statusSpan struct {
	span
	state  document.State
	reason string
}

func (c *availability) buildStatusSpans() map[protocol.MemberID][]statusSpan {
	type processKey struct {
		fileIndex int
		member    protocol.MemberID
	}
	statuses, openIndexes := make(map[protocol.MemberID][]statusSpan), make(map[processKey]int)
	for _, record := range c.Records {
		if round := c.getDocument(&record).round; record.Event != nil && round != nil && !round.IsFinal {
			statuses[record.Event.Member] = append(statuses[record.Event.Member], statusSpan{span{record.At, record.At + 1}, document.StateStalled, round.Reason})
		}
		if answer := record.Answer; answer != nil && answer.Kind == history.RequestStatus {
			key := processKey{record.FileIndex, answer.Member}
			if index, exists := openIndexes[key]; exists {
				statuses[key.member][index].end = record.At
			}
			openIndexes[key] = len(statuses[key.member])
			statuses[key.member] = append(statuses[key.member], statusSpan{span{record.At, maxInstant}, document.State(answer.State), answer.Reason})
		}
	}
	return statuses
}

// listIncapacities returns when a fault of its own kept member from voting in time.
func (c *availability) listIncapacities(member protocol.MemberID) spans {
	lists := []spans{c.faults.stopped[member], c.faults.listFaults(member, slowingFaults...), c.faults.listFaults(member, history.FaultSignerDown),
		c.listClockErrors(member, time.Duration(c.parameters.MaxTimeErrorMillis)*time.Millisecond/2)}
	var aftermath spans
	for _, fault := range uniteSpans(append(lists, c.faults.listFaults(member, history.FaultSecondProcess))...) {
		aftermath = append(aftermath, span{fault.start, fault.end.Add(maxRecoveringDuration)})
	}
	for _, status := range c.statuses[member] {
		switch {
		case status.state == document.StateRecovering:
			lists = append(lists, spans{status.span}.subtractSpans(uniteSpans(aftermath).invertSpans()))
		case status.state == document.StateHalted && aftermath.overlaps(status.span):
			lists = append(lists, spans{status.span})
		}
	}
	return uniteSpans(lists...)
}

// listViableSpans counts no Byzantine member, and within a partition only the honest members of its largest side.
func (c *availability) listViableSpans() (viable spans) {
	type countChange struct {
		at    history.Instant
		delta int
	}
	var changes []countChange
	for _, term := range c.terms {
		changes = append(changes, countChange{term.start, 0})
	}
	for _, member := range c.listObservedMembers() {
		for _, able := range c.observed[member].subtractSpans(uniteSpans(c.listIncapacities(member), c.faults.isolated[member], c.faults.outnumbered[member])) {
			changes = append(changes, countChange{able.start, 1}, countChange{able.end, -1})
		}
	}
	slices.SortFunc(changes, func(a, b countChange) int { return cmp.Compare(a.at, b.at) })
	count := 0
	for _, change := range changes {
		count += change.delta
		viable = viable.setMembership(change.at, count >= c.findTerm(change.at).QuorumSize)
	}
	return viable.mergeSpans().subtractSpans(spans{{0, c.run.Start}})
}

// listAbsences returns the outages of member and the times at which no client observed it.
func (c *availability) listAbsences(member protocol.MemberID) spans {
	return uniteSpans(c.faults.listOutages(member), c.observed[member].invertSpans())
}

// listExclusions extends each outage of member by its recovery.
func (c *availability) listExclusions(member protocol.MemberID) spans {
	outages := c.faults.listOutages(member)
	for index, outage := range outages {
		outages[index].end = min(c.findRecovery(member, outage.end), outage.end.Add(maxRecoveryDuration))
	}
	return uniteSpans(outages, c.observed[member].invertSpans())
}

// listDisconnections returns when members could not all exchange evidence, which needs no quorum.
func (c *availability) listDisconnections(members ...protocol.MemberID) spans {
	lists := []spans{c.faults.partitioned}
	for _, member := range members {
		lists = append(lists, c.faults.stopped[member], c.faults.byKind[faultKey{history.FaultCutOff, member}])
	}
	return uniteSpans(lists...)
}
