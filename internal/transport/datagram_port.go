package transport

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/channels"
)

const (
	// datagramBatchSize is the number of packets in one system call.
	datagramBatchSize = 32
	// A socket holds about 500 small packets under Linux's default net.core.rmem_max, so each serves few enough peers
	// for all of them to send several at once.
	peersPerSocket   = 128
	maxSocketCount   = 16
	socketBufferSize = 1 << 20
	// coalescingPause gathers the packets of frequent senders into batches, because a wake-up costs as much as five packets.
	coalescingPause = 2 * time.Millisecond
)

// receivedPacket is valid only during the call that it is passed to.
type receivedPacket struct {
	data   []byte
	source netip.AddrPort
	// arrivalTime is the kernel's, where the platform has it, and so excludes the wait for a processor.
	arrivalTime time.Time
}

// datagramPort is the UDP side of a mesh. Each peer is issued a secret token, and only packets with an admitted token
// reach a socket that is read. So a non-member cannot fill one, and a member that floods loses its token for a while.
type datagramPort struct {
	mesh *Mesh
	// sockets is empty if the port could not be opened.
	sockets socketGroup

	// mutex orders the changes to admitted and to the kernel's copy of its keys.
	mutex    sync.Mutex
	admitted atomic.Pointer[map[uint32]*peerState]

	sentCount, receivedCount, rejectedCount atomic.Uint64
}

// openSockets binds the UDP port that has the listener's number, and starts its readers.
func (p *datagramPort) openSockets() error {
	p.admitted.Store(&map[uint32]*peerState{})
	config := &p.mesh.config
	readerCount := min(1+len(config.Peers)/peersPerSocket, maxSocketCount)
	sockets, err := openSocketGroup(readerCount, func(prepare func(syscall.RawConn) error) (*net.UDPConn, error) {
		listenConfig := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
			if config.ControlDatagramSocket != nil {
				if err := config.ControlDatagramSocket(raw); err != nil {
					return err
				}
			}
			return prepare(raw)
		}}
		connection, err := listenConfig.ListenPacket(p.mesh.lifetime, "udp", config.Listener.Addr().String())
		if err != nil {
			return nil, err
		}
		udp := connection.(*net.UDPConn)
		// Linux lowers the sizes to its limits. Other systems refuse them, and keep their defaults.
		_ = errors.Join(udp.SetReadBuffer(socketBufferSize), udp.SetWriteBuffer(socketBufferSize))
		return udp, nil
	})
	if err != nil {
		return fmt.Errorf("open UDP port: %w", err)
	}
	p.sockets = sockets
	p.sockets.startReaders(&p.mesh.goroutines, p.receivePacket)
	return nil
}

// generateToken returns a token that none of peers has. It has 31 bits, which the kernel compares in one instruction.
func generateToken(peers map[PeerID]*peerState) uint32 {
	var random [4]byte
	_, _ = rand.Read(random[:]) // It never fails.
	token := binary.BigEndian.Uint32(random[:]) >> 1
	for _, peer := range peers {
		if peer.token == token {
			return generateToken(peers)
		}
	}
	return token
}

// updateTokens admits the tokens of the listed peers that are not flooding.
func (p *datagramPort) updateTokens() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	admitted := map[uint32]*peerState{}
	for _, peer := range *p.mesh.peers.Load() {
		if len(peer.entries.load()) > 0 && !peer.isFlooding.Load() {
			admitted[peer.token] = peer
		}
	}
	if previous := p.admitted.Swap(&admitted); maps.Equal(*previous, admitted) {
		return
	}
	if err := p.sockets.steerTokens(slices.Sorted(maps.Keys(admitted))); err != nil {
		p.mesh.logWarning("the kernel does not filter datagrams, so a flood can displace votes", "error", err)
	}
}

// suspendToken discards the datagrams of a flooding peer in the kernel, in case it goes on without a link.
func (p *datagramPort) suspendToken(peer *peerState) {
	if peer.isFlooding.Swap(true) {
		return
	}
	p.updateTokens()
	p.mesh.readsThrottled.Add(1)
	p.mesh.logWarning("discarding the datagrams of a flooding peer", "peer", peer.id, "duration", admission.FloodPenalty)
	p.mesh.goroutines.Go(func() {
		if channels.WaitForDelay(p.mesh.lifetime, admission.FloodPenalty) {
			peer.isFlooding.Store(false)
			p.updateTokens()
		}
	})
}

// receivePacket returns the time for which the socket is to be left unread once it is empty.
func (p *datagramPort) receivePacket(packet receivedPacket) (pause time.Duration) {
	var peer *peerState
	if len(packet.data) >= counterOffset {
		peer = (*p.admitted.Load())[binary.BigEndian.Uint32(packet.data[tokenOffset:])]
	}
	if peer == nil {
		p.rejectedCount.Add(1)
		return 0
	}
	now := p.mesh.config.ReadClock()
	// A packet is charged as of its arrival, so that the backlog after a pause of this process is no flood.
	arrivedAt := now - max(0, time.Since(packet.arrivalTime))
	l, kind, body := peer.openPacket(packet.data)
	verdict := admission.DatagramFlood
	if l != nil {
		verdict = p.mesh.config.Admission.ChargeDatagram(arrivedAt, peer.getMemberID())
	} else if p.mesh.config.Admission.AdmitInvalidDatagram(arrivedAt, peer.getMemberID()) {
		verdict = admission.DatagramExcess
	}
	if p.mesh.enforceExpulsion(now, peer) || verdict >= admission.DatagramExcess || !p.deliverDatagram(l, kind, body, packet) {
		p.rejectedCount.Add(1)
	}
	switch verdict {
	case admission.DatagramFrequent, admission.DatagramExcess:
		return coalescingPause
	case admission.DatagramFlood:
		p.suspendToken(peer)
	}
	return 0
}

// openPacket returns the link for which packet is authentic and new, or nil.
func (p *peerState) openPacket(packet []byte) (*link, datagramKind, []byte) {
	for _, l := range p.links.load() {
		if kind, body, isValid := l.session.openDatagram(packet); isValid {
			return l, kind, body
		}
	}
	return nil, 0, nil
}

// deliverDatagram reports whether body was well formed.
func (p *datagramPort) deliverDatagram(l *link, kind datagramKind, body []byte, packet receivedPacket) bool {
	if kind != kindFrame {
		return l.receiveProbe(kind, body, packet)
	}
	p.receivedCount.Add(1)
	p.mesh.received.countFrame(len(body))
	l.deliverFrame(LaneVoting, body)
	return true
}

// datagramBatch gathers packets for one system call. Batches are pooled, so that sending allocates nothing.
type datagramBatch struct {
	buffers      [datagramBatchSize][maxPacketSize]byte
	packets      [datagramBatchSize][]byte
	destinations [datagramBatchSize]netip.AddrPort
	packetCount  int
	writer       batchWriter
}

var datagramBatches = sync.Pool{New: func() any { return new(datagramBatch) }}

// datagramSender sends datagrams in order. Its user must call flushDatagrams after the last.
type datagramSender struct {
	sockets *socketGroup
	batch   *datagramBatch
}

func (s *datagramSender) addDatagram(session *datagramSession, destination netip.AddrPort, kind datagramKind, body []byte) {
	if s.batch == nil {
		s.batch = datagramBatches.Get().(*datagramBatch)
	}
	batch, index := s.batch, s.batch.packetCount
	batch.packets[index], batch.destinations[index] = session.sealDatagram(batch.buffers[index][:], kind, body), destination
	if batch.packetCount++; batch.packetCount == datagramBatchSize {
		s.flushDatagrams()
	}
}

func (s *datagramSender) flushDatagrams() {
	if s.batch != nil {
		s.sockets.writeBatch(s.batch)
		s.batch.packetCount = 0
		datagramBatches.Put(s.batch)
		s.batch = nil
	}
}
