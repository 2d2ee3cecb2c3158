package delivery

import (
	"slices"

	"laketon.example/laketon/internal/consensus/local"
)

// A group without a working collector would take two trips in each phase: to the coordinator and back. Its members therefore
// vote to the collectors of all groups, and the near ones among those serve them. See journal/decisions/silent-collectors.md.

const (
	// maxUnansweredRoundCount is in how many rounds a member votes before it expects a certificate from its group's collectors.
	maxUnansweredRoundCount = 2
	// A collector serves a voter of another group within maxServedRoundTripPercent of max_round_trip_ms.
	maxServedRoundTripPercent = 40
)

// unansweredRounds counts the rounds in which this member has voted since the latest certificate from a collector of its group.
type unansweredRounds struct {
	count       int
	latestRound uint64
}

func (rounds *unansweredRounds) addRound(round uint64) {
	if round > rounds.latestRound {
		rounds.count++
		rounds.latestRound = round
	}
}

// RecordCertificateCopy takes the sender of each copy of a certificate, whether or not it is new.
func (t *topology) RecordCertificateCopy(sender *local.Peer) {
	if t.IsCollector(sender) && t.isInGroup(sender) {
		t.unanswered.count = 0
	}
}

func (t *topology) areCollectorsSilent() bool {
	m := t.member
	return t.unanswered.count > maxUnansweredRoundCount && t.hasGroups() && !m.IsLocalNetwork && !t.IsCollector(m.Self)
}

// listOtherCollectors returns the linked collectors of the other groups, the most distant first.
func (t *topology) listOtherCollectors() []*local.Peer {
	collectors := local.FilterPeers(t.allCollectors, func(peer *local.Peer) bool { return peer.IsLinked() && !t.isInGroup(peer) })
	slices.SortStableFunc(collectors, compareDistantFirst)
	return collectors
}

// isNearForeignVoter reports whether peer is in another group, is near enough to be served, and has lately voted to this member.
func (t *topology) isNearForeignVoter(peer *local.Peer) bool {
	m := t.member
	return m.Round < t.peers.GetState(peer).foreignVoterEndRound && peer.IsLinked() &&
		peer.RoundTrip <= m.GetParameters().GetMaxRoundTrip()*maxServedRoundTripPercent/100
}
