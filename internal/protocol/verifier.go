package protocol

import (
	"cmp"
	"fmt"
	"slices"
)

// Verifier checks signatures against one member set. It is immutable and safe
// for concurrent use.
type Verifier struct {
	NetworkID           Hash
	StartTimeUnixMillis int64
	MemberSet           *MemberSet
	MemberSetHash       Hash
	QuorumSize          int
	Scheme              Scheme
}

// NewVerifier validates the member set of genesis and returns its verifier.
func NewVerifier(genesis *Genesis) (*Verifier, error) {
	if set := &genesis.MemberSet; set.Number != 0 || !set.PreviousHash.IsZero() || len(set.Reinstated) > 0 {
		return nil, fmt.Errorf("%w: number=%d previousHash=%s, expected a genesis set without a predecessor", ErrInvalidMemberSet, set.Number, set.PreviousHash)
	}
	scheme, err := validateGenesisSet(&genesis.MemberSet)
	if err != nil {
		return nil, err
	}
	return NewVerifierWithScheme(genesis, &genesis.MemberSet, scheme), nil
}

// NewVerifierWithScheme returns a verifier that trusts set, a member set of the
// network of genesis, without validating it.
func NewVerifierWithScheme(genesis *Genesis, set *MemberSet, scheme Scheme) *Verifier {
	return newVerifier(genesis.ComputeNetworkID(), genesis.StartTimeUnixMillis, set, scheme)
}

func newVerifier(networkID Hash, startTimeUnixMillis int64, set *MemberSet, scheme Scheme) *Verifier {
	return &Verifier{
		NetworkID:           networkID,
		StartTimeUnixMillis: startTimeUnixMillis,
		MemberSet:           set,
		MemberSetHash:       set.ComputeHash(),
		QuorumSize:          ComputeQuorumSize(len(set.Members)),
		Scheme:              scheme,
	}
}

// NewSuccessor validates set as the successor of v's member set and returns its
// verifier. Only a certified handover header makes that set authoritative.
// validated may hold records of set, to save validating them again.
func (v *Verifier) NewSuccessor(set *MemberSet, validated ...*ValidatedRecord) (*Verifier, error) {
	if err := v.checkSuccessor(set); err != nil {
		return nil, err
	}
	scheme, err := v.Scheme.NewSuccessor(set.Members, validated)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidMemberSet, err)
	}
	return newVerifier(v.NetworkID, v.StartTimeUnixMillis, set, scheme), nil
}

// checkSuccessor checks everything about set that needs no curve arithmetic.
func (v *Verifier) checkSuccessor(set *MemberSet) error {
	if set.PreviousHash != v.MemberSetHash || set.Number != v.MemberSet.Number+1 {
		return fmt.Errorf("%w: number=%d previousHash=%s, expected %d and %s",
			ErrInvalidMemberSet, set.Number, set.PreviousHash, v.MemberSet.Number+1, v.MemberSetHash)
	}
	err := cmp.Or(v.MemberSet.Parameters.validateSuccessor(set.Parameters), set.validateStructure())
	if err == nil {
		err = v.MemberSet.validateSuccessor(set)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidMemberSet, err)
	}
	return nil
}

func validateGenesisSet(set *MemberSet) (scheme Scheme, err error) {
	if err = set.validateStructure(); err == nil {
		scheme, err = new(curveScheme).NewSuccessor(set.Members, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidMemberSet, err)
	}
	return scheme, nil
}

// GetMemberCount returns the size of the member set.
func (v *Verifier) GetMemberCount() int { return len(v.MemberSet.Members) }

// VerifyStatement returns nil if statement belongs to v's member set and its
// signature is valid for its signers.
func (v *Verifier) VerifyStatement(statement *SignedStatement) error {
	if statement.MemberSetHash != v.MemberSetHash {
		return fmt.Errorf("%w: memberSetHash=%s, expected %s", ErrUnknownMemberSet, statement.MemberSetHash, v.MemberSetHash)
	}
	if size := statement.Signers.GetSize(); size != v.GetMemberCount() {
		return fmt.Errorf("%w: bitmapSize=%d, expected %d", ErrMalformed, size, v.GetMemberCount())
	}
	message := statement.BuildMessage(v.NetworkID)
	signerCount := statement.Signers.CountMembers()
	isValid := false
	if statement.Type.IsVote() {
		isValid = signerCount > 0 && v.Scheme.VerifyAggregate(message, statement.Signers, statement.VoteSignature)
	} else if signerCount == 1 {
		isValid = v.VerifyIdentitySignature(slices.Collect(statement.Signers.IterateIndexes())[0], message, statement.Signature)
	}
	if !isValid {
		return fmt.Errorf("%w: %s with signerCount=%d", ErrInvalidSignature, statement.Statement, signerCount)
	}
	return nil
}

// VerifyIdentitySignature reports whether the identity key of the member at signerIndex signed message.
func (v *Verifier) VerifyIdentitySignature(signerIndex int, message []byte, signature Signature) bool {
	return v.Scheme.VerifySignatures([]SignatureCheck{{SignerIndex: signerIndex, Message: message, Signature: signature}})[0]
}

// VerifyQuorum returns nil if certificate is a vote signed by at least
// the threshold of its type: QuorumSize distinct members, or one more for abstentions.
func (v *Verifier) VerifyQuorum(certificate *SignedStatement) error {
	threshold := certificate.Type.ComputeThreshold(v.GetMemberCount())
	if signerCount := certificate.Signers.CountMembers(); signerCount < threshold {
		return fmt.Errorf("%w: round=%d signerCount=%d, expected at least %d", ErrNoQuorum, certificate.Round, signerCount, threshold)
	}
	// A proposal or seal has one signer, so it fails here or above.
	return v.VerifyStatement(certificate)
}

// VerifyTicket returns the ticket that claim proves for batch, in the epoch with the given seed.
func (v *Verifier) VerifyTicket(seed Hash, batch uint64, claim TicketClaim) (Ticket, error) {
	index, isMember := v.MemberSet.FindIndex(claim.Member)
	if !isMember {
		return Ticket{}, fmt.Errorf("%w: member=%d is not in the member set", ErrInvalidTicket, claim.Member)
	}
	ticket, isValid := v.Scheme.VerifyTicket(index, v.BuildTicketInput(seed, batch), claim.Proof)
	if !isValid {
		return Ticket{}, fmt.Errorf("%w: VRF proof of member=%d for batch=%d", ErrInvalidTicket, claim.Member, batch)
	}
	return ticket, nil
}

// VerifyCertificate returns nil if a quorum of v's member set committed the
// header of certificate and the leader's ticket is valid.
func (v *Verifier) VerifyCertificate(certificate *LeaderCertificate) error {
	header := &certificate.Header
	err := v.VerifyQuorum(certificate.BuildCommit())
	if err == nil {
		_, err = v.VerifyTicket(header.Seed, header.Batch, TicketClaim{Member: header.Leader, Proof: header.TicketProof})
	}
	if err == nil {
		err = v.CheckHeaderLayout(header)
	}
	if err != nil {
		return fmt.Errorf("verify certificate of batch %d: %w", header.Batch, err)
	}
	return nil
}

// CheckHeaderLayout returns nil if header has the format, the bitmap sizes and only the fields that v's member set allows.
func (v *Verifier) CheckHeaderLayout(header *Header) error {
	switch parameters := v.MemberSet.Parameters; {
	case header.Format != parameters.Format:
		return fmt.Errorf("%w: header has version=%s, expected the member set's version %s", ErrMalformed, header.Format, parameters.Format)
	case header.Convicted.GetSize() != v.GetMemberCount() || header.Excluded.GetSize() != v.GetMemberCount():
		return fmt.Errorf("%w: header bitmap sizes are %d and %d, expected %d",
			ErrMalformed, header.Convicted.GetSize(), header.Excluded.GetSize(), v.GetMemberCount())
	}
	return v.checkSealLayout(header)
}

// VerifySeal returns nil if claim is the signature of the leader of header, a header of v's member set.
func (v *Verifier) VerifySeal(header *Header, claim *SealClaim) error {
	signed, err := v.BuildSignedSeal(header, claim)
	if err != nil {
		return err
	}
	return v.VerifyStatement(signed)
}

// BuildSignedSeal returns claim as a statement by the leader of header, a header of v's member set. It verifies no signature.
func (v *Verifier) BuildSignedSeal(header *Header, claim *SealClaim) (*SignedStatement, error) {
	index, isMember := v.MemberSet.FindIndex(header.Leader)
	if !isMember {
		return nil, fmt.Errorf("%w: leader=%d is not in the member set", ErrUnknownMemberSet, header.Leader)
	}
	return &SignedStatement{
		Statement: header.BuildSealStatement(claim.Digest),
		Signers:   NewBitmap(v.GetMemberCount(), index),
		Signature: claim.Signature,
	}, nil
}

// VerifyEvidence returns the ids of the members that evidence proves faulty, in ascending order.
func (v *Verifier) VerifyEvidence(evidence *Evidence) ([]MemberID, error) {
	if first, second := &evidence.First, &evidence.Second; !first.FormsEvidenceWith(second) {
		return nil, fmt.Errorf("verify evidence: %w: %s with signerCount=%d, and %s with signerCount=%d",
			ErrNoConflict, first.Statement, first.Signers.CountMembers(), second.Statement, second.Signers.CountMembers())
	}
	accused := evidence.ComputeAccused()
	if accused.CountMembers() == 0 {
		return nil, fmt.Errorf("verify evidence: %w: no member signed both", ErrNoConflict)
	}
	if v.verifyVotePair(&evidence.First, &evidence.Second) {
		return v.MemberSet.ListIDs(accused), nil
	}
	for _, statement := range []*SignedStatement{&evidence.First, &evidence.Second} {
		if err := v.VerifyStatement(statement); err != nil {
			return nil, fmt.Errorf("verify evidence: %w", err)
		}
	}
	return v.MemberSet.ListIDs(accused), nil
}
