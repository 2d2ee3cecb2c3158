package evidence

import (
	"maps"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

// Limits on the lists of a [FrameV1].
const (
	maxV1ClaimCount     = 1024
	maxV1RequestCount   = 16
	maxV1StatementCount = 64
	maxV1ProofCount     = 32
)

// FrameV1 is the message of the evidence lane on a link of [wire.Version1].
type FrameV1 struct {
	// The frame covers the announcements of the process Session after FromSequence up to ToSequence.
	Session, FromSequence, ToSequence uint64
	// The receiver repeats its announcements until they are acknowledged, and at once if IsRewindRequested is set.
	AcknowledgedSession, AcknowledgedSequence uint64
	IsRewindRequested                         bool
	Claims                                    []ClaimV1
	// Accused lists, in ascending order, the members against which the sender holds a proof.
	Accused []protocol.MemberID
	Fork    *Fork
	// RequestNumber is 0 unless RequestedClaims asks for Statements. The frame with those repeats it as AnswerNumber.
	RequestNumber, AnswerNumber uint64
	RequestedClaims             []ClaimV1
	Statements                  []protocol.SignedStatement
	// RequestedMembers asks for Proofs against them.
	RequestedMembers []protocol.MemberID
	Proofs           []protocol.Evidence
}

// Transcode implements [codec.Value].
func (frame *FrameV1) Transcode(c *codec.Codec) {
	c.Constant("version", wire.Version1)
	for _, field := range []*uint64{
		&frame.Session, &frame.FromSequence, &frame.ToSequence,
		&frame.AcknowledgedSession, &frame.AcknowledgedSequence, &frame.RequestNumber, &frame.AnswerNumber,
	} {
		c.Uint64(field)
	}
	c.Bool(&frame.IsRewindRequested)
	codec.Slice(c, &frame.Claims, maxV1ClaimCount)
	codec.Slice(c, &frame.Accused, protocol.MaxMemberCount)
	codec.Optional(c, &frame.Fork)
	codec.Slice(c, &frame.RequestedClaims, maxV1RequestCount)
	codec.Slice(c, &frame.Statements, maxV1StatementCount)
	codec.Slice(c, &frame.RequestedMembers, maxV1ProofCount)
	codec.Slice(c, &frame.Proofs, maxV1ProofCount)
}

// ClaimV1 is a claim without SignerIndex.
type ClaimV1 Claim

// Transcode implements [codec.Value].
func (claim *ClaimV1) Transcode(c *codec.Codec) {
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

// exchangeV1 is the state of the exchange with a peer of [wire.Version1].
type exchangeV1 struct {
	claimExchangeV1
	// The node has read the announcements of the peer's process session up to sequence. sentSequence is the end of LogProofs in its own latest.
	session, sequence, sentSequence uint64
	// offered and requested are from the peer's latest frames.
	offered, requested []protocol.MemberID
	// isRequestDue is set by an announcement or a new proof, and not by any
	// answer, so that a proof that this node refuses is not requested without end.
	isFrameDue, isRequestDue bool
}

func (m *Machine) handleFrameV1(peer *member, frame *FrameV1) {
	exchange := &peer.exchangeV1
	if len(frame.RequestedMembers) > 0 {
		exchange.requested, exchange.isFrameDue = frame.RequestedMembers, true
	}
	if m.proofs.isAccused(peer.id) {
		return
	}
	if exchange.offered = frame.Accused; frame.ToSequence > 0 && (frame.FromSequence < frame.ToSequence || frame.Session != exchange.session) {
		exchange.isFrameDue, exchange.isRequestDue = true, true
	}
	peer.handleClaimsV1(frame)
	if page := &peer.readers[LogProofs].page; page.countEntries() == 0 || len(frame.Proofs) > 0 {
		page.Proofs, page.Fork = frame.Proofs, frame.Fork
		m.scheduler.addJob(&peer.proofJob)
	}
}

func (m *Machine) sendFrameV1(peer *member) {
	exchange := &peer.exchangeV1
	frame := FrameV1{
		Session: m.config.Session, ToSequence: m.logs[LogProofs].end, Fork: m.fork.proof,
		AcknowledgedSession: exchange.session, AcknowledgedSequence: exchange.sequence,
	}
	if exchange.sentSequence < frame.ToSequence && m.scheduler.hasReached(&peer.exchangeJob, peer.pageAt[LogProofs]) {
		exchange.sentSequence, exchange.isFrameDue, exchange.isRequestDue, peer.pageAt[LogProofs] = frame.ToSequence, true, true, m.now+idleTickInterval
	}
	if exchange.isRequestDue && peer.readers[LogProofs].page.countEntries() == 0 {
		missing := slices.DeleteFunc(slices.Clone(exchange.offered), m.proofs.isAccused)
		frame.RequestedMembers, exchange.isRequestDue = missing[:min(len(missing), maxV1ProofCount)], false
	}
	if hasContent := m.addClaimsV1(peer, &frame); !hasContent && !exchange.isFrameDue && len(frame.RequestedMembers) == 0 {
		return
	}
	for _, id := range takeSlice(&exchange.requested) {
		if proof := m.proofs.accusations[id]; proof != nil {
			frame.Proofs = append(frame.Proofs, *proof.evidence)
		}
	}
	frame.Accused, exchange.isFrameDue = slices.Sorted(maps.Keys(m.proofs.accusations)), false
	m.sendFrame(peer, &frame)
}
