package transport

import (
	"crypto"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// DatagramNetwork is the Network that sends each frame of at most MaxDatagramFrameSize bytes as encrypted UDP
// datagrams, from the port of Config.Listener. Larger frames and queries use a lazy Mesh. A peer is up while it has a
// responsive datagram session. Frames arrive at most once and in any order, and none is retransmitted.
type DatagramNetwork struct {
	// mesh also supplies the configuration, the lifetime, the budgets and the frame counters.
	mesh   *Mesh
	socket *packetSocket
	// wake makes the maintenance goroutine deliver reports and reread the deadlines.
	wake chan struct{}
	// reportMutex serializes the calls of Handler.HandleLinkState. It is taken before mutex.
	reportMutex sync.Mutex

	// mutex guards the fields below, and every datagramPeer, process and session. Packets are sent outside it.
	mutex    sync.Mutex
	static   *staticKey
	peers    map[PeerID]*datagramPeer
	sessions map[uint32]*session // By localIndex.
	// deadlines holds the peers that await a handshake or an acknowledgement. It is empty while all are up.
	deadlines map[*datagramPeer]time.Time
	reports   []linkReport
	loss      lossDetector
	nonce     [12]byte

	datagramsSent, datagramsReceived, sessionsEstablished atomic.Uint64
}

var _ Network = (*DatagramNetwork)(nil)

type linkReport struct {
	peer         PeerID
	processCount int
}

// frameForwarder hides the link states of the mesh from a Handler.
type frameForwarder struct{ Handler }

func (frameForwarder) HandleLinkState(PeerID, int) {}

// NewDatagramNetwork starts a handshake with every peer. config.Identity must be an ed25519.PrivateKey, and
// config.Handler may be called before NewDatagramNetwork returns.
func NewDatagramNetwork(config Config) (*DatagramNetwork, error) {
	static, err := newStaticKey(config.Identity)
	if err != nil {
		return nil, fmt.Errorf("create datagram network: %w", err)
	}
	if config.Listener == nil || config.Handler == nil {
		return nil, errors.New("create datagram network: Listener and Handler must not be nil")
	}
	socket, err := listenForPackets(config.Listener.Addr().String())
	if err != nil {
		return nil, fmt.Errorf("create datagram network: %w; expected the peer port to be free for both TCP and UDP", err)
	}
	config.IsLazy, config.Handler = true, frameForwarder{config.Handler}
	mesh, err := NewMesh(config)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	if socket.receiveBufferSize < packetBufferSize {
		mesh.config.Logger.Warn("a burst of votes may overflow the UDP receive buffer; raise net.core.rmem_max",
			"size", socket.receiveBufferSize, "expected", packetBufferSize)
	}
	d := &DatagramNetwork{
		mesh: mesh, socket: socket, static: static, wake: make(chan struct{}, 1),
		peers: map[PeerID]*datagramPeer{}, sessions: map[uint32]*session{}, deadlines: map[*datagramPeer]time.Time{},
	}
	d.SetPeers(config.Peers)
	mesh.goroutines.Go(func() { socket.receivePackets(d.handlePacket, d.handleRefusal) })
	mesh.goroutines.Go(d.runMaintenance)
	return d, nil
}

// Send implements Network.
func (d *DatagramNetwork) Send(to []PeerID, lane Lane, payload []byte) {
	isSmall := lane < LaneCount && len(payload) <= MaxDatagramFrameSize
	var linkReceivers []PeerID
	for receivers := range slices.Chunk(to, maxSendBatchSize) {
		d.updateState(func(now time.Time, output *packetBatch) {
			for _, id := range receivers {
				switch peer := d.peers[id]; {
				case peer == nil || len(peer.processes) == 0:
					d.mesh.dropped.countFrame(len(payload))
				// A datagram has no queue, so the link takes the bulk frames that exceed the budget.
				case isSmall && (lane == LaneVoting || peer.budgets.sentBulkBytes.AllowN(now, countFragments(payload)*minBulkChunkCost)):
					d.sendFrameLocked(now, output, peer, lane, payload)
				default:
					linkReceivers = append(linkReceivers, id)
				}
			}
		})
	}
	if len(linkReceivers) > 0 {
		d.mesh.Send(linkReceivers, lane, payload)
	}
}

// sendFrameLocked also sends to a silent process, so that the first frame after a partition arrives.
func (d *DatagramNetwork) sendFrameLocked(now time.Time, output *packetBatch, peer *datagramPeer, lane Lane, payload []byte) {
	for _, receiver := range peer.processes {
		// The services of the bulk lanes resend after a down report, so those frames always test the path.
		if receiver.unansweredCount++; receiver.unansweredCount >= maxUnansweredCount || lane != LaneVoting {
			d.awaitAcknowledgementLocked(now, peer, receiver)
		}
		d.sealFrameLocked(now, output, receiver, lane, payload)
		d.mesh.sent.countFrame(len(payload))
	}
}

// updateState calls update under the mutex, and then sends the packets that it appended to output.
func (d *DatagramNetwork) updateState(update func(now time.Time, output *packetBatch)) {
	output, _ := batchPool.Get().(*packetBatch)
	now := time.Now()
	d.mutex.Lock()
	update(now, output)
	d.mutex.Unlock()
	if len(output.packets) > 0 {
		d.datagramsSent.Add(uint64(d.socket.sendPackets(output)))
		output.data, output.packets = output.data[:0], output.packets[:0]
	}
	batchPool.Put(output)
}

// handlePacket runs on the reader goroutine, which reuses packet.
func (d *DatagramNetwork) handlePacket(source netip.AddrPort, packet []byte) {
	d.datagramsReceived.Add(1)
	header, isValid := decodeHeader(packet)
	if !isValid {
		return
	}
	var sender *datagramPeer
	var payload []byte
	var hasReports bool
	d.updateState(func(now time.Time, output *packetBatch) {
		switch header.kind {
		case kindInitiation:
			d.handleInitiationLocked(output, source, header, packet)
		case kindResponse:
			d.handleResponseLocked(now, output, source, header, packet)
		case kindData:
			sender, payload = d.handleDataLocked(now, output, header, packet)
		}
		hasReports = len(d.reports) > 0
	})
	if hasReports {
		d.deliverReports()
	}
	if sender != nil {
		d.mesh.received.countFrame(len(payload))
		d.mesh.config.Handler.HandleFrame(sender.id, Lane(header.flags&laneMask), payload)
	}
}

// handleDataLocked decrypts packet in place. sender is nil unless packet completes a new frame within the budgets.
func (d *DatagramNetwork) handleDataLocked(now time.Time, output *packetBatch, header packetHeader, packet []byte) (sender *datagramPeer, payload []byte) {
	current := d.sessions[header.receiverIndex]
	if current == nil || current.opener == nil {
		return nil, nil
	}
	payload, isAuthentic := d.openPacketLocked(now, current, header, packet)
	if !isAuthentic || current.process == nil && !d.establishSessionLocked(now, output, current) {
		return nil, nil
	}
	peer, source := current.peer, current.process
	if !peer.budgets.receivedFrames.AllowN(now, 1) || !peer.budgets.receivedBytes.AllowN(now, len(packet)) {
		d.mesh.readsThrottled.Add(1)
		return nil, nil
	}
	if header.flags&flagClose != 0 {
		d.handleExitLocked(now, current)
		return nil, nil
	}
	source.requestsCopies = header.flags&flagRequestsCopies != 0
	d.markResponsiveLocked(peer, source)
	if header.flags&flagRequestsAcknowledgement != 0 {
		d.sealPacketLocked(now, output, source, uint8(laneControl), nil)
	}
	if Lane(header.flags&laneMask) == laneControl {
		return nil, nil
	}
	if frame, isComplete := current.addFragment(header, payload); isComplete {
		return peer, frame
	}
	return nil, nil
}

// handleRefusal takes the packet that an ICMP "port unreachable" quotes. A sender that is off the path must guess both indexes.
func (d *DatagramNetwork) handleRefusal(quoted []byte) {
	header, isValid := decodeHeader(quoted)
	d.updateState(func(now time.Time, _ *packetBatch) {
		if refused := d.sessions[header.senderIndex]; isValid && refused != nil && refused.remoteIndex == header.receiverIndex && header.kind != kindResponse {
			d.handleExitLocked(now, refused)
		}
	})
	d.deliverReports()
}

func (d *DatagramNetwork) deliverReports() {
	d.reportMutex.Lock()
	defer d.reportMutex.Unlock()
	d.mutex.Lock()
	reports := d.reports
	d.reports = nil
	d.mutex.Unlock()
	for _, report := range reports {
		if d.mesh.lifetime.Err() == nil {
			d.mesh.restorePresumption(report.peer)
			d.mesh.config.Handler.(frameForwarder).Handler.HandleLinkState(report.peer, report.processCount)
		}
	}
}

// SetPeers implements Network.
func (d *DatagramNetwork) SetPeers(peers []Peer) {
	d.updateState(func(now time.Time, _ *packetBatch) {
		d.mesh.SetPeers(peers)
		for id, state := range *d.mesh.peers.Load() {
			if d.peers[id] == nil {
				d.peers[id] = &datagramPeer{id: id, budgets: &state.budgets}
			}
			if entries := state.entries.load(); !slices.Equal(d.peers[id].entries, entries) {
				d.replaceEntriesLocked(now, d.peers[id], entries)
			}
		}
	})
}

// SetIdentity implements Network. It logs an error and keeps the previous key unless signer is an ed25519.PrivateKey.
func (d *DatagramNetwork) SetIdentity(signer crypto.Signer) {
	static, err := newStaticKey(signer)
	if err != nil {
		d.mesh.config.Logger.Error("set datagram identity", "error", err)
		return
	}
	d.mesh.SetIdentity(signer)
	d.updateState(func(now time.Time, _ *packetBatch) {
		d.static = static
		for _, peer := range d.peers {
			d.removeSessionsLocked(&peer.initiations, matchAnySession)
			peer.presharedKeys = nil
			d.scheduleAttemptLocked(peer, now.Add(d.drawRenewalDelay(peer)))
		}
	})
}

// GetStatistics implements Network.
func (d *DatagramNetwork) GetStatistics() Statistics {
	statistics := d.mesh.GetStatistics()
	statistics.DatagramsSent, statistics.DatagramsReceived = d.datagramsSent.Load(), d.datagramsReceived.Load()
	statistics.SessionsEstablished, statistics.LinkedPeerCount = d.sessionsEstablished.Load(), 0
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, peer := range d.peers {
		statistics.LinkedPeerCount += min(peer.reportedState.processCount, 1)
	}
	return statistics
}

// Close implements Network. It tells each peer that this process is down.
func (d *DatagramNetwork) Close() error {
	d.updateState(func(now time.Time, output *packetBatch) {
		for _, peer := range d.peers {
			for _, receiver := range peer.processes {
				d.sealPacketLocked(now, output, receiver, uint8(laneControl)|flagClose, nil)
			}
		}
	})
	err := d.socket.Close()
	if errors.Is(err, net.ErrClosed) {
		err = nil
	}
	return errors.Join(err, d.mesh.Close())
}
