package transport

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/fairshare"
	"laketon.example/laketon/internal/wire"
)

// warningInterval is the shortest interval between two warnings, whose causes strangers can trigger.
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
	dialPermits *semaphore.Weighted
	// dialerCount is the number of peers that are being dialed.
	dialerCount atomic.Int64
	reassembler *reassembler
	warnings    rate.Sometimes
	queries     *fairshare.RateLimiter

	// mutex guards changes to peers, to their links and to lastSequence. Send does not take it.
	mutex        sync.Mutex
	peers        atomic.Pointer[map[PeerID]*peerState]
	lastSequence uint64

	sent, received, dropped                                              frameCounter
	dialsStarted, handshakesCompleted, handshakesRefused, readsThrottled atomic.Uint64
}

var _ Network = (*Mesh)(nil)

type frameCounter struct{ frameCount, byteCount atomic.Uint64 }

func (c *frameCounter) countFrame(payloadSize int) {
	c.frameCount.Add(1)
	c.byteCount.Add(uint64(payloadSize))
}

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
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	m := &Mesh{
		config:      config,
		instanceID:  rand.Uint64(),
		dialPermits: semaphore.NewWeighted(maxConcurrentDials),
		reassembler: newReassembler(maxReassemblySize),
		queries:     fairshare.NewRateLimiter(queriesPerSecond, queriesPerSecond),
		warnings:    rate.Sometimes{Interval: warningInterval},
	}
	m.lifetime, m.cancel = context.WithCancel(context.Background())
	m.identity.Store(local)
	m.peers.Store(&map[PeerID]*peerState{})
	m.SetPeers(config.Peers)
	m.goroutines.Go(m.runAcceptor)
	return m, nil
}

// Send implements Network.
func (m *Mesh) Send(to []PeerID, sent Frame) {
	if sent.Delivery == wire.DeliveryRetransmission || sent.MinVersion > wire.Version1 {
		return
	}
	lane, payload := sent.Lane, sent.Payload
	isValid := lane < LaneCount && len(payload) <= maxFrameSizes[lane]
	if !isValid {
		m.logWarning("dropped frame with invalid lane or size", "lane", lane, "size", len(payload))
	}
	peers := *m.peers.Load()
	frame := queuedFrame{payloadSize: len(payload)}
	for _, id := range to {
		var links []*link
		if peer := peers[id]; peer != nil && isValid {
			links = peer.links.load()
		}
		if len(links) == 0 {
			m.dropped.countFrame(len(payload))
		} else if frame.chunks == nil {
			frame.chunks = encodeFrame(lane, payload)
		}
		for _, l := range links {
			l.sendFrame(lane, frame)
		}
	}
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
			states[entry.ID] = &peerState{id: entry.ID, budgets: newBudgets(m.config.Period, len(peers))}
		}
	}
	m.peers.Store(&states)
	for id, peer := range states {
		if slices.Equal(peer.entries.load(), entries[id]) {
			continue
		}
		peer.entries.store(entries[id])
		for _, l := range peer.getAllLinksLocked() {
			if !peer.hasKey(l.identityKey) {
				l.closeConnection()
			}
		}
		m.restartDialerLocked(peer, 0)
	}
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
	}
	for _, peer := range *m.peers.Load() {
		if len(peer.links.load()) > 0 {
			statistics.LinkedPeerCount++
		}
	}
	return statistics
}

// Close implements Network. Further calls return nil.
func (m *Mesh) Close() error {
	var err error
	m.mutex.Lock()
	if m.lifetime.Err() == nil {
		m.cancel()
		err = m.config.Listener.Close()
		for _, peer := range *m.peers.Load() {
			for _, l := range peer.getAllLinksLocked() {
				l.closeConnection()
			}
		}
	}
	m.mutex.Unlock()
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
