package payload

import (
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// maxSealCount seals of one batch are enough to prove that its leader equivocated.
const maxSealCount = 2

// Seals holds the seals that no header records yet, and offers them to each member that may have missed them.
type Seals struct {
	member *local.Member
	router *delivery.Router
	// verified holds, by batch, seals of distinct digests, the lowest first.
	verified map[uint64][]protocol.SealClaim
	// heldSince holds, for each batch in verified, the monotonic time of its first seal.
	heldSince map[uint64]time.Duration
	// holds has the seal hold that the certificate of each recent head began.
	holds map[uint64]sealHold
	// available holds the verified availability certificates of recent batches, among them that of each seal in verified that needs one.
	available map[sealKey]*protocol.Availability
	// GatewayBatch is the latest batch for which this member has signed a statement of its gateway, or 0.
	GatewayBatch uint64
	// early holds, for each of earlySenders, its latest seals of batches whose certificates are missing.
	early        local.PeerMap[[]wire.Seal]
	earlySenders []*local.Peer
	// pendingBatches holds the open batches with a seal in early.
	pendingBatches []uint64
	// requestedAt holds the latest attempt in which each peer was asked for the open batches.
	requestedAt local.PeerMap[wire.Progress]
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

// GetLowestDue returns the lowest known seal that the next header can be the first to record, or nil.
func (s *Seals) GetLowestDue() *protocol.SealClaim {
	if held := s.verified[s.getDueBatch()]; len(held) > 0 && !s.IsDueBatchMissing() && !s.isDueSealFinal() {
		return new(held[0])
	}
	return nil
}

// IsDueBatchMissing reports whether this member lacks the certificate of the batch whose seal the next header decides.
func (s *Seals) IsDueBatchMissing() bool {
	return !s.isDueSealFinal() && s.member.IsOpenBatchMissing(s.getDueBatch())
}

// VerifyDue decides whether sender may cite claim for the next header. Once the seal is final, a claim is ignored unverified.
// The verdict is pending while the batch's certificate is missing, and sender is then asked for it.
func (s *Seals) VerifyDue(sender *local.Peer, claim protocol.SealClaim, availability *protocol.Availability) Verdict {
	if s.IsDueBatchMissing() {
		s.RequestOpenBatches(sender)
		return VerdictPending
	}
	if isValid := s.isDueSealFinal() || s.addSeal(sender, s.getDueBatch(), claim, availability); !isValid {
		return VerdictInvalid
	}
	return VerdictValid
}

// verifyAudited is VerifyDue for a claim in an audited anchor, which comes without availability. If it needs one, only the
// signature is checked and the claim is not kept: it can make the audit refuse a header, but never make a header valid.
func (s *Seals) verifyAudited(citer *local.Peer, claim protocol.SealClaim) bool {
	if sealed := s.FindOpenBatch(s.getDueBatch()); sealed != nil && sealed.Verifier.MemberSet.Parameters.HasGateway() && !s.isDueSealFinal() {
		return slices.Contains(s.verified[sealed.Header.Batch], claim) || sealed.Verifier.VerifySeal(sealed.Header, &claim) == nil
	}
	return s.VerifyDue(citer, claim, nil) == VerdictValid
}

// RequestOpenBatches asks peer, once in an attempt, for the certificates of all open batches.
func (s *Seals) RequestOpenBatches(peer *local.Peer) {
	m, requestedAt := s.member, s.requestedAt.GetState(peer)
	if headBatch := m.Head.Header.Batch; peer != m.Self && *requestedAt != m.GetProgress() {
		*requestedAt = m.GetProgress()
		m.SendStream(&wire.SyncRequest{AfterBatch: headBatch - min(headBatch, uint64(m.GetParameters().SealLag))}, peer)
	}
}

// addSeal reports whether claim is a valid seal of an open batch with the availability that its member set requires, and keeps it if it is among the first.
func (s *Seals) addSeal(sender *local.Peer, batch uint64, claim protocol.SealClaim, availability *protocol.Availability) bool {
	m, sealed, held := s.member, s.FindOpenBatch(batch), s.verified[batch]
	if slices.Contains(held, claim) {
		return true
	}
	if sealed == nil {
		return false
	}
	signed, err := sealed.Verifier.BuildSignedSeal(sealed.Header, &claim)
	if err != nil || sealed.Verifier.VerifyStatement(signed) != nil || !s.checkAvailability(sender, sealed, claim.Digest, availability) {
		return false
	}
	if len(held) < maxSealCount && (len(held) == 0 || held[0].Digest != claim.Digest) {
		if held = append(held, claim); claim.Digest.IsLower(held[0].Digest) {
			slices.Reverse(held)
		}
		if s.verified[batch] = held; len(held) == 1 {
			s.heldSince[batch] = m.Now.Monotonic
		}
		m.Actions.Statements = append(m.Actions.Statements, signed)
		m.Actions.Seals = append(m.Actions.Seals, local.VerifiedSeal{Header: sealed.Header, Claim: claim, Availability: s.FindAvailability(batch, claim.Digest)})
		s.offerToJoiners(sealed)
	}
	return true
}

// SendSeal sends this member's logged seal to every member, unless a restart has lost the availability that it needs.
func (s *Seals) SendSeal(signed signer.Signed) {
	if m, statement := s.member, &signed.Statement; statement.Batch > m.Head.Header.Batch || s.FindOpenBatch(statement.Batch) != nil {
		seal := &wire.Seal{
			Batch: statement.Batch, MemberSetHash: statement.MemberSetHash, HeaderHash: statement.HeaderHash,
			Claim: protocol.SealClaim{Digest: statement.Digest, Signature: signed.Signature}, Availability: s.FindAvailability(statement.Batch, statement.Digest),
		}
		verifier, err := m.Trust.FindVerifier(statement.MemberSetHash)
		if err != nil {
			verifier = m.Trust.GetLatestVerifier()
		}
		if verifier.MemberSet.Parameters.HasGateway() && seal.Availability == nil {
			return
		}
		s.sendToCoordinator(seal)
		m.SendStream(seal, m.Others...)
		s.HandleSeal(m.Self, seal)
	}
}

// OfferSeals sends the open seals to recipients.
func (s *Seals) OfferSeals(recipients ...*local.Peer) {
	m, relayed := s.member, new(wire.RelayedSeals)
	for _, batch := range slices.Sorted(maps.Keys(s.verified)) {
		sealed := s.FindOpenBatch(batch)
		if sealed == nil {
			continue
		}
		for _, claim := range s.verified[batch] {
			seal := wire.Seal{Batch: batch, MemberSetHash: sealed.Header.MemberSetHash, HeaderHash: sealed.Hash, Claim: claim, Availability: s.FindAvailability(batch, claim.Digest)}
			if sealed.Header.Leader == m.Self.ID {
				m.SendStream(&seal, recipients...)
			} else {
				relayed.Seals = append(relayed.Seals, seal)
			}
		}
	}
	if len(relayed.Seals) > 0 {
		m.SendStream(relayed, recipients...)
	}
}

// offerToJoiners serves the current members that were not in the set of sealed, and to which its leader may thus not have sent.
func (s *Seals) offerToJoiners(sealed *safety.Batch) {
	if m := s.member; sealed.Header.MemberSetHash != m.Verifier.MemberSetHash {
		s.OfferSeals(local.FilterPeers(m.Others, func(peer *local.Peer) bool { return sealed.Verifier.MemberSet.FindMember(peer.ID) == nil })...)
	}
}

// HandleSeal takes a seal from a batch's leader, or one of [wire.RelayedSeals].
func (s *Seals) HandleSeal(sender *local.Peer, seal *wire.Seal) {
	m, sealed, held := s.member, s.FindOpenBatch(seal.Batch), s.verified[seal.Batch]
	switch {
	case seal.Batch > m.Head.Header.Batch:
		s.keepEarly(sender, seal)
	case m.IsOpenBatchMissing(seal.Batch):
		s.keepEarly(sender, seal)
		s.RequestOpenBatches(sender)
		if !slices.Contains(s.pendingBatches, seal.Batch) {
			s.pendingBatches = append(s.pendingBatches, seal.Batch)
		}
	case sealed == nil || m.IsOffender(sender):
	case sealed.Header.Leader != sender.ID && seal.HeaderHash != sealed.Hash:
		// An honest relay on the other side of a fork must keep its link.
	case len(held) >= maxSealCount || len(held) > 0 && held[0].Digest == seal.Claim.Digest:
	case !s.addSeal(sender, seal.Batch, seal.Claim, seal.Availability):
		m.MarkOffender(sender)
	}
}

func (s *Seals) keepEarly(sender *local.Peer, seal *wire.Seal) {
	held := s.early.GetState(sender)
	if len(*held) == 0 {
		s.earlySenders = append(s.earlySenders, sender)
	}
	if !slices.ContainsFunc(*held, seal.HasSameStatement) {
		*held = local.AppendBounded(*held, *seal, wire.MaxOpenSealCount)
	}
}

// StartBatch follows a new head, once the member set of its child is known.
func (s *Seals) StartBatch() {
	head := s.member.Head
	s.startHold()
	maps.DeleteFunc(s.verified, func(batch uint64, _ []protocol.SealClaim) bool { return batch+protocol.MaxSealLag <= head.Header.Batch })
	maps.DeleteFunc(s.heldSince, func(batch uint64, _ time.Duration) bool { return s.verified[batch] == nil })
	maps.DeleteFunc(s.available, func(key sealKey, _ *protocol.Availability) bool {
		return key.batch+protocol.MaxSealLag <= head.Header.Batch
	})
	s.offerToJoiners(head)
	s.retryEarly()
}

// RetryPending verifies the seals whose open batches have arrived after them.
func (s *Seals) RetryPending() {
	if slices.ContainsFunc(s.pendingBatches, func(batch uint64) bool { return !s.member.IsOpenBatchMissing(batch) }) {
		s.retryEarly()
	}
}

func (s *Seals) retryEarly() {
	senders := s.earlySenders
	s.earlySenders, s.pendingBatches = nil, nil
	for _, sender := range senders {
		held := *s.early.GetState(sender)
		*s.early.GetState(sender) = nil
		for index := range held {
			s.HandleSeal(sender, &held[index])
		}
	}
}
