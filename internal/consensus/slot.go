package consensus

import (
	"maps"
	"time"

	"laketon.example/laketon/protocol"
)

// batchState holds this member's progress on the batch after the head. It
// outlasts failed rounds.
type batchState struct {
	// child holds the header fields that the head determines.
	child *protocol.Header
	order protocol.CoordinatorOrder
	// startedAt is when the head's certificate arrived.
	startedAt time.Duration
	// slotStart is the moment from which the member anchors. It follows the wall
	// clock until it is reached.
	slotStart  time.Duration
	isSlotOpen bool
	// postponedUntil is the start of a later slot, for which the current round waits.
	postponedUntil time.Duration

	// prepared is the latest header that this member asked to prepare.
	prepared *protocol.Header
	stamps   stampState
	// checkedSeal is the latest valid seal that an anchor or proposal cited.
	checkedSeal *protocol.SealClaim
	// isClockDisagreement is set when a round of this batch failed on time.
	isClockDisagreement bool
	// timeoutCount counts the rounds of this batch that a longer timeout might have saved.
	timeoutCount int
	links        linkState
}

func (e *Engine) startBatch() {
	head := e.chain.head
	child := e.verifier.DeriveChild(head.header, head.verifier)
	child.HistoryRoot = e.chain.history.ComputeRoot()
	order := e.batch.order
	if order == nil || e.batch.child.Seed != child.Seed || e.batch.child.MemberSetHash != child.MemberSetHash {
		order = e.verifier.ComputeCoordinatorOrder(child)
	}
	e.batch = batchState{child: child, order: order, startedAt: e.now.Monotonic, slotStart: never}
	// An anchor, and a proposal refused in this round, were for the batch just committed.
	e.round.anchor, e.round.audit, e.round.isProposalInvalid = nil, auditState{}, false
	e.round.timers.nextRequestAt, e.round.timers.isExpired, e.round.timers.prepareExpiresAt = 0, false, 0
	e.round.isSpent = e.round.isPrepared
	maps.DeleteFunc(e.elections, func(batch uint64, _ *election) bool { return batch < child.Batch })
	e.acceptEarlySeal()
}

func (e *Engine) getCoordinator(round uint64) protocol.MemberID {
	return e.batch.order.GetCoordinator(e.batch.child.Batch, round)
}

// advanceSlot opens the slot when the wall clock enters the first slot after the
// head's time, or one period after the head arrived if that is sooner, so a slow
// clock cannot hold a member back. It also does the work that precedes the slot.
func (e *Engine) advanceSlot() {
	batch := &e.batch
	if !batch.isSlotOpen {
		remaining := time.UnixMilli(e.verifier.ComputeNextSlotStart(e.chain.head.header)).Sub(time.Unix(0, e.now.UnixNanos))
		period := e.scalePeriod(1)
		remaining = max(-period, min(remaining, period))
		batch.slotStart = max(batch.startedAt, min(e.now.Monotonic+remaining, batch.startedAt+period))
		if batch.isSlotOpen = e.hasReached(batch.slotStart); batch.isSlotOpen && batch.slotStart == batch.startedAt {
			e.postponeLateRound()
		}
	}
	if e.selfIndex < 0 || e.haltReason != "" {
		return
	}
	e.announceTicket(batch.child.Batch, batch.slotStart)
	if batch.isSlotOpen {
		e.announceTicket(batch.child.Batch+1, batch.slotStart+e.scalePeriod(1))
	}
	e.cutStamps()
}

const (
	// maxLateStart is the part of a slot after which postponeLateRound waits for the next.
	maxLateStart = 0.3
	// maxTightTimeErrorMillis excludes networks across regions, where a pause gains nothing and members disagree about it.
	maxTightTimeErrorMillis = 75
)

// postponeLateRound makes a late round wait for the next slot, in a cluster whose rounds take over half
// of the period and have missed a tight time bound. A round that follows another without a pause takes its anchors
// while members still check the previous certificate, misses the bound again, and never catches up (journal/scale.md).
func (e *Engine) postponeLateRound() {
	if e.verifier.MemberSet.Parameters.MaxTimeErrorMillis > maxTightTimeErrorMillis || e.chain.head.header.Batch >= e.latency.postponeEndBatch || !e.isBaselineSlow() {
		return
	}
	elapsed := time.Unix(0, e.now.UnixNanos).Sub(time.UnixMilli(e.verifier.ComputeSlotStart(e.now.GetUnixMillis())))
	if elapsed > e.scalePeriod(maxLateStart) {
		e.batch.postponedUntil = e.now.Monotonic + e.scalePeriod(1) - elapsed
		e.latency.postponeEndBatch = e.batch.child.Batch + stretchBatchCount
	}
}

// getBatchStart returns when the latest attempt at the batch could begin.
func (e *Engine) getBatchStart() time.Duration { return max(e.batch.slotStart, e.batch.postponedUntil) }
