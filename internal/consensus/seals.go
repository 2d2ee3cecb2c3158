package consensus

import (
	"errors"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// Refusals of [Engine.RequestSeal].
var (
	ErrBatchUncertified = errors.New("batch has no certificate yet")
	ErrNotLeader        = errors.New("this member is not the batch's leader")
	ErrSealTooLate      = errors.New("the header that records the batch's seal is already certified")
	ErrCannotSign       = errors.New("this node may not sign")
)

// RequestSeal asks the signer to seal batch with digest. The signer refuses a
// second digest; a signed seal goes to everyone.
func (e *Engine) RequestSeal(now Instant, batch uint64, digest protocol.Hash) error {
	e.setTime(now)
	headBatch := e.chain.head.header.Batch
	committed := e.findOpenBatch(batch)
	var refusal error
	switch {
	case batch > headBatch:
		refusal = ErrBatchUncertified
	case committed == nil:
		refusal = ErrSealTooLate
	case committed.header.Leader != e.config.Self:
		refusal = ErrNotLeader
	case e.haltReason != "" || e.now.Monotonic < e.recovery.probeEndsAt || !e.hadPassedHorizon(committed):
		refusal = ErrCannotSign
	default:
		e.actions.SignRequests = append(e.actions.SignRequests, signer.Request{
			Position: committed.getPosition(), Statement: committed.header.BuildSealStatement(digest),
		})
		return nil
	}
	return fmt.Errorf("seal batch %d: latestBatch=%d: %w", batch, headBatch, refusal)
}

func (batch *committedBatch) getPosition() signer.Position {
	return signer.Position{SetNumber: batch.verifier.MemberSet.Number, Round: batch.header.Round}
}

// findOpenBatch returns a committed batch whose seal no header records yet.
func (e *Engine) findOpenBatch(batch uint64) *committedBatch {
	if e.chain.head.header.Batch-batch >= uint64(e.verifier.MemberSet.Parameters.SealLag) {
		return nil
	}
	return e.chain.findBatch(batch)
}

// findDueBatch returns the batch whose seal the next header records, if there is one.
func (e *Engine) findDueBatch() *committedBatch {
	return e.chain.findBatch(e.batch.child.Batch - uint64(e.verifier.MemberSet.Parameters.SealLag))
}

func (e *Engine) isDueSealValid(claim protocol.SealClaim) bool {
	due := e.findDueBatch()
	if due == nil {
		return false
	}
	if slices.Contains(due.seals, claim) || e.batch.checkedSeal != nil && claim == *e.batch.checkedSeal {
		return true
	}
	if due.verifier.VerifySeal(due.header, &claim) != nil {
		return false
	}
	e.batch.checkedSeal = &claim
	return true
}

func (e *Engine) sendSeal(signed signer.Signed) {
	statement := signed.Statement
	seal := &wire.Seal{
		Batch: statement.Batch, MemberSetHash: statement.MemberSetHash, HeaderHash: statement.HeaderHash,
		Claim: protocol.SealClaim{Digest: statement.Digest, Signature: signed.Signature},
	}
	e.broadcastMessage(seal)
	e.handleSeal(e.peers.getPeer(e.config.Self), seal)
}

// handleSeal keeps up to two seals from a batch's leader, which is enough to prove a double seal.
func (e *Engine) handleSeal(sender *peer, seal *wire.Seal) {
	if seal.Batch > e.chain.head.header.Batch {
		sender.earlySeal = seal
		return
	}
	committed := e.findOpenBatch(seal.Batch)
	if committed == nil || committed.header.Leader != sender.id || len(committed.seals) >= 2 || e.isOffender(sender) {
		return
	}
	if len(committed.seals) > 0 && committed.seals[0].Digest == seal.Claim.Digest {
		return
	}
	if committed.verifier.VerifySeal(committed.header, &seal.Claim) != nil {
		e.markOffender(sender)
		return
	}
	position := len(committed.seals)
	if position > 0 && seal.Claim.Digest.IsLower(committed.seals[0].Digest) {
		position = 0
	}
	committed.seals = slices.Insert(committed.seals, position, seal.Claim)
	e.actions.Seals = append(e.actions.Seals, VerifiedSeal{Header: committed.header, Claim: seal.Claim})
}

// acceptEarlySeal handles a seal that overtook the certificate of its batch.
func (e *Engine) acceptEarlySeal() {
	head := e.chain.head.header
	if leader := e.peers.byID[head.Leader]; leader != nil && leader.earlySeal != nil && leader.earlySeal.Batch == head.Batch {
		e.handleSeal(leader, leader.earlySeal)
	}
}
