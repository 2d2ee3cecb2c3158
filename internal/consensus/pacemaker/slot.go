package pacemaker

import (
	"time"

	"laketon.example/laketon/internal/consensus/local"
)

// Slot says when the member may anchor the next batch. Its times are monotonic.
type Slot struct {
	batch uint64
	// TipAt is when the batch's parent became the tip, and committedAt when its commit certificate arrived, or [local.Never].
	TipAt, committedAt time.Duration
	// DueAt is one lead before the wall clock enters the first slot after the tip's time. A commit certificate proves that its
	// own slot had begun, so that slot counts as beginning at most one period after committedAt, and a slow clock cannot hold a member back.
	DueAt time.Duration
	// StartsAt is one lead after DueAt, and extraLead the part of that lead above round_lead_ms.
	StartsAt, extraLead time.Duration
	// HoldEndsAt ends the ticket hold and the seal hold.
	HoldEndsAt time.Duration
	// OpensAt is the latest of TipAt, DueAt and HoldEndsAt. It follows the wall clock until IsOpen.
	OpensAt time.Duration
	IsOpen  bool
	// opensAtUnixMillis is the wall clock at OpensAt, or the start of the first slot after the tip's time if that is later.
	opensAtUnixMillis int64
}

// StartBatch follows a new tip, whose child may not be anchored before holdEndsAt. A tip that returns to the head resumes that slot.
func (p *Pacemaker) StartBatch(holdEndsAt time.Duration) {
	m := p.member
	p.timeouts = timeouts{}
	if p.parentSlot.batch == m.Child.Batch {
		p.Slot, p.parentSlot = p.parentSlot, Slot{}
		return
	}
	committedAt := m.Now.Monotonic
	if m.HasUncommittedTip() {
		committedAt, p.parentSlot = local.Never, p.Slot
	}
	p.Slot = Slot{batch: m.Child.Batch, TipAt: m.Now.Monotonic, committedAt: committedAt, HoldEndsAt: holdEndsAt, OpensAt: local.Never}
	p.AdvanceSlot()
}

// RecordHead follows a new head, after MeasureHead and before StartBatch.
func (p *Pacemaker) RecordHead() {
	p.Slot.committedAt, p.parentSlot = min(p.Slot.committedAt, p.member.Now.Monotonic), Slot{}
	if head := p.member.Head.Certificate; head != nil && p.member.IsPipelined && head.VoteRound == p.skippedPreparedRound {
		p.needlessRepeatRound = head.VoteRound + 1
	}
}

// GetUncommittedSlot returns the slot of the first batch that RecordHead has not followed.
func (p *Pacemaker) GetUncommittedSlot() *Slot {
	if p.parentSlot.batch != 0 {
		return &p.parentSlot
	}
	return &p.Slot
}

// SetHoldEnd moves the end of the hold of a slot that is not open yet.
func (p *Pacemaker) SetHoldEnd(holdEndsAt time.Duration) {
	if !p.Slot.IsOpen {
		p.Slot.HoldEndsAt = holdEndsAt
	}
}

// GetTimeoutStart returns when the batch would open with a lead of round_lead_ms. A longer lead adds slack, and shortens no timeout.
func (slot *Slot) GetTimeoutStart() time.Duration {
	return max(slot.OpensAt, slot.DueAt+slot.extraLead)
}

// AdvanceSlot opens the slot when its time has come.
func (p *Pacemaker) AdvanceSlot() {
	m, slot := p.member, &p.Slot
	if slot.IsOpen {
		return
	}
	lead, startUnixMillis := m.GetLead(m.Child.Batch), m.Verifier.ComputeNextSlotStart(m.Tip.Header)
	slot.DueAt = max(m.Now.Monotonic-m.ScalePeriod(1), m.ConvertToMonotonic(startUnixMillis-lead.Milliseconds()))
	if m.Head.Certificate != nil {
		slot.DueAt = min(slot.DueAt, slot.committedAt+m.ScalePeriod(1)-lead)
	}
	slot.StartsAt, slot.extraLead = slot.DueAt+lead, lead-m.GetParameters().GetRoundLead()
	slot.OpensAt = max(slot.TipAt, slot.DueAt, slot.HoldEndsAt)
	slot.IsOpen, slot.opensAtUnixMillis = m.HasReached(slot.OpensAt), max(startUnixMillis, m.Now.GetUnixMillis())
}

// GetSlotEnd returns when an open batch has outlasted the slot for which it opened.
func (p *Pacemaker) GetSlotEnd() time.Duration { return p.computeSlotEnd(&p.Slot) }

func (p *Pacemaker) computeSlotEnd(slot *Slot) time.Duration {
	return slot.GetTimeoutStart() + p.member.GetParameters().GetRoundLead() + p.member.ScalePeriod(1)
}
