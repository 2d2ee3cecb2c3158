package delivery

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/wire"
)

const (
	// nearestCount is the number of collectors that serve a member at least.
	nearestCount = 4
	// relayCount is the number of members that push certificates to each member.
	relayCount = 12
	// relaySubscriptionLength is for how many periods a relay on a local network pushes every commit certificate.
	relaySubscriptionLength = 64
)

type peerState struct {
	// servedEpoch is the epoch for which the peer has subscribed to this member, and subscribedEpoch the reverse.
	servedEpoch, subscribedEpoch uint64
	// voteRound is this member's round when the peer's latest vote arrived.
	voteRound uint64
	// foreignVoterEndRound is the first round in which the peer's latest prepare or commit vote from another group no longer counts.
	foreignVoterEndRound uint64
	isCollector          bool
	// pushUntil ends the peer's subscription to this member as its relay.
	pushUntil time.Duration
	answers   [answerKindCount]answerState
}

// topology knows the groups, their collectors and the relays, and whom this member serves.
type topology struct {
	member *local.Member
	peers  local.PeerMap[peerState]
	groups *Groups
	// group is this member's, and groupMembers lists it. A node that is no member takes the first.
	group        int
	groupMembers []*local.Peer
	// collectors holds those of allCollectors that are in group, and nearest the usable ones with the lowest round trips.
	allCollectors, collectors, nearest []*local.Peer
	unanswered                         unansweredRounds
	// relays push certificates to this member, and this member pushes them to relayTargets.
	relays, relayTargets []*local.Peer
	// everyone caches listEveryone for one batch.
	everyone []*local.Peer
}

// formGroups forms the same groups, and draws the same distances from a member to its relays, at every member of the new set.
func (t *topology) formGroups() {
	m := t.member
	t.relays, t.relayTargets, t.unanswered = nil, nil, unansweredRounds{}
	if t.groups, t.group = NewGroups(m.Verifier.MemberSet), 0; m.Self.IsMember() {
		t.group = t.groups.GetGroup(m.Self.Index)
	}
	t.groupMembers = slices.Clone(local.FilterPeers(m.Members, t.isInGroup))
	generator, count := rand.NewChaCha8(m.Verifier.MemberSetHash), len(m.Members)
	for m.Self.IsMember() && len(t.relays) < min(relayCount, count-1) {
		offset := 1 + int(generator.Uint64()%uint64(count-1))
		if relay := m.Members[(m.Self.Index+offset)%count]; !slices.Contains(t.relays, relay) {
			t.relays, t.relayTargets = append(t.relays, relay), append(t.relayTargets, m.Members[(m.Self.Index+count-offset)%count])
		}
	}
}

// SelectCollectors follows a new head or a stall. It subscribes to those of the nearest that do not serve this member unasked.
func (t *topology) SelectCollectors() {
	m := t.member
	for _, collector := range t.allCollectors {
		t.peers.GetState(collector).isCollector = false
	}
	t.allCollectors, t.everyone = nil, nil
	for _, index := range t.groups.SelectCollectors(m.Verifier.MemberSet, m.Order, m.Child.Convicted) {
		t.allCollectors, t.peers.GetState(m.Members[index]).isCollector = append(t.allCollectors, m.Members[index]), true
	}
	t.collectors = local.FilterPeers(t.allCollectors, t.isInGroup)
	t.nearest = t.appendCollectors(nil)
	slices.SortStableFunc(t.nearest, func(a, b *local.Peer) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	t.nearest = t.nearest[:min(len(t.nearest), nearestCount)]
	for _, collector := range t.nearest {
		if state := t.peers.GetState(collector); !collector.IsNear() && state.subscribedEpoch != m.Child.EpochStart {
			state.subscribedEpoch = m.Child.EpochStart
			m.SendStream(&wire.Subscription{EpochStart: m.Child.EpochStart}, collector)
		}
	}
}

// HandleSubscription records that sender has this member among its nearest collectors.
func (t *topology) HandleSubscription(sender *local.Peer, subscription *wire.Subscription) {
	t.peers.GetState(sender).servedEpoch = subscription.EpochStart
}

// HandleRelaySubscription records that the coordinator leaves sender out.
func (t *topology) HandleRelaySubscription(sender *local.Peer) {
	t.peers.GetState(sender).pushUntil = t.member.Now.Monotonic + t.member.ScalePeriod(relaySubscriptionLength)
}

// isRelaySubscriber reports whether the HandleRelaySubscription of peer is still in force.
func (t *topology) isRelaySubscriber(peer *local.Peer) bool {
	return t.member.Now.Monotonic < t.peers.GetState(peer).pushUntil
}

// IsRelay reports whether peer pushes certificates to this member.
func (t *topology) IsRelay(peer *local.Peer) bool { return slices.Contains(t.relays, peer) }

// NeedsRelaySubscription reports whether the relays push a timely commit certificate to this member only on request.
func (t *topology) NeedsRelaySubscription() bool { return t.member.IsLocalNetwork }

// appendCollectors adds the collectors that this member uses, the most distant first.
func (t *topology) appendCollectors(recipients []*local.Peer) []*local.Peer {
	if t.member.IsLocalNetwork {
		return recipients
	}
	for _, collector := range t.collectors {
		if collector.IsLinked() && !slices.Contains(recipients, collector) {
			recipients = append(recipients, collector)
		}
	}
	slices.SortStableFunc(recipients, compareDistantFirst)
	return recipients
}

func compareDistantFirst(a, b *local.Peer) int { return cmp.Compare(b.RoundTrip, a.RoundTrip) }

// subtractPeers returns the peers that are not in excluded.
func subtractPeers(peers, excluded []*local.Peer) []*local.Peer {
	return local.FilterPeers(peers, func(peer *local.Peer) bool { return !slices.Contains(excluded, peer) })
}

func (t *topology) shufflePeers(peers []*local.Peer) {
	t.member.Random.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
}

// IsCollector reports whether peer collects the votes of any group for the next batch.
func (t *topology) IsCollector(peer *local.Peer) bool { return t.peers.GetState(peer).isCollector }

// hasGroups reports whether there is more than one group.
func (t *topology) hasGroups() bool { return t.groups.GetCount() > 1 }

// ListGroup returns the members of this member's group.
func (t *topology) ListGroup() []*local.Peer { return t.groupMembers }

func (t *topology) isInGroup(peer *local.Peer) bool {
	return peer.IsMember() && t.groups.GetGroup(peer.Index) == t.group
}

// listEveryone returns the other members: the collectors first, and then the most distant.
func (t *topology) listEveryone() []*local.Peer {
	m := t.member
	if m.IsLocalNetwork {
		return m.Others
	}
	if t.everyone == nil {
		sorted := slices.SortedStableFunc(slices.Values(m.Others), compareDistantFirst)
		t.everyone = append(local.FilterPeers(sorted, t.IsCollector), slices.DeleteFunc(sorted, t.IsCollector)...)
	}
	return t.everyone
}

// listServed returns the members to which this one forwards as a collector.
func (t *topology) listServed() []*local.Peer {
	if !t.IsCollector(t.member.Self) {
		return nil
	}
	// Each collector of a region begins with other members, so together they reach all in a fraction of one fan-out.
	served := local.FilterPeers(t.groupMembers, t.isInReach)
	t.shufflePeers(served)
	return append(served, local.FilterPeers(t.member.Others, t.isNearForeignVoter)...)
}

// isServed reports whether listServed holds peer.
func (t *topology) isServed(peer *local.Peer) bool {
	return t.IsCollector(t.member.Self) && (t.isInReach(peer) || t.isNearForeignVoter(peer))
}

func (t *topology) isInReach(peer *local.Peer) bool {
	m := t.member
	// A coordinator at another site leaves this group to its collectors, even if they count their network as local.
	needsForwarding := !m.IsLocalNetwork || t.hasGroups() && !m.GetCoordinatorPeer().IsNear()
	// A subscription also covers the last certificate of its epoch, with which the next epoch has begun.
	return peer.IsLinked() && peer != m.Self && t.isInGroup(peer) && (peer.IsNear() && needsForwarding || t.peers.GetState(peer).servedEpoch >= m.Head.Header.EpochStart)
}
