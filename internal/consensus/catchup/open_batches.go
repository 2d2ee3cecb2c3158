package catchup

import (
	"time"

	"laketon.example/laketon/internal/wire"
)

// OpenBatchTimeout is how long a member waits for a head's missing open batches before it continues without them.
const OpenBatchTimeout = 10 * time.Second

// openBatchWait is the wait of a member whose next batch is nextBatch.
type openBatchWait struct {
	nextBatch uint64
	deadline  time.Duration
}

// NoteChain starts the wait for open batches if chain is the first incomplete jump from the current head.
func (intake *Intake) NoteChain(chain *wire.Chain) {
	m := intake.member
	if nextBatch := m.Head.Header.Batch + 1; intake.wait.nextBatch != nextBatch && m.IsIncompleteJump(chain) {
		intake.wait = openBatchWait{nextBatch, m.Now.Monotonic + OpenBatchTimeout}
	}
	intake.AdvanceWait()
}

// AdvanceWait allows incomplete jumps once the wait has ended without a new head.
func (intake *Intake) AdvanceWait() {
	m := intake.member
	m.RequiresOpenBatches = intake.wait.nextBatch != m.Head.Header.Batch+1 || !m.HasReached(intake.wait.deadline)
}
