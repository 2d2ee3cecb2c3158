package delivery

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// nearestCount is the number of collectors that serve a member at least.
	nearestCount = 4
	// sharingCount is the number of each other group's collectors with which a collector shares a certificate.
	sharingCount = 2
	// relayCount is the number of members that push certificates to each member.
	relayCount = 12
	// relaySubscriptionLength is for how many periods a relay on a local network pushes every commit certificate.
	relaySubscriptionLength = 64
	// A skip vote or complaint goes to the next minSuccessorCount coordinators, and to twice
	// as many on each retry. All of maxSuccessorCount are faulty with probability 3^-32.
	minSuccessorCount = 4
	maxSuccessorCount = 32
)

// AnswerKind is what supersedes a retransmitted message.
type AnswerKind int

// The kinds of answers.
const (
	AnswerProposal AnswerKind = iota
	AnswerCertificate
	answerKindCount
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
	pushUntil    time.Duration
	answerPacers [answerKindCount]admission.Pacer
	// streamedAt holds when an answer last took the TLS link.
	streamedAt [answerKindCount]time.Duration
}

// Topology knows who sends a round's messages to whom.
type Topology struct {
	member *local.Member
	sender *Sender
	peers  local.PeerMap[peerState]
	groups *Groups
	// group is this member's, and groupMembers lists it. A node that is no member takes the first.
	group        int
	groupMembers []*local.Peer
	// collectors holds those of allCollectors that are in group, and nearest the usable ones with the lowest round trips.
	allCollectors, collectors, nearest []*local.Peer
	fallback                           fallback
	anchors                            anchorRoute
	unanswered                         unansweredRounds
	// Relays push certificates to this member, and this member pushes them to RelayTargets.
	Relays, RelayTargets []*local.Peer
	// everyone caches ListEveryone for one batch.
	everyone []*local.Peer
}

// NewTopology returns the topology around member.
func NewTopology(member *local.Member, sender *Sender) *Topology {
	return &Topology{member: member, sender: sender}
}

// StartSet forms the same groups, and draws the same distances from a member to its relays, at every member of the new set.
func (t *Topology) StartSet() {
	m := t.member
	t.Relays, t.RelayTargets, t.fallback, t.unanswered = nil, nil, fallback{}, unansweredRounds{}
	if t.groups, t.group = NewGroups(m.Verifier.MemberSet), 0; m.Self.IsMember() {
		t.group = t.groups.GetGroup(m.Self.Index)
	}
	t.groupMembers = slices.Clone(local.FilterPeers(m.Members, t.isInGroup))
	generator, count := rand.NewChaCha8(m.Verifier.MemberSetHash), len(m.Members)
	for m.Self.IsMember() && len(t.Relays) < min(relayCount, count-1) {
		offset := 1 + int(generator.Uint64()%uint64(count-1))
		if relay := m.Members[(m.Self.Index+offset)%count]; !slices.Contains(t.Relays, relay) {
			t.Relays, t.RelayTargets = append(t.Relays, relay), append(t.RelayTargets, m.Members[(m.Self.Index+count-offset)%count])
		}
	}
}

// SelectCollectors follows a new head or a stall. It subscribes to those of the nearest that do not serve this member unasked.
func (t *Topology) SelectCollectors() {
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

// HandleNewLink forgets the subscription to peer, which a new process lacks.
func (t *Topology) HandleNewLink(peer *local.Peer) { t.peers.GetState(peer).subscribedEpoch = 0 }

// HandleSubscription records that sender has this member among its nearest collectors.
func (t *Topology) HandleSubscription(sender *local.Peer, subscription *wire.Subscription) {
	t.peers.GetState(sender).servedEpoch = subscription.EpochStart
}

// HandleRelaySubscription records that the coordinator leaves sender out.
func (t *Topology) HandleRelaySubscription(sender *local.Peer) {
	t.peers.GetState(sender).pushUntil = t.member.Now.Monotonic + t.member.ScalePeriod(relaySubscriptionLength)
}

// IsRelaySubscriber reports whether the HandleRelaySubscription of peer is still in force.
func (t *Topology) IsRelaySubscriber(peer *local.Peer) bool {
	return t.member.Now.Monotonic < t.peers.GetState(peer).pushUntil
}

// appendCollectors adds the collectors that this member uses, the most distant first.
func (t *Topology) appendCollectors(recipients []*local.Peer) []*local.Peer {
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

// IsCollector reports whether peer collects the votes of any group for the next batch.
func (t *Topology) IsCollector(peer *local.Peer) bool { return t.peers.GetState(peer).isCollector }

// HasGroups reports whether there is more than one group.
func (t *Topology) HasGroups() bool { return t.groups.GetCount() > 1 }

// ListGroup returns the members of this member's group.
func (t *Topology) ListGroup() []*local.Peer { return t.groupMembers }

func (t *Topology) isInGroup(peer *local.Peer) bool {
	return peer.IsMember() && t.groups.GetGroup(peer.Index) == t.group
}

// ListNearestCollectors returns collectors that serve this member.
func (t *Topology) ListNearestCollectors() []*local.Peer { return t.nearest }

// ListSharingRecipients returns the collectors that get a prepare or commit certificate, which this member has from source.
// The certificate ends the retransmission of votes and sums that they may lack, and a held commit vote does not reveal that.
func (t *Topology) ListSharingRecipients(source *local.Peer, statement *protocol.Statement) (recipients []*local.Peer) {
	switch m := t.member; {
	case m.IsLocalNetwork:
	case t.HasGroups() && t.IsCollector(m.Self):
		if t.isInGroup(source) {
			return t.sampleOtherCollectors()
		}
	case statement.Type != protocol.TypePrepare:
	case source == m.Self:
		return local.FilterPeers(t.ListVoteRecipients(statement.Round), func(peer *local.Peer) bool { return !peer.IsNear() })
	default:
		if others := local.FilterPeers(t.collectors, func(peer *local.Peer) bool { return peer.IsLinked() && peer != m.Self && peer != source }); len(others) > 0 {
			return []*local.Peer{others[m.Random.IntN(len(others))]}
		}
	}
	return nil
}

// sampleOtherCollectors returns sharingCount random collectors of each other group.
func (t *Topology) sampleOtherCollectors() []*local.Peer {
	collectors, counts := slices.Clone(t.allCollectors), make([]int, t.groups.GetCount())
	t.member.Random.Shuffle(len(collectors), func(a, b int) { collectors[a], collectors[b] = collectors[b], collectors[a] })
	return local.FilterPeers(collectors, func(peer *local.Peer) bool {
		if !peer.IsLinked() || !peer.IsMember() || t.isInGroup(peer) {
			return false
		}
		group := t.groups.GetGroup(peer.Index)
		counts[group]++
		return counts[group] <= sharingCount
	})
}

// ListSkipRecipients returns the recipients of the current round's skip vote, after retryCount retries.
func (t *Topology) ListSkipRecipients(retryCount int) []*local.Peer {
	m := t.member
	recipients, successorCount := []*local.Peer{m.GetCoordinatorPeer()}, min(minSuccessorCount<<min(retryCount, 8), maxSuccessorCount)
	for offset := 1; offset < len(m.Order) && len(recipients) <= successorCount; offset++ {
		if peer := m.GetPeer(m.GetCoordinator(m.Round + uint64(offset))); peer.IsLinked() && !m.IsConvicted(peer.ID) {
			recipients = append(recipients, peer)
		}
	}
	return t.appendCollectors(recipients)
}

// ListFirstSkipRecipients returns those of ListSkipRecipients(0) that get the first copy of vote.
// In a large set the successors learn of a skip from their collectors, and get the votes only on a retry.
func (t *Topology) ListFirstSkipRecipients(vote *wire.Vote) []*local.Peer {
	if recipients := t.appendCollectors([]*local.Peer{t.member.GetCoordinatorPeer()}); vote.Statement.Type == protocol.TypeSkip && t.BundlesAnchors() && len(recipients) > 1 {
		return recipients
	}
	return t.ListSkipRecipients(0)
}

// ListComplaintRecipients adds another member in each round. A slow coordinator keeps its successors, which may all be Byzantine.
func (t *Topology) ListComplaintRecipients() []*local.Peer {
	m, recipients := t.member, t.ListSkipRecipients(0)
	if added := m.GetPeer(m.Order[m.Round%uint64(len(m.Order))]); !slices.Contains(recipients, added) {
		return append(recipients, added)
	}
	return recipients
}

// ListEveryone returns the other members: the collectors first, and then the most distant.
func (t *Topology) ListEveryone() []*local.Peer {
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

// ListServed returns the members to which this one forwards as a collector.
func (t *Topology) ListServed() []*local.Peer {
	if !t.IsCollector(t.member.Self) {
		return nil
	}
	// Each collector of a region begins with other members, so together they reach all in a fraction of one fan-out.
	served := local.FilterPeers(t.groupMembers, t.isInReach)
	t.member.Random.Shuffle(len(served), func(a, b int) { served[a], served[b] = served[b], served[a] })
	return append(served, local.FilterPeers(t.member.Others, t.isNearForeignVoter)...)
}

// IsServed reports whether ListServed holds peer.
func (t *Topology) IsServed(peer *local.Peer) bool {
	return t.IsCollector(t.member.Self) && (t.isInReach(peer) || t.isNearForeignVoter(peer))
}

func (t *Topology) isInReach(peer *local.Peer) bool {
	m := t.member
	// A coordinator at another site leaves this group to its collectors, even if they count their network as local.
	needsForwarding := !m.IsLocalNetwork || t.HasGroups() && !m.GetCoordinatorPeer().IsNear()
	// A subscription also covers the last certificate of its epoch, with which the next epoch has begun.
	return peer.IsLinked() && peer != m.Self && t.isInGroup(peer) && (peer.IsNear() && needsForwarding || t.peers.GetState(peer).servedEpoch >= m.Head.Header.EpochStart)
}

// SendAnswer follows AdmitAnswer. The first answer takes the TLS link, because a path may drop every datagram of body's size.
func (t *Topology) SendAnswer(peer *local.Peer, kind AnswerKind, sentAt time.Duration, body wire.Body) {
	if streamedAt := &t.peers.GetState(peer).streamedAt[kind]; *streamedAt <= sentAt {
		*streamedAt = t.member.Now.Monotonic
		t.member.SendStream(body, peer)
	} else {
		t.sender.SendAgain(body, peer)
	}
}

// AdmitAnswer reports whether a message from peer shows that it lacks what this member sent it at sentAt.
// Within a round trip it does not. A peer gets one answer of a kind in each retransmission interval.
func (t *Topology) AdmitAnswer(peer *local.Peer, kind AnswerKind, sentAt time.Duration) bool {
	now, interval := t.member.Now.Monotonic, t.sender.getInterval()
	if !t.sender.UsesDatagrams(peer) || now < sentAt+peer.RoundTrip+interval/4 {
		return false
	}
	pacer := &t.peers.GetState(peer).answerPacers[kind]
	// Jitter must not push every second retransmission out.
	if pacer.GetBacklog(now) > interval/2 {
		return false
	}
	pacer.ChargeCost(now, interval)
	return true
}
