package sim

import (
	"math"
	"time"

	"laketon.example/laketon/internal/protocol"
)

// longShutdownDuration exceeds the day for which statements and retired keys count.
const longShutdownDuration = 25 * time.Hour

// shutDownCluster stops every process for duration. Scheduled faults and their ends are postponed by as much.
func (s *Simulation) shutDownCluster(duration time.Duration) {
	s.recordEvent("long shutdown", 0, nil)
	for _, m := range s.members {
		m.killProcesses(false)
		s.schedule(s.drawDuration(4*s.getPeriod()), m.ensureProcess)
	}
	var postponed eventQueue
	for next, isFound := s.queue.popEvent(math.MaxInt64); isFound; next, isFound = s.queue.popEvent(math.MaxInt64) {
		next.time += duration
		postponed.pushEvent(next)
	}
	s.now, s.queue = s.now+duration, postponed
}

// scheduleAmendments submits reinstatements and changes of the period at random.
func (s *Simulation) scheduleAmendments() {
	if s.scenario.MeanAmendmentInterval == 0 {
		return
	}
	s.scheduleBeforeHeal(s.drawDuration(2*s.scenario.MeanAmendmentInterval), func() {
		s.scheduleAmendments()
		head, verifier := s.oracle.chain[s.oracle.getCommittedCount()].header, s.oracle.getCurrentVerifier()
		convicted := verifier.MemberSet.ListIDs(verifier.DeriveChild(head, s.oracle.verifiers[head.MemberSetHash]).Convicted)
		s.members[pickOne(s.random, verifier.MemberSet.Members...).ID].submitRequests(s.approveChange(func(change *protocol.Change) {
			if len(convicted) > 0 && s.drawChance(0.7) {
				change.Reinstated = []protocol.MemberID{pickOne(s.random, convicted...)}
				return
			}
			change.Parameters = new(verifier.MemberSet.Parameters)
			setPeriod(change.Parameters, pickOne[uint32](s.random, 300, 500, 700, 1000))
		}))
	})
}

// countHandover tallies what the member set next changes.
func (s *Simulation) countHandover(previous, next *protocol.MemberSet) {
	s.counts["handover"]++
	s.counts["reinstatement"] += len(next.Reinstated)
	if next.Parameters != previous.Parameters {
		s.counts["period change"]++
	}
	for _, member := range previous.Members {
		if successor := next.FindMember(member.ID); successor == nil {
			s.counts["removal"]++
		} else if successor.KeySequence != member.KeySequence {
			s.counts["rotation"]++
		}
	}
}
