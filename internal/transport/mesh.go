package transport

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/pause"
	"laketon.example/laketon/internal/wire"
)

// warningInterval is the shortest interval between two warnings, whose causes non-members can trigger.
const warningInterval = 10 * time.Second

// Mesh is the Network that keeps one TLS connection to each process of each peer.
type Mesh struct {
	config      Config
	instanceID  uint64
	lifetime    context.Context // Canceled by Close.
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	identity    atomic.Pointer[identity]
	anonymous   connectionSet
	dialPacer   *dialPacer
	datagrams   datagramPort
	monitor     linkMonitor
	reassembler *reassembler
	warnings    rate.Sometimes
	queries     *queryServer

	// mutex guards changes to peers, to their links and to lastSequence. Send does not take it.
	mutex        sync.Mutex
	peers        atomic.Pointer[map[PeerID]*peerState]
	lastSequence uint64

	sent, received, dropped                                              frameCounter
	dialsStarted, handshakesCompleted, handshakesRefused, readsThrottled atomic.Uint64
}

var _ Network = (*Mesh)(nil)

type frameCounter struct{ frameCount, byteCount atomic.Uint64 }

func (c *frameCounter) countFrames(frameCount, payloadSize int) {
	c.frameCount.Add(uint64(frameCount))
	c.byteCount.Add(uint64(frameCount * payloadSize))
}

func (c *frameCounter) countFrame(payloadSize int) { c.countFrames(1, payloadSize) }

func (c *frameCounter) countQueuedFrame(frame queuedFrame) {
	if !frame.isControl {
		c.countFrame(frame.payloadSize)
	}
}

// NewMesh starts accepting and dialing peers. config.Handler may be called before NewMesh returns.
func NewMesh(config Config) (*Mesh, error) {
	if config.Listener == nil || config.Handler == nil {
		return nil, errors.New("create mesh: Listener and Handler must not be nil")
	}
	if config.Period <= 0 {
		return nil, fmt.Errorf("create mesh: Period=%s, expected a positive duration", config.Period)
	}
	local, err := newIdentity(config.Identity, config.NetworkID)
	if err != nil {
		return nil, fmt.Errorf("create mesh: %w", err)
	}
	if config.Dial == nil {
		config.Dial = dialTCP
	}
	if config.Resolver == nil {
		config.Resolver = net.DefaultResolver
	}
	if config.HandleFailedHandshake == nil {
		config.HandleFailedHandshake = func() {}
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.Admission == nil {
		config.Admission = admission.NewController(config.Period, len(config.Peers))
	}
	if config.ReadClock == nil {
		startTime := time.Now()
		config.ReadClock = func() time.Duration { return time.Since(startTime) }
	}
	m := &Mesh{
		config:      config,
		instanceID:  rand.Uint64(),
		dialPacer:   newDialPacer(&config),
		reassembler: newReassembler(maxReassemblySize),
		queries:     newQueryServer(config.NetworkID, config.AnswerQuery, config.HandleUpload),
		warnings:    rate.Sometimes{Interval: warningInterval},
	}
	m.lifetime, m.cancel = context.WithCancel(context.Background())
	m.identity.Store(local)
	m.peers.Store(&map[PeerID]*peerState{})
	m.monitor.pauses.Store(new(pause.NewDetector(config.ReadClock(), minPauseDuration)))
	m.datagrams.mesh = m
	if err := m.datagrams.openSockets(); err != nil {
		config.Logger.Error("datagrams are unavailable, so all messages use TLS", "error", err)
	}
	m.SetPeers(config.Peers)
	m.goroutines.Go(m.runMonitor)
	m.goroutines.Go(m.runAcceptor)
	return m, nil
}

// Send implements Network.
func (m *Mesh) Send(to []PeerID, frame Frame) {
	payloadSize := len(frame.Payload)
	isValid := frame.Lane < LaneCount && payloadSize <= maxFrameSizes[frame.Lane]
	if !isValid {
		m.logWarning("dropped frame with invalid lane or size", "lane", frame.Lane, "size", payloadSize)
	}
	prefersDatagram := frame.Delivery != wire.DeliveryStream && frame.Lane == LaneVoting && payloadSize <= wire.MaxDatagramSize
	peers := *m.peers.Load()
	queued := queuedFrame{payloadSize: payloadSize}
	sender, datagramCount := datagramSender{sockets: &m.datagrams.sockets}, 0
	for _, id := range to {
		var links []*link
		if peer := peers[id]; peer != nil && isValid {
			links = peer.links.load()
		}
		if len(links) == 0 && frame.Delivery != wire.DeliveryRetransmission {
			m.dropped.countFrame(payloadSize)
		}
		for _, l := range links {
			switch destination := l.path.destination.Load(); {
			case prefersDatagram && destination != nil:
				sender.addDatagram(l.session, *destination, kindFrame, frame.Payload)
				datagramCount++
				l.activity.hasSentDatagram.Store(true)
				m.monitor.watchLink(l)
			case frame.Delivery != wire.DeliveryRetransmission:
				if queued.chunks == nil {
					queued.chunks = encodeFrame(frame.Lane, frame.Payload)
				}
				sender.flushDatagrams()
				l.sendFrame(frame.Lane, queued)
			}
		}
	}
	sender.flushDatagrams()
	m.datagrams.sentCount.Add(uint64(datagramCount))
	m.sent.countFrames(datagramCount, payloadSize)
}

// SetPeers implements Network.
func (m *Mesh) SetPeers(peers []Peer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	states := maps.Clone(*m.peers.Load())
	entries := map[PeerID][]Peer{}
	for _, entry := range peers {
		if entry.ID == m.config.Self {
			continue
		}
		entries[entry.ID] = append(entries[entry.ID], entry)
		if states[entry.ID] == nil {
			states[entry.ID] = &peerState{id: entry.ID, token: generateToken(states)}
		}
	}
	m.peers.Store(&states)
	for id, peer := range states {
		if slices.Equal(peer.entries.load(), entries[id]) {
			continue
		}
		peer.entries.store(entries[id])
		peer.verifiedPreamble.Store(nil)
		for _, l := range peer.getAllLinksLocked() {
			if !peer.hasKey(l.identityKey) {
				l.closeConnection()
			}
		}
		m.restartDialerLocked(peer, 0)
	}
	m.datagrams.updateTokens()
}

// SetIdentity implements Network. It logs an error and keeps the previous key if signer is not an Ed25519 key.
func (m *Mesh) SetIdentity(signer crypto.Signer) {
	local, err := newIdentity(signer, m.config.NetworkID)
	if err != nil {
		m.config.Logger.Error("set peer link identity", "error", err)
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.identity.Store(local)
	for _, peer := range *m.peers.Load() {
		m.restartDialerLocked(peer, 0)
	}
}

// GetStatistics implements Network.
func (m *Mesh) GetStatistics() Statistics {
	statistics := Statistics{
		FramesSent:          m.sent.frameCount.Load(),
		BytesSent:           m.sent.byteCount.Load(),
		FramesReceived:      m.received.frameCount.Load(),
		BytesReceived:       m.received.byteCount.Load(),
		FramesDropped:       m.dropped.frameCount.Load(),
		BytesDropped:        m.dropped.byteCount.Load(),
		DialsStarted:        m.dialsStarted.Load(),
		HandshakesCompleted: m.handshakesCompleted.Load(),
		HandshakesRefused:   m.handshakesRefused.Load(),
		ReadsThrottled:      m.readsThrottled.Load(),
		DatagramsSent:       m.datagrams.sentCount.Load(),
		DatagramsReceived:   m.datagrams.receivedCount.Load(),
		DatagramsRejected:   m.datagrams.rejectedCount.Load(),
	}
	for _, peer := range *m.peers.Load() {
		links := peer.links.load()
		if len(links) == 0 {
			continue
		}
		statistics.LinkedPeerCount++
		if path, isBlocked := describePath(links); path.HasDatagrams {
			statistics.DatagramPeerCount++
		} else if isBlocked {
			statistics.DatagramBlockedPeerCount++
		}
	}
	return statistics
}

// Close implements Network. Further calls return nil.
func (m *Mesh) Close() (err error) {
	m.mutex.Lock()
	wasOpen := m.lifetime.Err() == nil
	m.cancel()
	for _, peer := range *m.peers.Load() {
		for _, l := range peer.getAllLinksLocked() {
			l.closeConnection()
		}
	}
	m.mutex.Unlock()
	if wasOpen {
		// A successor that finds the TCP port free must find the UDP port free too.
		err = errors.Join(m.datagrams.sockets.closeSockets(), m.config.Listener.Close())
	}
	m.goroutines.Wait()
	return err
}

// logWarning logs at warning level once per warningInterval, and at debug level otherwise.
func (m *Mesh) logWarning(message string, attributes ...any) {
	if m.lifetime.Err() != nil {
		return
	}
	level := slog.LevelDebug
	m.warnings.Do(func() { level = slog.LevelWarn })
	m.config.Logger.Log(m.lifetime, level, message, attributes...)
}
