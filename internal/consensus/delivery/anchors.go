package delivery

import (
	"slices"

	"laketon.example/laketon/internal/wire"
)

// minBundlingMemberCount is the size from which anchors go through the collectors. A bundle takes the TLS link, where a loss costs
// a round trip, so a coordinator that can afford each member's datagrams gets those. See journal/group-collectors.md.
const minBundlingMemberCount = 3*maxSiteGroupSize + 1

// anchorRoute takes a member's anchors to the coordinator if the collectors of some group fail.
type anchorRoute struct {
	deferred deferredCopy
	// hasProposal reports whether the round of deferred has had its proposal.
	hasProposal func() bool
	bypass
}

// BundlesAnchors reports whether the collectors of this member's group pass its anchors to the coordinator.
func (t *Topology) BundlesAnchors() bool {
	return t.HasGroups() && t.groups.hasSite(t.group) && len(t.member.Members) >= minBundlingMemberCount
}

// SendAnchor sends an anchor of the current round until isSuperseded. Only a batch's first attempt uses the collectors.
func (t *Topology) SendAnchor(isSuperseded, hasProposal func() bool, anchor *wire.Anchor) {
	m, coordinator, recipients := t.member, t.member.GetCoordinatorPeer(), t.ListVoteRecipients(anchor.Round)
	if !t.BundlesAnchors() || m.GetAttempt() > 1 || m.Now.Monotonic < t.anchors.directUntil || slices.Contains(recipients, coordinator) {
		t.sender.SendUntil(isSuperseded, anchor, coordinator)
		return
	}
	t.sender.SendOnce(anchor, recipients...)
	t.sender.addTransmission(t.getFallbackDelay(), secondCopyDelay, isSuperseded, anchor, recipients)
	t.anchors.deferred, t.anchors.hasProposal = deferredCopy{anchor, coordinator, isSuperseded, m.ScheduleAfter(t.getFallbackDelay())}, hasProposal
}
