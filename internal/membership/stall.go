package membership

import (
	"slices"
	"time"
)

// stallQueryInterval is the number of periods before each search for a handover or a named set during a stall.
const stallQueryInterval = 4

// stallSearch looks for the member that alone holds a handover or a header that names a set. A faulty
// coordinator can arrange that, and links prove nothing, because silent members may complete their quorum.
type stallSearch struct {
	// batch is the head of the stall. nextQueryAt is 0 without a stall.
	batch       uint64
	nextQueryAt time.Duration
}

// HandleLeaderlessRound notes that a slot has passed without a batch.
func (m *Manager) HandleLeaderlessRound() { m.directory.startStallSearch() }

func (r *directoryRequester) startStallSearch() {
	if r.stall.nextQueryAt == 0 || r.stall.batch != r.head.Header.Batch {
		r.stall = stallSearch{r.head.Header.Batch, r.now.Monotonic + r.scalePeriod(stallQueryInterval)}
	}
}

func (r *directoryRequester) advanceStallSearch() {
	if r.isAwaitingSet() {
		r.startStallSearch()
	}
	if r.stall.nextQueryAt == 0 || r.stall.batch != r.head.Header.Batch || !r.hasReached(r.stall.nextQueryAt) {
		return
	}
	r.stall.nextQueryAt = r.scheduleAfter(stallQueryInterval)
	r.askPeers(func(*peer) bool { return true })
	unlinked := r.listUnlinked(r.verifier)
	if named := r.GetNamedSet(); named != nil {
		unlinked = append(unlinked, r.listUnlinked(named)...)
		slices.Sort(unlinked)
	}
	for _, id := range drawSample(r.config.Random, slices.Compact(unlinked), 1) {
		r.queryMember(id)
	}
}
