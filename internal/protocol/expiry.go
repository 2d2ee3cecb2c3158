package protocol

import "time"

// RetentionTime is how long retired keys can convict, while batches are certified.
const RetentionTime = 24 * time.Hour

// CountRetainedBatches returns the number of periods in RetentionTime.
func CountRetainedBatches(parameters Parameters) int64 {
	return int64(RetentionTime / parameters.GetPeriod())
}

// IsTermExpired reports whether head follows the end of term by more than RetentionTime and by more than
// that time's count of batches. A shutdown or a wrong clock therefore expires no key.
func IsTermExpired(term Term, head *Header) bool {
	if term.End == nil {
		return false
	}
	last := &term.End.Certificate.Header
	return head.TimeUnixMillis-last.TimeUnixMillis > RetentionTime.Milliseconds() &&
		head.Batch > last.Batch+uint64(CountRetainedBatches(term.End.Update.Parameters))
}
