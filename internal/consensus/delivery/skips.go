package delivery

import (
	"slices"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// A skip vote or complaint goes to the next minSuccessorCount coordinators, and to twice
	// as many on each retry. All of maxSuccessorCount are faulty with probability 3^-32.
	minSuccessorCount = 4
	maxSuccessorCount = 32
	// maxRetransmittedSkipNumber is the last retry of a skip vote that assumes the same links as its first copy.
	maxRetransmittedSkipNumber = 4
	// rotatingRecipientCount bounds the extra frames of one repetition of an abstention.
	rotatingRecipientCount = 16
)

// ListRoundRecipients returns the members that may get this member's votes, anchors or complaints of the current round.
func (r *Router) ListRoundRecipients() []*local.Peer { return r.listSkipRecipients(0) }

// listSkipRecipients returns the recipients of the current round's skip vote, after retryCount retries.
func (r *Router) listSkipRecipients(retryCount int) []*local.Peer {
	m := r.member
	recipients, successorCount := []*local.Peer{m.GetCoordinatorPeer()}, min(minSuccessorCount<<min(retryCount, 8), maxSuccessorCount)
	for offset := 1; offset < len(m.Order) && len(recipients) <= successorCount; offset++ {
		if peer := m.GetPeer(m.GetCoordinator(m.Round + uint64(offset))); peer.IsLinked() && !m.IsConvicted(peer.ID) {
			recipients = append(recipients, peer)
		}
	}
	return r.appendCollectors(recipients)
}

// listFirstSkipRecipients returns those of listSkipRecipients(0) that get the first copy of vote.
// In a large set the successors learn of a skip from their collectors, and get the votes only on a retry.
func (r *Router) listFirstSkipRecipients(vote *wire.Vote) []*local.Peer {
	recipients := r.appendCollectors([]*local.Peer{r.member.GetCoordinatorPeer()})
	if vote.Statement.Type == protocol.TypeSkip && r.bundlesAnchors() && len(recipients) > 1 {
		return recipients
	}
	return r.listSkipRecipients(0)
}

// SendSkipVote sends a skip vote or an abstention until isSuperseded, and once to the recovering members that await it.
func (r *Router) SendSkipVote(isSuperseded StopCondition, vote *wire.Vote, awaiting []*local.Peer) {
	r.sender.sendUntil(isSuperseded, vote, r.listFirstSkipRecipients(vote)...)
	r.sender.sendOnce(vote, awaiting...)
}

// RepeatSkipVote follows SendSkipVote, and reaches more members as retryNumber grows.
func (r *Router) RepeatSkipVote(vote *wire.Vote, retryNumber int, awaiting []*local.Peer) {
	recipients := r.listFirstSkipRecipients(vote)
	// These get retransmissions anyway.
	covered := local.FilterPeers(recipients, r.sender.usesDatagrams)
	if retryNumber > maxRetransmittedSkipNumber {
		covered = nil
	}
	if retryNumber > 2 {
		recipients = r.listSkipRecipients(retryNumber - 2)
	}
	r.sender.sendOnce(vote, subtractPeers(recipients, covered)...)
	r.sender.sendOnce(vote, subtractPeers(awaiting, recipients)...)
	if vote.Statement.Type == protocol.TypeAbstain {
		r.rotateAbstention(vote, retryNumber)
	}
}

// rotateAbstention sends a repeated abstention to all members in turn. One with an incomplete
// vote log abstains only after it has received a quorum of abstentions, and the round may need it.
func (r *Router) rotateAbstention(vote *wire.Vote, retryNumber int) {
	m, delayCount := r.member, maxRetransmittedSkipNumber
	if r.isLargeSet() {
		// Each recipient sends its claim to every member, which would prolong a stall that overload has caused.
		// This at most doubles the rotation's time.
		delayCount += len(m.Others) / rotatingRecipientCount
	}
	if retryNumber <= delayCount || !m.HasLinkedQuorum {
		return
	}
	recipients := make([]*local.Peer, min(rotatingRecipientCount, len(m.Others)))
	for offset := range recipients {
		recipients[offset] = m.Others[(m.Self.Index+retryNumber*rotatingRecipientCount+offset)%len(m.Others)]
	}
	r.sender.sendOnce(vote, subtractPeers(recipients, r.listSkipRecipients(retryNumber-2))...)
}

// SendComplaint sends a complaint once. Its certificate needs far fewer members than are honest, so loss does not delay it.
// A slow coordinator keeps its successors, which may all be Byzantine, so another member gets it in each round.
func (r *Router) SendComplaint(complaint *wire.Complaint) {
	m, recipients := r.member, r.listSkipRecipients(0)
	if added := m.GetPeer(m.Order[m.Round%uint64(len(m.Order))]); !slices.Contains(recipients, added) {
		recipients = append(recipients, added)
	}
	r.sender.sendOnce(complaint, recipients...)
}
