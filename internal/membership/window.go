package membership

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	// maxOfferLead is how many periods voters have to verify an offer: enough for 300 rotations
	// within urgentBudget at a period of 500 ms. It must stay below the 20 periods after which
	// members refuse the headers of a coordinator that names no set.
	maxOfferLead = 12
	// forwarderCount is the expected number of members that act for requests that were submitted to other nodes.
	forwarderCount = 4
)

// window is the next run of batches whose headers may name a member set. It opens two leads
// before its first batch, or as soon after that as its epoch's seed and member set are known.
type window struct {
	// start is the first batch of its epoch, or 0 while no window is open.
	start uint64
	// lead is the number of batches before start at which the coordinator makes its offer.
	lead uint64
	// readinessDeadline ends the time in which a set without a change must wait for a change's readiness.
	readinessDeadline time.Duration
	// namer coordinates its next batch, unless a round fails.
	namer protocol.MemberID
	// order is the coordinator order without the members in excluded.
	order    protocol.CoordinatorOrder
	excluded protocol.Bitmap
	// isForwarded is set once this node has sent its requests to namer.
	isForwarded bool
}

// updateWindow follows the head, and discards the candidates that can no longer be named.
func (m *Manager) updateWindow() {
	head := &m.head.Header
	if m.named != nil || head.NextMemberSetHash != m.verifier.MemberSetHash {
		m.closeWindow()
		return
	}
	headVerifier, lastRound := m.verifier, m.head.VoteRound
	if head.MemberSetHash != m.verifier.MemberSetHash {
		headVerifier, lastRound = m.config.Trust.GetVerifier(m.verifier.MemberSet.Number-1), head.Round
	}
	next, epochLength := m.verifier.DeriveChild(head, headVerifier), uint64(m.verifier.MemberSet.Parameters.EpochLength)
	start, lead := next.EpochStart, min(maxOfferLead, epochLength/2)
	if !m.verifier.CanNameNextSet(next) {
		start += epochLength
	}
	count := len(m.candidates)
	if m.candidates = slices.DeleteFunc(m.candidates, func(held *candidate) bool { return held.windowStart < start }); len(m.candidates) < count {
		m.isStateDirty, m.actions.AreSetsChanged = true, true
	}
	if m.window.start != start {
		m.closeWindow()
	}
	if next.Batch+min(2*lead, epochLength-epochLength/2) < start {
		return
	}
	if next.EpochStart != start {
		next.Batch = start - 1
		next = m.verifier.DeriveChild(next, m.verifier)
	}
	isOpening := m.window.start == 0
	if isOpening || !m.window.excluded.Equal(next.Excluded) {
		m.window.order, m.window.excluded = m.verifier.ComputeCoordinatorOrder(next), next.Excluded
	}
	if namer := m.window.order.GetCoordinator(head.Batch, lastRound); namer != m.window.namer {
		m.window.namer, m.window.isForwarded = namer, false
	}
	if isOpening {
		m.window.start, m.window.lead, m.window.readinessDeadline = start, lead, m.now.Monotonic+m.scalePeriod(float64(lead)/2)
		m.pool.countWindow()
		// Other nodes forget a request when they restart.
		for _, requests := range m.pool.listRequests(func(held *requestState) bool { return held.isLocal && held.windowCount > dueWindowCount }) {
			m.actions.sendMessage(&requests, m.peers.listLinked(nil)...)
		}
		m.readiness = newReadinessTable(protocol.Readiness{MemberSetHash: m.verifier.MemberSetHash, Seed: next.Seed})
		m.applyWaitingReadiness()
	}
}

// closeWindow reports the changes that lacked readiness throughout the open window, if there is one.
func (m *Manager) closeWindow() {
	if m.window.start == 0 {
		return
	}
	for _, held := range m.pool.changes {
		if err := m.readiness.checkChange(m.verifier.MemberSet, held.ApprovedChange); err != nil && held.windowCount >= dueWindowCount && m.now.Monotonic >= m.window.readinessDeadline {
			held.hasMissedWindow = true
			m.notices.addNotice(document.RequestNotice{Change: &held.hash, Outcome: document.OutcomeDelayed, Reason: err.Error()})
		}
	}
	m.actions.AreSetsChanged = m.actions.AreSetsChanged || m.ownOffer != nil
	m.window, m.readiness, m.ownOffer = window{}, readinessTable{}, nil
}

// isAwaitingReadiness keeps a coordinator from naming a set without a pending change before that change can be ready.
func (m *Manager) isAwaitingReadiness() bool {
	return len(m.pool.changes) > 0 && !m.hasReached(m.window.readinessDeadline)
}

// advanceWindow gets the pending requests to the coordinator, and from it to the voters.
func (m *Manager) advanceWindow() {
	if m.updateWindow(); m.window.start == 0 || m.verifier.MemberSet.FindMember(m.config.Self) == nil {
		return
	}
	if !m.window.isForwarded && m.window.namer != m.config.Self {
		m.window.isForwarded = true
		// This repairs what the coordinator missed of the first broadcast.
		isForwarder := m.config.Random.IntN(m.verifier.GetMemberCount()) < forwarderCount
		for _, requests := range m.pool.listRequests(func(held *requestState) bool { return held.isLocal || isForwarder }) {
			m.actions.sendMessage(&requests, m.window.namer)
		}
	}
	m.advanceReadiness()
	if m.window.namer == m.config.Self {
		m.advanceOwnOffer()
		return
	}
	m.reviewOffer(m.peers.getPeer(m.window.namer))
	// The engine holds a coordinator to a candidate, so a member needs one even without an offer. So does the coordinator of a retry.
	if head := &m.head.Header; (head.Batch >= m.window.start || head.Batch+1 == m.window.start && head.Round > head.ParentRound+1) &&
		!slices.ContainsFunc(m.candidates, func(held *candidate) bool { return held.getExpiry() > m.head.Header.TimeUnixMillis }) {
		m.storePooledCandidate()
	}
}
