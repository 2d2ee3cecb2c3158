package sim

import (
	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
)

// PropertyAdmission is that no honest member is expelled, as an offender or for flooding.
const PropertyAdmission Property = "admission"

func (p *process) hasExpelled(id protocol.MemberID) bool {
	return p.isHonest() && p.admission.IsExpelled(p.simulation.now-p.startedAt, id)
}

// isLinkClosedByExpulsion reports whether p has no link to member id because either has expelled the other. The transport then sends no packet.
func (p *process) isLinkClosedByExpulsion(id protocol.MemberID) bool {
	others := p.simulation.members[id].processes
	return p.linkStates[id].processCount == 0 && (p.hasExpelled(id) || len(others) == 1 && others[0].hasExpelled(p.id))
}

// enforceExpulsion reports whether member id is expelled, and if so closes its link.
func (p *process) enforceExpulsion(id protocol.MemberID) bool {
	if !p.hasExpelled(id) {
		return false
	}
	s, expelled := p.simulation, p.simulation.members[id]
	if expelled.isHonest() && !expelled.isAtRisk {
		s.reportViolation(PropertyAdmission, "member=%d has expelled honest member=%d", p.id, id)
	}
	refreshLinks := func() {
		p.refreshLink(expelled)
		for _, other := range expelled.processes {
			other.refreshLink(p.member)
		}
	}
	if p.linkStates[id].processCount > 0 {
		s.counts["expulsion"]++
		refreshLinks()
		p.runAfter(admission.FloodPenalty, refreshLinks)
		p.runAfter(admission.OffenderPenalty, refreshLinks)
	}
	return true
}

// receiveMessage applies the limits that the transport counts by time of arrival.
func (p *process) receiveMessage(received *transmission) {
	now := p.simulation.now - p.startedAt
	switch {
	case p.isKilled || p.isLiar || received.size == 0:
	case !received.isDatagram:
		if !received.message.IsBulk() {
			p.admission.DetectVotingFlood(now, received.from)
		}
	case p.admission.ChargeDatagram(now, received.from) >= admission.DatagramExcess:
		p.enforceExpulsion(received.from)
		p.recordRefusal(received.from)
		return
	}
	p.postInput(input{transmission: received})
}

// admitMessage reports whether p reads a received message now. One that is over its stream's
// budget is read later. Senders pace bulk messages, so those are not charged.
func (p *process) admitMessage(received *transmission) bool {
	s, from := p.simulation, received.from
	switch {
	case p.isLiar || received.size == 0:
	case p.enforceExpulsion(from):
		return false
	case received.isDatagram:
	case s.now < p.unreadUntil[from]:
		s.schedule(p.unreadUntil[from]-s.now, func() { p.postInput(input{transmission: received}) })
		p.recordRefusal(from)
		return false
	case !received.message.IsBulk():
		p.unreadUntil[from] = s.now + p.admission.ChargeFrame(s.now-p.startedAt, from, admission.ClassVoting, received.size)
	}
	return true
}

func (p *process) recordRefusal(from protocol.MemberID) {
	if s := p.simulation; s.members[from].isHonest() {
		s.counts["honest message over budget"]++
		s.recordDisturbance(0)
	}
}
