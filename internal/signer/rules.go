package signer

import (
	"errors"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// Refusals by the signing rules. Neither changes the signer's state.
var (
	ErrConflict = errors.New("statement conflicts with a logged one")
	ErrStale    = errors.New("statement is stale")
)

// entry is a logged statement.
type entry struct {
	Position
	Statement protocol.Statement
}

// watermark bounds the statements that the log has recycled.
type watermark struct {
	position  Position // of votes and proposals
	sealBatch uint64
}

// coversEntry reports whether candidate may conflict with a recycled statement.
func (mark watermark) coversEntry(candidate *entry) bool {
	if candidate.Statement.Type == protocol.TypeSeal {
		return candidate.Statement.Batch <= mark.sealBatch
	}
	return !mark.position.IsBefore(candidate.Position)
}

// addEntry raises mark until it covers recycled.
func (mark *watermark) addEntry(recycled *entry) {
	if recycled.Statement.Type == protocol.TypeSeal {
		mark.sealBatch = max(mark.sealBatch, recycled.Statement.Batch)
	} else {
		mark.position = selectLater(mark.position, recycled.Position)
	}
}

// history is everything that the signing rules depend on. Every statement ever
// signed is in entries, or is covered by recycled or floor, unless isLost is set.
type history struct {
	isLost      bool
	floor       Position
	recycled    watermark
	highestVote Position
	entries     []entry
}

// checkEntry returns nil if candidate may be signed. If isLogged is false, it must be logged first.
// isRiskAccepted admits skip votes up to the floor, without which a stalled cluster cannot pass it.
// An abstention needs no record where the lost state or the floor already prevents a commit vote.
func (h *history) checkEntry(candidate *entry, isRiskAccepted bool) (isLogged bool, err error) {
	statement := &candidate.Statement
	isAbstention, isAtMostFloor := statement.Type == protocol.TypeAbstain, !h.floor.IsBefore(candidate.Position)
	if h.isLost && !isAbstention {
		return false, ErrLogLost
	}
	if isExempt := isAbstention || isRiskAccepted && statement.Type == protocol.TypeSkip; isAtMostFloor && !isExempt {
		return false, fmt.Errorf("%w: position=%s, expected above floor=%s", ErrStale, candidate.Position, h.floor)
	}
	if h.containsStatement(statement) {
		return true, nil
	}
	for index := range h.entries {
		if logged := &h.entries[index].Statement; statement.IsExclusiveWith(logged) {
			return false, fmt.Errorf("%w: %s", ErrConflict, logged)
		}
	}
	if isAbstention && (h.isLost || isAtMostFloor) {
		return true, nil
	}
	if h.recycled.coversEntry(candidate) {
		return false, fmt.Errorf("%w: the log has recycled records up to position=%s and sealBatch=%d", ErrStale, h.recycled.position, h.recycled.sealBatch)
	}
	if statement.Type != protocol.TypeSeal && candidate.IsBefore(h.highestVote) {
		return false, fmt.Errorf("%w: position=%s, expected at least highestVote=%s", ErrStale, candidate.Position, h.highestVote)
	}
	return false, nil
}

func (h *history) accountsForStatement(position Position, statement protocol.Statement) bool {
	return !h.floor.IsBefore(position) || h.recycled.coversEntry(&entry{position, statement}) || h.containsStatement(&statement)
}

func (h *history) containsStatement(statement *protocol.Statement) bool {
	for index := range h.entries {
		if h.entries[index].Statement == *statement {
			return true
		}
	}
	return false
}

func (h *history) addEntry(logged entry) {
	h.entries = append(h.entries, logged)
	if logged.Statement.Type.IsVote() {
		h.highestVote = selectLater(h.highestVote, logged.Position)
	}
}

// retainedSealBatchCount is the number of recent batches whose seals can be
// signed again after their records are recycled.
const retainedSealBatchCount = 256

// recycleEntries drops the entries that mark covers, except for recent seals.
func (h *history) recycleEntries(mark watermark) {
	h.recycled = mark
	h.entries = slices.DeleteFunc(h.entries, func(logged entry) bool {
		if logged.Statement.Type == protocol.TypeSeal {
			return mark.coversEntry(&logged) && mark.sealBatch-logged.Statement.Batch >= retainedSealBatchCount
		}
		return logged.IsBefore(mark.position)
	})
}
