package delivery

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// A vote or sum is repeated from overdueLead before the phase timeout. One trip after that timeout, a vote also goes to the coordinator.
	overdueLead = 30 * time.Millisecond
	// A member whose collectors have failed it votes to the coordinator for minDirectLength periods, and four times as long after each further failure.
	minDirectLength = 32
	// directRoundCount is for how many rounds after a direct vote the coordinator serves its sender directly.
	directRoundCount = 2
)

// fallback takes a member's votes to the coordinator if the collectors of some group fail.
type fallback struct {
	// vote, unless nil, has gone only to collectors. It goes to the coordinator at dueAt, and its statement then becomes sent.
	vote         *wire.Vote
	isSuperseded func() bool
	dueAt        time.Duration
	sent         protocol.Statement
	// Until directUntil, which was set directLength ahead in the epoch that begins with epochStart, votes go to the coordinator at once.
	directUntil, directLength time.Duration
	epochStart                uint64
}

func (t *Topology) getOverdueDelay() time.Duration { return t.member.GetPhaseTimeout(1) - overdueLead }

func (t *Topology) getFallbackDelay() time.Duration {
	return t.member.GetPhaseTimeout(1) + t.member.GetParameters().GetMaxRoundTrip()/2
}

// ListVoteRecipients returns the recipients of a prepare or commit vote of round.
// A member without datagrams repeats nothing, so it cannot wait to see its collectors fail.
func (t *Topology) ListVoteRecipients(round uint64) []*local.Peer {
	m, coordinator := t.member, t.member.GetPeer(t.member.GetCoordinator(round))
	if t.HasGroups() && t.sender.UsesDatagrams(coordinator) && m.Now.Monotonic >= t.fallback.directUntil {
		if collectors := t.appendCollectors(nil); len(collectors) > 0 {
			return collectors
		}
	}
	return t.appendCollectors([]*local.Peer{coordinator})
}

// SendVote sends a prepare or commit vote until isSuperseded. The collectors of a group ask for a lost one, so near recipients get no early copy.
func (t *Topology) SendVote(isSuperseded func() bool, vote *wire.Vote) {
	m, recipients := t.member, t.ListVoteRecipients(vote.Statement.Round)
	if !t.HasGroups() || m.Now.Monotonic < t.fallback.directUntil {
		t.sender.SendUntil(isSuperseded, vote, recipients...)
		return
	}
	t.sender.SendOnce(vote, recipients...)
	t.sender.addTransmission(t.getOverdueDelay(), secondCopyDelay, isSuperseded, vote, recipients)
	if !slices.Contains(recipients, m.GetPeer(m.GetCoordinator(vote.Statement.Round))) {
		t.fallback.vote, t.fallback.isSuperseded, t.fallback.dueAt = vote, isSuperseded, m.ScheduleAfter(t.getFallbackDelay())
	}
}

// SendFallbackVote sends the coordinator a vote for which the collectors have delivered no certificate in time.
func (t *Topology) SendFallbackVote() {
	m, pending := t.member, &t.fallback
	if pending.vote == nil || pending.isSuperseded() {
		pending.vote = nil
	} else if m.HasReached(pending.dueAt) {
		t.sender.addRecipient(pending.vote, m.GetPeer(m.GetCoordinator(pending.vote.Statement.Round)))
		pending.sent, pending.vote = pending.vote.Statement, nil
		// A second such delay would cost the next batch its slot.
		pending.directUntil = max(pending.directUntil, m.Now.Monotonic+m.ScalePeriod(1))
	}
}

// NoteCertificate takes the source of each new certificate. A slow round also causes a fallback, but then the collectors deliver first.
func (t *Topology) NoteCertificate(source *local.Peer, statement *protocol.Statement) {
	m, state := t.member, &t.fallback
	if *statement != state.sent || source.ID != m.GetCoordinator(statement.Round) {
		return
	}
	if state.epochStart != m.Child.EpochStart {
		state.epochStart, state.directLength = m.Child.EpochStart, 0
	}
	state.directLength = min(max(4*state.directLength, m.ScalePeriod(minDirectLength)), m.ScalePeriod(float64(m.GetParameters().EpochLength)))
	state.directUntil = m.Now.Monotonic + state.directLength
}

// NoteVote records that sender has sent this member a vote, and reports whether that is for the sum of their group.
func (t *Topology) NoteVote(sender *local.Peer) (isSummed bool) {
	t.peers.GetState(sender).voteRound = t.member.Round
	return t.HasGroups() && t.isInGroup(sender) && t.IsCollector(t.member.Self)
}

// IsServedDirectly reports whether this member, as the coordinator, sends peer its proposal and certificates.
func (t *Topology) IsServedDirectly(peer *local.Peer) bool {
	return !t.HasGroups() || !t.sender.UsesDatagrams(peer) || t.IsCollector(peer) || t.IsServed(peer) || t.member.Round-t.peers.GetState(peer).voteRound <= directRoundCount
}

// SendSum sends this collector's sum to the coordinator and the other groups' collectors. The sums of a group's other
// collectors stand in for a second copy. It replaces the previous sum of its type.
func (t *Topology) SendSum(sum *wire.GroupSum) {
	m, coordinator := t.member, t.member.GetPeer(t.member.GetCoordinator(sum.Round))
	recipients := local.FilterPeers(t.allCollectors, func(peer *local.Peer) bool { return peer.IsLinked() && !t.isInGroup(peer) })
	if coordinator != m.Self && !slices.Contains(recipients, coordinator) {
		recipients = append(recipients, coordinator)
	}
	slices.SortStableFunc(recipients, compareDistantFirst)
	t.sender.SendOnce(sum, recipients...)
	t.sender.RetransmitUntil(t.getOverdueDelay(), func() bool { return !m.IsVoteUseful(&sum.Statement) || m.Round > sum.Round+1 }, sum, recipients...)
}

// FindSumGroup returns the group of sender. It fails unless sender is a collector, and signers are in its group.
func (t *Topology) FindSumGroup(sender *local.Peer, signers protocol.Bitmap) (group int, isAccepted bool) {
	group = t.groups.GetGroup(sender.Index)
	members := t.groups.GetMembers(group)
	return group, t.HasGroups() && t.IsCollector(sender) && signers.GetSize() == members.GetSize() && signers.Subtract(members).CountMembers() == 0
}

// RequestVotes asks members of this collector's group to repeat their messages.
func (t *Topology) RequestVotes(members []*local.Peer) {
	t.sender.SendAgain(new(wire.VoteRequest), members...)
}
