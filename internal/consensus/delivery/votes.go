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
	isSuperseded StopCondition
	dueAt        time.Duration
}

// sendIfDue reports whether it has sent the copy.
func (deferred *deferredCopy) sendIfDue(sender *sender) (isSent bool) {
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

func (r *Router) getOverdueDelay() time.Duration { return r.member.GetPhaseTimeout(1) - overdueLead }

func (r *Router) getFallbackDelay() time.Duration {
	return r.member.GetPhaseTimeout(1) + r.member.GetParameters().GetMaxRoundTrip()/2
}

// listVoteRecipients returns the recipients of a prepare or commit vote of round.
// A member without datagrams repeats nothing, so it cannot wait to see its collectors fail.
func (r *Router) listVoteRecipients(round uint64) []*local.Peer {
	m, coordinator := r.member, r.member.GetPeer(r.member.GetCoordinator(round))
	if r.hasGroups() && r.sender.usesDatagrams(coordinator) && m.Now.Monotonic >= r.fallback.directUntil && !r.areCollectorsSilent() {
		if collectors := r.appendCollectors(nil); len(collectors) > 0 {
			return collectors
		}
	}
	return r.appendCollectors([]*local.Peer{coordinator})
}

// SendVote sends a prepare or commit vote until isSuperseded. The collectors of a group ask for a lost one, so near recipients get no early copy.
func (r *Router) SendVote(isSuperseded StopCondition, vote *wire.Vote) {
	r.unanswered.addRound(vote.Statement.Round)
	m, recipients := r.member, r.listVoteRecipients(vote.Statement.Round)
	if r.areCollectorsSilent() {
		// The copies to the other collectors of a group stand in for a retransmission.
		r.sender.sendOnce(vote, subtractPeers(r.listOtherCollectors(), recipients)...)
	}
	if !r.hasGroups() || m.Now.Monotonic < r.fallback.directUntil {
		r.sender.sendUntil(isSuperseded, vote, recipients...)
		return
	}
	r.sender.sendOnce(vote, recipients...)
	r.sender.addTransmission(r.getOverdueDelay(), secondCopyDelay, isSuperseded, vote, recipients)
	if coordinator := m.GetPeer(m.GetCoordinator(vote.Statement.Round)); !slices.Contains(recipients, coordinator) {
		deferred := r.fallback.getVote(vote.Statement.Type)
		deferred.deferredCopy = deferredCopy{vote, coordinator, isSuperseded, m.ScheduleAfter(r.getFallbackDelay())}
		deferred.statement = vote.Statement
	}
}

// sendVoteFallbacks sends the coordinator a vote that the collectors have not answered in time.
func (r *Router) sendVoteFallbacks() {
	for _, vote := range []*deferredVote{&r.fallback.prepare, &r.fallback.commit} {
		if vote.sendIfDue(r.sender) {
			vote.sentStatement = vote.statement
			// A second such delay would cost the next batch its slot.
			r.fallback.directUntil = max(r.fallback.directUntil, r.member.Now.Monotonic+r.member.ScalePeriod(1))
		}
	}
}

// recordCertificateSource takes the source of each new certificate.
// A slow round also causes a fallback, but then the collectors deliver first.
func (r *Router) recordCertificateSource(source *local.Peer, statement *protocol.Statement) {
	if *statement == r.fallback.getVote(statement.Type).sentStatement && source.ID == r.member.GetCoordinator(statement.Round) {
		r.fallback.bypassCollectors(r.member, minDirectLength)
	}
}

// RecordVote records that sender has sent this member a vote, and reports whether that is for the sum of their group.
func (r *Router) RecordVote(sender *local.Peer, voteType protocol.StatementType) (isSummed bool) {
	state := r.peers.GetState(sender)
	state.voteRound = r.member.Round
	if !voteType.SkipsRound() && !r.isInGroup(sender) {
		state.foreignVoterEndRound = r.member.Round + directRoundCount + 1
	}
	return r.hasGroups() && r.isInGroup(sender) && r.IsCollector(r.member.Self)
}

// isServedDirectly reports whether this member, as the coordinator, sends peer its proposal and certificates.
func (r *Router) isServedDirectly(peer *local.Peer) bool {
	hasVotedDirectly := r.member.Round-r.peers.GetState(peer).voteRound <= directRoundCount
	return !r.hasGroups() || !r.sender.usesDatagrams(peer) || r.IsCollector(peer) || r.isServed(peer) || hasVotedDirectly
}

// SendSum sends this collector's sum to the coordinator and the other groups' collectors. The sums of a group's other
// collectors stand in for a second copy. It replaces the previous sum of its type.
func (r *Router) SendSum(sum *wire.GroupSum) {
	m, coordinator := r.member, r.member.GetPeer(r.member.GetCoordinator(sum.Round))
	recipients := r.listOtherCollectors()
	if coordinator != m.Self && !slices.Contains(recipients, coordinator) {
		recipients = append(recipients, coordinator)
	}
	slices.SortStableFunc(recipients, compareDistantFirst)
	r.sender.sendOnce(sum, recipients...)
	isSuperseded := func() bool { return !m.IsVoteUseful(&sum.Statement) || m.Round > sum.Round+1 }
	r.sender.retransmitUntil(r.getOverdueDelay(), isSuperseded, sum, recipients...)
}

// FindSumGroup returns the group of sender. It fails unless sender is a collector, and signers are in its group.
func (r *Router) FindSumGroup(sender *local.Peer, signers protocol.Bitmap) (group int, isAccepted bool) {
	group = r.groups.GetGroup(sender.Index)
	members := r.groups.GetMembers(group)
	areInGroup := signers.GetSize() == members.GetSize() && signers.Subtract(members).CountMembers() == 0
	return group, r.hasGroups() && r.IsCollector(sender) && areInGroup
}

// RequestRepeats asks members of this collector's group to repeat their messages.
func (r *Router) RequestRepeats(members []*local.Peer) {
	r.sender.sendAgain(new(wire.RepeatRequest), members...)
}
