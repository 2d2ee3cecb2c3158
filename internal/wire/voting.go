package wire

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// MaxNewConvictionCount is how many members one header may add to the convicted bitmap before format version 3.
// In every version it is how many proofs a proposal may carry, which bounds its size and the cost of its verification.
const MaxNewConvictionCount = 2

// Ticket announces the sender's own ticket before a slot.
type Ticket struct {
	Batch uint64
	// Prefix is the claimed first eight bytes of the ticket. A receiver that
	// knows a lower ticket need not verify Proof.
	Prefix uint64
	Proof  protocol.TicketProof
	// IsSampled marks a further copy that goes only to a sample. A receiver that lacked the ticket answers with a [RepeatRequest].
	IsSampled bool
}

// Transcode implements [codec.Value].
func (m *Ticket) Transcode(c *codec.Codec) {
	c.Uint64(&m.Batch)
	c.Uint64(&m.Prefix)
	m.Proof.Transcode(c)
	c.Bool(&m.IsSampled)
}

// Anchor carries the sender's anchor to the coordinator.
type Anchor struct {
	protocol.Anchor
	// Availability belongs to the cited seal, and is not signed.
	Availability *protocol.Availability
}

// Transcode implements [codec.Value].
func (m *Anchor) Transcode(c *codec.Codec) {
	m.Anchor.Transcode(c)
	codec.Optional(c, &m.Availability)
}

// EarlySealProof is the leader's signature of an early seal, and the availability of its batch. Either may be nil.
type EarlySealProof struct {
	Signature    *protocol.Signature
	Availability *protocol.Availability
}

// Proposal is a coordinator's signed header.
type Proposal struct {
	Statement protocol.Statement
	Signature protocol.Signature
	Header    protocol.Header
	// SealSignature is the leader's signature of Header.SealDigest.
	SealSignature *protocol.Signature
	// Availability belongs to Header.SealDigest.
	Availability *protocol.Availability
	// EarlySealProofs are the same for each of Header.EarlySeals that the parent lacks.
	EarlySealProofs [protocol.MaxEarlySealCount]EarlySealProof
	// Evidence proves the header's new convictions.
	Evidence []protocol.Evidence
	// StampPath leads from the receiver's stamp root to Header.StampsRoot.
	StampPath *protocol.Path
}

// Transcode implements [codec.Value].
func (m *Proposal) Transcode(c *codec.Codec) {
	m.Statement.Transcode(c)
	if m.Statement.Type != protocol.TypeProposal {
		c.Fail("statementType=%s, expected proposal", m.Statement.Type)
	}
	m.Signature.Transcode(c)
	m.Header.Transcode(c)
	codec.Optional(c, &m.SealSignature)
	codec.Optional(c, &m.Availability)
	// A stored proposal of version 1 has one empty proof.
	for index := range max(1, m.Header.CountEarlySealFields()) {
		codec.Optional(c, &m.EarlySealProofs[index].Signature)
		codec.Optional(c, &m.EarlySealProofs[index].Availability)
	}
	codec.Slice(c, &m.Evidence, MaxNewConvictionCount)
	codec.Optional(c, &m.StampPath)
}

// BuildSigned returns the proposal as a statement of the member at signerIndex.
func (m *Proposal) BuildSigned(verifier *protocol.Verifier, signerIndex int) *protocol.SignedStatement {
	signers := protocol.NewBitmap(verifier.GetMemberCount(), signerIndex)
	return &protocol.SignedStatement{Statement: m.Statement, Signers: signers, Signature: m.Signature}
}

// Vote carries the sender's vote to a collector.
type Vote struct {
	Statement protocol.Statement
	Share     protocol.VoteShare
}

// Transcode implements [codec.Value].
func (m *Vote) Transcode(c *codec.Codec) {
	m.Statement.Transcode(c)
	requireVote(c, m.Statement.Type)
	c.Fixed(m.Share[:])
}

// BuildSigned returns the vote as a statement of the member at signerIndex, or
// nil if the share is not a curve point.
func (m *Vote) BuildSigned(verifier *protocol.Verifier, signerIndex int) *protocol.SignedStatement {
	signature, isPoint := verifier.Scheme.AggregateShares([]protocol.VoteShare{m.Share})
	if !isPoint {
		return nil
	}
	signers := protocol.NewBitmap(verifier.GetMemberCount(), signerIndex)
	return &protocol.SignedStatement{Statement: m.Statement, Signers: signers, VoteSignature: signature}
}

func requireVote(c *codec.Codec, statementType protocol.StatementType) {
	if !statementType.IsVote() {
		c.Fail("statementType=%s, expected a vote", statementType)
	}
}

// Certificate is a prepare, commit, skip or abstention certificate.
type Certificate struct {
	protocol.SignedStatement
	// Header is the header voted for. A coordinator omits it, having proposed it.
	Header *protocol.Header
}

// Transcode implements [codec.Value].
func (m *Certificate) Transcode(c *codec.Codec) {
	m.SignedStatement.Transcode(c)
	requireVote(c, m.Type)
	codec.Optional(c, &m.Header)
}

// ClockNotice is a coordinator's report that it has a quorum of anchors but they
// do not agree. It affects only the reason that members report for a leaderless round.
type ClockNotice struct {
	Round uint64
}

// Transcode implements [codec.Value].
func (m *ClockNotice) Transcode(c *codec.Codec) { c.Uint64(&m.Round) }

// Resignation is a coordinator's notice that it will not propose in the round of
// the message's Progress, so that members need not wait for their timeout.
type Resignation struct{}

// Transcode implements [codec.Value].
func (*Resignation) Transcode(*codec.Codec) {}

// Seal carries a leader's seal of its batch to everyone.
type Seal struct {
	Batch uint64
	// MemberSetHash and HeaderHash complete the statement for a receiver that lacks the header.
	MemberSetHash, HeaderHash protocol.Hash
	Claim                     protocol.SealClaim
	Availability              *protocol.Availability
}

// Transcode implements [codec.Value].
func (m *Seal) Transcode(c *codec.Codec) {
	c.Uint64(&m.Batch)
	m.MemberSetHash.Transcode(c)
	m.HeaderHash.Transcode(c)
	m.Claim.Transcode(c)
	codec.Optional(c, &m.Availability)
}

// HasSameStatement reports whether m and other are equal in all fields but Availability.
func (m *Seal) HasSameStatement(other Seal) bool {
	other.Availability = m.Availability
	return *m == other
}

// BuildSigned returns the seal as a statement of the member at signerIndex.
func (m *Seal) BuildSigned(verifier *protocol.Verifier, signerIndex int) *protocol.SignedStatement {
	return &protocol.SignedStatement{
		Statement: protocol.Statement{
			Type: protocol.TypeSeal, MemberSetHash: m.MemberSetHash, Batch: m.Batch, HeaderHash: m.HeaderHash, Digest: m.Claim.Digest,
		},
		Signers:   protocol.NewBitmap(verifier.GetMemberCount(), signerIndex),
		Signature: m.Claim.Signature,
	}
}

// RelayedSeals carries the open seals of other leaders, which the sender has verified. A [Seal] counts as a statement of its sender.
type RelayedSeals struct{ Seals []Seal }

// MaxOpenSealCount is two conflicting seals for each open batch.
const MaxOpenSealCount = 2 * protocol.MaxSealLag

// Transcode implements [codec.Value].
func (m *RelayedSeals) Transcode(c *codec.Codec) { codec.Slice(c, &m.Seals, MaxOpenSealCount) }

// StampRoot gives the coordinator the sender's stamp root ahead of the slot, so
// that the header covers it even if the sender's anchor is not selected.
type StampRoot struct {
	Batch uint64
	Root  protocol.Hash
}

// Transcode implements [codec.Value].
func (m *StampRoot) Transcode(c *codec.Codec) {
	c.Uint64(&m.Batch)
	m.Root.Transcode(c)
}

// AuditRequest asks a coordinator for the anchors behind its proposal.
type AuditRequest struct {
	HeaderHash protocol.Hash
}

// Transcode implements [codec.Value].
func (m *AuditRequest) Transcode(c *codec.Codec) { m.HeaderHash.Transcode(c) }

// AuditResponse lists the leaves of a header's anchors root and stamps root.
type AuditResponse struct {
	HeaderHash protocol.Hash
	// Anchors is in ascending order of member id.
	Anchors    []protocol.Anchor
	StampRoots []protocol.Hash
}

// Transcode implements [codec.Value].
func (m *AuditResponse) Transcode(c *codec.Codec) {
	m.HeaderHash.Transcode(c)
	codec.Slice(c, &m.Anchors, protocol.MaxMemberCount)
	codec.Slice(c, &m.StampRoots, protocol.MaxMemberCount)
}
