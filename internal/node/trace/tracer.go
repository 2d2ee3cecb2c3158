package trace

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/explain"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/wire"
)

const (
	tickInterval = 400 * time.Millisecond
	// minPauseDuration is how late a tick must be to count as a pause of the process.
	minPauseDuration = 500 * time.Millisecond
	// maxQueuedEventCount bounds the events between two ticks. Further ones are dropped.
	maxQueuedEventCount = 4096
)

// Config holds the dependencies of a [Tracer]. Its functions are called concurrently.
type Config struct {
	Self          protocol.MemberID
	Logger        *slog.Logger
	Trust         *protocol.TrustStore
	DataDirectory string
	// StateFiles may be nil.
	StateFiles *statefile.Monitor
	// Head is the latest delivered certificate at the start, or nil.
	Head                    *protocol.LeaderCertificate
	ReadClock               func() protocol.Instant
	IsLinked, IsVoteMissing func(protocol.MemberID) bool
	SendMessage             func(message *wire.Message, recipients ...protocol.MemberID)
	// DefersPolls reports whether the node lacks the CPU time to poll memberCount members at the monotonic time now.
	DefersPolls func(now time.Duration, memberCount int) bool
	// HandleTrace, if set, receives the final trace of each batch, and must not modify it.
	HandleTrace func(*explain.Trace)
}

// event has a step, a reason, or the delivered certificate.
type event struct {
	unixMillis  int64
	round       uint64
	step        explain.Step
	reason      consensus.Reason
	certificate *protocol.LeaderCertificate
	// headerHash is set for a proposal.
	headerHash protocol.Hash
}

// Tracer builds an [explain.Trace] of every batch in which the node takes part, and keeps those of late batches on disk.
// The voting loop only appends to a queue.
type Tracer struct {
	config   Config
	presence *presence
	store    *store

	queueMutex sync.Mutex
	queue      []event

	mutex sync.Mutex
	head  *protocol.LeaderCertificate
	// open is the trace of the batch after head. It may hold a round of the batch after that.
	open *explain.Trace
	// proposalHashes holds, by round of open, the header whose proposal the round records.
	proposalHashes map[uint64]protocol.Hash
	// checkedAt is the monotonic time of the latest update.
	checkedAt time.Duration
	// resumedAtUnixMillis is the end of the latest pause, or the start of the process. pauseMillis is how long it did not run before.
	resumedAtUnixMillis, pauseMillis int64
	// storedWaitMillis is the wait of open when it was last stored, or 0.
	storedWaitMillis int64
	// subject is that of the latest batch that needed one.
	subject *explain.Subject
}

// NewTracer reads no file. The caller runs [Tracer.RunUpdates].
func NewTracer(config Config) *Tracer {
	tracer := &Tracer{config: config, presence: newPresence(config), store: newStore(config), proposalHashes: make(map[uint64]protocol.Hash)}
	tracer.resumedAtUnixMillis, tracer.pauseMillis = config.ReadClock().GetUnixMillis(), math.MaxInt64
	tracer.openBatch(config.Head, nil)
	return tracer
}

var (
	voteSteps = map[protocol.StatementType]explain.Step{
		protocol.TypePrepare: explain.StepPrepareVote, protocol.TypeCommit: explain.StepCommitVote,
	}
	certificateSteps = map[protocol.StatementType]explain.Step{
		protocol.TypePrepare: explain.StepPrepareCertificate, protocol.TypeCommit: explain.StepCommitCertificate,
	}
)

func (tracer *Tracer) queueEvent(now consensus.Instant, added event) {
	tracer.queueMutex.Lock()
	defer tracer.queueMutex.Unlock()
	if added.unixMillis = now.GetUnixMillis(); len(tracer.queue) < maxQueuedEventCount {
		tracer.queue = append(tracer.queue, added)
	}
}

// FollowActions runs on the voting loop. delivered holds the commits that this pass has published.
func (tracer *Tracer) FollowActions(now consensus.Instant, actions *consensus.Actions, delivered []consensus.Commit) {
	for index := range actions.UnloggedRequests {
		if anchor := actions.UnloggedRequests[index].Anchor; anchor != nil {
			tracer.queueEvent(now, event{round: anchor.Round, step: explain.StepAnchor})
		}
	}
	for _, statement := range actions.Statements {
		if statement.Type == protocol.TypeProposal {
			tracer.queueEvent(now, event{round: statement.Round, step: explain.StepProposal, headerHash: statement.HeaderHash})
		}
	}
	for _, message := range actions.Votes {
		if vote, isVote := message.Body.(*wire.Vote); isVote {
			tracer.queueEvent(now, event{round: vote.Statement.Round, step: cmp.Or(voteSteps[vote.Statement.Type], explain.StepSkipVote)})
		}
	}
	for _, certificate := range actions.Certificates {
		tracer.queueEvent(now, event{round: certificate.Round, step: cmp.Or(certificateSteps[certificate.Type], explain.StepSkipCertificate)})
	}
	for _, leaderless := range actions.Leaderless {
		tracer.queueEvent(now, event{round: leaderless.Round, reason: leaderless.Reason})
	}
	for _, commit := range delivered {
		tracer.queueEvent(now, event{round: commit.Certificate.VoteRound, step: explain.StepDelivery, certificate: commit.Certificate})
	}
}

// ObserveMessage sees each message that a link has authenticated as sent by from.
func (tracer *Tracer) ObserveMessage(from protocol.MemberID, message *wire.Message) {
	tracer.presence.observeMessage(from, message)
}

// RunUpdates processes the queue until ctx ends, and then stores the trace of a stall in progress.
func (tracer *Tracer) RunUpdates(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = channels.WaitForDelay(ctx, tickInterval)
		tracer.updateTraces(!isRunning)
		tracer.store.writePending()
	}
}

// updateTraces returns the trace of the open batch if that is overdue by a period, and otherwise nil.
func (tracer *Tracer) updateTraces(isStopping bool) *explain.Trace {
	tracer.mutex.Lock()
	defer tracer.mutex.Unlock()
	if tracer.checkedAt == 0 {
		tracer.resumeStoredTrace()
	}
	now := tracer.config.ReadClock()
	var pausedMillis int64
	if delay := now.Monotonic - tracer.checkedAt - tickInterval - tracer.store.takeWriteDuration(); tracer.checkedAt != 0 && delay > minPauseDuration {
		pausedMillis = delay.Milliseconds()
		tracer.resumedAtUnixMillis, tracer.pauseMillis = now.GetUnixMillis(), pausedMillis
	}
	tracer.checkedAt = now.Monotonic

	tracer.queueMutex.Lock()
	events := tracer.queue
	tracer.queue = nil
	tracer.queueMutex.Unlock()
	for _, next := range events {
		// The pause belongs to the batch that was open at its end, which the overdue tick follows at once.
		if now.GetUnixMillis()-next.unixMillis < pausedMillis {
			tracer.open.PausedMillis, pausedMillis = tracer.open.PausedMillis+pausedMillis, 0
		}
		tracer.applyEvent(now, next)
	}
	maps.DeleteFunc(tracer.proposalHashes, func(number uint64, _ protocol.Hash) bool {
		return !slices.ContainsFunc(tracer.open.Rounds, func(round *explain.Round) bool { return round.Round == number })
	})
	tracer.open.PausedMillis += pausedMillis

	verifier := tracer.config.Trust.GetLatestVerifier()
	waitMillis := now.GetUnixMillis() - tracer.open.DueUnixMillis
	if waitMillis < int64(verifier.MemberSet.Parameters.PeriodMillis) || !hasTakenPart(tracer.open) {
		return nil
	}
	tracer.presence.pollMembers(now, verifier.MemberSet)
	stalled := tracer.completeTrace(waitMillis, nil, now)
	if stalled != nil && (isStopping || waitMillis > 4*tracer.storedWaitMillis) {
		tracer.storedWaitMillis = waitMillis
		tracer.store.addTrace(stalled)
	}
	return stalled
}

// resumeStoredTrace keeps what an earlier process saw of a stall that still lasts.
func (tracer *Tracer) resumeStoredTrace() {
	if stored := tracer.store.findTrace(tracer.open.Batch); stored != nil && !stored.IsDelivered && stored.DueUnixMillis == tracer.open.DueUnixMillis {
		tracer.open = stored
		tracer.presence.restoreMissing(stored.Missing)
	}
}

// hasTakenPart is false for the batches of a catch-up, and at a standby.
func hasTakenPart(trace *explain.Trace) bool {
	return trace.PausedMillis > 0 || slices.ContainsFunc(trace.Rounds, func(round *explain.Round) bool {
		_, hasAnchor := round.StepMillis[explain.StepAnchor]
		_, hasPrepared := round.StepMillis[explain.StepPrepareVote]
		_, hasSkipped := round.StepMillis[explain.StepSkipVote]
		return hasAnchor || hasPrepared || hasSkipped
	})
}

func (tracer *Tracer) applyEvent(now protocol.Instant, next event) {
	open := tracer.open
	// A start delivers the stored head again.
	if next.certificate != nil && next.certificate.Header.Batch < open.Batch {
		return
	}
	if head := tracer.head; head != nil && next.certificate == nil && next.round < tracer.getFirstRound() {
		return
	}
	index, exists := slices.BinarySearchFunc(open.Rounds, next.round, func(round *explain.Round, number uint64) int { return cmp.Compare(round.Round, number) })
	if !exists {
		open.Rounds = slices.Insert(open.Rounds, index, &explain.Round{Round: next.round, StepMillis: make(map[explain.Step]int64)})
	}
	round, offsetMillis := open.Rounds[index], next.unixMillis-open.DueUnixMillis
	// A round has a coordinator for each batch: one may repeat the parent's header before the other proposes its child.
	if next.step == explain.StepProposal && tracer.proposalHashes[next.round] != next.headerHash {
		tracer.proposalHashes[next.round] = next.headerHash
		delete(round.StepMillis, next.step)
	}
	if next.step == "" {
		round.LeaderlessReason = string(next.reason)
	} else if _, isRepeated := round.StepMillis[next.step]; !isRepeated {
		round.StepMillis[next.step] = offsetMillis
	}
	if next.certificate == nil {
		open.Rounds = limitRounds(open.Rounds)
		return
	}
	laterRounds := slices.Clone(open.Rounds[index+1:])
	if open.Rounds = limitRounds(open.Rounds[:index+1]); next.certificate.Header.Batch == open.Batch && hasTakenPart(open) {
		if final := tracer.completeTrace(offsetMillis, next.certificate, now); final != nil {
			if tracer.store.addTrace(final); tracer.config.HandleTrace != nil {
				tracer.config.HandleTrace(final)
			}
		}
	}
	tracer.openBatch(next.certificate, laterRounds)
	// After a crash, the stalled batch opens only once the unsynced head is delivered.
	if len(laterRounds) == 0 && !hasTakenPart(open) {
		tracer.resumeStoredTrace()
	}
}

func limitRounds(rounds []*explain.Round) []*explain.Round {
	if len(rounds) > explain.MaxRoundCount {
		return slices.Delete(rounds, explain.MaxRoundCount/2, explain.MaxRoundCount/2+1)
	}
	return rounds
}

// openBatch starts the trace of the batch after head with rounds, whose times refer to the previous trace.
func (tracer *Tracer) openBatch(head *protocol.LeaderCertificate, rounds []*explain.Round) {
	verifier := tracer.config.Trust.GetLatestVerifier()
	next := &explain.Trace{Batch: 1, Member: tracer.config.Self, DueUnixMillis: verifier.StartTimeUnixMillis, Rounds: rounds}
	if head != nil {
		next.Batch, next.DueUnixMillis = head.Header.Batch+1, verifier.ComputeNextSlotStart(&head.Header)
	}
	for _, round := range rounds {
		for step := range round.StepMillis {
			round.StepMillis[step] -= next.DueUnixMillis - tracer.open.DueUnixMillis
		}
	}
	tracer.head, tracer.open, tracer.storedWaitMillis = head, next, 0
	tracer.presence.forgetBatch()
	tracer.subject, _ = tracer.subject.DeriveSubject(tracer.config.Trust, head) // completeTrace tries again.
}

func (tracer *Tracer) getFirstRound() uint64 {
	if tracer.subject == nil {
		return tracer.head.Header.Round + 1
	}
	return tracer.subject.FirstRound
}

// completeTrace returns an immutable copy of the open trace, or nil if the node lacks the batch's member set. certificate is nil during a stall.
func (tracer *Tracer) completeTrace(waitMillis int64, certificate *protocol.LeaderCertificate, now protocol.Instant) *explain.Trace {
	if tracer.subject == nil {
		if tracer.subject, _ = explain.NewSubject(tracer.config.Trust, tracer.head, nil); tracer.subject == nil {
			return nil
		}
	}
	trace, rounds, set := *tracer.open, tracer.open.Rounds, tracer.subject.Verifier.MemberSet
	trace.WaitMillis, trace.IsDelivered, trace.Rounds = max(0, waitMillis), certificate != nil, make([]*explain.Round, len(rounds))
	// Every batch that was due before the node resumed has waited for that.
	if certificate != nil {
		trace.PausedMillis = max(trace.PausedMillis, min(tracer.pauseMillis, tracer.resumedAtUnixMillis-trace.DueUnixMillis, trace.WaitMillis))
	}
	for index, round := range rounds {
		trace.Rounds[index] = &explain.Round{
			Round: round.Round, Coordinator: tracer.subject.GetCoordinator(round.Round), LeaderlessReason: round.LeaderlessReason, StepMillis: maps.Clone(round.StepMillis),
		}
	}
	if trace.Missing = nil; trace.IsLate(set.Parameters) {
		if certificate != nil && certificate.Header.Coordinator == trace.Member {
			age := time.Duration(now.GetUnixMillis()-trace.DueUnixMillis) * time.Millisecond
			lead := max(set.Parameters.GetRoundLead(), time.Duration(certificate.Header.LeadMillis)*time.Millisecond)
			tracer.presence.checkAnchors(now.Monotonic-age-lead-set.Parameters.GetPeriod()/2, set)
		}
		trace.Missing = tracer.presence.listMissing(set)
	}
	return &trace
}
