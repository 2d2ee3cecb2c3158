// Package observation defines a node's signed and stamped observations of the members, and computes
// the service report from them. It needs only the trust store. See docs/guides/service-report.md.
package observation

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/recordlog"
	"laketon.example/laketon/internal/wire"
)

const (
	domainObservation protocol.Domain = "laketon/observation"
	// DefaultInterval is the time that one observation covers.
	DefaultInterval = time.Hour
	// MaxStampDelay limits the time from the end of an interval to its stamp, so that nobody writes an observation in hindsight.
	MaxStampDelay = 24 * time.Hour
	// MaxReleaseCount limits [Observation.Releases]. It admits the running and the staged release of every member.
	MaxReleaseCount = 2 * protocol.MaxMemberCount
	maxRecordSize   = 1 << 20
)

// Column is a quantity that is observed of each member.
type Column int

// The columns. Shares are in hundredths of a percent, and releases are indexes in [Observation.Releases].
const (
	ColumnLinkedShare Column = iota
	ColumnVoteShare
	ColumnClockOffsetMillis
	ColumnWaitMillis
	ColumnRelease
	ColumnStagedRelease
	ColumnCount
)

const (
	// FullShare is 100%.
	FullShare = 10_000
	// Unknown is the value of a cell without an actual observation.
	Unknown = math.MinInt32
)

// Row holds the cells of one member.
type Row [ColumnCount]int32

// Release is the version of a program.
type Release string

// NoRelease is the staged release of a member that has none.
const NoRelease Release = "none"

// releasePattern admits no control character and no start of a spreadsheet formula.
var releasePattern = regexp.MustCompile(`^[0-9A-Za-z(][0-9A-Za-z()+._-]*$`)

// IsValid reports whether an observation may contain release.
func (release *Release) IsValid() bool {
	return len(*release) <= wire.MaxReleaseLength && releasePattern.MatchString(string(*release))
}

// Transcode implements [codec.Value].
func (release *Release) Transcode(c *codec.Codec) {
	if c.String((*string)(release), wire.MaxReleaseLength); c.IsDecoding() && !release.IsValid() {
		c.Fail("release=%q, expected a version", *release)
	}
}

// Interval is the time that an observation covers.
type Interval struct {
	StartUnixMillis int64
	DurationMillis  uint32
}

// Transcode implements [codec.Value]. It begins every record, so it carries the format version.
func (interval *Interval) Transcode(c *codec.Codec) {
	c.Constant("version", protocol.Version)
	c.Int64(&interval.StartUnixMillis)
	c.Uint32(&interval.DurationMillis)
}

// minRecordSize bounds the number of index entries that a Byzantine node's answer can cause.
var intervalSize, minRecordSize = len(codec.Encode(new(Interval))), len(codec.Encode(new(Record)))

// GetEnd returns the first instant after interval.
func (interval *Interval) GetEnd() time.Time {
	return time.UnixMilli(interval.StartUnixMillis + int64(interval.DurationMillis))
}

// Observation is what Observer saw of each member in Interval.
type Observation struct {
	Interval      Interval
	Observer      protocol.MemberID
	MemberSetHash protocol.Hash
	Releases      []Release
	// Cells is the result of [EncodeRows], in the order of the member set.
	Cells []byte
}

// Transcode implements [codec.Value].
func (o *Observation) Transcode(c *codec.Codec) {
	o.Interval.Transcode(c)
	o.Observer.Transcode(c)
	o.MemberSetHash.Transcode(c)
	codec.Slice(c, &o.Releases, MaxReleaseCount)
	c.Bytes(&o.Cells)
}

// ComputeHash returns what the observer signs, in [protocol.BuildUploadMessage].
func (o *Observation) ComputeHash() protocol.Hash { return domainObservation.ComputeHash(o) }

// EncodeRows encodes each cell as a signed varint.
func EncodeRows(rows []Row) (cells []byte) {
	for _, row := range rows {
		for _, value := range row {
			cells = binary.AppendVarint(cells, int64(value))
		}
	}
	return cells
}

func (o *Observation) decodeRows(memberCount int) ([]Row, error) {
	lastRelease := int64(len(o.Releases) - 1)
	limits := [ColumnCount][2]int64{{0, FullShare}, {0, FullShare}, {Unknown, math.MaxInt32}, {0, math.MaxInt32}, {0, lastRelease}, {0, lastRelease}}
	rows, rest := make([]Row, memberCount), o.Cells
	for index := range rows {
		for column := range limits {
			value, size := binary.Varint(rest)
			if size <= 0 || value != Unknown && (value < limits[column][0] || value > limits[column][1]) {
				return nil, fmt.Errorf("cell %d of row %d is missing or outside %v", column, index, limits[column])
			}
			rows[index][column], rest = int32(value), rest[size:]
		}
	}
	if len(rest) > 0 {
		return nil, fmt.Errorf("%d bytes follow the last row, expected none", len(rest))
	}
	return rows, nil
}

// Record is an observation with its observer's signature, and a stamp of both.
type Record struct {
	Observation Observation
	Signature   protocol.Signature
	Receipt     protocol.Receipt
}

// Transcode implements [codec.Value].
func (record *Record) Transcode(c *codec.Codec) {
	record.Observation.Transcode(c)
	record.Signature.Transcode(c)
	record.Receipt.Transcode(c)
}

// BuildLeaf returns the leaf that stamps an observation's hash and signature.
func BuildLeaf(hash protocol.Hash, signature protocol.Signature) protocol.StampLeaf {
	return protocol.NewDigestLeaf((domainObservation + "-stamp").ComputeHash(&hash, &signature))
}

// verifyContent checks all but the certificate of record, whose member set is that of verifier.
func (record *Record) verifyContent(verifier *protocol.Verifier) ([]Row, error) {
	o, set := &record.Observation, verifier.MemberSet
	hash, maxTimeError := o.ComputeHash(), time.Duration(set.Parameters.MaxTimeErrorMillis)*time.Millisecond
	index, isMember := set.FindIndex(o.Observer)
	switch delay := time.UnixMilli(record.Receipt.Certificate.Header.TimeUnixMillis).Sub(o.Interval.GetEnd()); {
	case !isMember || o.MemberSetHash != verifier.MemberSetHash:
		return nil, fmt.Errorf("observer=%d memberSetHash=%s, expected a member of the set of its stamp", o.Observer, o.MemberSetHash)
	case delay < -maxTimeError || delay > MaxStampDelay:
		return nil, fmt.Errorf("the stamp is %s after the interval, expected %s to %s", delay, -maxTimeError, MaxStampDelay)
	case record.Receipt.Leaf != BuildLeaf(hash, record.Signature) || record.Receipt.VerifyInclusion() != nil:
		return nil, fmt.Errorf("the stamp does not cover the observation of observer=%d", o.Observer)
	case !verifier.VerifyIdentitySignature(index, protocol.BuildUploadMessage(verifier.NetworkID, hash), record.Signature):
		return nil, fmt.Errorf("%w of observer=%d", protocol.ErrInvalidSignature, o.Observer)
	}
	return o.decodeRows(len(set.Members))
}

// CheckContent returns nil if a report would count record, given that its certificate is valid.
func (record *Record) CheckContent(trust *protocol.TrustStore) error {
	verifier, err := trust.FindVerifier(record.Receipt.Certificate.Header.MemberSetHash)
	if err == nil {
		_, err = record.verifyContent(verifier)
	}
	return err
}

// Framing is that of the records in a file or response. Files may be concatenated.
var Framing = recordlog.Format{LengthSize: 4}

// ScanRecords passes each unverified record of input to visitRecord.
func ScanRecords(input io.Reader, visitRecord func(interval Interval, encoded []byte) error) error {
	for buffered := bufio.NewReaderSize(input, 64<<10); ; {
		encoded, err := Framing.ReadRecord(buffered, maxRecordSize)
		if errors.Is(err, io.EOF) {
			return nil
		}
		var interval Interval
		if err == nil && len(encoded) < minRecordSize {
			err = fmt.Errorf("byteCount=%d, expected at least %d", len(encoded), minRecordSize)
		} else if err == nil {
			err = codec.Decode(encoded[:intervalSize], &interval)
		}
		if err != nil {
			return fmt.Errorf("expected a complete observation record: %w", err)
		}
		if err := visitRecord(interval, encoded); err != nil {
			return err
		}
	}
}
