package consensus

import "time"

// After a partition the transport restores links in random order over up to 10 s. A round needs only those of its
// coordinator, but nearly all of them while f members are silent. This file has those dialed first (journal/peer-links.md).

// linkRequestInterval, in periods, is the shortest interval between two link requests for one batch.
const linkRequestInterval = 0.5

// linkState lasts for one batch.
type linkState struct {
	// hasOutage is set by detectOutage, until the next new link.
	hasOutage     bool
	nextRequestAt time.Duration
	// successorCount is how many later coordinators the latest request covered.
	successorCount int
}

// detectOutage notes a round that has lacked even a skip certificate for twice the longest timeout.
func (e *Engine) detectOutage() {
	if e.now.Monotonic-e.getRoundStart() > 2*e.scaleTimeout(maxBackoffTimeout) {
		e.batch.links.hasOutage = true
	}
}

// handleNewLink is called for each new link, which may be the first sign of a heal.
func (e *Engine) handleNewLink() {
	if e.detectOutage(); e.batch.links.hasOutage {
		// The network was cut, not slow. The next round may still lack links, and must then fail quickly.
		e.batch.timeoutCount, e.batch.links.hasOutage = min(e.batch.timeoutCount, 1), false
	}
	e.requestCoordinatorLinks()
}

// requestCoordinatorLinks covers the current coordinator. While the batch is late, each
// request covers minSkipFanOut more of its successors, in case the earlier ones are faulty.
func (e *Engine) requestCoordinatorLinks() {
	state := &e.batch.links
	if e.now.Monotonic < state.nextRequestAt {
		return
	}
	state.nextRequestAt = e.now.Monotonic + e.scalePeriod(linkRequestInterval)
	if e.batch.timeoutCount > 0 {
		state.successorCount = min(state.successorCount+minSkipFanOut, maxSkipFanOut, len(e.batch.order)-1)
	}
	for offset := range uint64(state.successorCount + 1) {
		if id := e.getCoordinator(e.round.number + offset); !e.isUp(e.peers.getPeer(id)) {
			e.actions.LinkRequests = append(e.actions.LinkRequests, id)
		}
	}
}
