package delivery

import (
	"slices"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/wire"
)

// minLargeSetSize is the size from which one node cannot afford several frames for each member in a slot. Anchors then go through the
// collectors. A bundle takes the TLS link, where a loss costs a round trip, so a smaller set sends datagrams. See journal/decisions/group-collectors.md.
const minLargeSetSize = 3*maxSiteGroupSize + 1

func (r *Router) isLargeSet() bool { return len(r.member.Members) >= minLargeSetSize }

// minAnchorDirectLength is the shortest bypass of the collectors for anchors, in periods.
const minAnchorDirectLength = 2

// anchorRoute takes a member's anchors to the coordinator if the collectors of some group fail.
type anchorRoute struct {
	deferred deferredCopy
	// isDirect is set if the coordinator was sent the anchor of deferred at once.
	isDirect bool
	bypass
}

// bundlesAnchors reports whether the collectors of this member's group pass its anchors to the coordinator.
func (r *Router) bundlesAnchors() bool {
	return r.hasGroups() && r.groups.hasSite(r.group) && r.isLargeSet()
}

// SendAnchor sends an anchor of the current round until isSuperseded. With bundles, the coordinator gets one
// direct copy in a retry or a bypass, because the bundles stand in for a second, and otherwise none until the fallback.
func (r *Router) SendAnchor(isSuperseded, hasProposal StopCondition, anchor *wire.Anchor) {
	m, coordinator, collectors := r.member, r.member.GetCoordinatorPeer(), r.appendCollectors(nil)
	if isAnswered := isSuperseded; r.isLargeSet() {
		// The coordinator's own copy follows a long fan-out, during which every member would ask for it.
		isSuperseded = func() bool { return hasProposal() || isAnswered() }
	}
	hasCollectors := len(collectors) > 0 && !r.areCollectorsSilent()
	if !r.bundlesAnchors() || !r.sender.usesDatagrams(coordinator) || !hasCollectors || slices.Contains(collectors, coordinator) {
		r.sender.sendUntil(isSuperseded, anchor, coordinator)
		return
	}
	if r.anchors.isDirect = m.GetAttempt() > 1 || m.Now.Monotonic < r.anchors.directUntil; r.anchors.isDirect {
		r.sender.sendOnce(anchor, coordinator)
	}
	r.sender.sendOnce(anchor, collectors...)
	r.sender.addTransmission(r.getFallbackDelay(), secondCopyDelay, isSuperseded, anchor, collectors)
	r.anchors.deferred = deferredCopy{anchor, coordinator, isSuperseded, m.ScheduleAfter(r.getFallbackDelay())}
}

// sendAnchorFallback sends the coordinator an anchor that no proposal has answered in time. That does not show who
// has failed, so the bypass begins with minAnchorDirectLength, and returns to it after minDirectLength periods without one.
func (r *Router) sendAnchorFallback() {
	m, route := r.member, &r.anchors
	if !route.deferred.sendIfDue(r.sender) || route.isDirect {
		return
	}
	if m.Now.Monotonic > route.directUntil+m.ScalePeriod(minDirectLength) {
		route.directLength = 0
	}
	route.bypassCollectors(m, minAnchorDirectLength)
}

// SendRetryAnchor sends an anchor for the next round, which accompanies a skip vote, until isSuperseded.
func (r *Router) SendRetryAnchor(isSuperseded StopCondition, anchor *wire.Anchor) {
	coordinator := r.member.GetPeer(r.member.GetCoordinator(anchor.Round))
	if r.isLargeSet() {
		// The anchor of the round itself repairs a loss.
		r.sender.sendOnce(anchor, coordinator)
	} else {
		r.sender.sendUntil(isSuperseded, anchor, coordinator)
	}
}

// SendChainedAnchor sends coordinator an anchor for a batch whose parent is not the tip yet, until isSuperseded.
func (r *Router) SendChainedAnchor(isSuperseded StopCondition, anchor *wire.Anchor, coordinator *local.Peer) {
	if anchor.Round == r.member.Round {
		r.sender.sendUntil(isSuperseded, anchor, coordinator)
		return
	}
	// Nothing acknowledges this anchor for a whole phase, so it gets two copies. The anchor of the round itself repairs a further loss.
	r.sender.sendOnce(anchor, coordinator)
	r.sender.sendAgain(anchor, coordinator)
}

// ShouldBundleAnchors reports whether this member, as a collector, passes its group's anchors to the coordinator.
func (r *Router) ShouldBundleAnchors() bool {
	m := r.member
	return r.bundlesAnchors() && r.IsCollector(m.Self) && m.GetCoordinatorPeer() != m.Self
}

// SendAnchorBundle sends the coordinator anchors of this collector's group.
func (r *Router) SendAnchorBundle(bundle *wire.AnchorBundle) {
	r.sender.sendOnce(bundle, r.member.GetCoordinatorPeer())
}
