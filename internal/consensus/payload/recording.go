package payload

import (
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// A header records the outcome of the due batch, SealLag earlier, and may record the seals of later batches, which the following
// headers must then repeat. Only the former can void a batch, so only its omission is audited. See journal/decisions/early-seals.md.

// isDueSealFinal reports whether the next header's parent has recorded the outcome of the due batch. Its certificate
// then stands for the leader's signature, the availability and the due batch's certificate, and no other claim matters.
func (s *Seals) isDueSealFinal() bool { return s.member.Child.HasInheritedOutcome() }

// sendToCoordinator repeats this member's seal for half a period, while a header can record it early.
func (s *Seals) sendToCoordinator(seal *wire.Seal) {
	m := s.member
	canBeEarly := func() bool { return m.Head.Header.Batch-seal.Batch < uint64(m.GetParameters().CountEarlySeals()) }
	if canBeEarly() {
		endsAt := m.Now.Monotonic + m.ScalePeriod(0.5)
		s.router.SendSeal(func() bool { return m.Now.Monotonic >= endsAt || !canBeEarly() }, seal)
	}
}

// RecordSeals adds new seals to header, a result of DeriveHeader, and their proofs to proposal. due is the lowest claim of the due batch, or nil.
func (s *Seals) RecordSeals(header *protocol.Header, proposal *wire.Proposal, due *protocol.SealClaim) {
	if due != nil && !s.isDueSealFinal() {
		header.SealDigest, proposal.SealSignature = &due.Digest, &due.Signature
	}
	for index := range s.member.GetParameters().CountEarlySeals() {
		batch := header.Batch - 1 - uint64(index)
		if claims := s.verified[batch]; len(claims) > 0 && header.EarlySeals[index] == nil && !s.member.IsOpenBatchMissing(batch) {
			header.EarlySeals[index], proposal.EarlySealProofs[index].Signature = new(claims[0].Digest), new(claims[0].Signature)
		}
	}
	s.CopyProofs(header, proposal, proposal)
}

func (s *Seals) needsDueProof(header *protocol.Header) bool {
	return header.SealDigest != nil && !s.isDueSealFinal()
}

// NeedsProof reports whether header, a new child of the tip, is the first to record some seal.
func (s *Seals) NeedsProof(header *protocol.Header) bool {
	for range header.IterateNewEarlySeals() {
		return true
	}
	return s.needsDueProof(header)
}

// AwaitsTipCommit reports whether header records the seal of the tip, which cannot be verified before the tip is committed.
func (s *Seals) AwaitsTipCommit(header *protocol.Header) bool {
	return s.member.HasUncommittedTip() && header.EarlySeals[0] != nil
}

// CopyProofs gives destination the signatures that header needs from source, which is verified, and their cached availability.
func (s *Seals) CopyProofs(header *protocol.Header, destination, source *wire.Proposal) {
	if s.needsDueProof(header) {
		destination.SealSignature, destination.Availability = source.SealSignature, s.FindAvailability(s.getDueBatch(), *header.SealDigest)
	}
	for batch, digest := range header.IterateNewEarlySeals() {
		index := header.Batch - 1 - batch
		destination.EarlySealProofs[index] = wire.EarlySealProof{
			Signature: source.EarlySealProofs[index].Signature, Availability: s.FindAvailability(batch, *digest),
		}
	}
}

// VerifyProofs decides whether proposal, a copy from sender, proves the seals that header is the first to record. The caller
// checks with IsChild that header marks only its parent's seals as repeated.
func (s *Seals) VerifyProofs(sender *local.Peer, header *protocol.Header, proposal *wire.Proposal) (verdict Verdict) {
	for batch, digest := range header.IterateNewEarlySeals() {
		proof := proposal.EarlySealProofs[header.Batch-1-batch]
		verdict = max(verdict, s.verifyProof(sender, batch, *digest, proof.Signature, proof.Availability))
	}
	if verdict != VerdictInvalid && s.needsDueProof(header) {
		verdict = max(verdict, s.verifyProof(sender, s.getDueBatch(), *header.SealDigest, proposal.SealSignature, proposal.Availability))
	}
	return verdict
}

// verifyProof is pending while the certificate of batch is missing, and then asks the coordinator for it.
func (s *Seals) verifyProof(
	sender *local.Peer, batch uint64, digest protocol.Hash, signature *protocol.Signature, availability *protocol.Availability,
) Verdict {
	switch {
	case signature == nil:
		return VerdictInvalid
	case s.member.IsOpenBatchMissing(batch):
		s.RequestOpenBatches(s.member.GetCoordinatorPeer())
		return VerdictPending
	case !s.addSeal(sender, batch, protocol.SealClaim{Digest: digest, Signature: *signature}, availability):
		return VerdictInvalid
	}
	return VerdictValid
}
