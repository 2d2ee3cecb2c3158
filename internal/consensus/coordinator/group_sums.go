package coordinator

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// firstSumDelay follows the start of a groupTally. Each further sum waits twice as long, so late votes cause few of them.
	firstSumDelay = 4 * time.Millisecond
	// A collector asks voteRequestCount members for their missing votes in each voteRequestInterval, at most maxVoteRequestTurns times.
	voteRequestCount    = 4
	voteRequestInterval = 10 * time.Millisecond
	maxVoteRequestTurns = 7
	// expectedRoundCount is for how many rounds after its latest vote a member's next one is expected.
	expectedRoundCount = 2
)

// groupTally gathers the votes of this collector's group for one statement.
type groupTally struct {
	tally
	voters protocol.Bitmap
	// isStarted is set by the collector's own vote, or by half of the expected ones. isComplete is set by all of those.
	isStarted, isComplete bool
	// hasNewVote is set if voters has grown since the latest sum was due.
	hasNewVote               bool
	sumCount, requestCount   int
	nextSumAt, nextRequestAt time.Duration
}

type groupMember struct {
	// latestRound is that of the member's latest vote, and requestCount the number of requests that it has been sent.
	latestRound  uint64
	requestCount int
}

// groupAggregator decides when a collector sends the other groups a sum, and asks its own for missing votes.
type groupAggregator struct {
	member   *local.Member
	topology *delivery.Topology
	// isProposed reports whether the current round's verified proposal has headerHash.
	isProposed func(headerHash protocol.Hash) bool
	tallies    []*groupTally
	members    local.PeerMap[groupMember]
}

// addVote takes the first vote of sender in a round and type.
func (a *groupAggregator) addVote(sender *local.Peer, vote *wire.Vote) {
	index := slices.IndexFunc(a.tallies, func(votes *groupTally) bool { return votes.statement == vote.Statement })
	if index < 0 {
		index, a.tallies = len(a.tallies), append(a.tallies, &groupTally{
			tally: tally{statement: vote.Statement, isPartial: true}, voters: protocol.NewBitmap(len(a.member.Members)),
		})
	}
	votes := a.tallies[index]
	votes.voters.Add(sender.Index)
	votes.shares, votes.hasNewVote = append(votes.shares, protocol.MemberShare{SignerIndex: sender.Index, Share: vote.Share}), true
}

// noteVoter also takes votes that arrive after their certificate, as those of a distant group do.
func (a *groupAggregator) noteVoter(sender *local.Peer) {
	a.members.GetState(sender).latestRound = a.member.Round
}

// listMissing returns the members of the group whose votes are expected and not in votes.
func (a *groupAggregator) listMissing(votes *groupTally) []*local.Peer {
	return local.FilterPeers(a.topology.ListGroup(), func(peer *local.Peer) bool {
		return !votes.voters.Contains(peer.Index) && peer.IsLinked() && a.member.Round-a.members.GetState(peer).latestRound <= expectedRoundCount
	})
}

// isPlausible excludes the statements for which only faulty members vote. Each would cost a check, and a sum to every collector.
func (a *groupAggregator) isPlausible(votes *groupTally) bool {
	m, statement := a.member, &votes.statement
	if hasOwnVote := votes.voters.Contains(m.Self.Index); hasOwnVote || statement.Type.SkipsRound() {
		return hasOwnVote
	}
	if certificate := m.FindCertificate(statement.Round); certificate != nil {
		return certificate.HeaderHash == statement.HeaderHash
	}
	return statement.Round == m.Round && a.isProposed(statement.HeaderHash)
}

// advanceTallies sends the requests that are due, and returns the tallies whose sums are.
func (a *groupAggregator) advanceTallies() (due []*tally) {
	m := a.member
	a.tallies = slices.DeleteFunc(a.tallies, func(votes *groupTally) bool { return !m.IsVoteUseful(&votes.statement) })
	for _, votes := range a.tallies {
		if !a.isPlausible(votes) || !votes.isComplete && !a.followMissing(votes) {
			continue
		}
		if votes.hasNewVote && m.HasReached(votes.nextSumAt) {
			votes.hasNewVote, votes.nextSumAt = false, m.Now.Monotonic+min(firstSumDelay<<min(votes.sumCount, 16), m.ScalePeriod(0.25))+m.GetCongestionDelay()/2
			votes.sumCount++
			due = append(due, &votes.tally)
		}
	}
	return due
}

// followMissing reports whether votes has started.
func (a *groupAggregator) followMissing(votes *groupTally) bool {
	m, missing := a.member, a.listMissing(votes)
	if !votes.isStarted {
		if !votes.voters.Contains(m.Self.Index) && votes.voters.CountMembers() < len(missing) {
			return false
		}
		votes.isStarted, votes.nextSumAt, votes.nextRequestAt = true, m.Now.Monotonic+firstSumDelay+m.GetCongestionDelay()/4, m.Now.Monotonic+voteRequestInterval+m.GetCongestionDelay()/2
	}
	if votes.isComplete = len(missing) == 0; votes.isComplete {
		votes.nextSumAt = m.Now.Monotonic
	} else if votes.requestCount < maxVoteRequestTurns && m.HasReached(votes.nextRequestAt) {
		votes.requestCount++
		votes.nextRequestAt = m.ScheduleAfter(voteRequestInterval + m.GetCongestionDelay()/2)
		a.requestVotes(missing)
	}
	return true
}

// requestVotes prefers the members that were missing least often. Their votes were probably lost, whereas the others' are late or withheld.
func (a *groupAggregator) requestVotes(missing []*local.Peer) {
	missing = local.FilterPeers(missing, func(peer *local.Peer) bool { return peer.IsNear() && peer.HasDatagrams })
	slices.SortStableFunc(missing, func(first, second *local.Peer) int {
		return cmp.Compare(a.members.GetState(first).requestCount, a.members.GetState(second).requestCount)
	})
	missing = missing[:min(len(missing), voteRequestCount)]
	for _, peer := range missing {
		a.members.GetState(peer).requestCount++
	}
	a.topology.RequestVotes(missing)
}
