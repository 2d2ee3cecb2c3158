package consensus

// IsBatchOpen reports whether the rounds of the next batch have begun.
func (e *Engine) IsBatchOpen() bool { return e.pacemaker.Slot.IsOpen }
