package protocol

import "time"

// ComputeEarliestTime returns the earliest time that the batch distance batches
// after header can have. Each batch lies in a later slot than its parent, on the
// slot grid of its own member set. isKnown is false if header hands over to a set
// that store lacks; the result then assumes an unchanged period.
func (store *TrustStore) ComputeEarliestTime(header *Header, distance uint64) (timeUnixMillis int64, isKnown bool) {
	verifier, err := store.FindVerifier(header.MemberSetHash)
	if err != nil {
		return header.TimeUnixMillis, false
	}
	end := store.GetTerm(verifier).End
	timeUnixMillis, isKnown = header.TimeUnixMillis, !verifier.IsHandover(header) || end != nil && end.Certificate.Header.Batch == header.Batch
	for offset := range distance {
		if end != nil && end.Certificate.Header.Batch == header.Batch+offset {
			verifier = store.GetVerifier(end.Update.Number)
			end = store.GetTerm(verifier).End
		}
		timeUnixMillis = verifier.ComputeSlotStart(timeUnixMillis) + int64(verifier.MemberSet.Parameters.PeriodMillis)
	}
	return timeUnixMillis, isKnown
}

// IsLastAt reports whether header, which is verified, is the last one with a time
// of at most instantUnixMillis. No later batch can change a result of true. It
// calls getChild for the verified header of the next batch only if that batch's
// time could be at most instantUnixMillis.
func (store *TrustStore) IsLastAt(header *Header, instantUnixMillis int64, getChild func() (*Header, error)) (bool, error) {
	if instantUnixMillis <= header.TimeUnixMillis {
		return instantUnixMillis == header.TimeUnixMillis, nil
	}
	if earliest, isKnown := store.ComputeEarliestTime(header, 1); isKnown && instantUnixMillis < earliest {
		return true, nil
	}
	child, err := getChild()
	if err == nil {
		err = CheckSameHistory(header, child)
	}
	return err == nil && child.Batch == header.Batch+1 && child.TimeUnixMillis > instantUnixMillis, err
}

// Instant is one reading of a member's two clocks.
type Instant struct {
	// Monotonic drives all timeouts. Its origin is arbitrary.
	Monotonic time.Duration
	// UnixNanos is the wall clock, which may be wrong and may step.
	UnixNanos int64
}

// GetUnixMillis returns the wall clock in the unit of anchors and headers.
func (instant Instant) GetUnixMillis() int64 { return instant.UnixNanos / int64(time.Millisecond) }

// ConvertToUnixMillis returns the wall time of an earlier monotonic time, by the present wall clock.
func (instant Instant) ConvertToUnixMillis(monotonic time.Duration) int64 {
	return instant.GetUnixMillis() - (instant.Monotonic - monotonic).Milliseconds()
}
