package sim

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/wire"
)

// scheduleMove runs one honest member or joiner on a second machine across a replacement, and then returns it to the first.
// The second machine reaches as few members as may give it witnesses. The first then hears only from the rest, the liars and the joiners.
func (s *Simulation) scheduleMove() {
	if !s.scenario.HasMoveAcrossHandover {
		return
	}
	s.scheduleBeforeHeal(3*time.Second+s.drawDuration(3*time.Second), func() {
		set := s.oracle.getCurrentVerifier().MemberSet
		honest := s.listMembers(func(m *member) bool { return m.isHonest() && m.isInOffice() })
		s.random.Shuffle(len(honest), func(a, b int) { honest[a], honest[b] = honest[b], honest[a] })
		leaver, moved, unreachedCount := honest[0], honest[1], len(set.Members)-s.oracle.quorumSize-1
		if s.drawChance(0.5) {
			moved, unreachedCount = s.members[set.NextMemberID], unreachedCount+s.random.IntN(2)
		}
		isUnreached := func(id protocol.MemberID) bool {
			return id >= set.NextMemberID || slices.Contains(honest[2:2+unreachedCount], s.members[id])
		}
		restoreClaims := s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
			return from == moved.id && isUnreached(to) && slices.Contains([]string{"RecoveryRequest", "NonceAnnouncement"}, getMessageKind(message))
		}})
		s.recordEvent("move across handover", moved.id, nil)
		firstRound, moveBack := s.oracle.histories[moved.id].highestRound, moved.moveToNewMachine()
		s.awaitReplacement(leaver, func() {
			s.schedule(s.drawOutage()+2*time.Second, s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
				return to == moved.id && s.members[from].isHonest() && !isUnreached(from) && getMessageKind(message) == "RecoveryReply"
			}}))
			moved.killProcesses(false)
			restoreClaims()
			s.oracle.recordLogLoss(moved, true)
			// A kill can leave a logged statement in the round after the last one that was returned.
			if past := &s.oracle.histories[moved.id]; past.highestRound > firstRound+1 {
				s.recordEvent("return of stale machine", moved.id, nil)
				past.otherMachineRound = past.highestRound
			} else {
				past.lostRound, moved.isAtRisk = 0, past.highestRound > firstRound
			}
			moveBack()
		})
	})
}

// awaitReplacement submits the replacement of leaver until it has taken effect, and calls handleReplacement a few periods later.
func (s *Simulation) awaitReplacement(leaver *member, handleReplacement func()) {
	s.scheduleBeforeHeal(2*time.Second+s.drawDuration(2*time.Second), func() {
		if !leaver.isInOffice() {
			s.scheduleBeforeHeal(s.drawDuration(4*s.getPeriod()), handleReplacement)
			return
		}
		leaver.submitRequests(s.approveReplacement(leaver.id))
		s.awaitReplacement(leaver, handleReplacement)
	})
}

// checkConfirmation requires that a log which lacks the statements of another machine is confirmed only with a floor above them.
func (o *oracle) checkConfirmation(p *process) {
	past := &o.histories[p.id]
	if past.otherMachineRound == 0 || p.engine.GetLogState() != restart.LogConfirmed {
		return
	}
	if floor := p.signer.GetFloor(); uint64(floor.SetNumber)<<32|floor.Round < past.otherMachineRound {
		o.reportViolation(PropertyHorizon, "member=%d confirmed a log with floor=%s, expected at least otherMachineRound=%#x", p.id, floor, past.otherMachineRound)
	}
	past.otherMachineRound = 0
}
