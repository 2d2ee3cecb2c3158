package document

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// The types of an [Evidence] and an [EvidenceList].
const (
	TypeEvidence     Type = "evidence"
	TypeEvidenceList Type = "evidence_list"
)

// EventEvidence is the name of the server-sent event whose data is an [Evidence].
const EventEvidence = "evidence"

// ProblemEvidenceNotFound reports that the node holds no proof against a member.
const ProblemEvidenceNotFound ProblemType = "urn:laketon:problem:evidence-not-found"

func init() {
	registerType(TypeEvidence, VerifyEvidence)
	registerType(TypeEvidenceList, VerifyEvidenceList)
}

// Statement is the readable form of one half of an [Evidence]. Fields that its type does not use are null.
type Statement struct {
	Type        string         `json:"type"`
	Round       *uint64        `json:"round"`
	HeaderHash  *protocol.Hash `json:"header_hash"`
	Batch       *uint64        `json:"batch"`
	Digest      *protocol.Hash `json:"digest"`
	SignerCount int            `json:"signer_count"`
}

func newStatement(signed protocol.SignedStatement) Statement {
	statement := Statement{Type: signed.Type.String(), SignerCount: signed.Signers.CountMembers()}
	if signed.Type == protocol.TypeSeal {
		statement.Batch, statement.Digest = &signed.Batch, &signed.Digest
	} else {
		statement.Round = &signed.Round
	}
	if !signed.Type.SkipsRound() {
		statement.HeaderHash = &signed.HeaderHash
	}
	return statement
}

// Evidence proves that each accused member signed two conflicting statements.
type Evidence struct {
	Type Type `json:"type"`
	// Accused is in ascending order, and AccusedNames in the same order.
	Accused         []protocol.MemberID `json:"accused"`
	AccusedNames    []string            `json:"accused_names"`
	MemberSetNumber uint32              `json:"member_set_number"`
	First           Statement           `json:"first"`
	Second          Statement           `json:"second"`
	// Encoded is the canonical encoding of a protocol.Evidence.
	Encoded HexBytes `json:"encoded"`

	decoded *protocol.Evidence
	// retiredAt is the time at which the member set was retired, or empty.
	retiredAt string
	// reinstated lists the accused that a later member set has reinstated.
	reinstated []protocol.MemberID
}

// NewEvidence returns the document for evidence, which the caller has verified.
// It fails if trust lacks the member set, or the accused are no bitmap over that set.
func NewEvidence(trust *protocol.TrustStore, evidence *protocol.Evidence) (*Evidence, error) {
	verifier, err := trust.FindVerifier(evidence.First.MemberSetHash)
	if err != nil {
		return nil, err
	}
	accused := evidence.ComputeAccused()
	if accused.GetSize() != verifier.GetMemberCount() {
		return nil, fmt.Errorf("%w: bitmapSize=%d, expected memberCount=%d", ErrInvalidDocument, accused.GetSize(), verifier.GetMemberCount())
	}
	result := &Evidence{
		Type:            TypeEvidence,
		MemberSetNumber: verifier.MemberSet.Number,
		First:           newStatement(evidence.First),
		Second:          newStatement(evidence.Second),
		Encoded:         codec.Encode(evidence),
		decoded:         evidence,
	}
	if retiredAtUnixMillis, isRetired := trust.GetTerm(verifier).GetRetirementTime(); isRetired {
		result.retiredAt = FormatTime(retiredAtUnixMillis)
	}
	for index := range accused.IterateIndexes() {
		member := &verifier.MemberSet.Members[index]
		result.Accused, result.AccusedNames = append(result.Accused, member.ID), append(result.AccusedNames, member.Name)
		if trust.FindReinstatement(member.ID, result.MemberSetNumber) != 0 {
			result.reinstated = append(result.reinstated, member.ID)
		}
	}
	return result, nil
}

// VerifyEvidence decodes data and returns the proof if its statements conflict,
// both are validly signed in a member set of trust, and every readable field agrees.
func VerifyEvidence(trust *protocol.TrustStore, data []byte) (*Evidence, error) {
	var unverified Evidence
	if err := decodeStrictly(data, TypeEvidence, &unverified); err != nil {
		return nil, err
	}
	return verifyDecodedEvidence(trust, &unverified)
}

func verifyDecodedEvidence(trust *protocol.TrustStore, unverified *Evidence) (*Evidence, error) {
	var decoded protocol.Evidence
	if err := codec.Decode(unverified.Encoded, &decoded); err != nil {
		return nil, fmt.Errorf("decode the evidence in field \"encoded\": %w", err)
	}
	verifier, err := trust.FindVerifier(decoded.First.MemberSetHash)
	if err != nil {
		return nil, fmt.Errorf("verify evidence: %w", err)
	}
	if _, err := verifier.VerifyEvidence(&decoded); err != nil {
		return nil, err
	}
	verified, err := NewEvidence(trust, &decoded)
	if err != nil {
		return nil, err
	}
	if err := compareFields(unverified, verified); err != nil {
		return nil, fmt.Errorf("verify evidence: %w", err)
	}
	return verified, nil
}

// GetDecoded returns the signed structure, which the caller must not modify.
// It is nil unless evidence comes from a function of this package.
func (evidence *Evidence) GetDecoded() *protocol.Evidence { return evidence.decoded }

// FormatSummary implements [Proof].
func (evidence *Evidence) FormatSummary() string {
	names := make([]string, len(evidence.Accused))
	for position, id := range evidence.Accused {
		names[position] = fmt.Sprintf("%d (%q)", id, evidence.AccusedNames[position])
	}
	subject := "member " + names[0]
	if len(names) > 1 {
		subject = fmt.Sprintf("each of the %d members %s", len(names), strings.Join(names, ", "))
	}
	summary := fmt.Sprintf("%s signed both a %s and a %s, which no honest member does",
		subject, evidence.decoded.First.Statement, evidence.decoded.Second.Statement)
	if evidence.retiredAt != "" {
		summary += fmt.Sprintf("; member set %d was retired at %s, and this proof does not show that it is older than that", evidence.MemberSetNumber, evidence.retiredAt)
	}
	if len(evidence.reinstated) > 0 {
		summary += fmt.Sprintf("; reinstated since: %v", evidence.reinstated)
	}
	return summary
}

// EvidenceList names the members against which a node holds a proof. It does
// not prove that the node holds no other.
type EvidenceList struct {
	Type Type `json:"type"`
	// Accused is in ascending order. It leaves out members that a later member set reinstated.
	Accused []protocol.MemberID `json:"accused"`
	// Proofs covers every member in Accused, or is nil if the request asked for no proofs.
	Proofs []*Evidence `json:"proofs"`
}

// VerifyEvidenceList is like [ParseEvidenceList], but refuses a list that accuses nobody, because anyone can write one.
func VerifyEvidenceList(trust *protocol.TrustStore, data []byte) (*EvidenceList, error) {
	list, err := ParseEvidenceList(trust, data)
	if err == nil && len(list.Accused) == 0 {
		return nil, fmt.Errorf("%w: accused=[], which does not prove that no evidence exists", ErrNoProof)
	}
	return list, err
}

// ParseEvidenceList decodes data and returns the list if every proof is valid
// and every accused member has one.
func ParseEvidenceList(trust *protocol.TrustStore, data []byte) (*EvidenceList, error) {
	return parseEvidenceListContext(context.Background(), trust, data)
}

func parseEvidenceListContext(ctx context.Context, trust *protocol.TrustStore, data []byte) (*EvidenceList, error) {
	var list EvidenceList
	if err := decodeStrictlyContext(ctx, data, TypeEvidenceList, &list); err != nil {
		return nil, err
	}
	isProved := map[protocol.MemberID]bool{}
	for position, unverified := range list.Proofs {
		if unverified == nil {
			return nil, fmt.Errorf("%w: proofs[%d]=null, expected a proof", ErrInvalidDocument, position)
		}
		verified, err := verifyDecodedEvidence(trust, unverified)
		if err != nil {
			return nil, fmt.Errorf("proofs[%d]: %w", position, err)
		}
		list.Proofs[position] = verified
		for _, id := range verified.Accused {
			isProved[id] = true
		}
	}
	for position, id := range list.Accused {
		if position > 0 && id <= list.Accused[position-1] {
			return nil, fmt.Errorf("%w: accused[%d]=%d, expected ascending ids", ErrInvalidDocument, position, id)
		}
		if !isProved[id] {
			return nil, fmt.Errorf("%w: accused[%d]=%d has no proof in field \"proofs\"", ErrNoProof, position, id)
		}
	}
	return &list, nil
}

// FindProof returns a proof of list against member, or nil.
func (list *EvidenceList) FindProof(member protocol.MemberID) *Evidence {
	for _, proof := range list.Proofs {
		if slices.Contains(proof.Accused, member) {
			return proof
		}
	}
	return nil
}

// FormatSummary implements [Proof]. It has one further line for each proof.
func (list *EvidenceList) FormatSummary() string {
	if len(list.Accused) == 0 {
		return "the list is empty, which does not prove that no evidence exists"
	}
	lines := []string{fmt.Sprintf("accused members: %d; this does not prove that no other evidence exists", len(list.Accused))}
	for _, proof := range list.Proofs {
		lines = append(lines, proof.FormatSummary())
	}
	return strings.Join(lines, "\n")
}
