package consensus

import "time"

// IsBatchOpen reports whether the rounds of the next batch have begun.
func (e *Engine) IsBatchOpen() bool { return e.pacemaker.Slot.IsOpen }

// GetQueuedAnchorAge returns the allowance that this member's measured queueing delay justifies.
func (e *Engine) GetQueuedAnchorAge() time.Duration { return e.member.GetQueuedAnchorAge() }
