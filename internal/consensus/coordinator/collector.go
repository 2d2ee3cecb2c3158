package coordinator

import (
	"slices"
	"sort"
	"time"

	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/pacemaker"
	"laketon.example/laketon/internal/consensus/payload"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// typeComplaint stands for a complaint in the statement of a tally.
const typeComplaint protocol.StatementType = 0

// tally gathers the shares for one statement.
type tally struct {
	statement protocol.Statement
	// shares lacks those of a running job. The sum of the first validCount is known to be valid.
	shares     []protocol.MemberShare
	validCount int
	// isSearching is set while the others may include an invalid one that has already spoiled a sum.
	isSearching bool
	// After the first invalid sum, deferred holds the shares of members that are proved faulty until deferredUntil. The honest members
	// are a quorum without them. An invalid share cannot be proved to others, so each new collector would search for the same forgers.
	deferred      []protocol.MemberShare
	deferredUntil time.Duration
	// isPartial marks the tally of a group, which yields sums.
	isPartial bool
	// sums holds the largest sum of each collector, in descending order of size, and covered the shares that the selected sums contain.
	sums    []receivedSum
	covered []protocol.MemberShare
}

type receivedSum struct {
	*verify.PartialSum
	group, signerCount int
}

// selectSums returns the largest sum of each group, which has at least as many signers as that of an honest collector.
func (votes *tally) selectSums(m *local.Member) (selected []*verify.PartialSum) {
	var groups []int
	for _, sum := range votes.sums {
		if !slices.Contains(groups, sum.group) && !m.IsOffender(m.Members[sum.SenderIndex]) {
			groups, selected = append(groups, sum.group), append(selected, sum.PartialSum)
		}
	}
	return selected
}

// setCovered leaves in shares exactly those that sums do not contain.
func (votes *tally) setCovered(sums []*verify.PartialSum) {
	shares := append(votes.shares, votes.covered...)
	votes.shares, votes.covered = shares[:0], nil
	for position, share := range shares {
		if !slices.ContainsFunc(sums, func(sum *verify.PartialSum) bool { return sum.Signers.Contains(share.SignerIndex) }) {
			votes.shares = append(votes.shares, share)
		} else if votes.covered = append(votes.covered, share); position < votes.validCount {
			votes.validCount = 0
		}
	}
}

// ballot holds the tallies of one round and type. A member's vote counts in one of them, and so do its sums, which bounds their number.
type ballot struct {
	voters, sumSenders protocol.Bitmap
	tallies            map[protocol.Hash]*tally
}

func (current *ballot) getTally(statement protocol.Statement) *tally {
	if current.tallies[statement.HeaderHash] == nil {
		current.tallies[statement.HeaderHash] = &tally{statement: statement}
	}
	return current.tallies[statement.HeaderHash]
}

// Collector turns the votes, sums and complaints that reach this member into certificates.
type Collector struct {
	member      *local.Member
	pacemaker   *pacemaker.Pacemaker
	convictions *payload.Convictions
	router      *delivery.Router
	group       groupAggregator
	// handleFormed takes each job that has produced a certificate.
	handleFormed func(*verify.AggregationJob)
	// ballots is indexed by a statement without a header hash.
	ballots map[protocol.Statement]*ballot
	// changed lists the tallies with unverified shares, and running is that of the one job, or nil.
	changed []*tally
	running *tally
	// deferring lists the tallies that wait for their deferredUntil.
	deferring []*tally
}

// NewCollector returns the collector of member. isProposed reports whether the current round's verified proposal has a header hash.
func NewCollector(
	member *local.Member, router *delivery.Router, timers *pacemaker.Pacemaker, convictions *payload.Convictions,
	isProposed func(protocol.Hash) bool, handleFormed func(*verify.AggregationJob),
) *Collector {
	return &Collector{
		member: member, router: router, pacemaker: timers, convictions: convictions, handleFormed: handleFormed,
		group:   groupAggregator{groupScheduler: groupScheduler{member: member, router: router}, isProposed: isProposed},
		ballots: make(map[protocol.Statement]*ballot),
	}
}

func (c *Collector) isUseful(statement *protocol.Statement) bool {
	if statement.Type == typeComplaint {
		return c.pacemaker.IsComplaintNew(protocol.Complaint{MemberSetHash: statement.MemberSetHash, Round: statement.Round})
	}
	return c.member.IsVoteUseful(statement)
}

// DropSettled follows a new round or head.
func (c *Collector) DropSettled() {
	for statement := range c.ballots {
		if !c.isUseful(&statement) {
			delete(c.ballots, statement)
		}
	}
}

// HandleComplaint counts a complaint, and reports whether its certificate is still needed.
func (c *Collector) HandleComplaint(sender *local.Peer, message *wire.Complaint) bool {
	statement := protocol.Statement{Type: typeComplaint, MemberSetHash: message.Complaint.MemberSetHash, Round: message.Complaint.Round}
	return c.HandleVote(sender, &wire.Vote{Statement: statement, Share: message.Share})
}

// findBallot returns nil unless a certificate for statement is still needed.
func (c *Collector) findBallot(statement protocol.Statement) *ballot {
	if statement.HeaderHash = (protocol.Hash{}); !c.isUseful(&statement) {
		return nil
	}
	if memberCount := len(c.member.Members); c.ballots[statement] == nil {
		c.ballots[statement] = &ballot{voters: protocol.NewBitmap(memberCount), sumSenders: protocol.NewBitmap(memberCount), tallies: make(map[protocol.Hash]*tally)}
	}
	return c.ballots[statement]
}

// HandleVote counts a vote, and reports whether its certificate is still needed. A retransmission costs no verification.
func (c *Collector) HandleVote(sender *local.Peer, vote *wire.Vote) bool {
	isSummed := vote.Statement.Type != typeComplaint && c.router.RecordVote(sender, vote.Statement.Type)
	if isSummed {
		c.group.noteSender(sender)
	}
	current := c.findBallot(vote.Statement)
	if current == nil || current.voters.Contains(sender.Index) {
		return current != nil
	}
	if current.voters.Add(sender.Index); isSummed {
		c.group.addVote(sender, vote)
	}
	votes := current.getTally(vote.Statement)
	votes.shares, c.changed = append(votes.shares, protocol.MemberShare{SignerIndex: sender.Index, Share: vote.Share}), append(c.changed, votes)
	return true
}

// HandleSum keeps the largest sum of each collector, and reports whether its certificate is still needed.
// A sum is verified alone only if it has spoiled a certificate, and its sender is then an offender.
func (c *Collector) HandleSum(sender *local.Peer, message *wire.GroupSum) bool {
	current := c.findBallot(message.Statement)
	group, isAccepted := c.router.FindSumGroup(sender, message.Signers)
	if current == nil || !isAccepted || current.sumSenders.Contains(sender.Index) && current.tallies[message.HeaderHash] == nil {
		return current != nil
	}
	current.sumSenders.Add(sender.Index)
	votes, added := current.getTally(message.Statement), receivedSum{&verify.PartialSum{SignedStatement: &message.SignedStatement, SenderIndex: sender.Index}, group, message.Signers.CountMembers()}
	isFromSender := func(sum receivedSum) bool { return sum.SenderIndex == sender.Index }
	position := sort.Search(len(votes.sums), func(index int) bool { return votes.sums[index].signerCount < added.signerCount })
	if !slices.ContainsFunc(votes.sums[:position], isFromSender) {
		votes.sums, c.changed = slices.Insert(slices.DeleteFunc(votes.sums, isFromSender), position, added), append(c.changed, votes)
	}
	return true
}

// CountSkipVotes returns how many members have sent a skip vote for the current round.
func (c *Collector) CountSkipVotes() int {
	if skips := c.ballots[c.member.BuildStatement(protocol.TypeSkip, protocol.Hash{})]; skips != nil {
		return skips.voters.CountMembers()
	}
	return 0
}

// CountAbstentions returns how many members have sent an abstention for the current round.
func (c *Collector) CountAbstentions() int {
	if abstentions := c.ballots[c.member.BuildStatement(protocol.TypeAbstain, protocol.Hash{})]; abstentions != nil {
		return abstentions.voters.CountMembers()
	}
	return 0
}

// CountSkippingPeers returns how many other members have sent a skip vote or an abstention for the current round.
func (c *Collector) CountSkippingPeers() int {
	skips := c.ballots[c.member.BuildStatement(protocol.TypeSkip, protocol.Hash{})]
	abstentions := c.ballots[c.member.BuildStatement(protocol.TypeAbstain, protocol.Hash{})]
	if skips == nil && abstentions == nil {
		return 0
	}
	return len(local.FilterPeers(c.member.Others, func(peer *local.Peer) bool {
		return skips != nil && skips.voters.Contains(peer.Index) || abstentions != nil && abstentions.voters.Contains(peer.Index)
	}))
}

// IsSearching reports whether a search for invalid shares is under way.
func (c *Collector) IsSearching() bool { return c.running != nil && c.running.isSearching }

func (c *Collector) isFromProvedMember(share protocol.MemberShare) bool {
	return c.convictions.IsProvedFaulty(c.member.Members[share.SignerIndex].ID)
}

func (c *Collector) releaseDeferred(votes *tally) (isReleased bool) {
	if isReleased = c.running != votes && c.member.HasReached(votes.deferredUntil); isReleased {
		votes.shares, votes.deferred, c.changed = append(votes.shares, votes.deferred...), nil, append(c.changed, votes)
	}
	return isReleased
}

// AggregateShares starts a job for the next tally that has enough shares. Jobs run one at a time, so
// that an offender is searched for only once, and a search ends when its certificate is no longer needed.
func (c *Collector) AggregateShares() {
	c.deferring = slices.DeleteFunc(c.deferring, c.releaseDeferred)
	// Other groups wait for a sum, so it precedes this group's certificate.
	c.changed = slices.Insert(c.changed, 0, c.group.advanceTallies()...)
	for m := c.member; c.running == nil && len(c.changed) > 0; {
		votes := c.changed[0]
		c.changed = slices.DeleteFunc(c.changed, func(other *tally) bool { return other == votes })
		if !c.isUseful(&votes.statement) {
			continue
		}
		job := &verify.AggregationJob{Verifier: m.Verifier, Vote: votes.statement, Sums: votes.selectSums(m), IsPartial: votes.isPartial}
		if votes.statement.Type == typeComplaint {
			job.Complaint = &protocol.Complaint{MemberSetHash: votes.statement.MemberSetHash, Round: votes.statement.Round}
		}
		requiredCount := job.GetThreshold() - job.CountSummed()
		if !votes.isPartial && !votes.isSearching && len(votes.shares)+len(votes.covered) < requiredCount {
			continue
		}
		votes.setCovered(job.Sums)
		job.ValidCount = votes.validCount
		isDue := func() bool {
			hasUnverified := len(votes.shares) > votes.validCount
			return hasUnverified && (votes.isPartial || votes.isSearching) || len(votes.shares) >= requiredCount && (hasUnverified || len(job.Sums) > 0)
		}
		unverified := slices.DeleteFunc(votes.shares[votes.validCount:], func(share protocol.MemberShare) bool {
			isDeferred := m.Now.Monotonic < votes.deferredUntil && c.isFromProvedMember(share)
			if isDeferred {
				votes.deferred = append(votes.deferred, share)
			}
			return isDeferred || m.IsOffender(m.Members[share.SignerIndex])
		})
		if votes.shares = votes.shares[:votes.validCount+len(unverified)]; isDue() {
			job.OmitsSearch = votes.deferredUntil == 0 && slices.ContainsFunc(unverified, c.isFromProvedMember)
			job.Shares, votes.shares, c.running = votes.shares, nil, votes
			m.StartJob(job, func() { c.finishJob(job) })
		}
	}
}

func (c *Collector) finishJob(job *verify.AggregationJob) {
	m, votes := c.member, c.running
	for _, share := range job.Invalid {
		m.MarkOffender(m.GetPeer(job.Verifier.MemberSet.Members[share.SignerIndex].ID))
	}
	for _, sum := range job.InvalidSums {
		m.MarkOffender(m.GetPeer(job.Verifier.MemberSet.Members[sum.SenderIndex].ID))
	}
	if sum := job.GetSum(); votes.isPartial && sum != nil && c.isUseful(&votes.statement) {
		c.router.SendSum(&wire.GroupSum{SignedStatement: *sum})
	}
	if c.running = nil; job.IsComplete() {
		c.handleFormed(job)
		votes.validCount, votes.isSearching = 0, false
		return
	}
	votes.shares, votes.validCount, votes.isSearching = append(job.Shares, votes.shares...), job.ValidCount, job.ValidCount < len(job.Shares)
	if job.OmitsSearch && votes.isSearching {
		votes.isSearching, votes.deferredUntil, c.deferring = false, m.Now.Monotonic+m.GetBaseDelayBound()/2, append(c.deferring, votes)
	}
	if !votes.isPartial || job.ValidCount < len(job.Shares) {
		c.changed = append(c.changed, votes)
	}
}
