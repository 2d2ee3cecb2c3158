package history

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
)

// Instant is a time in Unix microseconds.
type Instant int64

// NewInstant converts value.
func NewInstant(value time.Time) Instant { return Instant(value.UnixMicro()) }

// ReadClock returns the machine's current time.
func ReadClock() Instant { return NewInstant(time.Now()) }

// GetTime converts instant.
func (instant Instant) GetTime() time.Time { return time.UnixMicro(int64(instant)) }

// Add returns the instant that is duration later.
func (instant Instant) Add(duration time.Duration) Instant {
	return instant + Instant(duration.Microseconds())
}

// Sub returns the duration from earlier to instant.
func (instant Instant) Sub(earlier Instant) time.Duration {
	return time.Duration(instant-earlier) * time.Microsecond
}

// Duration is a string such as "1.5s" in JSON.
type Duration time.Duration

// String implements fmt.Stringer.
func (duration Duration) String() string { return time.Duration(duration).String() }

// MarshalText implements encoding.TextMarshaler.
func (duration Duration) MarshalText() ([]byte, error) { return []byte(duration.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (duration *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*duration = Duration(parsed)
	return err
}

// Statement is a protocol.Statement, of whose hashes a file keeps the first hashPrefixSize bytes.
type Statement protocol.Statement

// hashPrefixSize makes an accidental collision negligible and a member's file a third of the size.
const hashPrefixSize = 6

// Truncate returns statement as a file keeps it.
func (statement Statement) Truncate() Statement {
	if statement.Type == protocol.TypeSeal {
		statement.HeaderHash = protocol.Hash{}
	}
	for _, hash := range []*protocol.Hash{&statement.MemberSetHash, &statement.HeaderHash, &statement.Digest} {
		clear(hash[hashPrefixSize:])
	}
	return statement
}

// ConflictsWith reports whether no honest member signs both statement and other.
func (statement Statement) ConflictsWith(other Statement) bool {
	return (*protocol.Statement)(&statement).ConflictsWith((*protocol.Statement)(&other))
}

// ForbidsLater reports whether no honest member signs later after statement. One on an old disk may abstain after a commit vote, but not the reverse.
func (statement Statement) ForbidsLater(later Statement) bool {
	return later.Type != protocol.TypeAbstain && (*protocol.Statement)(&statement).IsExclusiveWith((*protocol.Statement)(&later))
}

// MarshalText returns the type, the member set, the round, and the header hash; for a seal, the batch and the digest.
func (statement Statement) MarshalText() ([]byte, error) {
	number, hash := statement.Round, statement.HeaderHash
	if statement.Type == protocol.TypeSeal {
		number, hash = statement.Batch, statement.Digest
	}
	return fmt.Appendf(nil, "%d %x %d %x", uint8(statement.Type), statement.MemberSetHash[:hashPrefixSize], number, hash[:hashPrefixSize]), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (statement *Statement) UnmarshalText(text []byte) error {
	*statement = Statement{}
	var number uint64
	var setPrefix, hashPrefix []byte
	if _, err := fmt.Sscanf(string(text), "%d %x %d %x", &statement.Type, &setPrefix, &number, &hashPrefix); err != nil {
		return fmt.Errorf("statement=%q: %w", text, err)
	}
	copy(statement.MemberSetHash[:], setPrefix)
	if statement.Type == protocol.TypeSeal {
		statement.Batch = number
		copy(statement.Digest[:], hashPrefix)
	} else {
		statement.Round = number
		copy(statement.HeaderHash[:], hashPrefix)
	}
	return nil
}

// Histogram maps a latency in microseconds, rounded up by at most 1/32, to a count.
type Histogram map[int64]int

// AddLatency counts latency, or 0 if it is negative.
func (histogram Histogram) AddLatency(latency time.Duration) { histogram.AddLatencies(latency, 1) }

// AddLatencies is like count calls of AddLatency.
func (histogram Histogram) AddLatencies(latency time.Duration, count int) {
	micros := max(latency.Microseconds(), 0)
	step := int64(1) << max(bits.Len64(uint64(micros))-6, 0)
	histogram[(micros+step-1)/step*step] += count
}

// AddHistogram adds the counts of other.
func (histogram Histogram) AddHistogram(other Histogram) {
	for micros, count := range other {
		histogram[micros] += count
	}
}

// CountSamples returns the sum of the counts.
func (histogram Histogram) CountSamples() (total int) {
	for _, count := range histogram {
		total += count
	}
	return total
}

// ComputePercentile returns the latency at the nearest rank, or 0 if there is none.
func (histogram Histogram) ComputePercentile(percent int) time.Duration {
	rank := (histogram.CountSamples()*percent + 99) / 100
	for _, micros := range slices.Sorted(maps.Keys(histogram)) {
		if rank -= histogram[micros]; rank <= 0 {
			return time.Duration(micros) * time.Microsecond
		}
	}
	return 0
}
