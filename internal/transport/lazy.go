package transport

import (
	"context"
	"sync/atomic"
)

// With Config.IsLazy a peer is dialed for its first frame. Until that attempt fails the peer is presumed up, so that
// the Handler's owner sends to it. From then on it is treated as in a full mesh: down while it has no link, and redialed.

var presumedState = linkState{processCount: 1}

// lazyState is the part of a peerState that only a lazy mesh uses. Mesh.mutex guards its changes.
type lazyState struct {
	// isPresumedUp is true from the listing of the peer until its first link or failed dial.
	isPresumedUp atomic.Bool
	// isNeeded is true from the first frame for the peer, or its first link.
	isNeeded bool
	// pending holds the frames that wait for the first link, within maxQueueSizes.
	pending [LaneCount]sendQueue
}

// sendOrQueueFrame sends frame to a peer that was presumed up when Send looked it up.
func (m *Mesh) sendOrQueueFrame(peer *peerState, lane Lane, frame queuedFrame) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if links := peer.links.load(); len(links) > 0 {
		for _, l := range links {
			l.sendFrame(lane, frame)
		}
		return
	}
	if !peer.isPresumedUp.Load() || !peer.pending[lane].appendFrame(lane, frame) {
		m.dropped.countQueuedFrame(frame)
	} else if !peer.isNeeded {
		peer.isNeeded = true
		m.restartDialerLocked(peer, 0)
	}
}

// endPresumptionLocked moves the pending frames of peer to added, or drops them if added is nil.
func (m *Mesh) endPresumptionLocked(peer *peerState, added *link) {
	for lane, queue := range peer.pending {
		for _, frame := range queue.frames {
			if added != nil {
				added.sendFrame(Lane(lane), frame)
			} else {
				m.dropped.countQueuedFrame(frame)
			}
		}
	}
	clear(peer.pending[:])
	peer.isPresumedUp.Store(false)
}

// handleDialEnd reports a presumed peer as down, unless a link or a newer dialer has canceled dialerContext.
func (m *Mesh) handleDialEnd(dialerContext context.Context, peer *peerState) {
	m.mutex.Lock()
	if dialerContext.Err() == nil {
		m.endPresumptionLocked(peer, nil)
	}
	m.mutex.Unlock()
	m.reportLinkState(peer)
}

// updatePresumptionLocked is called before the entries of peer are replaced.
func (m *Mesh) updatePresumptionLocked(peer *peerState, entries []Peer) {
	if !m.config.IsLazy || m.lifetime.Err() != nil {
		return
	}
	if len(entries) == 0 {
		peer.isNeeded = false
		m.endPresumptionLocked(peer, nil)
	} else if len(peer.entries.load()) == 0 {
		peer.isPresumedUp.Store(true)
	}
	// The Handler may call Send, which takes the mutex.
	m.goroutines.Go(func() { m.reportLinkState(peer) })
}

// restorePresumption stops redialing a peer that is down, so that the next frame for it is queued and dials at once.
func (m *Mesh) restorePresumption(id PeerID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if peer := (*m.peers.Load())[id]; !peer.isPresumedUp.Load() && len(peer.links.load()) == 0 && len(peer.entries.load()) > 0 {
		peer.isNeeded = false
		peer.isPresumedUp.Store(true)
		m.restartDialerLocked(peer, 0)
	}
}
