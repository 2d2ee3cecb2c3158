package stream

import (
	"cmp"
	"slices"

	"laketon.example/laketon/internal/gateway/entry"
)

// failureWindow is the number of decided runs for which a failure makes a member send overlapping runs.
const failureWindow = 16

const (
	// congestedRunCount is the number of consecutive accepted but undelivered runs that suggests batches too large to be sealed in time.
	congestedRunCount = 6
	// minCongestionLimit is in bytes.
	minCongestionLimit = 2 << 10
	// promptIncrease multiplies that limit after a delivered run while shards arrive in time, as after an outage of storers.
	promptIncrease = 4
	// minRefusedSize is in bytes. The refusal of a smaller run probably has another cause than its size.
	minRefusedSize = 32 << 10
)

// ComputeMaxRunSize returns the size limit of a run in a batch of at most maxBatchSize bytes.
func ComputeMaxRunSize(maxBatchSize int) int { return maxBatchSize / 4 }

// ComputeMaxContentSize returns the size limit of a batch's content. It exceeds maxBatchSize only if
// an equal share of that is less than a run of the largest entry, which must fit beside the other members' shares.
func ComputeMaxContentSize(maxBatchSize, memberCount int) int {
	return maxBatchSize + max(0, entry.RunOverhead+entry.MaxSize-maxBatchSize/memberCount)
}

// SelectRuns returns the runs that a leader includes: the smallest first, up to capacity bytes.
// With n members, each run of at most capacity/n is therefore included.
func SelectRuns(runs []*entry.Run, capacity int) []*entry.Run {
	sorted := slices.SortedFunc(slices.Values(runs), func(a, b *entry.Run) int { return cmp.Compare(len(a.Encoded), len(b.Encoded)) })
	for index, run := range sorted {
		if capacity -= len(run.Encoded); capacity < 0 {
			return sorted[:index]
		}
	}
	return sorted
}

// AddUnsplittableRun returns selected, a result of [SelectRuns], with one of the refused runs that have a single entry, if any.
// Such a run cannot shrink, so smaller runs could otherwise displace it without end. selectIndex(n) is random and below n.
// The content stays within maxContentSize, a result of [ComputeMaxContentSize], if necessary without runs above an equal share.
func AddUnsplittableRun(selected, runs []*entry.Run, maxContentSize int, selectIndex func(int) int) []*entry.Run {
	candidates := slices.DeleteFunc(slices.Clone(runs), func(run *entry.Run) bool { return len(run.Entries) > 1 || slices.Contains(selected, run) })
	if len(candidates) == 0 {
		return selected
	}
	added := candidates[selectIndex(len(candidates))]
	return append(SelectRuns(selected, maxContentSize-len(added.Encoded)), added)
}

// Reply is a leader's answer to a run.
type Reply string

// A leader that is unreachable, or too distant to reach in time, says nothing about the size of a run.
const (
	ReplyPending     Reply = ""
	ReplyAccepted    Reply = "accepted"
	ReplyRefused     Reply = "refused"
	ReplyUnreachable Reply = "unreachable"
)

type sentRun struct {
	batch, firstSequence, endSequence uint64
	size                              int
	reply                             Reply
}

func (run sentRun) mayBeIncluded() bool {
	return run.reply == ReplyAccepted || run.reply == ReplyPending
}

// SendWindow chooses the part of a member's queue for each run. Its choices affect only latency and bandwidth,
// because the cursor rule discards repeated entries and runs after a gap. The zero value is ready for use.
type SendWindow struct {
	// sizeLimit is in bytes of entries. It is 0 before the first run.
	sizeLimit int
	undecided []sentRun
	// overlapCount is the number of runs that must still succeed before runs stop overlapping.
	overlapCount int
	// control is the network's congestion at the last call of SetCongestion, when it had memberCount members.
	control     CongestionControl
	memberCount int
	// acceptedSize estimates, from the last replies, the size of the largest run that a full batch has room for.
	acceptedSize int
	// undeliveredCount is the number of accepted runs that were not delivered since the last one that was.
	undeliveredCount int
	// congestionLimit caps sizeLimit unless it is 0. Without it, a backlog that the links cannot carry would void every batch.
	congestionLimit int
}

// SelectEntries returns the run for batch, which may be empty. pending is the queue after appliedBatch, and starts at cursor.
func (window *SendWindow) SelectEntries(batch, appliedBatch, cursor uint64, pending []entry.Entry, maxRunSize int) (firstSequence uint64, entries []entry.Entry) {
	window.decideRuns(appliedBatch, cursor)
	window.congestionLimit = min(window.congestionLimit, maxRunSize)
	window.sizeLimit = min(cmp.Or(window.sizeLimit, maxRunSize), cmp.Or(window.congestionLimit, maxRunSize), maxRunSize-entry.RunOverhead)
	window.sizeLimit = min(window.sizeLimit, window.control.computeRunLimit(window.acceptedSize, window.memberCount))
	firstSequence = cursor
	if window.overlapCount == 0 || !window.control.AllowsOverlap() || countFitting(pending, window.sizeLimit) < len(pending) {
		firstSequence = min(window.predictCursor(cursor), cursor+uint64(len(pending)))
	}
	entries = pending[firstSequence-cursor:]
	if entries = entries[:countFitting(entries, window.sizeLimit)]; len(entries) > 0 {
		run := sentRun{batch: batch, firstSequence: firstSequence, endSequence: firstSequence + uint64(len(entries))}
		for _, selected := range entries {
			run.size += len(selected)
		}
		window.undecided = append(window.undecided, run)
	}
	return firstSequence, entries
}

// SetCongestion applies to the following runs.
func (window *SendWindow) SetCongestion(control *CongestionControl, memberCount int) {
	window.control, window.memberCount = *control, memberCount
}

// HasUndecidedRun reports whether a batch after appliedBatch may include a run.
func (window *SendWindow) HasUndecidedRun(appliedBatch uint64) bool {
	return slices.ContainsFunc(window.undecided, func(run sentRun) bool { return run.batch > appliedBatch && run.mayBeIncluded() })
}

func (window *SendWindow) decideRuns(appliedBatch, cursor uint64) {
	for ; len(window.undecided) > 0 && window.undecided[0].batch <= appliedBatch; window.undecided = window.undecided[1:] {
		run := window.undecided[0]
		if run.firstSequence > cursor {
			continue // The failure of an earlier run left a gap, so this one says nothing about its leader or its size.
		}
		// A refusal is known in time for the next run. Only a failure after an acceptance needs overlap.
		if window.overlapCount = max(0, window.overlapCount-1); run.endSequence > cursor && run.mayBeIncluded() {
			window.overlapCount = failureWindow
		}
		window.updateCongestionLimit(run, cursor)
	}
}

// updateCongestionLimit raises the limit for a delivered run, only by half while shards are late.
// From congestedRunCount undelivered ones, it is half the size of run.
func (window *SendWindow) updateCongestionLimit(run sentRun, cursor uint64) {
	if run.endSequence <= cursor {
		window.undeliveredCount = 0
		if window.control.isLate {
			window.congestionLimit += window.congestionLimit / 2
		} else {
			window.congestionLimit *= promptIncrease
		}
	} else if run.reply == ReplyAccepted {
		if window.undeliveredCount++; window.undeliveredCount >= congestedRunCount {
			window.congestionLimit = max(minCongestionLimit, run.size/2)
		}
	}
}

// predictCursor returns the cursor after the undecided runs, if their leaders include those that they have not refused.
func (window *SendWindow) predictCursor(cursor uint64) uint64 {
	for _, run := range window.undecided {
		if run.mayBeIncluded() && run.firstSequence <= cursor {
			cursor = max(cursor, run.endSequence)
		}
	}
	return cursor
}

// RecordReply doubles the size limit if the run for batch was accepted, and halves it if that was refused.
func (window *SendWindow) RecordReply(batch uint64, reply Reply) {
	if index := slices.IndexFunc(window.undecided, func(run sentRun) bool { return run.batch == batch }); index >= 0 {
		switch window.undecided[index].reply = reply; reply {
		case ReplyAccepted:
			window.acceptedSize = max(window.undecided[index].size, window.acceptedSize*9/10)
		case ReplyRefused:
			window.acceptedSize = window.undecided[index].size / 2
			window.sizeLimit = min(window.sizeLimit, max(window.undecided[index].size, minRefusedSize))
		}
	}
	switch reply {
	case ReplyAccepted:
		window.sizeLimit *= 2
	case ReplyRefused:
		window.sizeLimit = max(1, window.sizeLimit/2)
	}
}

// countFitting returns the length of the longest prefix of entries within sizeLimit. The first entry always fits.
func countFitting(entries []entry.Entry, sizeLimit int) int {
	for index := range entries {
		if sizeLimit -= len(entries[index]); sizeLimit < 0 {
			return max(1, index)
		}
	}
	return len(entries)
}
