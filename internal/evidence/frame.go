package evidence

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Log names one of the append-only logs of a process.
type Log uint8

// The logs, in order of decreasing priority.
const (
	// LogProofs holds proofs and the fork.
	LogProofs Log = iota
	// LogConflicts exists once for each reader. It holds the verified statements that conflict with that reader's claims.
	LogConflicts
	// LogStatements holds verified unexpected proposals and seals of recent rounds.
	LogStatements
	// LogClaims holds the claims of all other unexpected statements, except those of the following logs.
	LogClaims
	// LogExcessClaims holds claims about old rounds beyond their sender's priorityRate, so that a flood delays no other sender's proof.
	LogExcessClaims
	// LogDistantClaims holds claims about rounds far ahead, of which a Byzantine member can cause any number.
	LogDistantClaims
	// LogStoredClaims holds the claims that have left those three for the table.
	LogStoredClaims
	logCount
)

// maxPageLengths limits the entries of one [Page] of each log.
var maxPageLengths = [logCount]int{
	LogProofs: 32, LogConflicts: 32, LogStatements: 128, LogClaims: 512, LogExcessClaims: 512, LogDistantClaims: 512, LogStoredClaims: 512,
}

// maxGapCount limits [Cursor.Gaps]. Beyond it the two oldest merge, so that some entries are read again.
const maxGapCount = 16

// Frame is the message of the evidence lane. It carries all that is due for one peer.
type Frame struct {
	// IsPollRequested means that the sender has entries for the receiver, but not its poll.
	IsPollRequested bool
	Polls           []Poll
	Pages           []Page
}

// Transcode implements [codec.Value].
func (frame *Frame) Transcode(c *codec.Codec) {
	c.Bool(&frame.IsPollRequested)
	codec.Slice(c, &frame.Polls, int(logCount))
	codec.Slice(c, &frame.Pages, int(logCount))
}

// Poll asks for one page of a log, as soon as there is an unread entry. It replaces the sender's earlier poll of that log.
type Poll struct {
	Log Log
	// Number is nonzero, and distinguishes the polls of all processes of the sender.
	Number uint64
	Cursor Cursor
	// Proved, in a poll of LogProofs, holds the members of set SetNumber against which the sender has a proof in that set.
	SetNumber uint32
	Proved    protocol.Bitmap
}

// Transcode implements [codec.Value].
func (poll *Poll) Transcode(c *codec.Codec) {
	transcodePosition(c, &poll.Log, &poll.Number, &poll.Cursor)
	if poll.Log == LogProofs {
		c.Uint32(&poll.SetNumber)
		poll.Proved.Transcode(c)
	}
}

// Page answers a poll with the newest unread entries, in the one list that its log uses.
type Page struct {
	Log        Log
	PollNumber uint64
	// Cursor is for the next poll.
	Cursor     Cursor
	Proofs     []protocol.Evidence
	Fork       *Fork
	Statements []protocol.SignedStatement
	Claims     []Claim
}

// Transcode implements [codec.Value].
func (page *Page) Transcode(c *codec.Codec) {
	transcodePosition(c, &page.Log, &page.PollNumber, &page.Cursor)
	switch maxLength := maxPageLengths[page.Log]; page.Log {
	case LogProofs:
		codec.Slice(c, &page.Proofs, maxLength)
		codec.Optional(c, &page.Fork)
	case LogConflicts, LogStatements:
		codec.Slice(c, &page.Statements, maxLength)
	default:
		codec.Slice(c, &page.Claims, maxLength)
	}
}

func (page *Page) countEntries() int {
	count := len(page.Proofs) + len(page.Statements) + len(page.Claims)
	if page.Fork != nil {
		count++
	}
	return count
}

func transcodePosition(c *codec.Codec, log *Log, pollNumber *uint64, cursor *Cursor) {
	c.Uint8((*uint8)(log))
	if *log >= logCount {
		c.Fail("log=%d, expected less than %d", *log, logCount)
		*log = 0
	}
	c.Uint64(pollNumber)
	c.Uint64(&cursor.Session)
	c.Uint64(&cursor.End)
	codec.Slice(c, &cursor.Gaps, maxGapCount)
}

// Cursor is a reader's progress in the log of the process Session. The unread entries
// are those in Gaps, which ascend, and those from End on. Only the log's owner interprets it.
type Cursor struct {
	Session, End uint64
	Gaps         []Gap
}

// Gap holds the sequence numbers from Start up to, but excluding, End.
type Gap struct{ Start, End uint64 }

// Transcode implements [codec.Value].
func (gap *Gap) Transcode(c *codec.Codec) {
	c.Uint64(&gap.Start)
	c.Uint64(&gap.End)
}

// Claim says that its sender holds a statement with the signatures of some members.
type Claim struct {
	SetNumber uint32
	Type      protocol.StatementType
	// Number is the round, or the batch of a seal.
	Number uint64
	// Content is the header hash, or the digest of a seal. It is not shortened,
	// because an equivocator chooses both values and could search for a collision.
	Content protocol.Hash
	// Signers has size 0 if SignerIndex is the only signer.
	Signers     protocol.Bitmap
	SignerIndex uint16
}

// Transcode implements [codec.Value].
func (claim *Claim) Transcode(c *codec.Codec) {
	c.Uint32(&claim.SetNumber)
	c.Uint8((*uint8)(&claim.Type))
	if claim.Type < protocol.TypePrepare || claim.Type > protocol.TypeAbstain {
		c.Fail("statementType=%d, expected %d to %d", claim.Type, protocol.TypePrepare, protocol.TypeAbstain)
	}
	c.Uint64(&claim.Number)
	if !claim.Type.SkipsRound() {
		claim.Content.Transcode(c)
	}
	claim.Signers.Transcode(c)
	if claim.Signers.GetSize() == 0 {
		c.Uint16(&claim.SignerIndex)
	}
}

// buildStatement omits the header hash of a seal, on which no conflict depends.
func (claim *Claim) buildStatement(verifier *protocol.Verifier) protocol.Statement {
	if claim.Type == protocol.TypeSeal {
		return protocol.Statement{Type: claim.Type, MemberSetHash: verifier.MemberSetHash, Batch: claim.Number, Digest: claim.Content}
	}
	return protocol.Statement{Type: claim.Type, MemberSetHash: verifier.MemberSetHash, Round: claim.Number, HeaderHash: claim.Content}
}

// listSigners returns a bitmap of another size than verifier's member set if claim does not fit that set.
func (claim *Claim) listSigners(verifier *protocol.Verifier) protocol.Bitmap {
	if claim.Signers.GetSize() == 0 && int(claim.SignerIndex) < verifier.GetMemberCount() {
		return protocol.NewBitmap(verifier.GetMemberCount(), int(claim.SignerIndex))
	}
	return claim.Signers
}

// getContent returns the value of [Claim.Content] for statement.
func getContent(statement *protocol.Statement) protocol.Hash {
	if statement.Type == protocol.TypeSeal {
		return statement.Digest
	}
	return statement.HeaderHash
}
