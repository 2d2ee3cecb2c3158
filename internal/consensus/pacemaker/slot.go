package pacemaker

import (
	"time"

	"laketon.example/laketon/internal/consensus/local"
)

// Slot says when the member may anchor the next batch. Its times are monotonic.
type Slot struct {
	// HeadAt is when the head's certificate arrived.
	HeadAt time.Duration
	// DueAt is one lead before the wall clock enters the first slot after the head's time. The head's certificate proves that its
	// own slot had begun, so that slot counts as beginning at most one period after HeadAt, and a slow clock cannot hold a member back.
	DueAt time.Duration
	// HoldEndsAt ends the ticket hold.
	HoldEndsAt time.Duration
	// OpensAt is the latest of those three. It follows the wall clock until IsOpen.
	OpensAt time.Duration
	IsOpen  bool
	// opensAtUnixMillis is the wall clock at OpensAt, or the start of the first slot after the head's time if that is later.
	opensAtUnixMillis int64
}

// StartBatch follows a new head, whose child may not be anchored before holdEndsAt.
func (p *Pacemaker) StartBatch(holdEndsAt time.Duration) {
	p.Slot = Slot{HeadAt: p.member.Now.Monotonic, HoldEndsAt: holdEndsAt, OpensAt: local.Never}
	p.timeouts = timeouts{}
	p.AdvanceSlot()
}

// AdvanceSlot opens the slot when its time has come.
func (p *Pacemaker) AdvanceSlot() {
	m, slot := p.member, &p.Slot
	if slot.IsOpen {
		return
	}
	lead, startUnixMillis := m.GetParameters().GetRoundLead(), m.Verifier.ComputeNextSlotStart(m.Head.Header)
	slot.DueAt = max(m.Now.Monotonic-m.ScalePeriod(1), m.ConvertToMonotonic(startUnixMillis-lead.Milliseconds()))
	if m.Head.Certificate != nil {
		slot.DueAt = min(slot.DueAt, slot.HeadAt+m.ScalePeriod(1)-lead)
	}
	slot.OpensAt = max(slot.HeadAt, slot.DueAt, slot.HoldEndsAt)
	slot.IsOpen, slot.opensAtUnixMillis = m.HasReached(slot.OpensAt), max(startUnixMillis, m.Now.GetUnixMillis())
}

// GetSlotEnd returns when an open batch has outlasted the slot for which it opened.
func (p *Pacemaker) GetSlotEnd() time.Duration {
	return p.Slot.OpensAt + p.member.GetParameters().GetRoundLead() + p.member.ScalePeriod(1)
}
