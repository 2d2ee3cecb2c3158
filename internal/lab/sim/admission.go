package sim

import (
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/protocol"
)

// PropertyAdmission is that no honest member is listed as an offender.
const PropertyAdmission Property = "admission"

// suspension holds the times until which a process reads nothing from one peer.
type suspension struct{ streamEndsAt, datagramsEndAt time.Duration }

func (p *process) listsOffender(id protocol.MemberID) bool {
	return p.isHonest() && p.admission.Offenders.ContainsMember(p.simulation.now-p.startedAt, id)
}

// expelOffender reports whether member id is an offender, and if so closes its link.
func (p *process) expelOffender(id protocol.MemberID) bool {
	if !p.listsOffender(id) {
		return false
	}
	s, offender := p.simulation, p.simulation.members[id]
	if offender.isHonest() && !offender.isAtRisk {
		s.reportViolation(PropertyAdmission, "member=%d lists honest member=%d as an offender", p.id, id)
	}
	if p.linkStates[id].processCount > 0 {
		s.counts["expelled offender"]++
		p.refreshLink(offender)
		for _, other := range offender.processes {
			other.refreshLink(p.member)
		}
	}
	return true
}

// admitMessage applies the budgets for votes and datagrams as the transport does. A stream
// message that is not admitted arrives again later. Senders pace bulk messages, so those are not charged.
func (p *process) admitMessage(received *transmission) bool {
	s, from := p.simulation, received.from
	now, suspended := s.now-p.startedAt, &p.suspensions[from]
	switch {
	case p.isLiar || received.size == 0:
		return true
	case p.expelOffender(from):
		return false
	case received.isDatagram:
		if s.now >= suspended.datagramsEndAt {
			verdict := p.admission.ChargeDatagram(now, from)
			if verdict < admission.DatagramExcess {
				return true
			}
			if verdict == admission.DatagramFlood {
				suspended.datagramsEndAt = s.now + admission.FloodPenalty
			}
		}
	case s.now < suspended.streamEndsAt:
		s.queue.pushEvent(event{time: suspended.streamEndsAt, receiver: p, transmission: received})
	default:
		if !received.message.IsBulk() {
			suspended.streamEndsAt = s.now + p.admission.ChargeFrame(now, from, admission.ClassVoting, received.size)
		}
		return true
	}
	if s.members[from].isHonest() {
		s.counts["honest message over budget"]++
		s.recordDisturbance(0)
	}
	return false
}
