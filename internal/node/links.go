package node

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

// linkTable holds the members that are linked, for services outside the voting loop.
type linkTable struct {
	mutex  sync.Mutex
	linked map[protocol.MemberID]struct{}
}

func newLinkTable() *linkTable { return &linkTable{linked: make(map[protocol.MemberID]struct{})} }

func (table *linkTable) setLinked(id protocol.MemberID, isLinked bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if isLinked {
		table.linked[id] = struct{}{}
	} else {
		delete(table.linked, id)
	}
}

func (table *linkTable) countPeers() int {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return len(table.linked)
}

// samplePeers returns up to count linked members, chosen at random.
func (table *linkTable) samplePeers(count int) []protocol.MemberID {
	table.mutex.Lock()
	ids := slices.Collect(maps.Keys(table.linked))
	table.mutex.Unlock()
	rand.Shuffle(len(ids), func(a, b int) { ids[a], ids[b] = ids[b], ids[a] })
	return ids[:min(count, len(ids))]
}

func (n *node) openNetwork() error {
	listener, err := listenTCP("peer_listen_address", n.config.PeerListenAddress)
	if err != nil {
		return err
	}
	n.network, err = n.environment.OpenNetwork(transport.Config{
		Self:        transport.PeerID(n.identity.id),
		Identity:    n.membership.linkKeys.GetLinkSigner(),
		NetworkID:   n.getVerifier().NetworkID,
		Listener:    listener,
		Peers:       n.membership.listPeers(),
		AnswerQuery: n.membership.answerQuery,
		Handler:     n,
		Logger:      n.logger,
		Period:      n.getPeriod(),
	})
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	n.closers = append(n.closers, n.network.Close)
	return nil
}

// HandleFrame implements [transport.Handler].
func (n *node) HandleFrame(peer transport.PeerID, lane transport.Lane, frame []byte) {
	from := protocol.MemberID(peer)
	if lane == transport.LaneEvidence {
		for _, hook := range n.hooks.onEvidenceFrame {
			hook(from, frame)
		}
		return
	}
	message, err := wire.Decode(frame)
	if err != nil {
		n.logger.Debug("dropped a malformed message", "from", from, "error", err)
		return
	}
	for _, hook := range n.hooks.onMessage {
		if hook(from, message) {
			return
		}
	}
	n.inbox.pushMessage(from, message, len(frame))
}

// HandleLinkState implements [transport.Handler].
func (n *node) HandleLinkState(peer transport.PeerID, processCount int) {
	id := protocol.MemberID(peer)
	n.links.setLinked(id, processCount > 0)
	for _, hook := range n.hooks.onLinkState {
		hook(id, processCount > 0)
	}
	n.submit(func(now consensus.Instant) { n.engine.HandleLinkState(now, id, processCount) })
}

// sendMessage may be called from any task. It never blocks.
func (n *node) sendMessage(message *wire.Message, receivers ...protocol.MemberID) {
	lane := transport.LaneVoting
	if message.IsBulk() {
		lane = transport.LaneSync
	}
	n.sendFrame(lane, codec.Encode(message), receivers...)
}

func (n *node) sendFrame(lane transport.Lane, frame []byte, receivers ...protocol.MemberID) {
	peers := make([]transport.PeerID, len(receivers))
	for index, id := range receivers {
		peers[index] = transport.PeerID(id)
	}
	n.network.Send(peers, lane, frame)
}
