package proofs

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// maxWaitingCount is the number of statements in a sender's waiting bulk messages beyond which its links are not read.
	// An honest member exceeds it only with the rounds of a long stall.
	maxWaitingCount = wire.MaxHistoryBatchCount + wire.MaxChainCommitCount
	// stallTimeout exceeds the interval between two passes that take input, unless a disk holds them up.
	stallTimeout = 4 * time.Second
)

// readControl decides whose links are not read. The mutex of the inbox guards it.
type readControl struct {
	admission *admission.Controller
	// waitingCounts holds the statements in each sender's bulk messages that the machine has not finished.
	waitingCounts map[protocol.MemberID]int
	throttled     []protocol.MemberID
	// passedAt is the time of the latest pass that could take input.
	passedAt     time.Duration
	hasSuspended bool
}

// isStalled reports whether the machine takes no input. Nobody is suspended then, because that would cost the votes of honest members.
func (control *readControl) isStalled(now time.Duration) bool {
	return now > control.passedAt+stallTimeout
}

// countInput reports whether added has suspended its sender. That cannot wait for a pass, before which a link can deliver megabytes.
func (control *readControl) countInput(added *input) (isSuspended bool) {
	if added.isBulk {
		control.waitingCounts[added.from] += len(added.statements)
	}
	isSuspended = added.isBulk && control.waitingCounts[added.from] > maxWaitingCount
	if isSuspended || control.hasSuspended && control.isStalled(added.receivedAt) {
		control.suspendReads(added.receivedAt)
	}
	return isSuspended
}

func (control *readControl) finishPass(now time.Duration, handled []input, throttled []protocol.MemberID, isBacklogged bool) {
	for _, finished := range handled {
		if finished.isBulk {
			control.waitingCounts[finished.from] -= len(finished.statements)
		}
	}
	if control.throttled = throttled; !isBacklogged {
		control.passedAt = now
	}
	control.suspendReads(now)
}

func (control *readControl) suspendReads(now time.Duration) {
	var ids []protocol.MemberID
	if !control.isStalled(now) {
		ids = slices.Clone(control.throttled)
		for id, count := range control.waitingCounts {
			if count > maxWaitingCount {
				ids = append(ids, id)
			} else if count == 0 {
				delete(control.waitingCounts, id)
			}
		}
	}
	control.hasSuspended = len(ids) > 0
	control.admission.SuspendReads(ids)
}
