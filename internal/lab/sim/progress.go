package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/wire"
)

const (
	// progressBatchCount is how many new batches every honest member must obtain after the faults.
	progressBatchCount = 5
	// baseProgressTimeout covers recovery, timeouts that have backed off, and a
	// certified time that is ahead because a quorum of clocks was.
	baseProgressTimeout = 15 * time.Second
	// faultyRoundTimeout is the longest that a faulty coordinator can hold a round.
	faultyRoundTimeout = 4500 * time.Millisecond
	// maxFaultyRoundCount bounds the rounds that faulty members coordinate
	// meanwhile. Each has a probability below 1/3.
	maxFaultyRoundCount = 10
	// A process whose wall clock gains over maxClockGain prepares no new header for clockStepHold.
	maxClockGain  = 5 * time.Second
	clockStepHold = time.Minute
	// operatorDelay is the interval at which operators read their nodes' status.
	operatorDelay = 3 * time.Second
)

// scaleTimeout lengthens timeout in proportion if a member set has lengthened the period.
func (s *Simulation) scaleTimeout(timeout time.Duration) time.Duration {
	return time.Duration(float64(timeout) * max(1, float64(s.oracle.getCurrentVerifier().MemberSet.Parameters.GetPeriod())/float64(s.getPeriod())))
}

func (s *Simulation) computeProgressTimeout(faultyCount int) time.Duration {
	return s.scaleTimeout(baseProgressTimeout + time.Duration(min(2*faultyCount, maxFaultyRoundCount))*faultyRoundTimeout)
}

// computeRemainingHold returns how long an honest process that started with a slow clock must still distrust the correct one.
func (s *Simulation) computeRemainingHold() (remaining time.Duration) {
	for _, m := range s.listMembers(func(m *member) bool { return m.isHonest() && len(m.processes) > 0 }) {
		index := len(m.clockHistory) - 1
		for m.clockHistory[index].since > m.processes[0].startedAt {
			index--
		}
		for startOffset := m.clockHistory[index].offset; index+1 < len(m.clockHistory); index++ {
			if step := m.clockHistory[index+1]; step.offset-m.clockHistory[index].offset > maxClockGain && m.clockOffset-startOffset > maxClockGain {
				// A paused process first reads the stepped clock when it resumes.
				if p := m.processes[0]; p.pausedAt <= step.since {
					step.since = max(step.since, p.pausedUntil)
				}
				remaining = max(remaining, step.since+clockStepHold-s.now)
			}
		}
	}
	return remaining
}

// healCluster ends all faults except lying. Messages in flight may still be late.
func (s *Simulation) healCluster() {
	s.recordEvent("heal", 0, nil)
	s.isHealed = true
	healed := Conditions{MinDelay: s.scenario.Network.MinDelay, Jitter: s.scenario.Network.Jitter, Topology: s.scenario.Network.Topology}
	healed.PacketLossRate, healed.BurstRate = 0, 0
	s.network = network{conditions: healed}
	for _, m := range s.members {
		if m.clockOffset.Abs() > s.scenario.MaxClockSkew {
			m.setClockOffset(s.drawClockSkew())
		}
		if slices.ContainsFunc(m.processes, (*process).isRestartNeeded) {
			m.killProcesses(false)
		}
		m.ensureProcess()
		for _, file := range m.disk.logs {
			file.FailAfter(-1)
		}
	}
	s.refreshAllLinks(maxLinkDelay)
}

func (p *process) isRestartNeeded() bool {
	return p.status.State == consensus.StateHalted || p.storage != p.disk || p.hasLogFailed
}

// checkProgress heals the cluster and returns the time from then until every honest
// member votes and holds progressBatchCount batches beyond all that were committed.
func (s *Simulation) checkProgress() time.Duration {
	s.runUntil(0, func() bool { s.healCluster(); return true })
	var remainingPause time.Duration
	for _, m := range s.members {
		for _, p := range m.processes {
			remainingPause = max(remainingPause, p.pausedUntil-s.now)
		}
	}
	s.runFor(remainingPause)
	healedAt, expectedBatch := s.now, s.oracle.getCommittedCount()+progressBatchCount
	timeout := s.computeProgressTimeout(s.scenario.LiarCount) + s.computeRemainingHold()
	waiting := s.listMembers((*member).isHonest)
	s.scheduleOperators(healedAt + timeout)
	isDone := s.runUntil(timeout, func() bool {
		for len(waiting) > 0 && (waiting[0].isVotingAt(expectedBatch) || !waiting[0].isInOffice()) {
			waiting = waiting[1:]
		}
		return len(waiting) == 0 && s.oracle.getCommittedCount() >= expectedBatch
	})
	if !isDone {
		s.reportViolation(PropertyProgress, "expected batch=%d at every honest member within timeout=%s\n%s", expectedBatch, timeout, s.describeMembers())
	}
	return s.now - healedAt
}

// scheduleOperators has operators confirm intact vote logs until deadline, but only where the honest
// others are no quorum. Liars that withhold their replies can then keep a rebooted member waiting.
func (s *Simulation) scheduleOperators(deadline time.Duration) {
	if s.scenario.MemberCount-s.scenario.LiarCount > s.oracle.quorumSize || s.now+operatorDelay > deadline {
		return
	}
	s.schedule(operatorDelay, func() {
		for _, m := range s.members {
			if m.isFaulty() || len(m.processes) != 1 {
				continue
			}
			if stall := m.processes[0].findListedStall(); stall != "" {
				s.counts["recover for "+string(stall)]++
				m.acceptRisk()
			}
		}
		s.scheduleOperators(deadline)
	})
}

// listedStall names a known issue whose remedy is the command recover.
type listedStall string

const (
	stallAfterReboot      listedStall = "RebootedMemberStallsBareQuorum"
	stallWithMissingMatch listedStall = "MissingMatchStallsBareQuorum"
	stallAfterReplacement listedStall = "MemberAbsentAtReplacementStallsBareQuorum"
)

// findListedStall returns the known issue whose whole precondition holds for p, or "". In each, p has a cause for its
// recovery and reports the documented reason, and fewer than a quorum of others have replied, or have abstained with it.
func (p *process) findListedStall() listedStall {
	o := p.simulation.oracle
	abstention := protocol.Statement{Type: protocol.TypeAbstain, MemberSetHash: p.getTrustStore().GetVerifier(p.status.SetNumber).MemberSetHash, Round: p.status.Round}
	lacksReplies := p.replies.countReplies(p.replies.latest, p.status.Round) < o.quorumSize
	lacksAbstentions := o.voters[abstention].Contains(int(p.id)) && o.voters[abstention].CountMembers() <= o.quorumSize
	switch {
	case !p.hasCauseForRecovery() || p.status.Reason != consensus.ReasonVoteLogUnconfirmed || !lacksReplies && !lacksAbstentions:
	case p.isUnconfirmed:
		return stallAfterReboot
	case !p.isNonceRecorded():
		return stallWithMissingMatch
	case p.lacksMembersOfEarlierSet():
		return stallAfterReplacement
	}
	return ""
}

// lacksMembersOfEarlierSet reports whether too few honest members remain of a set since the log of p was last confirmed, so that even all their matches cannot confirm it.
func (p *process) lacksMembersOfEarlierSet() bool {
	s, firstNumber := p.simulation, p.confirmedSetNumber
	if verifier := s.oracle.verifiers[p.signer.GetConfirmedSet()]; verifier != nil {
		firstNumber = max(firstNumber, verifier.MemberSet.Number)
	}
	current := s.oracle.sets[p.status.SetNumber]
	// All sets have the same size, so each needs q-1 matches.
	return slices.ContainsFunc(s.oracle.sets[min(firstNumber, current.Number):current.Number], func(earlier *protocol.MemberSet) bool {
		remaining := s.listMembers(func(m *member) bool {
			return m != p.member && m.isHonest() && earlier.FindMember(m.id) != nil && current.FindMember(m.id) != nil
		})
		isNamed := p.id < s.oracle.sets[earlier.Number+1].NextMemberID
		return isNamed && len(remaining) < s.oracle.quorumSize-1
	})
}

// hasCauseForRecovery reports whether p has started, been paused, seen a clock step or been cut off since shortly before it last voted with a confirmed log.
func (p *process) hasCauseForRecovery() bool {
	return p.confirmedAt <= max(p.startedAt, p.pausedUntil, p.clockHistory[len(p.clockHistory)-1].since, p.cutOffAt)+restart.SilenceLimit
}

// recordCutOff notes whether fewer than n-q honest members can answer the queries of p.
func (p *process) recordCutOff() {
	s, reply := p.simulation, &wire.Message{Body: new(wire.RecoveryReply)}
	reachable := s.listMembers(func(peer *member) bool {
		return peer != p.member && peer.isHonest() && peer.isInOffice() && len(peer.processes) > 0 && peer.processes[0].pausedUntil <= s.now && p.linkStates[peer.id].processCount > 0 &&
			!slices.ContainsFunc(s.network.filters, func(active *filter) bool { return active.isDropped(peer.id, p.id, reply) })
	})
	if len(reachable) < s.scenario.MemberCount-s.oracle.quorumSize {
		p.cutOffAt = s.now
	}
}

func (m *member) isVotingAt(batch uint64) bool {
	return len(m.processes) == 1 && m.processes[0].status.Batch >= batch && m.processes[0].status.State == consensus.StateVoting
}

func (s *Simulation) describeMembers() string {
	var lines []string
	for _, m := range s.members {
		for _, p := range m.processes {
			lines = append(lines, fmt.Sprintf("member=%d isHonest=%t isFaulty=%t %+v", m.id, m.isHonest(), m.isFaulty(), p.status))
		}
	}
	return strings.Join(lines, "\n")
}
