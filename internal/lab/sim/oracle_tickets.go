package sim

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
)

// PropertyLowestTicket is that, in an undisturbed cluster, no honest member's announced ticket loses to a higher one.
const PropertyLowestTicket Property = "lowest ticket"

// announcerCount is the expected number of tickets that are low enough to be announced.
const announcerCount = 10

// precedingBatchCount is the number of batches by which an election starts before its own.
const precedingBatchCount = 3

type ticketKey struct {
	member protocol.MemberID
	batch  uint64
}

// ticketHistory is what decides whether one honest member's ticket must win.
type ticketHistory struct {
	isAnnounced bool
	// rivalPrefixes holds the tickets that liars showed the member. It need not announce a higher one.
	rivalPrefixes []uint64
}

// recordDisturbance notes a fault, of the given duration, at or between honest members. Nothing that a liar does is one.
func (s *Simulation) recordDisturbance(duration time.Duration) {
	s.disturbedUntil = max(s.disturbedUntil, s.now+duration)
}

func (s *Simulation) recordPathDisturbance(from, to protocol.MemberID, duration time.Duration) {
	if s.members[from].isHonest() && s.members[to].isHonest() {
		s.recordDisturbance(duration)
	}
}

// canVote reports whether the member runs, is past its horizon and has a correct clock.
func (m *member) canVote() bool {
	if len(m.processes) != 1 || m.clockOffset.Abs() > m.simulation.scenario.MaxClockSkew {
		return false
	}
	p := m.processes[0]
	return p.pausedUntil <= m.simulation.now && (p.status.State == consensus.StateVoting || p.status.State == consensus.StateStalled)
}

// trackResumption notes that a process which is past its horizon still waits for its first reservations. It may sign no ticket meanwhile.
func (observed *observations) trackResumption(status consensus.Status, now time.Duration) {
	if status.State == consensus.StateRecovering {
		observed.hasPrepared = false
	} else if !observed.hasPrepared && status.Reason == consensus.ReasonNoQuorum {
		observed.awaitedQuorumAt = now
	}
}

// getElectionStart returns a time before the election for header began. header.Batch exceeds precedingBatchCount.
func (o *oracle) getElectionStart(header *protocol.Header) time.Duration {
	return o.proposals[o.chain[header.Batch-precedingBatchCount].hash].proposedAt
}

// wasResuming reports whether m reported no_quorum during the election for header, before its first prepare vote after a recovery.
func (o *oracle) wasResuming(m *member, header *protocol.Header) bool {
	return header.Batch > precedingBatchCount && len(m.processes) == 1 && m.processes[0].observed.awaitedQuorumAt >= o.getElectionStart(header)
}

// isElectionUndisturbed reports whether the network has met the stated assumptions since before the election for header began.
func (o *oracle) isElectionUndisturbed(header *protocol.Header) bool {
	s, conditions := o.simulation, &o.simulation.network.conditions
	roundTrip, period := 2*(conditions.MinDelay+conditions.Jitter)+conditions.getMaxRoundTrip(), o.getParameters(header).GetPeriod()
	declared := min(o.getParameters(header).GetMaxRoundTrip(), period*3/5)
	return header.Batch > precedingBatchCount && s.disturbedUntil < o.getElectionStart(header) &&
		roundTrip*3/2 <= max(period*7/10, declared*3/2) && roundTrip/2+2*s.scenario.MaxClockSkew <= period/5+max(period/10, declared/2) &&
		!slices.ContainsFunc(s.members, func(m *member) bool { return m.isHonest() && !m.canVote() && m.isInOffice() })
}

// checkLowestTicket computes every honest ticket from the keys. The lowest must not lose, unless a liar's lower one silenced it
// or its member had not resumed voting, and nor must any that was announced. Whether it came before the anchors is the engine's concern.
func (o *oracle) checkLowestTicket(header *protocol.Header, convicted protocol.Bitmap, winner protocol.Ticket) {
	s, verifier := o.simulation, o.verifiers[header.MemberSetHash]
	input, limit := verifier.BuildTicketInput(header.Seed, header.Batch), math.MaxUint64/uint64(max(verifier.GetMemberCount(), announcerCount))*announcerCount
	lowest, lowerCount, isLowestSilenced, isAnyAnnounced := winner, 0, false, false
	for index, holder := range verifier.MemberSet.Members {
		if s.members[holder.ID].isLiar || convicted.Contains(index) || !s.hasGateway(holder.ID) {
			continue
		}
		ticket, _ := verifier.Scheme.ReadTicket(s.owners.keys[holder.IdentityKey].ProveTicket(input))
		prefix := binary.BigEndian.Uint64(ticket[:])
		if prefix > limit || !ticket.IsLower(&winner) {
			continue
		}
		history := o.tickets[ticketKey{holder.ID, header.Batch}]
		if !history.isAnnounced && o.wasResuming(s.members[holder.ID], header) {
			s.counts["ticket of resuming member"]++
			continue
		}
		lowerCount, isAnyAnnounced = lowerCount+1, isAnyAnnounced || history.isAnnounced
		if ticket.IsLower(&lowest) {
			lowest, isLowestSilenced = ticket, slices.ContainsFunc(history.rivalPrefixes, func(rival uint64) bool { return rival <= prefix })
		}
	}
	isPassedOver := lowerCount > 0 && (isAnyAnnounced || !isLowestSilenced)
	if isPassedOver {
		s.counts["passed-over ticket"]++
	}
	if !o.isElectionUndisturbed(header) {
		return
	}
	if s.counts["undisturbed election"]++; isPassedOver {
		o.reportViolation(PropertyLowestTicket, "batch=%d of coordinator=%d has leader=%d, although lowerTicketCount=%d honest tickets are lower",
			header.Batch, header.Coordinator, header.Leader, lowerCount)
	}
}
