package node

import (
	"errors"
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

// peerLinks sends to the other members and knows which are linked. It is safe for concurrent use.
type peerLinks struct {
	// network and admission are set before any service runs.
	network   transport.Network
	admission *admission.Controller
	// opening holds back the answers of link readers, which start before network is set.
	opening sync.WaitGroup
	// isCollecting is set while the engine collects votes, for which it needs a link to every member.
	isCollecting atomic.Bool

	mutex  sync.Mutex
	linked map[protocol.MemberID]struct{}
	paths  map[protocol.MemberID]wire.Path
}

func newPeerLinks() *peerLinks {
	return &peerLinks{linked: make(map[protocol.MemberID]struct{}), paths: make(map[protocol.MemberID]wire.Path)}
}

func (links *peerLinks) setPath(id protocol.MemberID, path wire.Path) {
	links.mutex.Lock()
	defer links.mutex.Unlock()
	links.paths[id] = path
}

// getPath returns the latest path to id, or the zero value if it has never been linked.
func (links *peerLinks) getPath(id protocol.MemberID) wire.Path {
	links.mutex.Lock()
	defer links.mutex.Unlock()
	return links.paths[id]
}

// GetRoundTrip implements replica.Peers.
func (links *peerLinks) GetRoundTrip(id protocol.MemberID) time.Duration {
	return links.getPath(id).RoundTrip
}

func (links *peerLinks) setLinked(id protocol.MemberID, isLinked bool) {
	links.mutex.Lock()
	defer links.mutex.Unlock()
	if isLinked {
		links.linked[id] = struct{}{}
	} else {
		delete(links.linked, id)
	}
}

func (links *peerLinks) isLinked(id protocol.MemberID) bool {
	links.mutex.Lock()
	defer links.mutex.Unlock()
	_, isLinked := links.linked[id]
	return isLinked
}

func (links *peerLinks) countPeers() int {
	links.mutex.Lock()
	defer links.mutex.Unlock()
	return len(links.linked)
}

// SamplePeers returns up to count linked members, chosen at random.
func (links *peerLinks) SamplePeers(count int) []protocol.MemberID {
	links.mutex.Lock()
	ids := slices.Collect(maps.Keys(links.linked))
	links.mutex.Unlock()
	rand.Shuffle(len(ids), func(a, b int) { ids[a], ids[b] = ids[b], ids[a] })
	return ids[:min(count, len(ids))]
}

func (n *node) openNetwork() (err error) {
	n.links.admission = n.admission
	if n.signerClient != nil {
		n.links.network = &n.signerClient.network
		n.closers = append(n.closers, n.links.network.Close)
		// A standby finds a wrong address now, and not when it has to take over.
		listener, err := listenTCP("peer_listen_address", n.config.PeerListenAddress)
		if err != nil {
			return err
		}
		return listener.Close()
	}
	n.links.opening.Add(1)
	defer n.links.opening.Done()
	if n.links.network, err = n.openMesh(); err == nil {
		n.closers = append(n.closers, n.links.network.Close)
	}
	return err
}

func (n *node) newRouter() *router {
	return &router{logger: n.logger, links: n.links, engine: n.engine, services: &n.services}
}

// openMesh needs the membership service's mutex once that runs.
func (n *node) openMesh() (transport.Network, error) {
	redialRate, err := hosttuning.ReadRedialRate()
	if err != nil {
		return nil, err
	}
	listener, err := listenTCP("peer_listen_address", n.config.PeerListenAddress)
	if err != nil {
		return nil, err
	}
	mesh, err := n.environment.OpenNetwork(transport.Config{
		Self:        transport.PeerID(n.identity.id),
		Identity:    n.services.membership.linkKeys.GetLinkSigner(),
		NetworkID:   n.getVerifier().NetworkID,
		Listener:    listener,
		Peers:       n.services.membership.listPeers(),
		AnswerQuery: n.services.answerQuery,
		Handler:     n.newRouter(),
		Logger:      n.logger,
		Period:      getPeriod(n.trust),
		Admission:   n.admission,
		ReadClock:   n.clock.readMonotonic,

		MonitorTicks:      n.services.monitorTicker.GetTicks(),
		RedialsPerSecond:  redialRate,
		GetDialDelay:      n.computeBackgroundDelay,
		NeedsAllLinks:     n.links.isCollecting.Load,
		MaxAnonymousCount: n.descriptors.AnonymousCount,

		HandleFailedHandshake: n.services.membership.handleFailedHandshake,
		HandleUpload:          n.services.evidence.handleUpload,
		AdmitFrame:            n.admitFrame,
	})
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return mesh, nil
}

// computeBackgroundDelay keeps the handshakes and proof writes on a shared host between its rounds. While 68 of 300 members restarted
// every 5 s, the share served under honest coordinators rose from 94% to over 99% (journal/one-host-faults.md).
func (n *node) computeBackgroundDelay() time.Duration {
	committedAt := time.Duration(n.engine.committedAt.Load())
	if committedAt == 0 {
		return 0
	}
	now := n.clock.readInstant()
	return computeRoundDelay(n.trust, now, now.Monotonic-committedAt)
}

// SendMessage may be called from any task. Once the network is open, it never blocks.
func (links *peerLinks) SendMessage(message *wire.Message, recipients ...protocol.MemberID) {
	links.opening.Wait()
	links.admission.RecordSend(message.Body, recipients)
	frame := encodeMessage(message, wire.DeliveryStream)
	if _, isHistory := message.Body.(*wire.HistoryResponse); isHistory && links.getPath(recipients[0]).Version >= wire.Version2 {
		links.admission.ExemptHistoryResponse(recipients[0], len(frame.Payload))
	}
	links.sendFrame(frame, recipients...)
}

func encodeMessage(message *wire.Message, delivery wire.Delivery) transport.Frame {
	lane := transport.LaneVoting
	if message.IsBulk() {
		lane = transport.LaneSync
	}
	return transport.Frame{Lane: lane, Payload: codec.Encode(message), Delivery: delivery, MinVersion: message.GetMinVersion()}
}

func (links *peerLinks) sendFrame(frame transport.Frame, recipients ...protocol.MemberID) {
	peers := make([]transport.PeerID, len(recipients))
	for index, id := range recipients {
		peers[index] = transport.PeerID(id)
	}
	links.network.Send(peers, frame)
}

// maxInlineDatagramCount exceeds the recipients of a vote.
const maxInlineDatagramCount = 40

// performSends leaves a large fan-out of datagrams, which have no order, to another goroutine. A collector's
// own vote and its own clients would otherwise wait for it (journal/wide-area-round.md).
func (links *peerLinks) performSends(sends []consensus.Send) {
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
func (links *peerLinks) transmitSends(sends []consensus.Send, workerCount int) {
	frames := make([]transport.Frame, len(sends))
	for index, send := range sends {
		links.admission.RecordSend(send.Message.Body, send.To)
		frames[index] = encodeMessage(send.Message, send.Delivery)
	}
	if workerCount == 1 {
		for index, send := range sends {
			links.sendFrame(frames[index], send.To...)
		}
		return
	}
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			isForOtherWorker := func(id protocol.MemberID) bool { return int(id)%workerCount != worker }
			for index, send := range sends {
				if recipients := slices.DeleteFunc(slices.Clone(send.To), isForOtherWorker); len(recipients) > 0 {
					links.sendFrame(frames[index], recipients...)
				}
			}
		})
	}
	workers.Wait()
}
