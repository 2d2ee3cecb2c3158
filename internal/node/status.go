package node

import (
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
)

type statusSnapshot struct {
	consensus.Status
	peerCount   int
	clockOffset time.Duration
	// takenAt is a monotonic time. A snapshot that is older than pauseLimit
	// dates from before a pause that the engine has not yet noticed.
	takenAt, pauseLimit time.Duration
}

// statusBoard holds the voting loop's latest snapshot for the other goroutines.
type statusBoard struct {
	self     protocol.MemberID
	clock    *clock
	snapshot atomic.Pointer[statusSnapshot]
}

func newStatusBoard(self protocol.MemberID, clock *clock, engine *consensus.Engine) *statusBoard {
	board := &statusBoard{self: self, clock: clock}
	board.snapshot.Store(&statusSnapshot{Status: engine.GetStatus(), pauseLimit: engine.GetPauseLimit()})
	return board
}

func (board *statusBoard) getSnapshot() *statusSnapshot { return board.snapshot.Load() }

func (loop *votingLoop) publishStatus(now consensus.Instant) {
	current := &statusSnapshot{
		Status: loop.engine.GetStatus(), peerCount: loop.links.countPeers(), clockOffset: loop.services.clockMonitor.getOffset(now),
		takenAt: now.Monotonic, pauseLimit: loop.engine.GetPauseLimit(),
	}
	previous := loop.status.snapshot.Swap(current)
	if current.State != previous.State || current.IsCatchingUp != previous.IsCatchingUp || current.Reason != previous.Reason {
		loop.server.NotifyArchiveChanged()
		loop.logger.Debug("state changed", "state", current.State, "reason", current.Reason, "round", current.Round, "batch", current.Batch)
	}
	loop.stateLog.recordStatus(current, loop.trust.GetLatestVerifier())
}

func (board *statusBoard) getStatus() api.NodeStatus {
	snapshot := board.getSnapshot()
	status := snapshot.Status
	if board.clock.readMonotonic()-snapshot.takenAt > snapshot.pauseLimit && status.State != consensus.StateHalted {
		status.State, status.Reason, status.IsCatchingUp = consensus.StateRecovering, consensus.ReasonCatchingUp, true
	}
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
		IsForked:          status.Reason == consensus.ReasonFork,
		LeaderlessReason:  string(status.LeaderlessReason),
	}
}
