package node

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/hosttuning"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/node/health"
	"laketon.example/laketon/internal/node/trace"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/verify"
)

const (
	timerTolerance = 20 * time.Microsecond
	// shutdownPeriodCount bounds how long a node that is asked to stop keeps voting.
	shutdownPeriodCount = 2
)

// votingLoop passes events to the engine and performs its actions, on one goroutine.
type votingLoop struct {
	*core.EngineHandle
	self         protocol.MemberID
	logger       *slog.Logger
	trust        *protocol.TrustStore
	clock        *core.Clock
	signer       *signer.Signer
	verification *verify.Pool
	links        *core.Links
	feed         *feed.Feed
	status       *health.Board
	services     *services

	stateLog   health.StateLog
	trace      *trace.Recorder
	idlePasses hosttuning.IdlePassDetector
	// reportedStatus is the status after the latest snapshot.
	reportedStatus api.NodeStatus
	// events is the storage of the previous pass.
	events []core.Event
	// stopNode is set once the node has been asked to stop.
	stopNode context.CancelFunc
}

func (n *node) newVotingLoop() *votingLoop {
	return &votingLoop{
		EngineHandle: n.engine, self: n.identity.ID, logger: n.logger, trust: n.trust, clock: n.clock, signer: n.signer, links: n.links,
		feed: n.feed, status: n.status, services: &n.services, stateLog: health.StateLog{Logger: n.logger}, trace: trace.NewRecorder(n.logger, n.trust),
		verification: verify.NewPool(func(job verify.Job) {
			n.engine.SubmitCall(func(engine *consensus.Engine, now consensus.Instant) { engine.HandleVerified(now, job) })
		}),
	}
}

// delayCancellation returns a context that ends after ctx, once the open round is over and another member coordinates.
func (loop *votingLoop) delayCancellation(ctx context.Context) (context.Context, context.CancelFunc) {
	delayed, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		time.AfterFunc(shutdownPeriodCount*core.GetPeriod(loop.trust), cancel)
		loop.SubmitCall(func(engine *consensus.Engine, _ consensus.Instant) {
			loop.stopNode = cancel
			engine.BeginShutdown()
		})
	})
	return delayed, cancel
}

func (loop *votingLoop) runPasses(ctx context.Context, timer *hosttuning.WakeTimer) {
	// armedDeadline is the timer's expiry. Setting it is a system call, so a change within timerTolerance is ignored.
	var armedDeadline time.Duration
	for loop.WakeLoop(); ; {
		select {
		case <-ctx.Done():
			return
		case <-loop.Inbox.Wake:
		}
		if armedDeadline != 0 {
			loop.clock.Pressure.RecordWakeup(armedDeadline, loop.clock.ReadMonotonic())
		}
		now, actions := loop.runPass()
		for loop.computeResults(&actions) {
			now, actions = loop.runPass()
		}
		if armedDeadline <= now.Monotonic || (actions.Deadline-armedDeadline).Abs() > timerTolerance {
			armedDeadline = actions.Deadline
			timer.SetDelay(armedDeadline - loop.clock.ReadMonotonic())
		}
		if loop.stopNode != nil && loop.Engine.CanStop() {
			loop.stopNode()
		}
	}
}

// runPass passes the queued events to the engine, and performs its actions except for UnloggedRequests and the Jobs that it returns.
func (loop *votingLoop) runPass() (consensus.Instant, consensus.Actions) {
	loop.events = loop.Inbox.TakeEvents(loop.events)
	start := loop.clock.ReadInstant()
	for _, next := range loop.events {
		if next.Call != nil {
			next.Call(start)
		} else {
			loop.trace.RecordMessage(start.Monotonic, next.From, next.Message)
			loop.Engine.HandleMessage(start, next.From, next.Message)
		}
	}
	now := loop.clock.ReadInstant()
	loop.services.persistence.LimitVotes()
	actions := loop.Engine.AdvanceState(now)
	actions.Fork = cmp.Or(actions.Fork, loop.TakeReportedFork())
	loop.performActions(now, &actions)
	if loop.trace != nil {
		loop.trace.RecordPass(now, loop.clock.ReadMonotonic()-start.Monotonic, &actions, &loop.status.GetSnapshot().Status)
	}
	return now, actions
}

// computeResults gives the engine the results of the requests and jobs that runPass has left, and reports whether there was one.
func (loop *votingLoop) computeResults(actions *consensus.Actions) (hasResult bool) {
	for _, job := range actions.Jobs {
		job.Run()
		loop.Engine.HandleVerified(loop.clock.ReadInstant(), job)
		hasResult = true
	}
	for _, request := range actions.UnloggedRequests {
		if result, err := loop.signer.SignUnlogged(request); err == nil {
			loop.Engine.HandleUnlogged(loop.clock.ReadInstant(), result)
			hasResult = true
		}
	}
	return hasResult
}

// performActions may lower actions.Deadline. It blocks only to store a fork, on which the node has halted.
func (loop *votingLoop) performActions(now consensus.Instant, actions *consensus.Actions) {
	services := loop.services
	services.signing.RequestSignatures(actions)
	actions.Jobs = slices.DeleteFunc(actions.Jobs, func(job verify.Job) (isSubmitted bool) {
		if chain, isChain := job.(*verify.ChainJob); isChain && len(chain.Commits)+len(chain.Certificates) == 1 && services.threads.IsSingleThreaded() {
			return false
		}
		loop.verification.SubmitJob(job)
		return true
	})
	loop.links.PerformSends(actions.Sends)
	if len(actions.Commits) > 0 {
		loop.CommittedAt.Store(int64(now.Monotonic))
		loop.IsGatewayAbsent.Store(loop.Engine.IsGatewayAbsent())
		loop.links.Admission.ResizeBudgets(core.GetPeriod(loop.trust), loop.trust.GetLatestVerifier().GetMemberCount())
	}
	if len(actions.Commits)+len(actions.Certificates) > 0 {
		loop.links.Admission.EnterRound(now.Monotonic, loop.self, loop.Engine.ListCollectors(), len(actions.Commits) > 0)
	}
	if fork := actions.Fork; fork != nil {
		services.evidence.SaveFork(fork)
		loop.logger.Error("two certified headers contradict each other, so more than a third of the members are faulty; this node stops serving",
			"received_batch", fork.Received.Header.Batch, "received_header", fork.Received.Header.ComputeHash())
	}
	services.clockMonitor.FollowActions(now, actions)
	loop.publishActions(now, actions)
	services.persistence.StoreRoundCertificates(now, actions)
	services.membership.FollowActions(now, actions)
	services.evidence.FollowBatch(now.Monotonic, loop.Engine.IsBatchOpen(), len(actions.Commits) > 0)
	services.evidence.HandleActions(actions)
	services.turnout.HandleActions(actions)
	services.stamps.FollowActions(actions)
	isCollecting := loop.Engine.IsCollecting()
	loop.links.IsCollecting.Store(isCollecting)
	services.threads.AdjustThreads(now.Monotonic, isCollecting)
	if loop.idlePasses.RecordPass(now.Monotonic, core.GetPeriod(loop.trust), len(actions.Commits) > 0) {
		services.garbage.CheckHeap()
		services.evidence.WakeMachine()
	}
}

func (loop *votingLoop) publishActions(now consensus.Instant, actions *consensus.Actions) {
	isIsolated := loop.services.survey.FollowActions(now.Monotonic, actions)
	released, headBatch := loop.services.persistence.StoreCommits(now.Monotonic, actions)
	loop.feed.AnnounceBatch(headBatch)
	// A client that holds a certificate must see its batch in the status. But the status
	// may end a catch-up only after the certificates, or the API would deny their batches.
	wasCatchingUp := loop.status.GetSnapshot().MayLackBatch()
	if !wasCatchingUp {
		loop.publishStatus(now, isIsolated)
	}
	for _, commit := range released.Commits {
		loop.feed.PublishCertificate(commit.Certificate)
	}
	if wasCatchingUp {
		loop.publishStatus(now, isIsolated)
	}
	for _, leaderless := range released.Leaderless {
		loop.feed.PublishLeaderless(leaderless.Round, string(leaderless.Reason))
	}
	for _, seal := range released.Seals {
		loop.feed.PublishSeal(seal.Header.Batch, seal.Claim)
	}
	loop.services.metrics.FollowActions(now, &consensus.Actions{Commits: released.Commits, Sends: actions.Sends})
	loop.services.tracer.FollowActions(now, actions, released.Commits)
}

// snapshotLifetime is how long a snapshot is kept while the engine's status is unchanged.
const snapshotLifetime = 50 * time.Millisecond

func (loop *votingLoop) publishStatus(now consensus.Instant, isIsolated bool) {
	previous, status := loop.status.GetSnapshot(), loop.Engine.GetStatus()
	state := health.LoopState{Status: status, Delivery: loop.services.persistence.DescribeDelivery(now.Monotonic, status), IsIsolated: isIsolated}
	if state == previous.LoopState && now.Monotonic < previous.TakenAt+snapshotLifetime {
		return
	}
	snapshot := &health.Snapshot{LoopState: state, PeerCount: loop.links.CountPeers(), TakenAt: now.Monotonic, Pauses: loop.Engine.GetPauseDetector()}
	snapshot.ClockOffset, snapshot.IsClockWrong = loop.services.clockMonitor.CheckClock(now)
	loop.status.StoreSnapshot(snapshot)
	last, current := loop.reportedStatus, loop.status.GetStatus()
	loop.reportedStatus = current
	if current.State != last.State || current.Reason != last.Reason || current.IsCatchingUp != last.IsCatchingUp || current.IsDetached != last.IsDetached {
		loop.feed.NotifyArchiveChanged()
		loop.logger.Debug("state changed", "state", current.State, "reason", current.Reason, "round", current.Round, "batch", current.Batch, "is_isolated", isIsolated)
	}
	loop.stateLog.RecordStatus(now.Monotonic, current, loop.trust.GetLatestVerifier())
}
