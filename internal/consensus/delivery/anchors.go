package delivery

import (
	"slices"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/wire"
)

// minLargeSetSize is the size from which one node cannot afford several frames for each member in a slot. Anchors then go through the
// collectors. A bundle takes the TLS link, where a loss costs a round trip, so a smaller set sends datagrams. See journal/group-collectors.md.
const minLargeSetSize = 3*maxSiteGroupSize + 1

// IsLargeSet reports whether the member set of m has at least minLargeSetSize members.
func IsLargeSet(m *local.Member) bool { return len(m.Members) >= minLargeSetSize }

// anchorRoute takes a member's anchors to the coordinator if the collectors of some group fail.
type anchorRoute struct {
	deferred deferredCopy
	bypass
}

// BundlesAnchors reports whether the collectors of this member's group pass its anchors to the coordinator.
func (t *Topology) BundlesAnchors() bool {
	return t.HasGroups() && t.groups.hasSite(t.group) && IsLargeSet(t.member)
}

// SendAnchor sends an anchor of the current round until isSuperseded. Only a batch's first attempt uses the collectors.
func (t *Topology) SendAnchor(isSuperseded, hasProposal func() bool, anchor *wire.Anchor) {
	m, coordinator, recipients := t.member, t.member.GetCoordinatorPeer(), t.ListVoteRecipients(anchor.Round)
	if isAnswered := isSuperseded; IsLargeSet(m) {
		// The coordinator's own copy follows a long fan-out, during which every member would ask for it.
		isSuperseded = func() bool { return hasProposal() || isAnswered() }
	}
	if !t.BundlesAnchors() || m.GetAttempt() > 1 || m.Now.Monotonic < t.anchors.directUntil || slices.Contains(recipients, coordinator) {
		t.sender.SendUntil(isSuperseded, anchor, coordinator)
		return
	}
	t.sender.SendOnce(anchor, recipients...)
	t.sender.addTransmission(t.getFallbackDelay(), secondCopyDelay, isSuperseded, anchor, recipients)
	t.anchors.deferred = deferredCopy{anchor, coordinator, isSuperseded, m.ScheduleAfter(t.getFallbackDelay())}
}
