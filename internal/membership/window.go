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

// negotiator pools requests, and in each window agrees with the other members on a candidate set that applies them.
type negotiator struct {
	*sharedState
	addresses     *addressBook
	pool          pool
	readiness     readinessTable
	notices       noticeList
	rebuilder     setRebuilder
	window        window
	ownOffer      *ownOffer
	hasSaveFailed bool
}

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
func (n *negotiator) updateWindow() {
	head := &n.head.Header
	if n.named != nil || head.NextMemberSetHash != n.verifier.MemberSetHash {
		n.closeWindow()
		return
	}
	headVerifier, lastRound := n.verifier, n.head.VoteRound
	if head.MemberSetHash != n.verifier.MemberSetHash {
		headVerifier, lastRound = n.config.Trust.GetVerifier(n.verifier.MemberSet.Number-1), head.Round
	}
	next, epochLength := n.verifier.DeriveChild(head, headVerifier), uint64(n.verifier.MemberSet.Parameters.EpochLength)
	start, lead := next.EpochStart, min(maxOfferLead, epochLength/2)
	if !n.verifier.CanNameNextSet(next) {
		start += epochLength
	}
	count := len(n.candidates)
	if n.candidates = slices.DeleteFunc(n.candidates, func(held *candidate) bool { return held.windowStart < start }); len(n.candidates) < count {
		n.isStateDirty, n.actions.AreSetsChanged = true, true
	}
	if n.window.start != start {
		n.closeWindow()
	}
	if next.Batch+min(2*lead, epochLength-epochLength/2) < start {
		return
	}
	if next.EpochStart != start {
		next.Batch = start - 1
		next = n.verifier.DeriveChild(next, n.verifier)
	}
	isOpening := n.window.start == 0
	if isOpening || !n.window.excluded.Equal(next.Excluded) {
		n.window.order, n.window.excluded = n.verifier.ComputeCoordinatorOrder(next), next.Excluded
	}
	if namer := n.window.order.GetCoordinator(head.Batch, lastRound); namer != n.window.namer {
		n.window.namer, n.window.isForwarded = namer, false
	}
	if isOpening {
		n.window.start, n.window.lead, n.window.readinessDeadline = start, lead, n.now.Monotonic+n.scalePeriod(float64(lead)/2)
		n.pool.countWindow()
		// Other nodes forget a request when they restart.
		for _, requests := range n.pool.listRequests(func(held *requestState) bool { return held.isLocal && held.windowCount > dueWindowCount }) {
			n.actions.sendMessage(&requests, n.peers.listLinked(nil)...)
		}
		n.readiness = newReadinessTable(protocol.Readiness{MemberSetHash: n.verifier.MemberSetHash, Seed: next.Seed})
		n.applyWaitingReadiness()
	}
}

// closeWindow reports the changes that lacked readiness throughout the open window, if there is one.
func (n *negotiator) closeWindow() {
	if n.window.start == 0 {
		return
	}
	for _, held := range n.pool.changes {
		if err := n.readiness.checkChange(n.verifier.MemberSet, held.ApprovedChange); err != nil && held.windowCount >= dueWindowCount && n.now.Monotonic >= n.window.readinessDeadline {
			held.hasMissedWindow = true
			n.notices.addNotice(document.RequestNotice{Change: &held.hash, Outcome: document.OutcomeDelayed, Reason: err.Error()})
		}
	}
	n.actions.AreSetsChanged = n.actions.AreSetsChanged || n.ownOffer != nil
	n.window, n.readiness, n.ownOffer = window{}, readinessTable{}, nil
}

// isAwaitingReadiness keeps a coordinator from naming a set without a pending change before that change can be ready.
func (n *negotiator) isAwaitingReadiness() bool {
	return len(n.pool.changes) > 0 && !n.hasReached(n.window.readinessDeadline)
}

// advanceWindow gets the pending requests to the coordinator, and from it to the voters.
func (n *negotiator) advanceWindow() {
	if n.updateWindow(); n.window.start == 0 || n.verifier.MemberSet.FindMember(n.config.Self) == nil {
		return
	}
	if !n.window.isForwarded && n.window.namer != n.config.Self {
		n.window.isForwarded = true
		// This repairs what the coordinator missed of the first broadcast.
		isForwarder := n.config.Random.IntN(n.verifier.GetMemberCount()) < forwarderCount
		for _, requests := range n.pool.listRequests(func(held *requestState) bool { return held.isLocal || isForwarder }) {
			n.actions.sendMessage(&requests, n.window.namer)
		}
	}
	n.advanceReadiness()
	if n.window.namer == n.config.Self {
		n.advanceOwnOffer()
		return
	}
	n.reviewOffer(n.peers.getPeer(n.window.namer))
	// The engine holds a coordinator to a candidate, so a member needs one even without an offer. So does the coordinator of a retry.
	if head := &n.head.Header; (head.Batch >= n.window.start || head.Batch+1 == n.window.start && head.Round > head.ParentRound+1) &&
		!slices.ContainsFunc(n.candidates, func(held *candidate) bool { return held.getExpiry() > n.head.Header.TimeUnixMillis }) {
		n.storePooledCandidate()
	}
}
