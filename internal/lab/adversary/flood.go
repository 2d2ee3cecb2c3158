package adversary

import (
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

const (
	// floodInterval is the time between bursts, as a multiple of the period.
	floodInterval = 0.1
	// retainedMessageCount is how many of the engine's messages a flood replays.
	retainedMessageCount = 8
)

// flooder sends one frame of a flood.
type flooder interface {
	sendFrame(l *Liar, to protocol.MemberID)
}

type floodState struct {
	nextBurstAt time.Duration
	// credit is the fraction of a frame that the previous burst left over.
	credit float64
}

func (l *Liar) advanceFlood() {
	state := &l.schedule.flood
	if len(l.schedule.groups[groupFlood]) == 0 || len(l.view.honest) == 0 || !l.hasReached(state.nextBurstAt) {
		return
	}
	interval := l.view.scalePeriod(floodInterval)
	state.nextBurstAt = l.now.Monotonic + interval
	l.hasReached(state.nextBurstAt)
	chosen := l.chooseBehaviour(groupFlood, nil)
	hook, isHook := chosen.behaviour.(flooder)
	if !isHook {
		return
	}
	for state.credit += interval.Seconds() * float64(l.config.FloodRate); state.credit >= 1; state.credit-- {
		// Half of the frames converge on one member, which changes with each batch.
		index := l.random.IntN(len(l.view.honest))
		if l.random.IntN(2) == 0 {
			index = int(l.view.progress.Batch % uint64(len(l.view.honest)))
		}
		hook.sendFrame(l, l.view.honest[index])
		l.counts[chosen.name]++
	}
}

// messageSource supplies well-formed messages: the engine's latest, and requests that cost the receiver a reply.
type messageSource struct {
	recent []*wire.Message
}

func (source *messageSource) rewritePacket(_ *Liar, p packet) ([]packet, bool) {
	if !p.isForged {
		source.recent = append(source.recent[max(0, len(source.recent)+1-retainedMessageCount):], p.message)
	}
	return nil, false
}

func (source *messageSource) drawMessage(l *Liar) *wire.Message {
	if len(source.recent) > 0 && l.random.IntN(2) == 0 {
		return source.recent[l.random.IntN(len(source.recent))]
	}
	probe := wire.Probe{Nonce: l.random.Uint64(), ProcessID: l.random.Uint64()}
	requests := []wire.Body{
		&wire.SyncRequest{IsSubscription: true},
		&wire.RecoveryRequest{Probe: probe, LogNonce: probe.Nonce},
		&wire.Status{Probe: probe},
		&wire.AuditRequest{HeaderHash: l.view.headers[len(l.view.headers)-1].hash},
		&wire.HistoryRequest{From: 1, To: l.view.progress.Batch},
	}
	return &wire.Message{Progress: l.view.progress, Body: requests[l.random.IntN(len(requests))]}
}

type validFlooder struct{ messageSource }

func (source *validFlooder) sendFrame(l *Liar, to protocol.MemberID) {
	l.enqueuePackets(packet{to: []protocol.MemberID{to}, message: source.drawMessage(l)})
}

// datagramFlooder aims its whole rate at the coordinator or at one collector. It sends what prompts an answer: stale retransmissions and requests.
type datagramFlooder struct{ messageSource }

func (source *datagramFlooder) sendFrame(l *Liar, to protocol.MemberID) {
	progress, order, collectors := l.view.progress, l.view.getOrder(), l.view.getCollectors().ids
	if len(collectors) == 0 {
		collectors = order
	}
	for _, target := range []protocol.MemberID{collectors[progress.Batch%uint64(len(collectors))], order.GetCoordinator(progress.Batch+1, progress.Round)} {
		if !l.view.isLiar(target) {
			to = target
		}
	}
	flood := l.buildPacket(&wire.ProposalRequest{Round: progress.Round}, to)
	if flood.delivery = wire.DeliveryDatagram; l.random.IntN(4) > 0 {
		flood.message = source.drawMessage(l)
	}
	l.enqueuePackets(flood)
}

// malformedFlooder truncates, extends or corrupts messages. Some corrupted ones still decode.
type malformedFlooder struct{ messageSource }

func (source *malformedFlooder) sendFrame(l *Liar, to protocol.MemberID) {
	data := codec.Encode(source.drawMessage(l))
	switch l.random.IntN(4) {
	case 0:
		data = data[:l.random.IntN(len(data))]
	case 1:
		data = append(data, make([]byte, 1<<l.random.IntN(12))...)
	case 2:
		data[0] = byte(l.random.Uint32())
	default:
		data[l.random.IntN(len(data))] ^= 1 << l.random.IntN(8)
	}
	l.output.Frames = append(l.output.Frames, Frame{To: to, Data: data, Delivery: wire.Delivery(l.random.IntN(2))})
}
