package coordinator

import (
	"slices"
	"time"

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
}

// ballot holds the tallies of one round and type. A member counts in one of them, which bounds their number.
type ballot struct {
	voters  protocol.Bitmap
	tallies map[protocol.Hash]*tally
}

// Collector turns the votes and complaints that reach this member into certificates.
type Collector struct {
	member      *local.Member
	pacemaker   *pacemaker.Pacemaker
	convictions *payload.Convictions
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

// NewCollector returns the collector of member.
func NewCollector(member *local.Member, timers *pacemaker.Pacemaker, convictions *payload.Convictions, handleFormed func(*verify.AggregationJob)) *Collector {
	return &Collector{member: member, pacemaker: timers, convictions: convictions, handleFormed: handleFormed, ballots: make(map[protocol.Statement]*ballot)}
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

// HandleVote counts a vote, and reports whether its certificate is still needed. A retransmission costs no verification.
func (c *Collector) HandleVote(sender *local.Peer, vote *wire.Vote) bool {
	key := vote.Statement
	if key.HeaderHash = (protocol.Hash{}); !c.isUseful(&key) {
		return false
	}
	current := c.ballots[key]
	if current == nil {
		current = &ballot{voters: protocol.NewBitmap(len(c.member.Members)), tallies: make(map[protocol.Hash]*tally)}
		c.ballots[key] = current
	}
	if current.voters.Contains(sender.Index) {
		return true
	}
	current.voters.Add(sender.Index)
	votes := current.tallies[vote.Statement.HeaderHash]
	if votes == nil {
		votes = &tally{statement: vote.Statement}
		current.tallies[vote.Statement.HeaderHash] = votes
	}
	votes.shares, c.changed = append(votes.shares, protocol.MemberShare{SignerIndex: sender.Index, Share: vote.Share}), append(c.changed, votes)
	return true
}

// CountSkipVotes returns how many members have sent a skip vote for the current round.
func (c *Collector) CountSkipVotes() int {
	if skips := c.ballots[c.member.BuildStatement(protocol.TypeSkip, protocol.Hash{})]; skips != nil {
		return len(skips.tallies[protocol.Hash{}].shares)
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
	for m := c.member; c.running == nil && len(c.changed) > 0; {
		votes := c.changed[0]
		c.changed = slices.DeleteFunc(c.changed, func(other *tally) bool { return other == votes })
		job := &verify.AggregationJob{Verifier: m.Verifier, Vote: votes.statement, ValidCount: votes.validCount}
		if votes.statement.Type == typeComplaint {
			job.Complaint = &protocol.Complaint{MemberSetHash: votes.statement.MemberSetHash, Round: votes.statement.Round}
		}
		isDue := func() bool {
			return len(votes.shares) > votes.validCount && (votes.isSearching || len(votes.shares) >= job.GetThreshold())
		}
		if !isDue() || !c.isUseful(&votes.statement) {
			continue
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
	if c.running = nil; job.IsComplete() {
		c.handleFormed(job)
		votes.validCount, votes.isSearching = 0, false
		return
	}
	votes.shares, votes.validCount, votes.isSearching = append(job.Shares, votes.shares...), job.ValidCount, job.ValidCount < len(job.Shares)
	if job.OmitsSearch && votes.isSearching {
		votes.isSearching, votes.deferredUntil, c.deferring = false, m.Now.Monotonic+m.GetBaseDelayBound()/2, append(c.deferring, votes)
	}
	c.changed = append(c.changed, votes)
}
