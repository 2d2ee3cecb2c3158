package payload

import (
	"maps"
	"slices"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// maxSealCount seals of one batch are enough to prove that its leader equivocated.
const maxSealCount = 2

// Seals holds the seals that no header records yet.
type Seals struct {
	member *local.Member
	// verified holds, by batch, seals of distinct digests, the lowest first.
	verified map[uint64][]protocol.SealClaim
	// early holds each peer's latest seal that overtook the certificate of its batch.
	early local.PeerMap[*wire.Seal]
}

// FindOpenBatch returns a committed batch whose seal no header records yet, or nil.
func (s *Seals) FindOpenBatch(batch uint64) *safety.Batch {
	if s.member.Head.Header.Batch-batch >= uint64(s.member.GetParameters().SealLag) {
		return nil
	}
	return s.member.FindBatch(batch)
}

func (s *Seals) getDueBatch() uint64 {
	return s.member.Child.Batch - uint64(s.member.GetParameters().SealLag)
}

// GetLowestDue returns the lowest known seal that the next header can record, or nil.
func (s *Seals) GetLowestDue() *protocol.SealClaim {
	if held := s.verified[s.getDueBatch()]; len(held) > 0 {
		return new(held[0])
	}
	return nil
}

// VerifyDue reports whether the next header can record claim.
func (s *Seals) VerifyDue(claim protocol.SealClaim) bool { return s.addSeal(s.getDueBatch(), claim) }

// addSeal reports whether claim is a valid seal of an open batch, and keeps it if it is among the first.
func (s *Seals) addSeal(batch uint64, claim protocol.SealClaim) bool {
	m, sealed, held := s.member, s.FindOpenBatch(batch), s.verified[batch]
	if slices.Contains(held, claim) {
		return true
	}
	if sealed == nil {
		return false
	}
	signed, err := sealed.Verifier.BuildSignedSeal(sealed.Header, &claim)
	if err != nil || sealed.Verifier.VerifyStatement(signed) != nil {
		return false
	}
	if len(held) < maxSealCount && (len(held) == 0 || held[0].Digest != claim.Digest) {
		if held = append(held, claim); claim.Digest.IsLower(held[0].Digest) {
			slices.Reverse(held)
		}
		s.verified[batch] = held
		m.Actions.Statements = append(m.Actions.Statements, signed)
		m.Actions.Seals = append(m.Actions.Seals, local.VerifiedSeal{Header: sealed.Header, Claim: claim})
	}
	return true
}

// SendSeal sends this member's logged seal to every member.
func (s *Seals) SendSeal(signed signer.Signed) {
	if m, statement := s.member, &signed.Statement; statement.Batch > m.Head.Header.Batch || s.FindOpenBatch(statement.Batch) != nil {
		seal := &wire.Seal{
			Batch: statement.Batch, MemberSetHash: statement.MemberSetHash, HeaderHash: statement.HeaderHash,
			Claim: protocol.SealClaim{Digest: statement.Digest, Signature: signed.Signature},
		}
		m.SendStream(seal, m.Others...)
		s.HandleSeal(m.Self, seal)
	}
}

// HandleSeal takes a seal from a batch's leader.
func (s *Seals) HandleSeal(sender *local.Peer, seal *wire.Seal) {
	m, sealed, held := s.member, s.FindOpenBatch(seal.Batch), s.verified[seal.Batch]
	switch {
	case seal.Batch > m.Head.Header.Batch:
		*s.early.GetState(sender) = seal
	case sealed == nil || sealed.Header.Leader != sender.ID || m.IsOffender(sender):
	case len(held) >= maxSealCount || len(held) > 0 && held[0].Digest == seal.Claim.Digest:
	case !s.addSeal(seal.Batch, seal.Claim):
		m.MarkOffender(sender)
	}
}

// HandleBatch follows each new batch.
func (s *Seals) HandleBatch(header *protocol.Header) {
	maps.DeleteFunc(s.verified, func(batch uint64, _ []protocol.SealClaim) bool { return batch+protocol.MaxSealLag <= header.Batch })
	leader := s.member.GetPeer(header.Leader)
	if early := *s.early.GetState(leader); early != nil && early.Batch == header.Batch {
		s.HandleSeal(leader, early)
	}
}
