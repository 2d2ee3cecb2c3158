package payload

import (
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// A header records the outcome of the due batch, SealLag earlier, and may record the seal of its parent, which the next header
// must then repeat. Only the former can void a batch, so only its omission is audited. See journal/decisions/early-seals.md.

// isDueSealFinal reports whether the head has recorded the seal of the due batch. The head's certificate
// then stands for the leader's signature, the availability and the due batch's certificate, and no other claim matters.
func (s *Seals) isDueSealFinal() bool { return s.member.Head.Header.ParentSeal != nil }

// sendToCoordinator repeats this member's seal of the head by datagram for half a period, because a
// stream's retransmission of a lost packet would miss the next proposal.
func (s *Seals) sendToCoordinator(seal *wire.Seal) {
	m := s.member
	if coordinator := m.GetCoordinatorPeer(); m.GetParameters().AllowsParentSeal() && seal.Batch == m.Head.Header.Batch && coordinator != m.Self {
		endsAt := m.Now.Monotonic + m.ScalePeriod(0.5)
		s.sender.SendUntil(func() bool { return m.Now.Monotonic >= endsAt || m.Head.Header.Batch > seal.Batch }, seal, coordinator)
	}
}

// RecordSeals sets the seals of header, the head's child, and adds their proofs to proposal. due is the lowest claim of the due batch, or nil.
func (s *Seals) RecordSeals(header *protocol.Header, proposal *wire.Proposal, due *protocol.SealClaim) {
	head := s.member.Head.Header
	if s.isDueSealFinal() {
		header.SealDigest = head.ParentSeal
	} else if due != nil {
		header.SealDigest, proposal.SealSignature = &due.Digest, &due.Signature
	}
	if held := s.verified[head.Batch]; len(held) > 0 && s.member.GetParameters().AllowsParentSeal() {
		header.ParentSeal, proposal.ParentSealSignature = new(held[0].Digest), new(held[0].Signature)
	}
	s.CopyProofs(header, proposal, proposal)
}

func (s *Seals) needsDueProof(header *protocol.Header) bool {
	return header.SealDigest != nil && !s.isDueSealFinal()
}

// NeedsProof reports whether header, a new child of the head, is the first to record some seal.
func (s *Seals) NeedsProof(header *protocol.Header) bool {
	return s.needsDueProof(header) || header.ParentSeal != nil
}

// CopyProofs gives destination the signatures that header needs from source, which is verified, and their cached availability.
func (s *Seals) CopyProofs(header *protocol.Header, destination, source *wire.Proposal) {
	if s.needsDueProof(header) {
		destination.SealSignature, destination.Availability = source.SealSignature, s.FindAvailability(s.getDueBatch(), *header.SealDigest)
	}
	if header.ParentSeal != nil {
		destination.ParentSealSignature, destination.ParentAvailability = source.ParentSealSignature, s.FindAvailability(s.member.Head.Header.Batch, *header.ParentSeal)
	}
}

// VerifyProofs decides whether proposal, a copy from sender, proves the seals that header is the first to record.
// The verdict is pending while the due batch's certificate is missing, and the coordinator is then asked for it.
func (s *Seals) VerifyProofs(sender *local.Peer, header *protocol.Header, proposal *wire.Proposal) Verdict {
	isProven := func(batch uint64, digest protocol.Hash, signature *protocol.Signature, availability *protocol.Availability) bool {
		return signature != nil && s.addSeal(sender, batch, protocol.SealClaim{Digest: digest, Signature: *signature}, availability)
	}
	switch {
	case header.ParentSeal != nil && !isProven(s.member.Head.Header.Batch, *header.ParentSeal, proposal.ParentSealSignature, proposal.ParentAvailability):
		return VerdictInvalid
	case !s.needsDueProof(header):
	case proposal.SealSignature != nil && s.IsDueBatchMissing():
		s.RequestOpenBatches(s.member.GetCoordinatorPeer())
		return VerdictPending
	case !isProven(s.getDueBatch(), *header.SealDigest, proposal.SealSignature, proposal.Availability):
		return VerdictInvalid
	}
	return VerdictValid
}
