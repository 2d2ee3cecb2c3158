package evidence

import (
	"iter"
	"slices"
	"sort"
)

// entry is one element of a log: a proof, the fork, or records of one statement.
type entry struct {
	sequence uint64
	proof    *heldProof
	fork     *Fork
	records  []*record
	claim    *Claim
	log      Log
	isSent   bool
}

// entryLog holds entries in ascending order of sequence. Obsolete entries are skipped, and removed from time to time.
type entryLog struct {
	entries []entry
	// end is the sequence of the next entry.
	end             uint64
	compactedLength int
	// scanStored, if set, replaces entries. It is like scanEntries.
	scanStored func(start, end uint64) iter.Seq[*entry]
}

func (log *entryLog) isEmpty() bool {
	return len(log.entries) == 0 && (log.scanStored == nil || log.end == 0)
}

// scanEntries yields the entries with a sequence from start up to, but excluding, end, newest first.
func (log *entryLog) scanEntries(start, end uint64) iter.Seq[*entry] {
	if log.scanStored != nil {
		return log.scanStored(start, end)
	}
	return func(yield func(*entry) bool) {
		for first, next := log.countBefore(start), log.countBefore(end); next > first; next-- {
			if !yield(&log.entries[next-1]) {
				return
			}
		}
	}
}

// minCompactedLength is the length below which a log keeps obsolete entries.
const minCompactedLength = 64

func (log *entryLog) appendEntry(added entry, isObsolete func(*entry) bool) {
	if len(log.entries) > 2*log.compactedLength+minCompactedLength {
		log.entries = slices.DeleteFunc(log.entries, func(e entry) bool { return isObsolete(&e) })
		log.compactedLength = len(log.entries)
	}
	added.sequence = log.end
	log.entries, log.end = append(log.entries, added), log.end+1
}

// countBefore returns the number of entries with a lower sequence.
func (log *entryLog) countBefore(sequence uint64) int {
	return sort.Search(len(log.entries), func(index int) bool { return log.entries[index].sequence >= sequence })
}

// readEntries passes the entries that cursor has not read to visit, newest first, until it returns false. It advances cursor over them.
func (log *entryLog) readEntries(cursor *Cursor, visit func(*entry) (needsMore bool)) {
	if cursor.End < log.end {
		cursor.Gaps, cursor.End = append(cursor.Gaps, Gap{cursor.End, log.end}), log.end
	}
	for needsMore := true; needsMore && len(cursor.Gaps) > 0; {
		gap := &cursor.Gaps[len(cursor.Gaps)-1]
		isGapRead := true
		for e := range log.scanEntries(gap.Start, gap.End) {
			if !needsMore {
				isGapRead = false
				break
			}
			gap.End, needsMore = e.sequence, visit(e)
		}
		if isGapRead {
			start := min(gap.Start, gap.End)
			cursor.Gaps = cursor.Gaps[:len(cursor.Gaps)-1]
			if len(cursor.Gaps) > 0 {
				// A forged cursor with overlapping gaps reads each entry once.
				older := &cursor.Gaps[len(cursor.Gaps)-1]
				older.End = min(older.End, start)
			}
		}
	}
	if len(cursor.Gaps) > maxGapCount {
		cursor.Gaps[1].Start = cursor.Gaps[0].Start
		cursor.Gaps = cursor.Gaps[1:]
	}
}

// removeRead is for a log whose only reader has cursor.
func (log *entryLog) removeRead(cursor *Cursor) {
	log.entries = slices.DeleteFunc(log.entries, func(e entry) bool {
		return e.sequence < cursor.End && !slices.ContainsFunc(cursor.Gaps, func(gap Gap) bool { return gap.Start <= e.sequence && e.sequence < gap.End })
	})
}
