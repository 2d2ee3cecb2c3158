package transport

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxProcessCount = 2
	// A link that a newer one replaced is still read for a while, so that frames in flight arrive. The sequencer
	// waits longer than a handshake can take, so the other end never sees the close before it has the newer link.
	retiredLinkTimeout          = time.Second
	sequencerRetiredLinkTimeout = handshakeTimeout
	maxRetiredLinkCount         = 2
	// minStableLinkDuration is the lifetime below which a closed link increases the redial backoff.
	minStableLinkDuration = 2 * time.Second
)

// atomicSlice is an immutable slice that is replaced atomically.
type atomicSlice[T any] struct{ pointer atomic.Pointer[[]T] }

func (s *atomicSlice[T]) load() []T {
	if elements := s.pointer.Load(); elements != nil {
		return *elements
	}
	return nil
}

func (s *atomicSlice[T]) store(elements []T) { s.pointer.Store(&elements) }

func deleteElement[T comparable](elements []T, deleted T) []T {
	return slices.DeleteFunc(elements, func(element T) bool { return element == deleted })
}

// peerState is the state of one member ID. It stays, without entries, after the member is removed, so that the
// Handler calls for an ID are always serialized.
type peerState struct {
	id                PeerID
	budgets           budgets
	inboundHandshakes connectionSet
	// outboundHandshakeCount counts the dialed connections that are not yet links.
	outboundHandshakeCount atomic.Int32
	// isUnreachable is set from an attempt without a response until a refusal or a link.
	isUnreachable atomic.Bool

	// Mesh.mutex guards changes to the fields of this group.
	entries           atomicSlice[Peer]
	links             atomicSlice[*link] // One per process.
	retiredLinks      []*link
	stopDialer        context.CancelFunc
	unstableLinkCount int

	reportMutex   sync.Mutex
	reportedState linkState
}

// linkState is what the Handler is told of a peer. instanceID is that of the process that was linked first.
type linkState struct {
	processCount int
	instanceID   uint64
}

func (p *peerState) hasKey(identityKey [32]byte) bool {
	return slices.ContainsFunc(p.entries.load(), func(entry Peer) bool { return entry.IdentityKey == identityKey })
}

func (p *peerState) getAllLinksLocked() []*link { return slices.Concat(p.links.load(), p.retiredLinks) }

// getLinkState does not count a second process until the first has responded to a probe, because the link of a
// process that lost power looks alive until something is sent on it.
func (p *peerState) getLinkState() linkState {
	links := p.links.load()
	if len(links) == 0 {
		return linkState{}
	}
	if slices.ContainsFunc(links, func(l *link) bool { return l.isUnconfirmed.Load() }) {
		return linkState{1, links[0].InstanceID}
	}
	return linkState{len(links), links[0].InstanceID}
}

// addLink adds an authenticated link to its peer and starts its reader.
func (m *Mesh) addLink(added *link) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peer := added.peer
	if err := m.lifetime.Err(); err != nil {
		return err
	}
	if !peer.hasKey(added.identityKey) {
		return fmt.Errorf("identity key %x was removed from peer=%d during the handshake", added.identityKey, peer.id)
	}
	links := slices.Clone(peer.links.load())
	index := slices.IndexFunc(links, func(l *link) bool { return l.InstanceID == added.InstanceID })
	if index < 0 {
		// The probe of a dead process ends in a reset or in the TCP user timeout, which closes its link.
		for _, existing := range links {
			if len(links) < maxProcessCount {
				existing.isUnconfirmed.Store(true)
			}
			existing.sendFrame(LaneVoting, probeRequest)
		}
		if len(links) == maxProcessCount {
			return fmt.Errorf("peer=%d already has %d linked processes", peer.id, maxProcessCount)
		}
	}
	if m.isSequencerFor(peer) {
		m.lastSequence++
		added.Sequence = m.lastSequence
		if err := added.writeHello(); err != nil {
			return err
		}
		added.mutex.Lock()
		added.resumeWritingLocked()
		added.mutex.Unlock()
	}
	added.startTime = time.Now()
	switch {
	case index < 0:
		links = append(links, added)
	case added.Sequence > links[index].Sequence:
		m.retireLinkLocked(links[index])
		links[index] = added
	default:
		m.retireLinkLocked(added)
	}
	peer.links.store(links)
	peer.isUnreachable.Store(false)
	m.restartDialerLocked(peer, 0)
	m.handshakesCompleted.Add(1)
	// The reader is a new goroutine because the handshake has grown the stack of this one.
	m.goroutines.Go(added.runReader)
	return nil
}

func (m *Mesh) retireLinkLocked(retired *link) {
	peer := retired.peer
	if len(peer.retiredLinks) == maxRetiredLinkCount {
		peer.retiredLinks[0].closeConnection()
		peer.retiredLinks = slices.Delete(peer.retiredLinks, 0, 1)
	}
	peer.retiredLinks = append(peer.retiredLinks, retired)
	timeout := retiredLinkTimeout
	if m.isSequencerFor(peer) {
		timeout = sequencerRetiredLinkTimeout
	}
	time.AfterFunc(timeout, retired.closeConnection)
}

// removeLink removes a closed link, and starts redialing if it was the last one of its peer.
func (m *Mesh) removeLink(removed *link, cause error) {
	peer := removed.peer
	m.config.Logger.Debug("peer link closed", "peer", peer.id, "cause", cause)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peer.retiredLinks = deleteElement(peer.retiredLinks, removed)
	links := peer.links.load()
	if !slices.Contains(links, removed) {
		return
	}
	peer.links.store(deleteElement(slices.Clone(links), removed))
	peer.unstableLinkCount++
	if time.Since(removed.startTime) >= minStableLinkDuration {
		peer.unstableLinkCount = 0
	}
	delay := computeBackoff(peer.unstableLinkCount)
	if !m.isSequencerFor(peer) {
		delay += minRedialBackoff // The sequencer usually connects first, which saves a redundant handshake.
	}
	m.restartDialerLocked(peer, delay)
}

// reportLinkState calls the Handler if the process count of peer has changed, or one process has replaced another.
func (m *Mesh) reportLinkState(peer *peerState) {
	peer.reportMutex.Lock()
	defer peer.reportMutex.Unlock()
	if state := peer.getLinkState(); state != peer.reportedState && m.lifetime.Err() == nil {
		peer.reportedState = state
		m.config.Handler.HandleLinkState(peer.id, state.processCount)
	}
}
