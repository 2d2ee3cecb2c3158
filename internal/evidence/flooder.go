package evidence

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

// FloodMode selects what a [Flooder] forwards.
type FloodMode string

// The modes, from plain flooding to the most favourable variant.
const (
	// FloodAll forwards every first-hand statement and every proof.
	FloodAll FloodMode = "all"
	// FloodUnexpected omits the first-hand votes and proposals that a certificate agrees with.
	FloodUnexpected FloodMode = "unexpected"
	// FloodUntilConvicted also ignores the statements and proofs of accused members.
	FloodUntilConvicted FloodMode = "until_convicted"
)

const (
	// flushInterval separates two frames to one peer, as a multiple of the period.
	flushInterval = 0.125
	// maxFloodQueueLength bounds each queue of unchecked items, and maxFloodLogLength the verified statements that are kept.
	maxFloodQueueLength = 1 << 15
	maxFloodLogLength   = 1 << 17
)

// floodCursor is how many statements and proofs of the logs a peer has been sent.
type floodCursor struct{ statementCount, proofCount int }

type signerSubject struct {
	subject
	signerIndex int
}

// Flooder is the design that [Machine] is measured against. It verifies each new
// statement and proof and forwards it to all peers, and sends its logs again over a
// new link. It has no budget of checks, stores no statement and does not spread forks.
// The embedded machine only follows the certificates and holds the proofs.
type Flooder struct {
	*Machine
	mode   FloodMode
	isSeen map[[32]byte]bool

	uncheckedStatements []*protocol.SignedStatement
	uncheckedProofs     []*protocol.Evidence
	bySigner            map[signerSubject][]*protocol.SignedStatement

	statementLog []protocol.SignedStatement
	proofLog     []protocol.Evidence
	cursors      map[protocol.MemberID]floodCursor
	nextFlushAt  time.Duration
}

// NewFlooder returns an empty flooder.
func NewFlooder(config Config, mode FloodMode) (*Flooder, error) {
	if !slices.Contains([]FloodMode{FloodAll, FloodUnexpected, FloodUntilConvicted}, mode) {
		return nil, fmt.Errorf("floodMode=%q, expected %q, %q or %q", mode, FloodAll, FloodUnexpected, FloodUntilConvicted)
	}
	return &Flooder{
		Machine: New(config), mode: mode, isSeen: make(map[[32]byte]bool),
		bySigner: make(map[signerSubject][]*protocol.SignedStatement), cursors: make(map[protocol.MemberID]floodCursor),
	}, nil
}

// IgnoresAccused reports whether the caller may drop the input of accused members.
func (f *Flooder) IgnoresAccused() bool { return f.mode == FloodUntilConvicted }

// HandleLinkState reports each change of a peer's link.
func (f *Flooder) HandleLinkState(id protocol.MemberID, isLinked bool) {
	if delete(f.cursors, id); isLinked {
		f.cursors[id] = floodCursor{}
	}
}

// RestoreProof takes a proof that an earlier process stored.
func (f *Flooder) RestoreProof(stored Proof) []protocol.MemberID {
	f.proofLog = append(f.proofLog, *stored.Evidence)
	return f.Machine.RestoreProof(stored)
}

// HandleMessage takes a message that the link has authenticated as sent by from.
func (f *Flooder) HandleMessage(from protocol.MemberID, body wire.Body) {
	builder, isSigned := body.(interface {
		BuildSigned(*protocol.Verifier, int) *protocol.SignedStatement
	})
	index, isMember := f.verifier.MemberSet.FindIndex(from)
	if !isSigned || !isMember {
		return
	}
	signed := builder.BuildSigned(f.verifier, index)
	if signed != nil && (f.mode == FloodAll || !f.isExpected(getSubject(f.verifier, &signed.Statement), &signed.Statement)) {
		enqueueUnseen(f, &f.uncheckedStatements, signed)
	}
}

// HandleFrame takes a frame of the evidence lane.
func (f *Flooder) HandleFrame(_ protocol.MemberID, encoded []byte) {
	var frame Frame
	if codec.Decode(encoded, &frame) != nil {
		return
	}
	for _, proof := range frame.Proofs {
		enqueueUnseen(f, &f.uncheckedProofs, &proof)
	}
	for _, signed := range frame.Statements {
		enqueueUnseen(f, &f.uncheckedStatements, &signed)
	}
}

func enqueueUnseen[T codec.Value](f *Flooder, queue *[]T, item T) {
	if len(*queue) < maxFloodQueueLength && f.markSeen(item) {
		*queue = append(*queue, item)
	}
}

// markSeen reports whether item is new.
func (f *Flooder) markSeen(item codec.Value) bool {
	if len(f.isSeen) >= 4*maxFloodLogLength {
		clear(f.isSeen)
	}
	key := sha256.Sum256(codec.Encode(item))
	isNew := !f.isSeen[key]
	f.isSeen[key] = true
	return isNew
}

// Advance checks one proof or, if there is none, one statement, and sends the frames that are due.
func (f *Flooder) Advance(now time.Duration) Output {
	f.now, f.output.Deadline = now, NoDeadline
	for checkCount := f.statistics.CheckCount; f.statistics.CheckCount == checkCount && len(f.uncheckedProofs)+len(f.uncheckedStatements) > 0; {
		if f.scheduleAt(now); len(f.uncheckedProofs) > 0 {
			f.checkProof(f.uncheckedProofs[0])
			f.uncheckedProofs = f.uncheckedProofs[1:]
		} else {
			f.checkStatement(f.uncheckedStatements[0])
			f.uncheckedStatements = f.uncheckedStatements[1:]
		}
	}
	f.flushLogs()
	f.statistics.RecordCount = len(f.statementLog) + len(f.uncheckedStatements)
	output := f.output
	f.output = Output{}
	return output
}

func (f *Flooder) isRelevant(signed *protocol.SignedStatement, signers func() protocol.Bitmap) bool {
	return signed.MemberSetHash == f.verifier.MemberSetHash && signed.Signers.GetSize() == f.verifier.GetMemberCount() &&
		(!f.IgnoresAccused() || findFirst(f.selectUnaccused(f.verifier, signers())) >= 0)
}

func (f *Flooder) checkProof(proof *protocol.Evidence) {
	if !f.isRelevant(&proof.First, proof.ComputeAccused) {
		return
	}
	f.chargeChecks(2)
	if _, err := f.verifier.VerifyEvidence(proof); err == nil {
		f.proofLog = append(f.proofLog, *proof)
		f.acceptProof(f.verifier, proof)
	}
}

func (f *Flooder) checkStatement(signed *protocol.SignedStatement) {
	if !f.isRelevant(signed, func() protocol.Bitmap { return signed.Signers }) || len(f.statementLog) >= maxFloodLogLength || !f.verifyStatement(f.verifier, signed) {
		return
	}
	f.statementLog = append(f.statementLog, *signed)
	key := signerSubject{getSubject(f.verifier, &signed.Statement), findFirst(signed.Signers)}
	for _, other := range f.bySigner[key] {
		if other.ConflictsWith(&signed.Statement) && f.proofs[f.verifier.MemberSet.Members[key.signerIndex].ID] == nil {
			proof := protocol.NewEvidence(other, signed)
			f.markSeen(proof)
			f.proofLog = append(f.proofLog, *proof)
			f.acceptProof(f.verifier, proof)
		}
	}
	f.bySigner[key] = append(f.bySigner[key], signed)
}

// flushLogs sends each peer one frame of what it lacks. Peers with equal cursors share the encoding.
func (f *Flooder) flushLogs() {
	end := floodCursor{len(f.statementLog), len(f.proofLog)}
	frames := make(map[floodCursor][]byte)
	for id, cursor := range f.cursors {
		if cursor == end {
			continue
		}
		if len(frames) == 0 && !f.hasReached(f.nextFlushAt) {
			return
		}
		next := floodCursor{min(end.statementCount, cursor.statementCount+maxFrameStatementCount), min(end.proofCount, cursor.proofCount+MaxFrameProofCount)}
		if frames[cursor] == nil {
			frames[cursor] = codec.Encode(&Frame{
				Statements: f.statementLog[cursor.statementCount:next.statementCount], Proofs: f.proofLog[cursor.proofCount:next.proofCount],
			})
		}
		f.cursors[id], f.nextFlushAt = next, f.now+f.scalePeriod(flushInterval)
		f.scheduleAt(f.nextFlushAt)
		f.statistics.FrameCount++
		f.statistics.ByteCount += len(frames[cursor])
		f.output.Sends = append(f.output.Sends, Send{To: id, Frame: frames[cursor]})
	}
}
