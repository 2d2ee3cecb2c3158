package delivery

import (
	"reflect"
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// secondCopyDelay precedes a distant recipient's second copy. That repairs a single loss, and the later copies a burst.
const secondCopyDelay = 5 * time.Millisecond

type transmission struct {
	message      *wire.Message
	recipients   []*local.Peer
	isSuperseded StopCondition
	startedAt    time.Duration
	// nextNearAt and nextDistantAt are when those recipients get their next copy.
	nextNearAt, nextDistantAt time.Duration
	hasUsedStream             bool
}

// sender chooses the transport of each copy of a message, and repeats it.
type sender struct {
	member         *local.Member
	transmissions  []*transmission
	datagramPacers local.PeerMap[admission.DatagramPacer]
}

func (s *sender) getInterval() time.Duration {
	return admission.ComputeRetransmissionInterval(len(s.member.Members))
}

// usesDatagrams reports whether messages to peer can be lost.
func (s *sender) usesDatagrams(peer *local.Peer) bool {
	return peer.HasDatagrams && (!s.member.IsLocalNetwork || !peer.IsNear())
}

// admitDatagram reports whether peer gets datagrams and has budget for another, and then charges for it.
// Whatever the parameters and the outages, this member thus stays below the rate at which a peer expels it.
func (s *sender) admitDatagram(peer *local.Peer) bool {
	return s.usesDatagrams(peer) && s.datagramPacers.GetState(peer).AdmitDatagram(s.member.Now.Monotonic, len(s.member.Members))
}

// sendOnce sends body to recipients, as a datagram where those are used and the budget allows it.
func (s *sender) sendOnce(body wire.Body, recipients ...*local.Peer) {
	message, others := s.member.BuildMessage(body), make([]*local.Peer, 0, len(recipients))
	s.member.SendMessage(message, wire.DeliveryDatagram, recipients, func(peer *local.Peer) bool {
		isAdmitted := s.admitDatagram(peer)
		if !isAdmitted {
			others = append(others, peer)
		}
		return isAdmitted
	})
	s.member.SendMessage(message, wire.DeliveryStream, others, nil)
}

// sendAgain repeats a sendOnce where it used datagrams.
func (s *sender) sendAgain(body wire.Body, recipients ...*local.Peer) {
	s.member.SendMessage(s.member.BuildMessage(body), wire.DeliveryRetransmission, recipients, s.admitDatagram)
}

// sendUntil sends body now, and retransmits it until isSuperseded or the next message of its kind.
func (s *sender) sendUntil(isSuperseded StopCondition, body wire.Body, recipients ...*local.Peer) {
	s.sendOnce(body, recipients...)
	s.addTransmission(0, secondCopyDelay, isSuperseded, body, recipients)
}

// retransmitUntil is sendUntil without the first copy, and without any before minDelay.
func (s *sender) retransmitUntil(minDelay time.Duration, isSuperseded StopCondition, body wire.Body, recipients ...*local.Peer) {
	s.addTransmission(minDelay, max(minDelay, s.getInterval()), isSuperseded, body, recipients)
}

// isSameKind tells the types of votes apart, and those of sums.
func isSameKind(first, second wire.Body) bool {
	return reflect.TypeOf(first) == reflect.TypeOf(second) && getVoteType(first) == getVoteType(second)
}

func getVoteType(body wire.Body) protocol.StatementType {
	switch body := body.(type) {
	case *wire.Vote:
		return body.Statement.Type
	case *wire.GroupSum:
		return body.Type
	default:
		return 0
	}
}

func (s *sender) addTransmission(
	nearDelay, distantDelay time.Duration, isSuperseded StopCondition, body wire.Body, recipients []*local.Peer,
) {
	s.transmissions = slices.DeleteFunc(s.transmissions, func(t *transmission) bool { return isSameKind(t.message.Body, body) })
	t := &transmission{message: s.member.BuildMessage(body), recipients: recipients, isSuperseded: isSuperseded, startedAt: s.member.Now.Monotonic, nextNearAt: local.Never, nextDistantAt: local.Never}
	if !slices.ContainsFunc(recipients, func(peer *local.Peer) bool { return !peer.IsNear() }) {
		distantDelay = max(distantDelay, s.member.GetRetransmissionBound())
	}
	if s.transmissions = append(s.transmissions, t); slices.ContainsFunc(recipients, s.usesDatagrams) {
		t.nextNearAt, t.nextDistantAt = s.member.ScheduleAfter(max(nearDelay, s.getInterval()+s.member.GetCongestionDelay())), s.member.ScheduleAfter(max(distantDelay, s.member.GetCongestionDelay()))
	}
}

// addRecipient sends peer body, which is being retransmitted, and its further copies.
func (s *sender) addRecipient(body wire.Body, peer *local.Peer) {
	s.sendOnce(body, peer)
	for _, t := range s.transmissions {
		if t.message.Body == body {
			t.recipients, t.nextDistantAt = append(slices.Clip(t.recipients), peer), s.member.ScheduleAfter(secondCopyDelay)
		}
	}
}

// handleRepeatRequest sends peer another copy of the messages that are not yet superseded.
func (s *sender) handleRepeatRequest(peer *local.Peer) {
	for _, t := range s.transmissions {
		if slices.Contains(t.recipients, peer) && !t.isSuperseded() {
			s.member.SendMessage(t.message, wire.DeliveryRetransmission, []*local.Peer{peer}, s.admitDatagram)
		}
	}
}

// handleNewLink sends peer the messages that are not yet superseded, which it has missed or lost with its previous link.
func (s *sender) handleNewLink(peer *local.Peer) {
	for _, t := range s.transmissions {
		if slices.Contains(t.recipients, peer) && !t.isSuperseded() {
			s.member.SendMessage(t.message, wire.DeliveryStream, []*local.Peer{peer}, nil)
		}
	}
}

// retransmitMessages sends the copies that are due. Near recipients answer at once, so their interval grows
// by half. Copies to distant ones only repair loss, so their interval doubles. One copy
// of a message that has gone unanswered for a delay bound takes the TLS link, in case datagrams no longer pass.
func (s *sender) retransmitMessages() {
	m, interval := s.member, s.getInterval()+s.member.GetCongestionDelay()
	s.transmissions = slices.DeleteFunc(s.transmissions, func(t *transmission) bool { return t.isSuperseded() })
	for _, t := range s.transmissions {
		isNearDue, isDistantDue := m.HasReached(t.nextNearAt), m.HasReached(t.nextDistantAt)
		if !isNearDue && !isDistantDue {
			continue
		}
		age, delivery := m.Now.Monotonic-t.startedAt, wire.DeliveryRetransmission
		if !t.hasUsedStream && isDistantDue && age >= m.GetRetransmissionBound() {
			t.hasUsedStream, isNearDue, delivery = true, true, wire.DeliveryStream
		}
		m.SendMessage(t.message, delivery, t.recipients, func(peer *local.Peer) bool {
			isDue := s.usesDatagrams(peer) && (peer.IsNear() && isNearDue || !peer.IsNear() && isDistantDue)
			return isDue && (delivery == wire.DeliveryStream || s.admitDatagram(peer))
		})
		scheduleCopy := func(delay time.Duration) time.Duration {
			return m.ScheduleAfter(max(interval, min(delay, m.ScalePeriod(1))))
		}
		if isNearDue {
			t.nextNearAt = scheduleCopy(age / 2)
		}
		if isDistantDue {
			t.nextDistantAt = scheduleCopy(age)
		}
	}
}
