package sim

import (
	"fmt"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

const (
	maxLateDelay = 1500 * time.Millisecond
	// maxLinkDelay is the time to notice a new or a closed connection.
	maxLinkDelay = 50 * time.Millisecond
	// maxKeepaliveDelay is the time to notice that packets are dropped.
	maxKeepaliveDelay = 3 * time.Second
)

// filter drops the messages for which isDropped is true. A partition also takes
// links down, and its isDropped ignores the message.
type filter struct {
	isDropped   func(from, to protocol.MemberID, message *wire.Message) bool
	isPartition bool
}

type network struct {
	conditions Conditions
	filters    []*filter
	// getExtraDelay, if set, slows chosen messages.
	getExtraDelay func(from protocol.MemberID, message *wire.Message) time.Duration
	// onLinkRequest, if set, is called for each link that an engine requests.
	onLinkRequest func(from, to *member)
}

// addFilter applies added until remove is called or the network heals.
func (s *Simulation) addFilter(added filter) (remove func()) {
	s.network.filters = append(s.network.filters, &added)
	if added.isPartition {
		s.refreshAllLinks(maxKeepaliveDelay)
	}
	return func() {
		s.network.filters = slices.DeleteFunc(s.network.filters, func(other *filter) bool { return other == &added })
		if added.isPartition {
			s.refreshAllLinks(maxLinkDelay)
		}
	}
}

func (s *Simulation) refreshAllLinks(maxDelay time.Duration) {
	for _, m := range s.members {
		for _, p := range m.processes {
			p.runAfter(s.drawDuration(maxDelay), p.refreshLinks)
		}
	}
}

func (s *Simulation) announceProcessChange(changed *member) {
	for _, m := range s.members {
		for _, p := range m.processes {
			p.runAfter(s.drawDuration(maxLinkDelay), func() { p.refreshLink(changed) })
		}
	}
}

func (p *process) refreshLinks() {
	for _, other := range p.simulation.members {
		p.refreshLink(other)
	}
}

// linkState holds what the transport reports: a change of the count, or the replacement of a process.
type linkState struct {
	processCount int
	first        *process
}

func (p *process) refreshLink(other *member) {
	count := len(other.processes)
	for _, active := range p.simulation.network.filters {
		if active.isPartition && (active.isDropped(p.id, other.id, nil) || active.isDropped(other.id, p.id, nil)) {
			count = 0
		}
	}
	state := linkState{processCount: count}
	if count > 0 {
		state.first = other.processes[0]
	}
	if other != p.member && state != p.linkStates[other.id] {
		p.linkStates[other.id] = state
		p.postEvent(func(now consensus.Instant) {
			p.engine.HandleLinkState(now, other.id, count)
			p.evidence.handleLinkState(other.id, count)
			p.membership.handleLinkState(other.id, count)
		})
	}
}

func (p *process) requestLinks(ids []protocol.MemberID) {
	if s := p.simulation; s.network.onLinkRequest != nil {
		for _, id := range ids {
			s.network.onLinkRequest(p.member, s.members[id])
		}
	}
}

func (p *process) sendMessages(sends []consensus.Send) {
	for _, send := range sends {
		p.transmitFrame(send.To, codec.Encode(send.Message))
	}
}

// transmitFrame passes frame through the network. Messages are immutable, so it is decoded once for all receivers.
func (p *process) transmitFrame(receivers []protocol.MemberID, frame []byte) {
	s := p.simulation
	s.recordEvent("message", p.id, frame)
	decoded, err := wire.Decode(frame)
	if err != nil {
		if p.isHonest() {
			panic(err)
		}
		return
	}
	if s.Trace != nil {
		s.writeTrace(p.id, "to=%v %+v %s", receivers, decoded.Progress, describeBody(decoded.Body))
	}
	s.oracle.checkMessage(p, decoded)
	conditions := &s.network.conditions
	for _, id := range receivers {
		if id == p.id || slices.ContainsFunc(s.network.filters, func(active *filter) bool { return active.isDropped(p.id, id, decoded) }) {
			continue
		}
		for _, receiver := range s.members[id].processes {
			if !s.drawChance(conditions.LossRate) {
				receiver.scheduleDelivery(p.id, decoded)
			}
			if s.drawChance(conditions.DuplicateRate) {
				receiver.scheduleDelivery(p.id, decoded)
			}
		}
	}
}

func (p *process) scheduleDelivery(from protocol.MemberID, message *wire.Message) {
	s := p.simulation
	conditions := &s.network.conditions
	delay := conditions.MinDelay + s.drawDuration(conditions.Jitter)
	if s.drawChance(conditions.LateRate) {
		delay += s.drawDuration(maxLateDelay)
	}
	if s.network.getExtraDelay != nil {
		delay += s.network.getExtraDelay(from, message)
	}
	s.schedule(delay, func() {
		p.postEvent(func(now consensus.Instant) {
			if p.membership.consumeMessage(from, message) {
				return
			}
			if p.liar != nil {
				p.liar.HandleIncoming(now, from, message)
				return
			}
			s.oracle.recordDelivery(p, from, message)
			p.evidence.handleMessage(from, message.Body)
			if !p.stamps.consumeMessage(from, message) {
				p.engine.HandleMessage(now, from, message)
			}
		})
	})
}

func describeBody(body wire.Body) string {
	describeStatement := func(statement *protocol.Statement) string {
		return fmt.Sprintf("%s/%d/%.3x", statement.Type, statement.Round, statement.HeaderHash[:])
	}
	var details any
	switch body := body.(type) {
	case *wire.Vote:
		details = describeStatement(&body.Statement)
	case *wire.Certificate:
		details = describeStatement(&body.Statement)
	case *wire.Proposal:
		details = fmt.Sprintf("%s batch=%d round=%d", describeStatement(&body.Statement), body.Header.Batch, body.Header.Round)
	case *wire.Chain:
		descriptions := []string{fmt.Sprintf("commitCount=%d", len(body.Commits))}
		for index := range body.Certificates {
			descriptions = append(descriptions, describeStatement(&body.Certificates[index].Statement))
		}
		details = descriptions
	case *wire.SyncRequest:
		details = *body
	default:
		return fmt.Sprintf("%T", body)
	}
	return fmt.Sprintf("%T %+v", body, details)
}
