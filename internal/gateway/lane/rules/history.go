package rules

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

// HistoryLength covers the state in the descriptor of the oldest tip that a cut can hold, at any seal lag.
const HistoryLength = lane.ExpiryBatchCount + 2*protocol.MaxSealLag

// batchView is a certified batch with its member set. It is immutable.
type batchView struct {
	number     uint64
	verifier   *protocol.Verifier
	parameters protocol.Parameters
	// minBatch is the lowest Batch of a tip or an Open in this batch's cut.
	minBatch uint64
}

func (m *Machine) newBatchView(number uint64) *batchView {
	verifier := m.config.FindVerifier(number)
	oldestBatch := max(number, lane.ExpiryBatchCount+1) - lane.ExpiryBatchCount
	retiredCount := sort.Search(int(number-min(number, oldestBatch)), func(index int) bool {
		earlier := m.config.FindVerifier(oldestBatch + uint64(index))
		return earlier != nil && earlier.MemberSetHash == verifier.MemberSetHash
	})
	minBatch := oldestBatch + uint64(retiredCount)
	return &batchView{number: number, verifier: verifier, parameters: verifier.MemberSet.Parameters, minBatch: minBatch}
}

func (view *batchView) hasMember(member protocol.MemberID) bool {
	return view.verifier.MemberSet.FindMember(member) != nil
}

// isCurrent reports whether a tip or an Open of batch may be in the cut of view. Its member set and seal lag are then those of view.
func (view *batchView) isCurrent(batch uint64) bool {
	return batch >= view.minBatch && batch <= view.number
}

// computeStateBatch returns the batch whose state is in the descriptor of batch, which is current in view.
func (view *batchView) computeStateBatch(batch uint64) uint64 {
	return batch - min(batch, entry.ComputeStateLag(view.parameters))
}

func (view *batchView) getThreshold() int {
	return protocol.ComputeStorerThreshold(view.verifier.GetMemberCount())
}

// storageKeys holds the keys of the certificates of one Tip.Batch. It is immutable.
type storageKeys struct {
	// list has the key of each member index, or zero. keyCount counts the others.
	list     []protocol.VoteKey
	keyCount int
	// getKeySet decodes the keys at its first call, so only jobs call it.
	getKeySet func() lane.KeySet
}

// history holds the lanes after the recent applied batches.
type history struct {
	appliedBatch uint64
	states       []lane.Lanes
	keysByBatch  map[uint64]*storageKeys
	lastKeys     *storageKeys
}

func newHistory(appliedBatch uint64, states []lane.Lanes) history {
	if len(states) == 0 {
		panic("start lanes: History is empty, expected at least the lanes after AppliedBatch")
	}
	return history{appliedBatch: appliedBatch, states: slices.Clone(states), keysByBatch: map[uint64]*storageKeys{}}
}

func (h *history) getApplied() lane.Lanes { return h.states[len(h.states)-1] }

func (h *history) findState(batch uint64) (lanes lane.Lanes, isKnown bool) {
	if batch > h.appliedBatch || h.appliedBatch-batch >= uint64(len(h.states)) {
		return nil, false
	}
	return h.states[len(h.states)-1-int(h.appliedBatch-batch)], true
}

func (h *history) appendOutcome(outcome *lane.Outcome) {
	if outcome.Batch != h.appliedBatch+1 {
		panic(fmt.Sprintf("apply lanes: batch=%d, expected %d", outcome.Batch, h.appliedBatch+1))
	}
	h.appliedBatch, h.states = outcome.Batch, append(h.states, outcome.Lanes)
	h.states = slices.Delete(h.states, 0, max(0, len(h.states)-HistoryLength))
}

func (h *history) pruneKeys(latestBatch uint64) {
	maps.DeleteFunc(h.keysByBatch, func(batch uint64, _ *storageKeys) bool { return batch+HistoryLength < latestBatch })
}

// findKeys returns the keys for a tip of batch, which is current in view, or nil if the state in that batch's descriptor is unknown.
func (m *Machine) findKeys(view *batchView, batch uint64) *storageKeys {
	h := &m.history
	if keys := h.keysByBatch[batch]; keys != nil {
		return keys
	}
	lanes, isKnown := h.findState(view.computeStateBatch(batch))
	if !isKnown {
		return nil
	}
	members, crypto := view.verifier.MemberSet.Members, m.config.Crypto
	keys := &storageKeys{list: make([]protocol.VoteKey, len(members))}
	for index := range members {
		if state := lanes.GetLane(members[index].ID); state.Generation > 0 {
			keys.list[index] = state.StorageKey
			keys.keyCount++
		}
	}
	if h.lastKeys == nil || !slices.Equal(h.lastKeys.list, keys.list) {
		keys.getKeySet = sync.OnceValue(func() lane.KeySet { return crypto.NewKeySet(keys.list) })
		h.lastKeys = keys
	}
	h.keysByBatch[batch] = h.lastKeys
	return h.lastKeys
}
