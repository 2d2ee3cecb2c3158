package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/route"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

const (
	maxLateDelay = 1500 * time.Millisecond
	// minRoundTrip is the measured round trip of a path without delay.
	minRoundTrip = 50 * time.Microsecond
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
	// maxDatagramSize, unless 0, is the size above which every datagram is lost.
	maxDatagramSize int
	// getExtraDelay, if set, slows chosen messages.
	getExtraDelay func(from protocol.MemberID, message *wire.Message) time.Duration
	// onSend, if set, is called for each message with the number of members that it was sent to.
	onSend func(sender *process, message *wire.Message, size, recipientCount int)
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

func (s *Simulation) isPartitioned(from, to protocol.MemberID) bool {
	return slices.ContainsFunc(s.network.filters, func(active *filter) bool { return active.isPartition && active.isDropped(from, to, nil) })
}

// setConditions changes the network, and reports the new round trips to the engines.
func (s *Simulation) setConditions(conditions Conditions) {
	s.network.conditions = conditions
	s.recordDisturbance(0)
	s.refreshAllLinks(maxLinkDelay)
}

func (s *Simulation) getPath(from, to protocol.MemberID) wire.Path {
	return wire.Path{RoundTrip: s.network.conditions.getRoundTrip(from, to) + minRoundTrip, HasDatagrams: s.hasDatagrams(from) && s.hasDatagrams(to)}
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
	links        wire.LinkSet
}

// listReachable returns the processes of other that are not on another side than p.
func (p *process) listReachable(other *member) []*process {
	if p.side == 0 {
		return other.processes
	}
	return slices.DeleteFunc(slices.Clone(other.processes), func(peer *process) bool { return peer.side != 0 && peer.side != p.side })
}

func (p *process) refreshLink(other *member) {
	reachable := p.listReachable(other)
	count := len(reachable)
	if s := p.simulation; s.isPartitioned(p.id, other.id) || s.isPartitioned(other.id, p.id) || p.hasExpelled(other.id) || count > 0 && other.processes[0].hasExpelled(p.id) {
		count = 0
	}
	state := linkState{processCount: count}
	for index, linked := range reachable[:count] {
		state.links.ProcessIDs[index], state.links.OwnID = linked.processID, p.processID
	}
	if other == p.member {
		return
	}
	isChanged := state != p.linkStates[other.id]
	path := p.simulation.getPath(p.id, other.id)
	path.Links = state.links
	if count > 0 && (isChanged || path.RoundTrip != p.roundTrips[other.id]) {
		if p.roundTrips[other.id] = path.RoundTrip; p.liar != nil {
			p.liar.HandleLinkPath(other.id, path)
		}
		p.postEvent(func(now consensus.Instant) {
			p.observeRoundTrip(other.id, path.RoundTrip)
			p.engine.HandleLinkPath(now, other.id, path)
		})
	}
	if isChanged {
		p.simulation.recordPathDisturbance(p.id, other.id, 0)
		if p.linkStates[other.id] = state; count == 0 && p.confirmedAt > 0 && !p.simulation.isHealed && len(p.simulation.scenario.Faults) > 0 {
			p.recordCutOff()
		}
		p.postEvent(func(now consensus.Instant) {
			if count == 0 {
				p.observeRoundTrip(other.id, 0)
			}
			p.engine.HandleLinkState(now, other.id, count)
			p.evidence.handleLinkState(other.id, count)
			p.membership.handleLinkState(other.id, count)
		})
	}
}

func (p *process) sendMessages(sends []consensus.Send) {
	for _, send := range sends {
		p.transmitFrame(send.To, codec.Encode(send.Message), send.Delivery)
	}
}

// transmitFrame passes frame through the network. Messages are immutable, so it is decoded once for all receivers.
func (p *process) transmitFrame(receivers []protocol.MemberID, frame []byte, delivery wire.Delivery) {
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
		s.writeTrace(p.id, "to=%v delivery=%d %+v %s", receivers, delivery, decoded.Progress, describeBody(decoded.Body))
	}
	s.oracle.checkMessage(p, decoded)
	conditions, recipientCount := &s.network.conditions, 0
	var sent *transmission
	for _, id := range receivers {
		path := s.getPath(p.id, id)
		isDatagram := delivery != wire.DeliveryStream && path.HasDatagrams && len(frame) <= wire.MaxDatagramSize
		if id == p.id || delivery == wire.DeliveryRetransmission && !isDatagram || p.isLinkClosedByExpulsion(id) {
			continue
		}
		recipientCount++
		p.chargeLoop(sendCost)
		if slices.ContainsFunc(s.network.filters, func(active *filter) bool { return active.isDropped(p.id, id, decoded) }) {
			s.recordPathDisturbance(p.id, id, 0)
			continue
		}
		if sent == nil || sent.isDatagram != isDatagram {
			sent = &transmission{p.id, decoded, len(frame), isDatagram}
		}
		for _, receiver := range p.listReachable(s.members[id]) {
			if s.drawChance(conditions.LossRate) || isDatagram && len(frame) > cmp.Or(s.network.maxDatagramSize, len(frame)) {
				s.recordPathDisturbance(p.id, id, 0)
			} else {
				p.sendCopy(receiver, sent)
			}
			if s.drawChance(conditions.DuplicateRate) {
				p.sendCopy(receiver, sent)
			}
		}
	}
	if p.workload.sentCounts != nil {
		p.workload.sentCounts[getMessageKind(decoded)] += recipientCount
	}
	if s.network.onSend != nil {
		s.network.onSend(p, decoded, len(frame), recipientCount)
	}
}

func (p *process) sendCopy(receiver *process, sent *transmission) {
	s := p.simulation
	arrival, delay := event{receiver: receiver, transmission: sent}, s.drawMessageDelay(sent, receiver.id)
	if !sent.isDatagram {
		p.sendOnStream(receiver.id, sent.size, delay, arrival)
	} else if departure, isDropped := p.occupyUplink(sent.size, true); !isDropped && !s.isPacketLost(p.id, receiver.id, departure) {
		arrival.time = departure + delay
		s.queue.pushEvent(arrival)
	}
}

// transmitOpaque sends size bytes that are no wire.Message on the stream to member to, and calls
// handleArrival with each process that reads them. Only partitions filter them.
func (p *process) transmitOpaque(to protocol.MemberID, size int, handleArrival func(receiver *process)) {
	s := p.simulation
	if s.isPartitioned(p.id, to) || p.isLinkClosedByExpulsion(to) {
		return
	}
	for _, receiver := range p.listReachable(s.members[to]) {
		if !s.drawChance(s.network.conditions.LossRate) {
			readFrame := func() {
				if !receiver.enforceExpulsion(p.id) {
					receiver.chargeBackground(receiveCost + readCost)
					handleArrival(receiver)
				}
			}
			p.chargeBackground(sendCost)
			p.sendOnStream(to, size, s.drawDelay(p.id, to), event{run: func() {
				receiver.receiveFrame(&transmission{from: p.id, size: size}, func(*process, *transmission) { receiver.runAfter(0, readFrame) })
			}})
		}
	}
}

func (s *Simulation) drawDelay(from, to protocol.MemberID) time.Duration {
	conditions := &s.network.conditions
	return conditions.MinDelay + conditions.getDelay(from, to) + s.drawDuration(conditions.Jitter)
}

func (s *Simulation) drawMessageDelay(sent *transmission, to protocol.MemberID) time.Duration {
	var extraDelay time.Duration
	if s.drawChance(s.network.conditions.LateRate) {
		extraDelay = s.drawDuration(maxLateDelay)
	}
	if s.network.getExtraDelay != nil {
		extraDelay += s.network.getExtraDelay(sent.from, sent.message)
	}
	if extraDelay > 0 {
		s.recordPathDisturbance(sent.from, to, extraDelay)
	}
	return max(0, s.drawDelay(sent.from, to)+extraDelay)
}

// scheduleDelivery delivers message after the network's delay, past all filters and without loss.
func (p *process) scheduleDelivery(from protocol.MemberID, message *wire.Message) {
	s, sent := p.simulation, &transmission{from: from, message: message}
	s.queue.pushEvent(event{time: s.now + s.drawMessageDelay(sent, p.id), receiver: p, transmission: sent})
}

func (p *process) routeMessage(now consensus.Instant, received *transmission) {
	from, message := received.from, received.message
	if !p.admitMessage(received) || p.membership.consumeMessage(from, message) {
		return
	}
	if p.liar != nil {
		p.liar.HandleIncoming(now, from, message)
		return
	}
	p.chargeLoop(receiveCost)
	p.chargeBackground(readCost)
	p.simulation.oracle.recordDelivery(p, from, message)
	switch route.ClassifyMessage(message.Body) {
	case route.ServiceStamps:
		p.stamps.handleMessage(from, message.Body)
	case route.ServiceEngine:
		p.evidence.handleMessage(from, message.Body)
		p.engine.HandleMessage(now, from, message)
	default: // The other services are not simulated.
	}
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
	case *wire.ForwardedProposal:
		details = describeStatement(&body.Proposal.Statement)
	case *wire.Anchor:
		details = fmt.Sprintf("batch=%d round=%d", body.Batch, body.Round)
	case *wire.Ticket:
		details = fmt.Sprintf("batch=%d prefix=%016x", body.Batch, body.Prefix)
	case *wire.Complaint:
		details = body.Complaint.Round
	case *wire.ComplaintCertificate:
		details = body.Complaint.Round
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
