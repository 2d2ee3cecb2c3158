package transport

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	maxProcessCount = 2
	// A link that a newer one replaced is still read for a while, so that frames in flight arrive. The sequencer
	// waits longer than a handshake can take, so the other end never sees the close before it has the newer link.
	retiredLinkTimeout          = time.Second
	sequencerRetiredLinkTimeout = handshakeTimeout
	maxRetiredLinkCount         = 2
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
	id PeerID
	// token admits the peer's datagrams. Only the peer is told it.
	token             uint32
	isFlooding        atomic.Bool
	inboundHandshakes connectionSet
	outboundHandshake atomic.Pointer[outboundHandshake]
	// hasStalledHandshake is set while an outbound handshake continues in the background.
	hasStalledHandshake atomic.Bool
	// verifiedPreamble is the latest valid one. A peer always sends the same, so a redial needs no signature check.
	verifiedPreamble atomic.Pointer[[preambleSize]byte]
	// nextDialAt is the reading of Config.ReadClock at which the budget for outbound handshakes allows another.
	nextDialAt atomic.Int64
	// deniedUntil delays the next dial likewise, after the peer has said that this member is expelled or has another protocol.
	deniedUntil atomic.Int64
	resolution  atomic.Pointer[resolution]
	unreachable atomic.Pointer[unreachableProcess]

	// Mesh.mutex guards changes to the fields of this group.
	entries      atomicSlice[Peer]
	links        atomicSlice[*link] // One per process.
	retiredLinks []*link
	stopDialer   context.CancelFunc

	reportMutex   sync.Mutex
	reportedState linkState
	reportedPath  wire.Path
}

// unreachableProcess is the latest process of a peer whose link was closed because its host had stopped responding.
type unreachableProcess struct {
	processID uint64
	closedAt  time.Duration
}

// linkState is what the Handler is told of a peer. hello identifies the link of the process that was linked first.
type linkState struct {
	processCount int
	hello        hello
}

func (p *peerState) getMemberID() protocol.MemberID { return protocol.MemberID(p.id) }

func (p *peerState) findEntry(identityKey [32]byte) (Peer, bool) {
	for _, entry := range p.entries.load() {
		if entry.IdentityKey == identityKey {
			return entry, true
		}
	}
	return Peer{}, false
}

func (p *peerState) hasKey(identityKey [32]byte) bool {
	_, isListed := p.findEntry(identityKey)
	return isListed
}

// describePath returns what holds for all of links, which are those of one peer, and whether datagrams fail on any.
func describePath(links []*link) (path wire.Path, isBlocked bool) {
	path = wire.Path{HasDatagrams: true}
	for index, l := range links {
		path.Links.ProcessIDs[index], path.Links.IdentityKeys[index], path.Links.OwnID = max(l.InstanceID, 1), l.identityKey, max(l.mesh.instanceID, 1)
		if process := l.peer.unreachable.Load(); process != nil && l.mesh.config.ReadClock() < process.closedAt+wire.UnreachableReportDuration {
			path.Links.UnreachableID = process.processID
		}
		roundTrip, isLinkBlocked := l.path.getMeasurements()
		path.RoundTrip = max(path.RoundTrip, roundTrip)
		path.HasDatagrams = path.HasDatagrams && l.path.destination.Load() != nil
		isBlocked = isBlocked || isLinkBlocked
	}
	return path, isBlocked
}

// enforceExpulsion reports whether peer is expelled, and if so closes its links.
func (m *Mesh) enforceExpulsion(now time.Duration, peer *peerState) bool {
	if !m.config.Admission.IsExpelled(now, peer.getMemberID()) {
		return false
	}
	for _, l := range peer.links.load() {
		l.abortConnection()
	}
	return true
}

func (p *peerState) getAllLinksLocked() []*link { return slices.Concat(p.links.load(), p.retiredLinks) }

// describeLinkState does not count a second process until the first has responded to a probe, because the link of a
// process that lost power looks alive until something is sent on it.
func describeLinkState(links []*link) linkState {
	if len(links) == 0 {
		return linkState{}
	}
	if slices.ContainsFunc(links, func(l *link) bool { return l.isUnconfirmed.Load() }) {
		return linkState{1, links[0].hello}
	}
	return linkState{len(links), links[0].hello}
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
		// The probe of a dead process ends in a reset or stays unacknowledged, which closes its link.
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
	}
	switch {
	case index < 0:
		links = append(links, added)
	case added.Sequence > links[index].Sequence:
		m.retireLinkLocked(links[index])
		links[index] = added
	default:
		m.retireLinkLocked(added)
	}
	// The hello lets the peer send datagrams, so the link is stored first. Its mutex keeps frames behind the hello.
	added.mutex.Lock()
	peer.links.store(links)
	if m.isSequencerFor(peer) {
		if added.writeHello() != nil {
			added.closeConnection()
		}
		added.resumeWritingLocked()
	}
	added.mutex.Unlock()
	m.restartDialerLocked(peer, 0)
	peer.deniedUntil.Store(0)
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
	m.restartDialerLocked(peer, addJitter(firstRedialDelay))
}

// reportLinkState tells the Handler what has changed of the path to peer and of its linked processes.
func (m *Mesh) reportLinkState(peer *peerState) {
	peer.reportMutex.Lock()
	defer peer.reportMutex.Unlock()
	if m.lifetime.Err() != nil {
		return
	}
	links := peer.links.load()
	state := describeLinkState(links)
	isNewState := state != peer.reportedState
	path, _ := describePath(links)
	if !isNewState && !isMaterialChange(peer.reportedPath.RoundTrip, path.RoundTrip) {
		path.RoundTrip = peer.reportedPath.RoundTrip
	}
	if len(links) > 0 && (isNewState || path != peer.reportedPath) {
		peer.reportedPath = path
		m.config.Handler.HandleLinkPath(peer.id, path)
	}
	if isNewState {
		peer.reportedState = state
		m.config.Handler.HandleLinkState(peer.id, state.processCount)
	}
}
