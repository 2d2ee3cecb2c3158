package evidence

import (
	"slices"

	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

// Limits on the lists of a [Frame].
const (
	maxFrameClaimCount     = 1024
	maxRequestClaimCount   = 16
	maxFrameStatementCount = 160
	MaxFrameProofCount     = 32
)

// Claim says that its sender holds a statement with the signatures of some members.
type Claim struct {
	SetNumber uint32
	Type      protocol.StatementType
	// Number is the round, or the batch of a seal.
	Number uint64
	// Content is the header hash, or the digest of a seal. It is not shortened,
	// because an equivocator chooses both values and could search for a collision.
	Content protocol.Hash
	Signers protocol.Bitmap
}

// Transcode implements [codec.Value].
func (claim *Claim) Transcode(c *codec.Codec) {
	c.Uint32(&claim.SetNumber)
	c.Uint8((*uint8)(&claim.Type))
	if claim.Type < protocol.TypePrepare || claim.Type > protocol.TypeSeal {
		c.Fail("statementType=%d, expected %d to %d", claim.Type, protocol.TypePrepare, protocol.TypeSeal)
	}
	c.Uint64(&claim.Number)
	if claim.Type != protocol.TypeSkip {
		claim.Content.Transcode(c)
	}
	claim.Signers.Transcode(c)
}

func buildClaim(setNumber uint32, statement *protocol.Statement, signers protocol.Bitmap) Claim {
	if statement.Type == protocol.TypeSeal {
		return Claim{SetNumber: setNumber, Type: statement.Type, Number: statement.Batch, Content: statement.Digest, Signers: signers}
	}
	return Claim{SetNumber: setNumber, Type: statement.Type, Number: statement.Round, Content: statement.HeaderHash, Signers: signers}
}

func (claim *Claim) getSubject() subject {
	return subject{setNumber: claim.SetNumber, isSeal: claim.Type == protocol.TypeSeal, number: claim.Number}
}

// buildStatement omits the header hash of a seal, on which no conflict depends.
func (claim *Claim) buildStatement(verifier *protocol.Verifier) protocol.Statement {
	if claim.Type == protocol.TypeSeal {
		return protocol.Statement{Type: claim.Type, MemberSetHash: verifier.MemberSetHash, Batch: claim.Number, Digest: claim.Content}
	}
	return protocol.Statement{Type: claim.Type, MemberSetHash: verifier.MemberSetHash, Round: claim.Number, HeaderHash: claim.Content}
}

// describes reports whether claim is about statement, which is of claim's member set.
func (claim *Claim) describes(statement *protocol.Statement) bool {
	other := buildClaim(claim.SetNumber, statement, claim.Signers)
	return other.Type == claim.Type && other.Number == claim.Number && other.Content == claim.Content
}

// Fork is a pair of leader certificates that cannot be in one chain.
type Fork struct {
	First, Second protocol.LeaderCertificate
}

// Transcode implements [codec.Value].
func (fork *Fork) Transcode(c *codec.Codec) {
	fork.First.Transcode(c)
	fork.Second.Transcode(c)
}

// Frame is the only message of the evidence lane. It carries everything that is due for one peer.
//
// Each process numbers its announcements: claims, and changes of Accused and
// Fork. A frame covers those after FromSequence up to ToSequence.
type Frame struct {
	// Session identifies the sending process.
	Session                  uint64
	FromSequence, ToSequence uint64
	Claims                   []Claim
	// Accused lists the members against which the sender holds a proof.
	Accused []protocol.MemberID
	Fork    *Fork

	// AcknowledgedSequence is how far the sender has processed the announcements of AcknowledgedSession.
	AcknowledgedSession, AcknowledgedSequence uint64
	// IsRewindRequested asks for the announcements after AcknowledgedSequence again.
	IsRewindRequested bool

	// RequestNumber is 0 unless RequestedClaims asks for signatures. The frame that
	// answers repeats it as AnswerNumber, with those that are valid as Statements.
	RequestNumber   uint64
	RequestedClaims []Claim
	AnswerNumber    uint64
	Statements      []protocol.SignedStatement

	// RequestedMembers asks for Proofs against them.
	RequestedMembers []protocol.MemberID
	Proofs           []protocol.Evidence
}

// Transcode implements [codec.Value].
func (frame *Frame) Transcode(c *codec.Codec) {
	c.Constant("version", protocol.Version)
	for _, field := range []*uint64{
		&frame.Session, &frame.FromSequence, &frame.ToSequence,
		&frame.AcknowledgedSession, &frame.AcknowledgedSequence, &frame.RequestNumber, &frame.AnswerNumber,
	} {
		c.Uint64(field)
	}
	c.Bool(&frame.IsRewindRequested)
	codec.Slice(c, &frame.Claims, maxFrameClaimCount)
	codec.Slice(c, &frame.Accused, protocol.MaxMemberCount)
	codec.Optional(c, &frame.Fork)
	codec.Slice(c, &frame.RequestedClaims, maxRequestClaimCount)
	codec.Slice(c, &frame.Statements, maxFrameStatementCount)
	codec.Slice(c, &frame.RequestedMembers, MaxFrameProofCount)
	codec.Slice(c, &frame.Proofs, MaxFrameProofCount)
	if c.IsDecoding() && (frame.FromSequence > frame.ToSequence || !slices.IsSorted(frame.Accused)) {
		c.Fail("fromSequence=%d toSequence=%d, expected both and the accused ids in ascending order", frame.FromSequence, frame.ToSequence)
	}
}

// Record is a statement that a node keeps across a restart.
type Record struct {
	Statement protocol.Statement
	// Aggregate is set for a verified signature. Otherwise the record holds the
	// unverified signature of the member at SignerIndex.
	Aggregate   *protocol.SignedStatement
	SignerIndex uint16
	// Signature is a vote share, or an Ed25519 signature followed by zeros.
	Signature protocol.VoteShare
	Class     Class
	// IsUnexpected marks a statement that the node announces.
	IsUnexpected bool
}

// Transcode implements [codec.Value].
func (r *Record) Transcode(c *codec.Codec) {
	c.Uint8((*uint8)(&r.Class))
	if r.Class >= classCount {
		c.Fail("class=%d, expected less than %d", r.Class, classCount)
	}
	c.Bool(&r.IsUnexpected)
	codec.Optional(c, &r.Aggregate)
	if r.Aggregate != nil {
		if c.IsDecoding() {
			r.Statement = r.Aggregate.Statement
		}
		if r.Class != ClassShared {
			c.Fail("class=%d with an aggregate, expected %d", r.Class, ClassShared)
		}
		return
	}
	r.Statement.Transcode(c)
	c.Uint16(&r.SignerIndex)
	c.Fixed(r.Signature[:])
}
