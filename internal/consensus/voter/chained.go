package voter

import (
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// chainedAnchor is this member's latest anchor for a batch whose parent was not the tip yet.
// It takes the anchors off the path from one batch's certificate to the next proposal.
type chainedAnchor struct {
	batch, round uint64
	coordinator  *local.Peer
	takenAt      time.Duration
	// result is nil until the anchor is signed.
	result *signer.UnloggedResult
}

func (chained *chainedAnchor) isFor(batch, round uint64) bool {
	return chained.batch == batch && chained.round == round
}

// findChainedParent returns the new header of the next batch whose child this member may anchor in the round after that header's, or nil.
// In the pipelined round, that is the header that it has voted to prepare. Otherwise the header needs its
// prepare certificate, and must leave the child's inputs and coordinator unchanged.
func (v *Voter) findChainedParent() *protocol.Header {
	m := v.member
	if voted := v.attempt.Proposal.GetHeader(); v.votes.preparedIn == v.attempt && voted.Round == m.Round && m.IsExtensible(voted) {
		return voted
	}
	prepared := m.FindPreparedHeader(m.Round - 1)
	if prepared == nil || prepared.Batch != m.Child.Batch || prepared.Round != m.Round-1 || m.FindJustification().CanExtend ||
		m.GetParameters().SealLag < 2 || m.Verifier.IsEpochEnd(prepared) || !prepared.Convicted.Equal(m.Child.Convicted) {
		return nil
	}
	return prepared
}

// takeChainedAnchor anchors the batch after the next, if that falls due before its parent is the tip.
func (v *Voter) takeChainedAnchor() {
	m, parent := v.member, v.findChainedParent()
	if parent == nil || v.chained.isFor(parent.Batch+1, parent.Round+1) || !v.mayAnchor() ||
		!m.HasReached(m.ConvertToMonotonic(m.Verifier.ComputeNextSlotStart(parent)-m.GetLead(parent.Batch+1).Milliseconds())) {
		return
	}
	anchor := v.payload.BuildChainedAnchor(parent, parent.Round+1)
	if anchor == nil {
		return
	}
	order := m.Order
	if m.Verifier.IsEpochEnd(parent) {
		order = m.Verifier.ComputeCoordinatorOrder(m.Verifier.DeriveChild(parent, m.Verifier))
	}
	coordinator := m.GetPeer(order.GetCoordinator(anchor.Batch, anchor.Round))
	v.chained = chainedAnchor{batch: anchor.Batch, round: anchor.Round, coordinator: coordinator, takenAt: m.Now.Monotonic}
	m.RequestUnlogged(signer.UnloggedRequest{Anchor: anchor})
	v.payload.Stamps.ScheduleLateRoot(parent, coordinator)
}

// maySendChainedAnchor reports whether the coordinator cannot blame this member for anchor. It excuses a convicted ticket only in
// an anchor from the previous round. If the signer has answered later than that, the ticket must be valid after the prepared header.
func (v *Voter) maySendChainedAnchor(anchor *protocol.Anchor) bool {
	m := v.member
	if anchor.Round > m.Round {
		return true
	}
	parent := m.FindPreparedHeader(anchor.Round - 1)
	index, _ := m.Verifier.MemberSet.FindIndex(anchor.Ticket.Member)
	return parent != nil && !parent.Convicted.Contains(index)
}

// canReuseChainedAnchor reports whether the chained anchor is signed, and still valid in the current attempt.
// The tip may be another header than the one that this member voted for, and may convict the holder of the cited ticket.
func (v *Voter) canReuseChainedAnchor() bool {
	m, chained := v.member, &v.chained
	if chained.result == nil || !chained.isFor(m.Child.Batch, m.Round) || m.IsPipelined && m.IsEarlyAnchorExpired(chained.takenAt) {
		return false
	}
	return !m.IsConvicted(chained.result.Anchor.Ticket.Member)
}
