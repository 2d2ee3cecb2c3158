package node

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/hosttuning"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/verify"
)

const (
	timerTolerance = 20 * time.Microsecond
	// shutdownPeriodCount bounds how long a node that is asked to stop keeps voting.
	shutdownPeriodCount = 2
)

// engineHandle is how other goroutines reach the engine, which belongs to the voting loop.
type engineHandle struct {
	inbox *inbox
	// committedAt is the monotonic time of the engine's latest commit, which precedes its delivery by a sync. It is 0 before the first.
	committedAt atomic.Int64
	// engine and reportedFork belong to the voting loop, once that has started.
	engine       *consensus.Engine
	reportedFork *consensus.Fork
}

// submitCall schedules call on the voting loop. It is never dropped, so callers bound their own rate.
func (handle *engineHandle) submitCall(call func(engine *consensus.Engine, now consensus.Instant)) {
	handle.inbox.pushCall(func(now consensus.Instant) { call(handle.engine, now) })
}

func (handle *engineHandle) wakeLoop() { channels.SendSignal(handle.inbox.wake) }

// reportFork halts the node on a fork that the engine has not seen.
func (handle *engineHandle) reportFork(held, received *protocol.LeaderCertificate) {
	handle.submitCall(func(engine *consensus.Engine, _ consensus.Instant) {
		engine.HaltSigning(consensus.ReasonFork)
		handle.reportedFork = &consensus.Fork{Held: held, Received: received}
	})
}

// votingLoop passes events to the engine and performs its actions, on one goroutine.
type votingLoop struct {
	*engineHandle
	self         protocol.MemberID
	logger       *slog.Logger
	trust        *protocol.TrustStore
	clock        *clock
	signer       *signer.Signer
	verification *verify.Pool
	links        *peerLinks
	feed         *feed.Feed
	status       *statusBoard
	services     *services
	durability   *durabilityGate

	stateLog   stateLog
	trace      *roundTrace
	idlePasses hosttuning.IdlePassDetector
	// events is the storage of the previous pass.
	events []event
	// stopNode is set once the node has been asked to stop.
	stopNode context.CancelFunc
}

func (n *node) newVotingLoop() *votingLoop {
	return &votingLoop{
		engineHandle: n.engine, self: n.identity.id, logger: n.logger, trust: n.trust, clock: n.clock, signer: n.signer, links: n.links,
		feed: n.feed, status: n.status, services: &n.services, stateLog: stateLog{logger: n.logger}, trace: newRoundTrace(n.logger, n.trust),
		durability: n.newDurabilityGate(),
		verification: verify.NewPool(func(job verify.Job) {
			n.engine.submitCall(func(engine *consensus.Engine, now consensus.Instant) { engine.HandleVerified(now, job) })
		}),
	}
}

// delayCancellation returns a context that ends after ctx, once the open round is over and another member coordinates.
func (loop *votingLoop) delayCancellation(ctx context.Context) (context.Context, context.CancelFunc) {
	delayed, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		time.AfterFunc(shutdownPeriodCount*getPeriod(loop.trust), cancel)
		loop.submitCall(func(engine *consensus.Engine, _ consensus.Instant) {
			loop.stopNode = cancel
			engine.BeginShutdown()
		})
	})
	return delayed, cancel
}

func (loop *votingLoop) runPasses(ctx context.Context, timer *hosttuning.WakeTimer) {
	// armedDeadline is the timer's expiry. Setting it is a system call, so a change within timerTolerance is ignored.
	var armedDeadline time.Duration
	for loop.wakeLoop(); ; {
		select {
		case <-ctx.Done():
			return
		case <-loop.inbox.wake:
		}
		now, actions := loop.runPass()
		for loop.computeResults(&actions) {
			now, actions = loop.runPass()
		}
		if armedDeadline <= now.Monotonic || (actions.Deadline-armedDeadline).Abs() > timerTolerance {
			armedDeadline = actions.Deadline
			timer.SetDelay(armedDeadline - loop.clock.readMonotonic())
		}
		if loop.stopNode != nil && loop.engine.CanStop() {
			loop.stopNode()
		}
	}
}

// runPass passes the queued events to the engine, and performs its actions except for UnloggedRequests and the Jobs that it returns.
func (loop *votingLoop) runPass() (consensus.Instant, consensus.Actions) {
	loop.events = loop.inbox.takeEvents(loop.events)
	start := loop.clock.readInstant()
	for _, next := range loop.events {
		if next.call != nil {
			next.call(start)
		} else {
			loop.trace.recordMessage(start.Monotonic, next.from, next.message)
			loop.engine.HandleMessage(start, next.from, next.message)
		}
	}
	now := loop.clock.readInstant()
	loop.durability.limitVotes(loop.engine)
	actions := loop.engine.AdvanceState(now)
	actions.Fork, loop.reportedFork = cmp.Or(actions.Fork, loop.reportedFork), nil
	loop.performActions(now, &actions)
	if loop.trace != nil {
		loop.trace.recordPass(now, loop.clock.readMonotonic()-start.Monotonic, &actions, &loop.status.getSnapshot().Status)
	}
	return now, actions
}

// computeResults gives the engine the results of the requests and jobs that runPass has left, and reports whether there was one.
func (loop *votingLoop) computeResults(actions *consensus.Actions) (hasResult bool) {
	for _, job := range actions.Jobs {
		job.Run()
		loop.engine.HandleVerified(loop.clock.readInstant(), job)
		hasResult = true
	}
	for _, request := range actions.UnloggedRequests {
		if result, err := loop.signer.SignUnlogged(request); err == nil {
			loop.engine.HandleUnlogged(loop.clock.readInstant(), result)
			hasResult = true
		}
	}
	return hasResult
}

// performActions may lower actions.Deadline. It blocks only to store a fork, on which the node has halted.
func (loop *votingLoop) performActions(now consensus.Instant, actions *consensus.Actions) {
	services := loop.services
	services.signing.requestSignatures(actions)
	actions.Jobs = slices.DeleteFunc(actions.Jobs, func(job verify.Job) (isSubmitted bool) {
		if chain, isChain := job.(*verify.ChainJob); isChain && len(chain.Commits)+len(chain.Certificates) == 1 && services.threads.IsSingleThreaded() {
			return false
		}
		loop.verification.SubmitJob(job)
		return true
	})
	loop.links.performSends(actions.Sends)
	if len(actions.Commits) > 0 {
		loop.committedAt.Store(int64(now.Monotonic))
		loop.links.admission.ResizeBudgets(getPeriod(loop.trust), loop.trust.GetLatestVerifier().GetMemberCount())
	}
	if len(actions.Commits)+len(actions.Certificates) > 0 {
		loop.links.admission.EnterRound(now.Monotonic, loop.self, loop.engine.ListCollectors())
	}
	if fork := actions.Fork; fork != nil {
		services.evidence.writer.saveFork(fork)
		loop.logger.Error("two certified headers contradict each other, so more than a third of the members are faulty; this node stops serving",
			"received_batch", fork.Received.Header.Batch, "received_header", fork.Received.Header.ComputeHash())
	}
	services.sealWriter.followActions(actions)
	services.archive.commits.followActions(actions)
	loop.publishActions(now, actions)
	services.clockMonitor.followActions(now, actions)
	services.archive.followActions(loop.engine, now, actions)
	services.membership.followActions(now, actions)
	services.evidence.followActions(now, actions)
	services.stamps.followActions(actions)
	isCollecting := loop.engine.IsCollecting()
	loop.links.isCollecting.Store(isCollecting)
	services.threads.AdjustThreads(now.Monotonic, isCollecting)
	actions.Deadline = services.monitorTicker.RecordPass(now.Monotonic, actions.Deadline)
	if loop.idlePasses.RecordPass(now.Monotonic, getPeriod(loop.trust), len(actions.Commits) > 0) {
		services.garbage.CheckHeap()
		channels.SendSignal(services.evidence.wake)
	}
}

func (loop *votingLoop) publishActions(now consensus.Instant, actions *consensus.Actions) {
	freshness := loop.services.survey.followActions(now, actions)
	released := loop.durability.releaseActions(now.Monotonic, actions)
	loop.feed.AnnounceBatch(loop.durability.headBatch)
	// A client that holds a certificate must see its batch in the status. But the status
	// may end a catch-up only after the certificates, or the API would deny their batches.
	wasCatchingUp := loop.status.getSnapshot().IsCatchingUp
	if !wasCatchingUp {
		loop.publishStatus(now, freshness)
	}
	for _, commit := range released.Commits {
		loop.feed.PublishCertificate(commit.Certificate)
	}
	if wasCatchingUp {
		loop.publishStatus(now, freshness)
	}
	for _, leaderless := range released.Leaderless {
		loop.feed.PublishLeaderless(leaderless.Round, string(leaderless.Reason))
	}
	for _, seal := range released.Seals {
		loop.feed.PublishSeal(seal.Header.Batch, seal.Claim)
	}
	loop.services.metrics.followActions(now, &consensus.Actions{Commits: released.Commits, Sends: actions.Sends})
}
