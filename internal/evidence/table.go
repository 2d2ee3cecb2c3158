package evidence

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Table is the ordered key-value store of a machine. Its reads see all earlier writes.
// After a crash it must have the content that it had at the end of some [Machine.FlushTable].
type Table interface {
	// GetValue returns nil if key has no value.
	GetValue(key []byte) []byte
	PutValue(key, value []byte)
	DeleteValue(key []byte)
	// ScanRange yields the keys from start up to, but excluding, end. The caller may change those that it has been given.
	ScanRange(start, end []byte, isReverse bool) iter.Seq2[[]byte, []byte]
	// GetSizes returns the bytes in use, which may lag the writes, and their limit.
	GetSizes() (usedSize, limitSize int64)
}

// The first byte of a key names its index. docs/reference/formats.md defines the keys and values.
const (
	// entryIndex holds each storedEntry by subject and sequence.
	entryIndex = 'e'
	// unknownSetIndex holds each [Received] that waits: for its member set, for the header of its seal, or for a check.
	unknownSetIndex = 'u'
	// orderIndex holds the keys of both by owner and sequence.
	orderIndex = 'o'
	// digestIndex holds the keys of unknownSetIndex by the SHA-256 of their [Received].
	digestIndex = 'd'
	// activeIndex holds the keys of the pending and announced entries, which a new process loads.
	activeIndex = 'a'
	// backlogIndex holds the claims of LogStoredClaims.
	backlogIndex = 'b'
	// countIndex holds each owner's number of entries, and sequenceIndex the next sequence.
	countIndex, sequenceIndex = 'c', 's'
)

// nodeOwner owns the statements that the node acted on, and the sums of votes that it verified.
const nodeOwner protocol.MemberID = math.MaxUint32

func appendNumber(prefix []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(prefix), number)
}

// parseLastNumber undoes appendNumber.
func parseLastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func buildOwnerKey(index byte, owner protocol.MemberID) []byte {
	return binary.BigEndian.AppendUint32([]byte{index}, uint32(owner))
}

func (s subject) buildKey() []byte {
	return appendNumber(append(binary.BigEndian.AppendUint32([]byte{entryIndex}, s.setNumber), byte(s.kind)), s.number)
}

func (received *Received) buildDigestKey() []byte {
	digest := sha256.Sum256(codec.Encode(received))
	return append([]byte{digestIndex}, digest[:]...)
}

func parseSubject(entryKey []byte) subject {
	return subject{setNumber: binary.BigEndian.Uint32(entryKey[1:]), kind: protocol.StatementType(entryKey[5]), number: binary.BigEndian.Uint64(entryKey[6:])}
}

// scanPrefix yields the keys that extend prefix by at most 8 bytes, in ascending order.
func scanPrefix(table Table, prefix []byte) iter.Seq2[[]byte, []byte] {
	return table.ScanRange(prefix, slices.Concat(prefix, bytes.Repeat([]byte{0xff}, 9)), false)
}

// entryState says whether peers get an entry's claim.
type entryState uint8

const (
	// statePending awaits the certificate that would make the entry expected.
	statePending entryState = iota
	// stateAnnounced has its claim in a log in memory.
	stateAnnounced
	// stateBacklogged has its claim in LogStoredClaims.
	stateBacklogged
	stateExpected
)

// isActive reports whether the entry stays in memory.
func (state entryState) isActive() bool { return state <= stateAnnounced }

// storedEntry is a record in the table.
type storedEntry struct {
	state entryState
	// backlogSequence is the entry's position in LogStoredClaims, in stateBacklogged.
	backlogSequence      uint64
	receivedAtUnixMillis int64
	// Exactly one of signed and received is set. The latter is a relayed certificate, or belongs to an unknown member set.
	signed   *Record
	received *Received
	// verified is as in [record], unless signed implies it.
	verified *protocol.SignedStatement
	// claim is the value in backlogIndex, and not part of the encoding.
	claim *Claim
}

// Transcode implements [codec.Value].
func (entry *storedEntry) Transcode(c *codec.Codec) {
	c.Uint8((*uint8)(&entry.state))
	if entry.state == stateBacklogged {
		c.Uint64(&entry.backlogSequence)
	}
	c.Int64(&entry.receivedAtUnixMillis)
	codec.Optional(c, &entry.signed)
	codec.Optional(c, &entry.received)
	codec.Optional(c, &entry.verified)
	if (entry.signed == nil) == (entry.received == nil) {
		c.Fail("entry has no statement or two, expected one")
	}
}

func (r *record) buildEntry() *storedEntry {
	entry := &storedEntry{state: r.state, backlogSequence: r.backlogSequence, receivedAtUnixMillis: r.receivedAtUnixMillis, received: r.relayed}
	if r.state == stateBacklogged {
		entry.claim = buildClaim([]*record{r})
	}
	switch {
	case r.signerIndex == noSigner:
		entry.signed = &Record{Aggregate: r.verified, Class: r.class}
		return entry
	case r.relayed == nil:
		entry.signed = &Record{Statement: *r.statement, SignerIndex: uint16(r.signerIndex), Signature: r.signature, Class: r.class}
	}
	if r.class != ClassAccepted {
		entry.verified = r.verified
	}
	return entry
}

// buildRecord returns nil if entry does not fit the member set of verifier, which may be nil.
func (entry *storedEntry) buildRecord(verifier *protocol.Verifier) (r *record) {
	switch {
	case verifier == nil:
	case entry.signed != nil:
		r = entry.signed.buildRecord(verifier)
	case entry.received.Certificate != nil && entry.received.Statement.MemberSetHash == verifier.MemberSetHash:
		r = newRelayedRecord(verifier, entry.received)
	}
	if r == nil {
		return nil
	}
	r.state, r.backlogSequence, r.receivedAtUnixMillis = entry.state, entry.backlogSequence, entry.receivedAtUnixMillis
	r.verified = cmp.Or(entry.verified, r.verified)
	return r
}

// buildStateKey returns the key in activeIndex or backlogIndex of the entry with sequence, or nil.
func (entry *storedEntry) buildStateKey(sequence uint64) []byte {
	switch {
	case entry.state.isActive():
		return appendNumber([]byte{activeIndex}, sequence)
	case entry.state == stateBacklogged:
		return appendNumber([]byte{backlogIndex}, entry.backlogSequence)
	default:
		return nil
	}
}

// buildStateValue returns the value of the key of buildStateKey, or nil.
func (entry *storedEntry) buildStateValue(entryKey []byte) []byte {
	switch {
	case entry.state.isActive():
		return entryKey
	case entry.claim != nil:
		return codec.Encode(entry.claim)
	default:
		return nil
	}
}
