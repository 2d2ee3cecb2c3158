package protocol

import (
	"bytes"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/protocol/codec"
)

// StatementType distinguishes the things that a member is accountable for.
type StatementType uint8

// The vote key signs the four vote types; the identity key signs proposals and seals.
const (
	TypePrepare StatementType = iota + 1
	TypeCommit
	TypeSkip
	TypeProposal
	TypeSeal
	// TypeAbstain states that the signer's vote log has no commit vote in the round, and that it will sign none. A skip vote
	// also rules out an earlier commit vote, which a member whose log may have been rolled back cannot do.
	TypeAbstain
)

// VoteTypes lists the types that the vote key signs.
var VoteTypes = [...]StatementType{TypePrepare, TypeCommit, TypeSkip, TypeAbstain}

var statementTypeNames = map[StatementType]string{
	TypePrepare: "prepare", TypeCommit: "commit", TypeSkip: "skip", TypeProposal: "proposal", TypeSeal: "seal", TypeAbstain: "abstain",
}

// String returns the type's lower-case name.
func (t StatementType) String() string { return statementTypeNames[t] }

// IsVote reports whether t is prepare, commit, skip or abstain.
func (t StatementType) IsVote() bool { return slices.Contains(VoteTypes[:], t) }

// SkipsRound reports whether t is skip or abstain. Such a vote names no header, and its certificate proves that its round has no commit certificate.
func (t StatementType) SkipsRound() bool { return t == TypeSkip || t == TypeAbstain }

// ComputeThreshold returns how many of memberCount members sign a certificate of the vote type t. Abstentions
// need one more than a quorum, so that the faulty members and one rolled-back vote log cannot end a committed round.
func (t StatementType) ComputeThreshold(memberCount int) int {
	if t == TypeAbstain {
		return ComputeQuorumSize(memberCount) + 1
	}
	return ComputeQuorumSize(memberCount)
}

// Statement is the content of a vote, proposal or seal. Fields that its type
// does not use are zero.
type Statement struct {
	Type          StatementType
	MemberSetHash Hash
	// Round is the vote round. A seal has none.
	Round uint64
	// HeaderHash is absent from a skip vote and an abstention.
	HeaderHash Hash
	// Batch and Digest belong to a seal.
	Batch  uint64
	Digest Hash
}

// Transcode implements [codec.Value].
func (s *Statement) Transcode(c *codec.Codec) {
	if c.IsDecoding() {
		*s = Statement{}
	}
	c.Uint8((*uint8)(&s.Type))
	s.MemberSetHash.Transcode(c)
	switch s.Type {
	case TypePrepare, TypeCommit, TypeProposal:
		c.Uint64(&s.Round)
		s.HeaderHash.Transcode(c)
	case TypeSkip, TypeAbstain:
		c.Uint64(&s.Round)
	case TypeSeal:
		c.Uint64(&s.Batch)
		s.HeaderHash.Transcode(c)
		s.Digest.Transcode(c)
	default:
		c.Fail("statementType=%d, expected %d to %d", s.Type, TypePrepare, TypeAbstain)
	}
}

// BuildMessage returns the bytes that a member of network networkID signs.
func (s *Statement) BuildMessage(networkID Hash) []byte {
	return DomainStatement.BuildMessage(&networkID, s)
}

// ConflictsWith reports whether no honest member signs both s and other. Within
// one member set, that holds for seals of different digests for one batch and,
// in one round, for proposals of different headers, prepare or commit votes for
// different headers, and a commit vote with a skip vote. An abstention conflicts
// with no statement; see [SignedStatement.FormsEvidenceWith].
func (s *Statement) ConflictsWith(other *Statement) bool {
	lower, higher := min(s.Type, other.Type), max(s.Type, other.Type)
	switch {
	case s.MemberSetHash != other.MemberSetHash || higher == TypeAbstain:
		return false
	case higher == TypeSeal:
		return lower == TypeSeal && s.Batch == other.Batch && s.Digest != other.Digest
	case s.Round != other.Round:
		return false
	case higher == TypeProposal:
		return lower == TypeProposal && s.HeaderHash != other.HeaderHash
	case higher == TypeSkip:
		return lower == TypeCommit
	default:
		return s.HeaderHash != other.HeaderHash
	}
}

// IsExclusiveWith reports whether no vote log may contain both s and other: they conflict, or are a commit vote and an abstention of one round.
func (s *Statement) IsExclusiveWith(other *Statement) bool {
	isCommitAndAbstention := min(s.Type, other.Type) == TypeCommit && max(s.Type, other.Type) == TypeAbstain
	return s.ConflictsWith(other) || isCommitAndAbstention && s.MemberSetHash == other.MemberSetHash && s.Round == other.Round
}

// String describes s in a short phrase.
func (s Statement) String() string {
	switch s.Type {
	case TypeSkip:
		return fmt.Sprintf("skip vote in round %d", s.Round)
	case TypeAbstain:
		return fmt.Sprintf("vote to abstain in round %d", s.Round)
	case TypeSeal:
		return fmt.Sprintf("seal of batch %d with digest %s", s.Batch, s.Digest)
	case TypeProposal:
		return fmt.Sprintf("proposal of header %s in round %d", s.HeaderHash, s.Round)
	default:
		return fmt.Sprintf("%s vote for header %s in round %d", s.Type, s.HeaderHash, s.Round)
	}
}

// SignedStatement is a statement with the signature of one or more members.
// A proposal or seal has exactly one signer.
type SignedStatement struct {
	Statement
	Signers Bitmap
	// VoteSignature is set for a vote, and Signature otherwise.
	VoteSignature VoteSignature
	Signature     Signature
}

// Transcode implements [codec.Value].
func (s *SignedStatement) Transcode(c *codec.Codec) {
	s.Statement.Transcode(c)
	s.Signers.Transcode(c)
	if s.Type.IsVote() {
		s.VoteSignature.Transcode(c)
	} else {
		s.Signature.Transcode(c)
	}
}

// IsCertificate reports whether s is a vote that names the threshold of its type as signers. It verifies nothing.
func (s *SignedStatement) IsCertificate() bool {
	return s.Type.IsVote() && s.Signers.CountMembers() >= s.Type.ComputeThreshold(s.Signers.GetSize())
}

// FormsEvidenceWith reports whether s and other, if valid, are evidence against their common signers: the statements conflict, or they are an
// abstention certificate and a commit certificate of one round. Smaller aggregates of that pair are none, because an honest member
// whose vote log was rolled back signs both.
func (s *SignedStatement) FormsEvidenceWith(other *SignedStatement) bool {
	return s.ConflictsWith(&other.Statement) || s.IsExclusiveWith(&other.Statement) && s.IsCertificate() && other.IsCertificate()
}

// Evidence proves that the members who signed both of its statements are faulty.
type Evidence struct {
	First, Second SignedStatement
}

// NewEvidence orders a and b by their encodings, so that one pair gives one proof.
func NewEvidence(a, b *SignedStatement) *Evidence {
	if bytes.Compare(codec.Encode(a), codec.Encode(b)) > 0 {
		a, b = b, a
	}
	return &Evidence{First: *a, Second: *b}
}

// Transcode implements [codec.Value].
func (evidence *Evidence) Transcode(c *codec.Codec) {
	KindEvidence.TranscodePrefix(c)
	evidence.First.Transcode(c)
	evidence.Second.Transcode(c)
}

// ComputeAccused returns the indexes of the members that are named as signers
// of both statements. It verifies nothing.
func (evidence *Evidence) ComputeAccused() Bitmap {
	return evidence.First.Signers.Intersect(evidence.Second.Signers)
}
