package proofs

import (
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/evidence"
)

const (
	// A round defers the passes for at most maxDeferralPercent of a period, and at most maxDeferral.
	maxDeferralPercent = 60
	maxDeferral        = 300 * time.Millisecond
	// deliveryMarginDivisor gives the share of a period after a commit in which the node syncs and delivers the batch.
	deliveryMarginDivisor = 16
	// maxPassBurst is the duration of the passes that may run without a pause.
	maxPassBurst = 20 * time.Millisecond
	// maxPassPause bounds the pause after a pass, which a suspension of the process or a slow disk could make arbitrarily long.
	maxPassPause = time.Second
)

// roundGate defers the machine's passes from the opening of a batch until its delivery.
type roundGate struct {
	// closedUntil is a monotonic time.
	closedUntil atomic.Int64
	// isBatchOpen belongs to the voting loop.
	isBatchOpen bool
}

// followBatch takes the state after each pass of the voting loop. Half a deferral
// separates two, so that back-to-back rounds leave the machine a third of the time.
func (gate *roundGate) followBatch(now, period time.Duration, isBatchOpen, hasCommit bool) {
	closedUntil, deferral := time.Duration(gate.closedUntil.Load()), min(period*maxDeferralPercent/100, maxDeferral)
	if hasCommit {
		closedUntil, gate.isBatchOpen = min(closedUntil, now+period/deliveryMarginDivisor), false
	}
	if isBatchOpen && !gate.isBatchOpen && now >= closedUntil+deferral/2 {
		closedUntil = now + deferral
	}
	gate.isBatchOpen = isBatchOpen
	gate.closedUntil.Store(int64(closedUntil))
}

// passPacer limits the passes to the machine's peak share of the elapsed time. The machine counts only nominal costs.
// The elapsed time includes the wait for a core, so the passes slow down as soon as they compete with voting for one.
type passPacer struct {
	// The passes so far are within their share from repaidAt on. readyAt is the earliest time of the next.
	repaidAt, readyAt time.Duration
}

// chargePass takes a pass that was due at dueAt and has ended at now.
func (p *passPacer) chargePass(dueAt, now time.Duration, memberCount int) {
	share := evidence.ComputePeakShare(memberCount)
	burst := time.Duration(float64(maxPassBurst) / share)
	p.repaidAt = min(max(p.repaidAt, dueAt)+time.Duration(float64(now-dueAt)/share), now+burst+maxPassPause)
	p.readyAt = p.repaidAt - burst
}
