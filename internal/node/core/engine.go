// Package core gives the services of a node access to its clocks, its consensus engine and its peers.
package core

import (
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
)

// EngineHandle is how other goroutines reach the engine, which belongs to the voting loop.
type EngineHandle struct {
	Inbox *Inbox
	// CommittedAt is the monotonic time of the engine's latest commit, which precedes its delivery by a sync. It is 0 before the first.
	CommittedAt atomic.Int64
	// IsGatewayAbsent is the result of that method of Engine at its latest commit.
	IsGatewayAbsent atomic.Bool
	// Engine and reportedFork belong to the voting loop, once that has started.
	Engine       *consensus.Engine
	reportedFork *consensus.Fork
}

// SubmitCall schedules call on the voting loop. It is never dropped, so callers bound their own rate.
func (handle *EngineHandle) SubmitCall(call func(engine *consensus.Engine, now consensus.Instant)) {
	handle.Inbox.PushCall(func(now consensus.Instant) { call(handle.Engine, now) })
}

func (handle *EngineHandle) WakeLoop() { channels.SendSignal(handle.Inbox.Wake) }

// ReportFork halts the node on a fork that the engine has not seen.
func (handle *EngineHandle) ReportFork(held, received *protocol.LeaderCertificate) {
	handle.SubmitCall(func(engine *consensus.Engine, _ consensus.Instant) {
		engine.HaltSigning(consensus.ReasonFork)
		handle.reportedFork = &consensus.Fork{Held: held, Received: received}
	})
}

// GetPeriod returns the period of the newest member set in trust.
func GetPeriod(trust *protocol.TrustStore) time.Duration {
	return trust.GetLatestVerifier().MemberSet.Parameters.GetPeriod()
}

// NewEngineHandle returns a handle whose Engine the caller sets before the voting loop starts.
func NewEngineHandle() *EngineHandle { return &EngineHandle{Inbox: NewInbox()} }

// TakeReportedFork returns the argument of the latest ReportFork once, and otherwise nil. It runs on the voting loop.
func (handle *EngineHandle) TakeReportedFork() *consensus.Fork {
	fork := handle.reportedFork
	handle.reportedFork = nil
	return fork
}
