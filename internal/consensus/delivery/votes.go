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
	// A member whose collectors have failed it bypasses them for minDirectLength periods, and four times as long after each further failure.
	minDirectLength = 32
	// directRoundCount is for how many rounds after a direct vote the coordinator serves its sender directly.
	directRoundCount = 2
)

// deferredCopy is the coordinator's copy of a message that has gone only to collectors. The zero value is none.
type deferredCopy struct {
	body         wire.Body
	coordinator  *local.Peer
	isSuperseded func() bool
	dueAt        time.Duration
}

// sendIfDue reports whether it has sent the copy.
func (deferred *deferredCopy) sendIfDue(sender *Sender) (isSent bool) {
	if deferred.body == nil || deferred.isSuperseded() {
		deferred.body = nil
	} else if isSent = sender.member.HasReached(deferred.dueAt); isSent {
		sender.addRecipient(deferred.body, deferred.coordinator)
		deferred.body = nil
	}
	return isSent
}

// fallback takes a member's votes to the coordinator if the collectors of some group fail.
type fallback struct {
	// The commit vote of one round and the prepare vote of the next can be outstanding together.
	prepare, commit deferredVote
	bypass
}

// deferredVote is the copy of the vote for statement, which becomes sentStatement when the copy is sent.
type deferredVote struct {
	deferredCopy
	statement, sentStatement protocol.Statement
}

func (state *fallback) getVote(voteType protocol.StatementType) *deferredVote {
	if voteType == protocol.TypeCommit {
		return &state.commit
	}
	return &state.prepare
}

// bypass sends a kind of message to the coordinator at once until directUntil, which was set directLength ahead in the epoch that begins with epochStart.
type bypass struct {
	directUntil, directLength time.Duration
	epochStart                uint64
}

func (state *bypass) bypassCollectors(m *local.Member, minPeriodCount float64) {
	if state.epochStart != m.Child.EpochStart {
		state.epochStart, state.directLength = m.Child.EpochStart, 0
	}
	state.directLength = min(max(4*state.directLength, m.ScalePeriod(minPeriodCount)), m.ScalePeriod(float64(m.GetParameters().EpochLength)))
	state.directUntil = m.Now.Monotonic + state.directLength
}

func (t *Topology) getOverdueDelay() time.Duration { return t.member.GetPhaseTimeout(1) - overdueLead }

func (t *Topology) getFallbackDelay() time.Duration {
	return t.member.GetPhaseTimeout(1) + t.member.GetParameters().GetMaxRoundTrip()/2
}

// ListVoteRecipients returns the recipients of a prepare or commit vote of round.
// A member without datagrams repeats nothing, so it cannot wait to see its collectors fail.
func (t *Topology) ListVoteRecipients(round uint64) []*local.Peer {
	m, coordinator := t.member, t.member.GetPeer(t.member.GetCoordinator(round))
	if t.HasGroups() && t.sender.UsesDatagrams(coordinator) && m.Now.Monotonic >= t.fallback.directUntil && !t.areCollectorsSilent() {
		if collectors := t.appendCollectors(nil); len(collectors) > 0 {
			return collectors
		}
	}
	return t.appendCollectors([]*local.Peer{coordinator})
}

// SendVote sends a prepare or commit vote until isSuperseded. The collectors of a group ask for a lost one, so near recipients get no early copy.
func (t *Topology) SendVote(isSuperseded func() bool, vote *wire.Vote) {
	t.unanswered.addRound(vote.Statement.Round)
	m, recipients := t.member, t.ListVoteRecipients(vote.Statement.Round)
	if t.areCollectorsSilent() {
		// The copies to the other collectors of a group stand in for a retransmission.
		isUncovered := func(peer *local.Peer) bool { return !slices.Contains(recipients, peer) }
		t.sender.SendOnce(vote, local.FilterPeers(t.listOtherCollectors(), isUncovered)...)
	}
	if !t.HasGroups() || m.Now.Monotonic < t.fallback.directUntil {
		t.sender.SendUntil(isSuperseded, vote, recipients...)
		return
	}
	t.sender.SendOnce(vote, recipients...)
	t.sender.addTransmission(t.getOverdueDelay(), secondCopyDelay, isSuperseded, vote, recipients)
	if coordinator := m.GetPeer(m.GetCoordinator(vote.Statement.Round)); !slices.Contains(recipients, coordinator) {
		deferred := t.fallback.getVote(vote.Statement.Type)
		deferred.deferredCopy = deferredCopy{vote, coordinator, isSuperseded, m.ScheduleAfter(t.getFallbackDelay())}
		deferred.statement = vote.Statement
	}
}

// SendFallbacks sends the coordinator a vote or an anchor that the collectors have not answered in time.
func (t *Topology) SendFallbacks() {
	for _, vote := range []*deferredVote{&t.fallback.prepare, &t.fallback.commit} {
		if vote.sendIfDue(t.sender) {
			vote.sentStatement = vote.statement
			// A second such delay would cost the next batch its slot.
			t.fallback.directUntil = max(t.fallback.directUntil, t.member.Now.Monotonic+t.member.ScalePeriod(1))
		}
	}
	t.sendAnchorFallback()
}

// NoteCertificate takes the source of each new certificate. A slow round also causes a fallback, but then the collectors deliver first.
func (t *Topology) NoteCertificate(source *local.Peer, statement *protocol.Statement) {
	if *statement == t.fallback.getVote(statement.Type).sentStatement && source.ID == t.member.GetCoordinator(statement.Round) {
		t.fallback.bypassCollectors(t.member, minDirectLength)
	}
}

// NoteVote records that sender has sent this member a vote, and reports whether that is for the sum of their group.
func (t *Topology) NoteVote(sender *local.Peer, voteType protocol.StatementType) (isSummed bool) {
	state := t.peers.GetState(sender)
	state.voteRound = t.member.Round
	if !voteType.SkipsRound() && !t.isInGroup(sender) {
		state.foreignVoterEndRound = t.member.Round + directRoundCount + 1
	}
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
	recipients := t.listOtherCollectors()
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

// RequestRepeats asks members of this collector's group to repeat their messages.
func (t *Topology) RequestRepeats(members []*local.Peer) {
	t.sender.SendAgain(new(wire.RepeatRequest), members...)
}
