package core

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/hosttuning"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// Links sends to the other members and knows which are linked. It is safe for concurrent use.
type Links struct {
	// Network and Admission are set before any service runs.
	Network   transport.Network
	Admission *admission.Controller
	// Opening holds back the answers of link readers, which start before Network is set.
	Opening sync.WaitGroup
	// IsCollecting is set while the engine collects votes, for which it needs a link to every member.
	IsCollecting atomic.Bool

	// linkedCount is the length of linked.
	linkedCount atomic.Int64

	mutex  sync.Mutex
	linked map[protocol.MemberID]struct{}
	paths  map[protocol.MemberID]wire.Path
}

func NewLinks() *Links {
	return &Links{linked: make(map[protocol.MemberID]struct{}), paths: make(map[protocol.MemberID]wire.Path)}
}

func (links *Links) SetPath(id protocol.MemberID, path wire.Path) {
	links.mutex.Lock()
	defer links.mutex.Unlock()
	links.paths[id] = path
}

// GetPath returns the latest path to id, or the zero value if it has never been linked.
func (links *Links) GetPath(id protocol.MemberID) wire.Path {
	links.mutex.Lock()
	defer links.mutex.Unlock()
	return links.paths[id]
}

// GetRoundTrip implements replica.Peers.
func (links *Links) GetRoundTrip(id protocol.MemberID) time.Duration {
	return links.GetPath(id).RoundTrip
}

func (links *Links) SetLinked(id protocol.MemberID, isLinked bool) {
	links.mutex.Lock()
	defer links.mutex.Unlock()
	if isLinked {
		links.linked[id] = struct{}{}
	} else {
		delete(links.linked, id)
	}
	links.linkedCount.Store(int64(len(links.linked)))
}

func (links *Links) IsLinked(id protocol.MemberID) bool {
	links.mutex.Lock()
	defer links.mutex.Unlock()
	_, isLinked := links.linked[id]
	return isLinked
}

// CountPeers takes no lock.
func (links *Links) CountPeers() int { return int(links.linkedCount.Load()) }

// SamplePeers returns up to count linked members, chosen at random.
func (links *Links) SamplePeers(count int) []protocol.MemberID {
	links.mutex.Lock()
	ids := slices.Collect(maps.Keys(links.linked))
	links.mutex.Unlock()
	rand.Shuffle(len(ids), func(a, b int) { ids[a], ids[b] = ids[b], ids[a] })
	return ids[:min(count, len(ids))]
}

// SendMessage may be called from any task. Once the network is open, it never blocks.
func (links *Links) SendMessage(message *wire.Message, recipients ...protocol.MemberID) {
	links.Opening.Wait()
	links.Admission.RecordSend(message.Body, recipients)
	frame := encodeMessage(message, wire.DeliveryStream)
	if _, isHistory := message.Body.(*wire.HistoryResponse); isHistory {
		links.Admission.ExemptHistoryResponse(recipients[0], len(frame.Payload))
	}
	links.SendFrame(frame, recipients...)
}

func encodeMessage(message *wire.Message, delivery wire.Delivery) transport.Frame {
	lane := transport.LaneVoting
	if message.IsBulk() {
		lane = transport.LaneSync
	}
	return transport.Frame{Lane: lane, Payload: codec.Encode(message), Delivery: delivery}
}

func (links *Links) SendFrame(frame transport.Frame, recipients ...protocol.MemberID) {
	peers := make([]transport.PeerID, len(recipients))
	for index, id := range recipients {
		peers[index] = transport.PeerID(id)
	}
	links.Network.Send(peers, frame)
}

// maxInlineDatagramCount exceeds the recipients of a vote.
const maxInlineDatagramCount = 40

// PerformSends leaves a large fan-out of datagrams, which have no order, to another goroutine. A collector's
// own vote and its own clients would otherwise wait for it (journal/decisions/wide-area-round.md).
func (links *Links) PerformSends(sends []consensus.Send) {
	isStream := func(send consensus.Send) bool { return send.Delivery == wire.DeliveryStream }
	if countRecipients(sends) > maxInlineDatagramCount {
		if datagrams := slices.DeleteFunc(slices.Clone(sends), isStream); countRecipients(datagrams) > maxInlineDatagramCount {
			go links.transmitSends(datagrams, 1)
			sends = slices.DeleteFunc(slices.Clone(sends), func(send consensus.Send) bool { return !isStream(send) })
		}
	}
	links.transmitSends(sends, hosttuning.CountSendWorkers(countRecipients(sends)))
}

func countRecipients(sends []consensus.Send) (count int) {
	for _, send := range sends {
		count += len(send.To)
	}
	return count
}

// transmitSends divides a large fan-out among the cores by recipient, which keeps each recipient's messages in order.
// Each core follows the order of Send.To.
func (links *Links) transmitSends(sends []consensus.Send, workerCount int) {
	frames := make([]transport.Frame, len(sends))
	for index, send := range sends {
		links.Admission.RecordSend(send.Message.Body, send.To)
		frames[index] = encodeMessage(send.Message, send.Delivery)
	}
	if workerCount == 1 {
		for index, send := range sends {
			links.SendFrame(frames[index], send.To...)
		}
		return
	}
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			isForOtherWorker := func(id protocol.MemberID) bool { return int(id)%workerCount != worker }
			for index, send := range sends {
				if recipients := slices.DeleteFunc(slices.Clone(send.To), isForOtherWorker); len(recipients) > 0 {
					links.SendFrame(frames[index], recipients...)
				}
			}
		})
	}
	workers.Wait()
}
