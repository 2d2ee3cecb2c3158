package consensus

import (
	"cmp"
	"math"
	"slices"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// While a coordinator asks exactly a quorum, it reaches the members through a
// tree of two levels. Each group of about sqrt(n) members has an aggregator, which
// forwards the proposal and the certificates, and returns the sum of the group's
// votes. Every vote is needed, so an aggregator has no timeout. The fallback is
// the hedge: the coordinator sends the proposal directly, the members answer
// directly, and the tree stays unused during the hedge's backoff.
//
// This file is the coordinator's part. A member with a stamp path stays outside
// the groups, because its proposal is individual.

// group is the coordinator's record of one group.
type group struct {
	aggregator protocol.MemberID
	assignment *wire.GroupAssignment
	// sums holds the aggregator's sum for each vote type.
	sums map[protocol.StatementType]protocol.VoteShare
}

// assignGroups forms groups of members whose anchors had a similar delay, which
// approximates regions. The first member of a group is its aggregator.
func (e *Engine) assignGroups(current *fanOut, ids []protocol.MemberID, isVoting bool) {
	var candidates []*peer
	for _, id := range ids {
		_, hasStampPath := slices.BinarySearch(current.proposal.stampOwners, id)
		if entry := e.peers.getPeer(id); id != e.config.Self && !hasStampPath && e.isUp(entry) && !e.isOffender(entry) {
			candidates = append(candidates, entry)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *peer) int { return cmp.Compare(a.anchorDelayMillis, b.anchorDelayMillis) })
	memberCount := e.verifier.GetMemberCount()
	for entries := range slices.Chunk(candidates, computeGroupSize(memberCount)) {
		if len(entries) == 1 {
			continue
		}
		assignment := &wire.GroupAssignment{Statement: current.proposal.message.Statement, Members: protocol.NewBitmap(memberCount), IsVoting: isVoting}
		for _, entry := range entries[1:] {
			assignment.Members.Add(entry.index)
			current.leaves[entry.id] = true
		}
		current.groups = append(current.groups, &group{entries[0].id, assignment, make(map[protocol.StatementType]protocol.VoteShare)})
		e.sendMessage(assignment, entries[0].id)
	}
}

func computeGroupSize(memberCount int) int { return int(math.Ceil(math.Sqrt(float64(memberCount)))) }

// buildTree assigns the groups, unless everyone is asked to vote.
func (e *Engine) buildTree(current *fanOut) {
	if len(current.reserves) > 0 {
		current.leaves = make(map[protocol.MemberID]bool)
		e.assignGroups(current, current.voters, true)
		e.assignGroups(current, current.reserves, false)
	}
}

// selectDirect returns those of ids that no aggregator serves.
func (current *fanOut) selectDirect(ids []protocol.MemberID) []protocol.MemberID {
	return slices.DeleteFunc(slices.Clone(ids), func(id protocol.MemberID) bool { return current.leaves[id] })
}

// dissolveTree returns the members that the hedge must now ask directly.
func (current *fanOut) dissolveTree() []protocol.MemberID {
	leaves := slices.DeleteFunc(slices.Clone(current.voters), func(id protocol.MemberID) bool { return !current.leaves[id] })
	current.leaves = nil
	return append(leaves, current.reserves...)
}

func (e *Engine) handleGroupVote(sender *peer, vote *wire.GroupVote) {
	current := e.fanOut.current
	if current == nil || e.collectors[vote.Statement] == nil || !isVoteOn(vote.Statement, current.proposal.message.Statement) {
		return
	}
	for _, assigned := range current.groups {
		if assigned.aggregator == sender.id && assigned.assignment.IsVoting {
			assigned.sums[vote.Statement.Type] = vote.Share
		}
	}
}

// isVoteOn reports whether vote is a prepare or commit vote on proposal.
func isVoteOn(vote, proposal protocol.Statement) bool {
	proposal.Type = vote.Type
	return vote == proposal && vote.Type != protocol.TypeSkip
}

// listGroupSums returns the groups that have a sum for votes, and the number of their members.
func (e *Engine) listGroupSums(votes *collector) (groups []*group, signerCount int) {
	current := e.fanOut.current
	if current == nil || !isVoteOn(votes.statement, current.proposal.message.Statement) {
		return nil, 0
	}
	for _, assigned := range current.groups {
		if _, hasSum := assigned.sums[votes.statement.Type]; hasSum {
			groups, signerCount = append(groups, assigned), signerCount+assigned.assignment.Members.CountMembers()
		}
	}
	return groups, signerCount
}

// aggregateWithGroups returns the aggregate of the groups' sums and the other
// members' votes, or nil unless that is a valid quorum. An invalid sum blames no
// member. It discards the groups, and the hedge then obtains single votes.
func (e *Engine) aggregateWithGroups(votes *collector) *protocol.SignedStatement {
	groups, _ := e.listGroupSums(votes)
	aggregate := &protocol.SignedStatement{Statement: votes.statement, Signers: protocol.NewBitmap(e.verifier.GetMemberCount())}
	var shares []protocol.VoteShare
	for _, assigned := range groups {
		shares = append(shares, assigned.sums[votes.statement.Type])
		for index := range assigned.assignment.Members.IterateIndexes() {
			aggregate.Signers.Add(index)
		}
	}
	for _, vote := range votes.shares {
		if !aggregate.Signers.Contains(vote.SignerIndex) {
			aggregate.Signers.Add(vote.SignerIndex)
			shares = append(shares, vote.Share)
		}
	}
	if aggregate.Signers.CountMembers() < e.verifier.QuorumSize {
		return nil
	}
	var isPoint bool
	if aggregate.VoteSignature, isPoint = e.verifier.Scheme.AggregateShares(shares); isPoint && e.verifier.VerifyStatement(aggregate) == nil {
		return aggregate
	}
	e.fanOut.current.groups, e.fanOut.current.isSumInvalid = nil, true
	return nil
}
