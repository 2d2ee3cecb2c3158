package delivery

import (
	"slices"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/wire"
)

// minLargeSetSize is the size from which one node cannot afford several frames for each member in a slot. Anchors then go through the
// collectors. A bundle takes the TLS link, where a loss costs a round trip, so a smaller set sends datagrams. See journal/decisions/group-collectors.md.
const minLargeSetSize = 3*maxSiteGroupSize + 1

// IsLargeSet reports whether the member set of m has at least minLargeSetSize members.
func IsLargeSet(m *local.Member) bool { return len(m.Members) >= minLargeSetSize }

// minAnchorDirectLength is the shortest bypass of the collectors for anchors, in periods.
const minAnchorDirectLength = 2

// anchorRoute takes a member's anchors to the coordinator if the collectors of some group fail.
type anchorRoute struct {
	deferred deferredCopy
	// isDirect is set if the coordinator was sent the anchor of deferred at once.
	isDirect bool
	bypass
}

// BundlesAnchors reports whether the collectors of this member's group pass its anchors to the coordinator.
func (t *Topology) BundlesAnchors() bool {
	return t.HasGroups() && t.groups.hasSite(t.group) && IsLargeSet(t.member)
}

// SendAnchor sends an anchor of the current round until isSuperseded. With bundles, the coordinator gets one
// direct copy in a retry or a bypass, because the bundles stand in for a second, and otherwise none until the fallback.
func (t *Topology) SendAnchor(isSuperseded, hasProposal func() bool, anchor *wire.Anchor) {
	m, coordinator, collectors := t.member, t.member.GetCoordinatorPeer(), t.appendCollectors(nil)
	if isAnswered := isSuperseded; IsLargeSet(m) {
		// The coordinator's own copy follows a long fan-out, during which every member would ask for it.
		isSuperseded = func() bool { return hasProposal() || isAnswered() }
	}
	hasCollectors := len(collectors) > 0 && !t.areCollectorsSilent()
	if !t.BundlesAnchors() || !t.sender.UsesDatagrams(coordinator) || !hasCollectors || slices.Contains(collectors, coordinator) {
		t.sender.SendUntil(isSuperseded, anchor, coordinator)
		return
	}
	if t.anchors.isDirect = m.GetAttempt() > 1 || m.Now.Monotonic < t.anchors.directUntil; t.anchors.isDirect {
		t.sender.SendOnce(anchor, coordinator)
	}
	t.sender.SendOnce(anchor, collectors...)
	t.sender.addTransmission(t.getFallbackDelay(), secondCopyDelay, isSuperseded, anchor, collectors)
	t.anchors.deferred = deferredCopy{anchor, coordinator, isSuperseded, m.ScheduleAfter(t.getFallbackDelay())}
}

// sendAnchorFallback sends the coordinator an anchor that no proposal has answered in time. That does not show who
// has failed, so the bypass begins with minAnchorDirectLength, and returns to it after minDirectLength periods without one.
func (t *Topology) sendAnchorFallback() {
	m, route := t.member, &t.anchors
	if !route.deferred.sendIfDue(t.sender) || route.isDirect {
		return
	}
	if m.Now.Monotonic > route.directUntil+m.ScalePeriod(minDirectLength) {
		route.directLength = 0
	}
	route.bypassCollectors(m, minAnchorDirectLength)
}
