// Package document defines the JSON documents that nodes serve and users save,
// and verifies them. It performs no I/O.
//
// A verifier trusts only the genesis and a document's canonical bytes in the
// field "encoded". The other fields are derived from those for human readers,
// and a document in which they differ is refused. So is one with a duplicated,
// unknown or missing key, which another JSON parser could read differently. A
// field added by a later release must therefore be optional.
//
// Key order, white space, the case of hex digits and a byte order mark (UTF-8
// or UTF-16) do not affect the result.
package document

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/literal"
	"laketon.example/laketon/internal/protocol"
)

// Errors that callers can test with [errors.Is], in addition to those of package protocol.
var (
	// ErrInvalidDocument reports JSON that does not have the expected structure.
	ErrInvalidDocument = errors.New("invalid document")
	// ErrFieldMismatch reports a readable field that the signed bytes contradict.
	ErrFieldMismatch = errors.New("field disagrees with the signed content")
	// ErrNoProof reports a well-formed answer that is only a node's claim.
	ErrNoProof = errors.New("document contains no proof")
)

// Type is the value of a document's "type" field.
type Type string

// The names of the server-sent events, whose data is a [Certificate] and a [Round].
const (
	EventCertificate = "certificate"
	EventLeaderless  = "leaderless"
)

// Proof is a document that has passed verification.
type Proof interface {
	// FormatSummary states in one sentence what the document proves.
	FormatSummary() string
}

// Result is the outcome of a successful [Verify].
type Result struct {
	Type    Type
	Summary string
	// Proof is the parsed document, such as a *Certificate or a *Round.
	Proof Proof
}

type verifyFunc func(trust *protocol.TrustStore, data []byte) (Proof, error)

// verifiers is filled during initialization, by the file of each document type.
var verifiers = map[Type]verifyFunc{}

func registerType[P Proof](documentType Type, verify func(*protocol.TrustStore, []byte) (P, error)) {
	verifiers[documentType] = func(trust *protocol.TrustStore, data []byte) (Proof, error) { return verify(trust, data) }
}

// ReadType returns the field "type" of data, a JSON object, or "" if that is no string.
func ReadType(data []byte) (Type, error) {
	_, object, err := parseObject(data)
	documentType, _ := object["type"].(string)
	return Type(documentType), err
}

// Verify checks data, a saved document of any verifiable type, against trust.
func Verify(trust *protocol.TrustStore, data []byte) (*Result, error) {
	documentType, err := ReadType(data)
	if err != nil {
		return nil, err
	}
	verify, isKnown := verifiers[documentType]
	if !isKnown {
		return nil, fmt.Errorf("%w: type=%.80q, expected one of %q", ErrInvalidDocument, documentType, slices.Sorted(maps.Keys(verifiers)))
	}
	proof, err := verify(trust, data)
	return newResult(documentType, proof, err)
}

func newResult(documentType Type, proof Proof, err error) (*Result, error) {
	if err != nil {
		return nil, err
	}
	return &Result{Type: documentType, Summary: proof.FormatSummary(), Proof: proof}, nil
}

// FormatTime returns timeUnixMillis in RFC 3339 form, in UTC, with three fractional digits.
func FormatTime(timeUnixMillis int64) string {
	return time.UnixMilli(timeUnixMillis).UTC().Format("2006-01-02T15:04:05.000Z07:00")
}

// ParseTime returns the Unix milliseconds of text, rounded down. text is an RFC 3339
// time or another unambiguous spelling with a zone, such as "2027-01-01 09:30 UTC".
func ParseTime(text string) (int64, error) {
	parsed, err := literal.ParseTime(text)
	if err != nil {
		return 0, fmt.Errorf("time=%.80q, %w", text, err)
	}
	return parsed.UnixMilli(), nil
}
