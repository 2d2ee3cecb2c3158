package pacemaker

import (
	"time"

	"laketon.example/laketon/internal/consensus/local"
)

// ticketHold, in periods, is the least time from learning a batch's seed to anchoring it. Tickets
// are announced meanwhile, so a coordinator cannot get anchors without them by ending batches late.
const ticketHold = 0.7

// Slot says when the member may anchor the next batch. Its times are monotonic.
type Slot struct {
	// HeadAt is when the head's certificate arrived.
	HeadAt time.Duration
	// DueAt is when the wall clock enters the first slot after the head's time, or one period
	// after HeadAt if that is sooner, so a slow clock cannot hold a member back.
	DueAt time.Duration
	// HoldEndsAt ends the ticket hold.
	HoldEndsAt time.Duration
	// OpensAt is the latest of those three. It follows the wall clock until IsOpen.
	OpensAt time.Duration
	IsOpen  bool
	// opensAtUnixMillis is the wall clock at OpensAt, or the start of the first slot after the head's time if that is later.
	opensAtUnixMillis int64
}

// StartBatch follows a new head. areTicketsKnown means that the election could begin with the previous head.
func (p *Pacemaker) StartBatch(areTicketsKnown bool) {
	now := p.member.Now.Monotonic
	electionStart := now
	if areTicketsKnown {
		electionStart = p.Slot.HeadAt
	}
	p.Slot = Slot{HeadAt: now, HoldEndsAt: electionStart + p.member.ScalePeriod(ticketHold), OpensAt: local.Never}
	p.timeouts = timeouts{}
	p.AdvanceSlot()
}

// AdvanceSlot opens the slot when its time has come.
func (p *Pacemaker) AdvanceSlot() {
	m, slot := p.member, &p.Slot
	if slot.IsOpen {
		return
	}
	period, startUnixMillis := m.ScalePeriod(1), m.Verifier.ComputeNextSlotStart(m.Head.Header)
	remaining := time.UnixMilli(startUnixMillis).Sub(time.Unix(0, m.Now.UnixNanos))
	slot.DueAt = m.Now.Monotonic + max(-period, min(remaining, 2*period))
	if m.Head.Certificate != nil {
		slot.DueAt = min(slot.DueAt, slot.HeadAt+period)
	}
	slot.OpensAt = max(slot.HeadAt, slot.DueAt, slot.HoldEndsAt)
	slot.IsOpen, slot.opensAtUnixMillis = m.HasReached(slot.OpensAt), max(startUnixMillis, m.Now.GetUnixMillis())
}
