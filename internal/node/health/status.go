// Package health computes a node's status, and polls its peers' clocks and health.
package health

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/freshness"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/transport"
)

// Board holds the voting loop's latest snapshot, and the state of the vote log, for the other goroutines.
type Board struct {
	self      protocol.MemberID
	Clock     *core.Clock
	Freshness *freshness.Tracker
	snapshot  atomic.Pointer[Snapshot]
	// hasCaughtUp means that some snapshot of this process has lacked no batch.
	hasCaughtUp atomic.Bool

	// IsHistoryDisputed is set while more members than can be faulty trust other handovers, or a standby's lease holder disputes them.
	IsHistoryDisputed atomic.Bool
	// IsVoteLogFull lasts from the signer's refusal until it signs again or the archive releases records.
	IsVoteLogFull atomic.Bool
	// These are set while the disk keeps a proof from becoming durable, so that the node prepares no header that convicts on it.
	isProofWriteFailing, isProofWriteSlow atomic.Bool
	// AreSignerKeysMissing lasts from a remote signer's ErrKeysMissing until its next signature or lease.
	AreSignerKeysMissing atomic.Bool
	// HasSignerClockStepped lasts from a remote signer's ErrClockStepped until its next anchor or lease.
	HasSignerClockStepped atomic.Bool
	// IsSignerClockWrong is set while a remote signer's clock differs from this node's by more than the time bound.
	IsSignerClockWrong atomic.Bool
	// The vote log is slow after voteLogSlowFrom, the deadline of a pending write, and before voteLogSlowUntil. Both are monotonic times, or 0.
	voteLogSlowFrom, voteLogSlowUntil atomic.Int64
}

func NewBoard(self protocol.MemberID, clock *core.Clock, engine *consensus.Engine, tracker *freshness.Tracker) *Board {
	board := &Board{self: self, Clock: clock, Freshness: tracker}
	board.snapshot.Store(&Snapshot{LoopState: LoopState{Status: engine.GetStatus()}, Pauses: engine.GetPauseDetector()})
	return board
}

func (board *Board) GetSnapshot() *Snapshot { return board.snapshot.Load() }

// StoreSnapshot is called only by the voting loop.
func (board *Board) StoreSnapshot(snapshot *Snapshot) {
	board.snapshot.Store(snapshot)
	if !snapshot.MayLackBatch() {
		board.hasCaughtUp.Store(true)
	}
}

func (board *Board) isVoteLogSlow(now time.Duration) bool {
	slowFrom := time.Duration(board.voteLogSlowFrom.Load())
	return slowFrom != 0 && now > slowFrom || now < time.Duration(board.voteLogSlowUntil.Load())
}

func (board *Board) readConditions() conditions {
	// The freshness is read first, so that the snapshot has every batch that it covers.
	state := board.Freshness.GetState()
	snapshot, now := board.GetSnapshot(), board.Clock.ReadMonotonic()
	return conditions{
		Snapshot: *snapshot, self: board.self, freshness: state, lastTimelyBatch: board.Freshness.GetLastTimelyBatch(),
		isPaused:              snapshot.Pauses.IsPaused(now),
		isHistoryDisputed:     board.IsHistoryDisputed.Load(),
		hasCaughtUp:           board.hasCaughtUp.Load(),
		hasUnstoredProof:      board.isProofWriteFailing.Load() || board.isProofWriteSlow.Load(),
		isVoteLogFull:         board.IsVoteLogFull.Load() || board.isProofWriteFailing.Load(),
		isVoteLogSlow:         board.isVoteLogSlow(now) || board.isProofWriteSlow.Load(),
		areSignerKeysMissing:  board.AreSignerKeysMissing.Load(),
		isSignerClockWrong:    board.IsSignerClockWrong.Load(),
		hasSignerClockStepped: board.HasSignerClockStepped.Load(),
	}
}

// CanVote reports whether the member would sign a valid proposal.
func (board *Board) CanVote() bool {
	current := board.readConditions()
	return current.canVote()
}

// GetStatus implements api.Config.GetStatus.
func (board *Board) GetStatus() api.NodeStatus {
	current := board.readConditions()
	return current.computeStatus()
}

// NewStatusCounter implements api.Config.AddStatusCounts. A count visits every link or gap, so it is reused for a second.
func NewStatusCounter(links *core.Links, stored *archive.Archive, getServedBatch func() uint64) func(*document.Status) {
	refresh := rate.Sometimes{Interval: time.Second}
	var linkStatistics atomic.Pointer[transport.Statistics]
	var missingBatchCount atomic.Uint64
	return func(status *document.Status) {
		refresh.Do(func() {
			linkStatistics.Store(new(links.Network.GetStatistics()))
			missingBatchCount.Store(stored.CountMissingBatches())
		})
		statistics := linkStatistics.Load()
		status.DatagramPeerCount, status.DatagramBlockedPeerCount = statistics.DatagramPeerCount, statistics.DatagramBlockedPeerCount
		status.MissingBatchCount = missingBatchCount.Load()
		// The engine may be before a gap in the archive. An import must not take its batch for the latest.
		status.Batch = max(status.Batch, getServedBatch())
	}
}

// WatchWrite reports the vote log as slow once a period, which no round waits for, has passed since requestedAt,
// and for two periods after the write. The caller calls finish when the write has returned.
func (board *Board) WatchWrite(requestedAt, period time.Duration) (finish func()) {
	limit := max(period, MinSlowWriteDuration)
	deadline := requestedAt + limit
	board.voteLogSlowFrom.Store(int64(deadline))
	return func() {
		if now := board.Clock.ReadMonotonic(); now > deadline {
			board.voteLogSlowUntil.Store(int64(now + 2*limit))
		}
		board.voteLogSlowFrom.Store(0)
	}
}

// MinSlowWriteDuration keeps the readiness of a node from flapping at short periods.
const MinSlowWriteDuration = 500 * time.Millisecond

// ReportStoredFork halts the status before the voting loop has run, because the API may answer earlier.
func (board *Board) ReportStoredFork() {
	board.snapshot.Store(&Snapshot{LoopState: LoopState{Status: consensus.Status{State: consensus.StateHalted, Reason: consensus.ReasonFork}}})
}

func (board *Board) ReportProofWriteFault(isFailing, isSlow bool) {
	board.isProofWriteFailing.Store(isFailing)
	board.isProofWriteSlow.Store(isSlow)
}
