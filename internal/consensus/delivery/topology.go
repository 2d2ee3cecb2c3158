package delivery

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/wire"
)

const (
	// collectorCount is the number of unconvicted members, from the start of the epoch's order, that collect votes.
	collectorCount = 16
	// nearestCount is the number of collectors that serve a member at least.
	nearestCount = 4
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
	// collectors is in the epoch's order, and nearest holds the usable ones with the lowest round trips.
	collectors, nearest []*local.Peer
	// Relays push certificates to this member, and this member pushes them to RelayTargets.
	Relays, RelayTargets []*local.Peer
	// everyone caches ListEveryone for one batch.
	everyone []*local.Peer
}

// NewTopology returns the topology around member.
func NewTopology(member *local.Member, sender *Sender) *Topology {
	return &Topology{member: member, sender: sender}
}

// StartSet draws the same distances from a member to its relays at every member of the new set.
func (t *Topology) StartSet() {
	m := t.member
	t.Relays, t.RelayTargets = nil, nil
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
	t.collectors, t.everyone = nil, nil
	for index := 0; index < len(m.Order) && len(t.collectors) < collectorCount; index++ {
		if !m.IsConvicted(m.Order[index]) {
			t.collectors = append(t.collectors, m.GetPeer(m.Order[index]))
		}
	}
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

// IsCollector reports whether peer collects votes for the next batch.
func (t *Topology) IsCollector(peer *local.Peer) bool { return slices.Contains(t.collectors, peer) }

// ListNearestCollectors returns collectors that serve this member.
func (t *Topology) ListNearestCollectors() []*local.Peer { return t.nearest }

// ListVoteRecipients returns the recipients of a prepare or commit vote of round.
func (t *Topology) ListVoteRecipients(round uint64) []*local.Peer {
	return t.appendCollectors([]*local.Peer{t.member.GetPeer(t.member.GetCoordinator(round))})
}

// ListSharingRecipients returns the collectors that get a prepare certificate of round, which this member has from source.
// The certificate ends the retransmission of votes that they may lack, and a held commit vote does not reveal that.
func (t *Topology) ListSharingRecipients(source *local.Peer, round uint64) []*local.Peer {
	m := t.member
	recipients := local.FilterPeers(t.ListVoteRecipients(round), func(peer *local.Peer) bool {
		return peer != m.Self && peer != source && (source == m.Self && !peer.IsNear() || source != m.Self && t.IsCollector(peer))
	})
	if source == m.Self || len(recipients) == 0 {
		return recipients
	}
	return []*local.Peer{recipients[m.Random.IntN(len(recipients))]}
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
	served := local.FilterPeers(t.member.Others, t.isInReach)
	t.member.Random.Shuffle(len(served), func(a, b int) { served[a], served[b] = served[b], served[a] })
	return served
}

// IsServed reports whether ListServed holds peer.
func (t *Topology) IsServed(peer *local.Peer) bool {
	return t.IsCollector(t.member.Self) && t.isInReach(peer)
}

func (t *Topology) isInReach(peer *local.Peer) bool {
	m := t.member
	// A subscription also covers the last certificate of its epoch, with which the next epoch has begun.
	return peer.IsLinked() && (peer.IsNear() && !m.IsLocalNetwork || t.peers.GetState(peer).servedEpoch >= m.Head.Header.EpochStart)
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
