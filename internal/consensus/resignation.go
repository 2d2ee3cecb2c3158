package consensus

import (
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// resignation ends a coordinator's term without a timeout.
type resignation struct {
	// positions holds the attempt in which each peer will not propose.
	positions local.PeerMap[wire.Progress]
	// isLeaving is set by BeginShutdown, and lastBatch is the last that this member then helps to certify.
	isLeaving bool
	lastBatch uint64
}

func (e *Engine) hasResigned(peer *local.Peer) bool {
	return *e.resignation.positions.GetState(peer) == e.progress
}

// resignIfUnable tells everyone, once in a round that this member coordinates, that it will not certify a batch in it.
func (e *Engine) resignIfUnable() {
	m := e.member
	isCommitQuorumLost := e.collector.CountSkipVotes() > len(m.Members)-m.Verifier.QuorumSize
	isUnable := !e.recovery.MaySign(protocol.TypeProposal) || e.isLeavingAfter(m.Tip) || isCommitQuorumLost
	// The other process under this key may well propose.
	if isUnable && !e.hasResigned(m.Self) && m.HaltReason != ReasonSecondProcess && e.pacemaker.IsCommitWaitOver() {
		m.SendStream(new(wire.Resignation), m.Members...)
	}
}

// BeginShutdown makes the member finish the batch whose slot is open, and then resign if it coordinates.
func (e *Engine) BeginShutdown() {
	e.resignation.isLeaving, e.resignation.lastBatch = true, e.member.Tip.Header.Batch
	if e.pacemaker.Slot.IsOpen {
		e.resignation.lastBatch++
	}
}

// isLeavingAfter reports whether this member is shutting down, and proposes no child of parent.
func (e *Engine) isLeavingAfter(parent *safety.Batch) bool {
	return e.resignation.isLeaving && parent.Header.Batch >= e.resignation.lastBatch
}

// CanStop reports whether, after BeginShutdown, the process can exit without delaying a batch.
func (e *Engine) CanStop() bool {
	m := e.member
	return !e.recovery.MaySign(protocol.TypePrepare) || !m.HasLinkedQuorum || e.isLeavingAfter(m.Head) && m.GetCoordinatorPeer() != m.Self
}
