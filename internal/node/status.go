package node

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
	reasonVoteLogFull consensus.Reason = "vote_log_full"
	reasonVoteLogSlow consensus.Reason = "vote_log_slow"
	reasonClockOffset consensus.Reason = "clock_offset"
)

// laggingBatchCount batches within one catch-up make a voting node report the state recovering.
// At a long round trip, a current node counts as catching up for a while after each batch, which must not change its readiness.
const laggingBatchCount = 8

type statusSnapshot struct {
	consensus.Status
	headFreshness
	peerCount    int
	clockOffset  time.Duration
	isClockWrong bool
	// takenAt is a monotonic time. A snapshot that is older than pauseLimit
	// dates from before a pause that the engine has not yet noticed.
	takenAt, pauseLimit time.Duration
	// lastCurrentBatch is the Batch of the latest snapshot with neither IsCatchingUp nor isIsolated.
	lastCurrentBatch uint64
}

// statusBoard holds the voting loop's latest snapshot, and the state of the vote log, for the other goroutines.
type statusBoard struct {
	self     protocol.MemberID
	clock    *core.Clock
	snapshot atomic.Pointer[statusSnapshot]

	// isVoteLogFull lasts from the signer's refusal until it signs again or the archive releases records.
	isVoteLogFull atomic.Bool
	// These are set while the disk keeps a proof from becoming durable, so that the node prepares no header that convicts on it.
	isProofWriteFailing, isProofWriteSlow atomic.Bool
	// areSignerKeysMissing lasts from a remote signer's ErrKeysMissing until its next signature or lease.
	areSignerKeysMissing atomic.Bool
	// hasSignerClockStepped lasts from a remote signer's ErrClockStepped until its next anchor or lease.
	hasSignerClockStepped atomic.Bool
	// isSignerClockWrong is set while a remote signer's clock differs from this node's by more than the time bound.
	isSignerClockWrong atomic.Bool
	// The vote log is slow after voteLogSlowFrom, the deadline of a pending write, and before voteLogSlowUntil. Both are monotonic times, or 0.
	voteLogSlowFrom, voteLogSlowUntil atomic.Int64
}

func newStatusBoard(self protocol.MemberID, clock *core.Clock, engine *consensus.Engine) *statusBoard {
	board := &statusBoard{self: self, clock: clock}
	board.snapshot.Store(&statusSnapshot{Status: engine.GetStatus(), pauseLimit: engine.GetPauseLimit()})
	return board
}

func (board *statusBoard) getSnapshot() *statusSnapshot { return board.snapshot.Load() }

// storeSnapshot sets snapshot.lastCurrentBatch. Only the voting loop calls it.
func (board *statusBoard) storeSnapshot(snapshot *statusSnapshot) {
	if snapshot.lastCurrentBatch = snapshot.Batch; snapshot.IsCatchingUp || snapshot.isIsolated {
		snapshot.lastCurrentBatch = board.getSnapshot().lastCurrentBatch
	}
	board.snapshot.Store(snapshot)
}

// snapshotLifetime is how long a snapshot is kept while the engine's status is unchanged.
const snapshotLifetime = 50 * time.Millisecond

func (loop *votingLoop) publishStatus(now consensus.Instant, freshness headFreshness) {
	previous, status, isIsolated := loop.status.getSnapshot(), loop.Engine.GetStatus(), freshness.isIsolated
	status.IsCatchingUp = status.IsCatchingUp || freshness.isCatchingUp
	status = loop.durability.adjustStatus(now.Monotonic, status)
	if status == previous.Status && isIsolated == previous.isIsolated && now.Monotonic < previous.takenAt+snapshotLifetime {
		return
	}
	current := &statusSnapshot{Status: status, peerCount: loop.links.CountPeers(), headFreshness: freshness, takenAt: now.Monotonic, pauseLimit: loop.Engine.GetPauseLimit()}
	current.clockOffset, current.isClockWrong = loop.services.clockMonitor.checkClock(now)
	loop.status.storeSnapshot(current)
	if current.State != previous.State || current.IsCatchingUp != previous.IsCatchingUp || current.Reason != previous.Reason || isIsolated != previous.isIsolated {
		loop.feed.NotifyArchiveChanged()
		loop.logger.Debug("state changed", "state", current.State, "reason", current.Reason, "round", current.Round, "batch", current.Batch, "is_isolated", isIsolated)
	}
	logged := *current
	logged.Status = loop.status.computeReportedStatus(current, now.Monotonic)
	loop.stateLog.recordStatus(&logged, loop.trust.GetLatestVerifier())
}

// combineStatus adds the reasons not to sign that the engine does not know.
func (board *statusBoard) combineStatus(snapshot *statusSnapshot, now time.Duration) consensus.Status {
	status, slowFrom := snapshot.Status, time.Duration(board.voteLogSlowFrom.Load())
	status.IsCatchingUp = status.IsCatchingUp || now > snapshot.validUntil
	switch {
	case status.State == consensus.StateHalted:
		return status
	case now-snapshot.takenAt > snapshot.pauseLimit:
		status.Reason, status.IsCatchingUp = consensus.ReasonCatchingUp, true
	case status.Reason == consensus.ReasonNotMember, status.Reason == consensus.ReasonStandby, status.Reason == consensus.ReasonSignerUnreachable:
		return status
	case board.areSignerKeysMissing.Load():
		status.Reason = consensus.ReasonKeysMissing
	case board.isVoteLogFull.Load() || board.isProofWriteFailing.Load():
		status.Reason = reasonVoteLogFull
	case slowFrom != 0 && now > slowFrom || now < time.Duration(board.voteLogSlowUntil.Load()) || board.isProofWriteSlow.Load():
		status.Reason = reasonVoteLogSlow
	case (snapshot.isClockWrong || board.isSignerClockWrong.Load()) && status.State != consensus.StateRecovering:
		status.Reason = reasonClockOffset
	case board.hasSignerClockStepped.Load() && status.State != consensus.StateRecovering:
		status.Reason = consensus.ReasonClockStep
	default:
		return status
	}
	status.State = consensus.StateRecovering
	return status
}

// canVote reports whether the member would sign a valid proposal. A lagging node would, so this does not follow the reported state.
func (board *statusBoard) canVote() bool {
	state := board.combineStatus(board.getSnapshot(), board.clock.ReadMonotonic()).State
	return state == consensus.StateVoting || state == consensus.StateStalled
}

// computeReportedStatus is combineStatus for clients, metrics and the log, to which a lagging node is recovering.
func (board *statusBoard) computeReportedStatus(snapshot *statusSnapshot, now time.Duration) consensus.Status {
	status := board.combineStatus(snapshot, now)
	if status.State == consensus.StateVoting && snapshot.Batch >= snapshot.lastCurrentBatch+laggingBatchCount {
		status.State, status.Reason = consensus.StateRecovering, consensus.ReasonCatchingUp
	}
	return status
}

func (board *statusBoard) getStatus() api.NodeStatus {
	snapshot := board.getSnapshot()
	status := board.computeReportedStatus(snapshot, board.clock.ReadMonotonic())
	return api.NodeStatus{
		State:             document.State(status.State),
		Reason:            string(status.Reason),
		Member:            board.self,
		Round:             status.Round,
		Batch:             status.Batch,
		Coordinator:       status.Coordinator,
		PeerCount:         snapshot.peerCount,
		ClockOffsetMillis: snapshot.clockOffset.Milliseconds(),
		IsCatchingUp:      status.IsCatchingUp,
		IsIsolated:        snapshot.isIsolated,
		IsForked:          status.Reason == consensus.ReasonFork,
		LeaderlessReason:  string(status.LeaderlessReason),
	}
}

// newStatusCounter implements api.Config.AddStatusCounts. A count visits every link or gap, so it is reused for a second.
func newStatusCounter(links *core.Links, stored *archive.Archive, getServedBatch func() uint64) func(*document.Status) {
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
