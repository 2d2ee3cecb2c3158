package health

import (
	"log/slog"
	"time"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	// A node passes through the states stalled and recovering on every start and
	// change of coordinator. They deserve a warning only after these numbers of periods.
	stalledWarningDelay    = 4
	recoveringWarningDelay = 20
	// stateWarningInterval is the shortest time between two warnings.
	stateWarningInterval = 30 * time.Second
)

// StateLog reports a node's state in at most two lines per stateWarningInterval,
// however often rounds fail, and a halt at once.
type StateLog struct {
	Logger *slog.Logger
	// state has held since stateSince.
	state          document.State
	stateSince     time.Duration
	nextWarningAt  time.Duration
	isVotingLogged bool
	haltReason     string
}

func (log *StateLog) RecordStatus(now time.Duration, status api.NodeStatus, verifier *protocol.Verifier) {
	if status.State != log.state {
		log.state, log.stateSince = status.State, now
	}
	period := verifier.MemberSet.Parameters.GetPeriod()
	delay := stalledWarningDelay * period
	switch status.State {
	case document.StateVoting:
		if !log.isVotingLogged {
			log.isVotingLogged = true
			log.Logger.Info("node is voting", "round", status.Round, "batch", status.Batch)
		}
		return
	case document.StateHalted:
		if status.Reason != log.haltReason {
			log.haltReason = status.Reason
			log.Logger.Error("node has halted and signs nothing", "reason", status.Reason, "round", status.Round, "batch", status.Batch)
		}
		return
	case document.StateRecovering:
		if status.Reason == string(consensus.ReasonStandby) {
			log.stateSince, log.isVotingLogged = now, false
			return
		}
		delay = recoveringWarningDelay * period
	}
	if now >= log.nextWarningAt && now-log.stateSince >= delay {
		log.nextWarningAt, log.isVotingLogged = now+stateWarningInterval, false
		log.Logger.Warn("node is "+string(status.State), "reason", status.Reason, "duration", (now - log.stateSince).Round(time.Second),
			"round", status.Round, "batch", status.Batch, "peer_count", status.PeerCount, "quorum_size", verifier.QuorumSize, "clock_offset_ms", status.ClockOffsetMillis)
	}
}
