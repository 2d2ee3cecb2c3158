package transport

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// With Config.IsLazy a peer is dialed for its first frame. Until that attempt fails the peer is presumed up, so that
// the Handler's owner sends to it. From then on it is treated as in a full mesh: down while it has no link, and redialed.
// With Config.IdleTimeout an unused link is closed, and the presumption starts again.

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

func (l *link) markUsed() {
	if l.mesh.config.IdleTimeout > 0 {
		l.usedAt.Store(int64(time.Since(l.startTime)))
	}
}

func (l *link) getIdleDuration() time.Duration {
	return time.Since(l.startTime) - time.Duration(l.usedAt.Load())
}

// closeWhenIdle closes the link after between one and two IdleTimeouts without a frame. The spread keeps the links
// of one broadcast from closing together.
func (l *link) closeWhenIdle() {
	timeout := l.mesh.config.IdleTimeout
	if timeout == 0 {
		return
	}
	time.AfterFunc(timeout-l.getIdleDuration()+rand.N(timeout), func() {
		select {
		case <-l.closed:
		default:
			if l.getIdleDuration() >= timeout {
				l.closeConnection()
			} else {
				l.closeWhenIdle()
			}
		}
	})
}

// handleIdleCloseLocked presumes the peer up again if removed, its last link, may have been closed as idle. A peer
// that has exited meanwhile is found by the next dial.
func (m *Mesh) handleIdleCloseLocked(removed *link) {
	peer, timeout := removed.peer, m.config.IdleTimeout
	if timeout > 0 && removed.getIdleDuration() >= timeout/2 && len(peer.links.load()) == 1 && len(peer.entries.load()) > 0 {
		peer.isNeeded = false
		peer.isPresumedUp.Store(true)
	}
}
