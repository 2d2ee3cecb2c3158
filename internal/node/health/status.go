// Package health computes a node's status, and polls its peers' clocks and health.
package health

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/transport"
)

// The reasons for the state recovering that lie outside the engine.
const (
	ReasonVoteLogFull consensus.Reason = "vote_log_full"
	ReasonVoteLogSlow consensus.Reason = "vote_log_slow"
	reasonClockOffset consensus.Reason = "clock_offset"
)

// laggingBatchCount batches within one catch-up make a voting node report the state recovering.
// At a long round trip, a current node counts as catching up for a while after each batch, which must not change its readiness.
const laggingBatchCount = 8

type Snapshot struct {
	consensus.Status
	HeadFreshness
	PeerCount    int
	ClockOffset  time.Duration
	IsClockWrong bool
	// TakenAt is a monotonic time. A snapshot that is older than pauseLimit
	// dates from before a pause that the engine has not yet noticed.
	TakenAt, PauseLimit time.Duration
	// lastCurrentBatch is the Batch of the latest snapshot with neither IsCatchingUp nor isIsolated.
	lastCurrentBatch uint64
}

// Board holds the voting loop's latest snapshot, and the state of the vote log, for the other goroutines.
type Board struct {
	self     protocol.MemberID
	Clock    *core.Clock
	snapshot atomic.Pointer[Snapshot]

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

func NewBoard(self protocol.MemberID, clock *core.Clock, engine *consensus.Engine) *Board {
	board := &Board{self: self, Clock: clock}
	board.snapshot.Store(&Snapshot{Status: engine.GetStatus(), PauseLimit: engine.GetPauseLimit()})
	return board
}

func (board *Board) GetSnapshot() *Snapshot { return board.snapshot.Load() }

// StoreSnapshot sets snapshot.lastCurrentBatch. Only the voting loop calls it.
func (board *Board) StoreSnapshot(snapshot *Snapshot) {
	if snapshot.lastCurrentBatch = snapshot.Batch; snapshot.IsCatchingUp || snapshot.IsIsolated {
		snapshot.lastCurrentBatch = board.GetSnapshot().lastCurrentBatch
	}
	board.snapshot.Store(snapshot)
}

// combineStatus adds the reasons not to sign that the engine does not know.
func (board *Board) combineStatus(snapshot *Snapshot, now time.Duration) consensus.Status {
	status, slowFrom := snapshot.Status, time.Duration(board.voteLogSlowFrom.Load())
	status.IsCatchingUp = status.IsCatchingUp || now > snapshot.validUntil
	switch {
	case status.State == consensus.StateHalted:
		return status
	case now-snapshot.TakenAt > snapshot.PauseLimit:
		status.Reason, status.IsCatchingUp = consensus.ReasonCatchingUp, true
	case status.Reason == consensus.ReasonNotMember, status.Reason == consensus.ReasonStandby, status.Reason == consensus.ReasonSignerUnreachable:
		return status
	case board.AreSignerKeysMissing.Load():
		status.Reason = consensus.ReasonKeysMissing
	case board.IsVoteLogFull.Load() || board.isProofWriteFailing.Load():
		status.Reason = ReasonVoteLogFull
	case slowFrom != 0 && now > slowFrom || now < time.Duration(board.voteLogSlowUntil.Load()) || board.isProofWriteSlow.Load():
		status.Reason = ReasonVoteLogSlow
	case (snapshot.IsClockWrong || board.IsSignerClockWrong.Load()) && status.State != consensus.StateRecovering:
		status.Reason = reasonClockOffset
	case board.HasSignerClockStepped.Load() && status.State != consensus.StateRecovering:
		status.Reason = consensus.ReasonClockStep
	default:
		return status
	}
	status.State = consensus.StateRecovering
	return status
}

// CanVote reports whether the member would sign a valid proposal. A lagging node would, so this does not follow the reported state.
func (board *Board) CanVote() bool {
	state := board.combineStatus(board.GetSnapshot(), board.Clock.ReadMonotonic()).State
	return state == consensus.StateVoting || state == consensus.StateStalled
}

// ComputeReportedStatus is combineStatus for clients, metrics and the log, to which a lagging node is recovering.
func (board *Board) ComputeReportedStatus(snapshot *Snapshot, now time.Duration) consensus.Status {
	status := board.combineStatus(snapshot, now)
	if status.State == consensus.StateVoting && snapshot.Batch >= snapshot.lastCurrentBatch+laggingBatchCount {
		status.State, status.Reason = consensus.StateRecovering, consensus.ReasonCatchingUp
	}
	return status
}

func (board *Board) GetStatus() api.NodeStatus {
	snapshot := board.GetSnapshot()
	status := board.ComputeReportedStatus(snapshot, board.Clock.ReadMonotonic())
	return api.NodeStatus{
		State:             document.State(status.State),
		Reason:            string(status.Reason),
		Member:            board.self,
		Round:             status.Round,
		Batch:             status.Batch,
		Coordinator:       status.Coordinator,
		PeerCount:         snapshot.PeerCount,
		ClockOffsetMillis: snapshot.ClockOffset.Milliseconds(),
		IsCatchingUp:      status.IsCatchingUp,
		IsIsolated:        snapshot.IsIsolated,
		IsForked:          status.Reason == consensus.ReasonFork,
		LeaderlessReason:  string(status.LeaderlessReason),
	}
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
	board.snapshot.Store(&Snapshot{Status: consensus.Status{State: consensus.StateHalted, Reason: consensus.ReasonFork}})
}

func (board *Board) ReportProofWriteFault(isFailing, isSlow bool) {
	board.isProofWriteFailing.Store(isFailing)
	board.isProofWriteSlow.Store(isSlow)
}
