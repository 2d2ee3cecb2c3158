package rules

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

const (
	// repairDelay is how long a missing chunk of a cut may still arrive by its broadcast.
	repairDelay = 100 * time.Millisecond
	// fetchPeriodCount is how many periods the next final batch waits for repair before its whole record is fetched too.
	fetchPeriodCount = retainedBatchCount
	// maxFetchPeriodCount replaces that while wanted chunks keep arriving, which the record would only repeat on a congested link.
	maxFetchPeriodCount = 4 * fetchPeriodCount
)

// reader turns final cuts into outcomes, and decides which headers and chunks to repair.
type reader struct {
	// resolvedLanes is the state after resolvedBatch, the last batch whose outcome is known. It is not before the applied one.
	resolvedBatch uint64
	resolvedLanes lane.Lanes
	// cuts ascend by batch, from after resolvedBatch.
	cuts []*wantedCut
	// fetchedBatch is the last Actions.FetchBatch.
	fetchedBatch uint64
	// arrivalTime is when a wanted chunk last arrived.
	arrivalTime time.Duration
}

// wantedCut is a final batch, or the verified tips of an undecided one.
type wantedCut struct {
	batch   uint64
	isFinal bool
	// cut is nil unless the batch is final and sealed.
	cut *lane.Cut
	// wants lists the tips for which a header or a chunk may be missing.
	wants []*want
	// headers holds those that repair has supplied.
	headers map[protocol.Hash]*lane.Header
	// repairTime is when requests may start, and isRepairing is set from then on.
	repairTime  time.Duration
	isRepairing bool
	// hasNews is set if one of wants has.
	hasNews bool
}

type want struct {
	tip lane.Tip
	// missingID is that of the highest unknown header, or zero.
	missingID protocol.Hash
	// hasNews is set if the lane has changed since planWant.
	hasNews bool
}

// getWantedCut returns nil if batch is resolved.
func (m *Machine) getWantedCut(batch uint64) *wantedCut {
	r := &m.reader
	if batch <= r.resolvedBatch {
		return nil
	}
	index, isListed := slices.BinarySearchFunc(r.cuts, batch, func(cut *wantedCut, batch uint64) int { return cmp.Compare(cut.batch, batch) })
	if !isListed {
		wanted := &wantedCut{batch: batch, headers: map[protocol.Hash]*lane.Header{}, repairTime: m.now + repairDelay}
		r.cuts = slices.Insert(r.cuts, index, wanted)
	}
	return r.cuts[index]
}

// prefetchTip starts to repair a tip with a valid certificate, which is in a cut of batch.
func (m *Machine) prefetchTip(batch uint64, tip lane.Tip) {
	wanted := m.getWantedCut(batch)
	isOfSameLane := func(other *want) bool { return other.tip.Member == tip.Member }
	if wanted != nil && !wanted.isFinal && !slices.ContainsFunc(wanted.wants, isOfSameLane) {
		wanted.wants, wanted.hasNews = append(wanted.wants, &want{tip: tip, hasNews: true}), true
	}
}

// HandleFinalBatch takes a final batch, in any order, and its sealed cut. cut is nil if the batch is void.
// The caller bounds how far batch is ahead of the applied one. It applies a batch of runs without this call.
func (m *Machine) HandleFinalBatch(now time.Duration, batch uint64, cut *lane.Cut) {
	m.now = now
	if wanted := m.getWantedCut(batch); wanted != nil && !wanted.isFinal {
		wanted.isFinal, wanted.cut = true, cut
		wanted.resetWants()
	}
}

func (wanted *wantedCut) resetWants() {
	wanted.wants, wanted.hasNews = nil, true
	if wanted.cut == nil {
		return
	}
	for index := range wanted.cut.Tips {
		wanted.wants = append(wanted.wants, &want{tip: wanted.cut.Tips[index].Tip, hasNews: true})
	}
}

func (m *Machine) resetWants() {
	for _, wanted := range m.reader.cuts {
		wanted.resetWants()
	}
}

// markWants schedules planWant for each want that isAffected selects.
func (r *reader) markWants(isAffected func(*wantedCut, *want) bool) {
	for _, wanted := range r.cuts {
		for _, w := range wanted.wants {
			if isAffected(wanted, w) {
				w.hasNews, wanted.hasNews = true, true
			}
		}
	}
}

// skipToOutcome makes outcome the resolved one, unless a later one is.
func (m *Machine) skipToOutcome(outcome *lane.Outcome) {
	r := &m.reader
	if outcome.Batch > r.resolvedBatch {
		r.resolvedBatch, r.resolvedLanes = outcome.Batch, outcome.Lanes
		r.cuts = slices.DeleteFunc(r.cuts, func(wanted *wantedCut) bool { return wanted.batch <= outcome.Batch })
	}
	r.markWants(func(*wantedCut, *want) bool { return true })
}

func (m *Machine) advanceReader() {
	r := &m.reader
	for index := 0; index < len(r.cuts); index++ {
		wanted := r.cuts[index]
		m.planWants(wanted)
		if !wanted.isFinal || wanted.batch != r.resolvedBatch+1 {
			continue
		}
		if len(wanted.wants) > 0 {
			m.requestBatch(wanted)
			continue
		}
		set := m.config.FindVerifier(wanted.batch).MemberSet
		outcome, isComplete := lane.ApplyCut(r.resolvedLanes, set, wanted.batch, wanted.cut, m.buildHeaderFinder(wanted))
		if !isComplete {
			panic("resolve a cut: a header is missing, expected a want for its tip")
		}
		m.actions.Outcomes = append(m.actions.Outcomes, outcome)
		m.skipToOutcome(outcome)
		index--
	}
}

// requestBatch asks for the record of the next batch once peers may have deleted its chunks.
func (m *Machine) requestBatch(wanted *wantedCut) {
	if m.latest == nil || m.reader.fetchedBatch == wanted.batch {
		return
	}
	period := m.latest.parameters.GetPeriod()
	fetchTime := wanted.repairTime + fetchPeriodCount*period
	if isOld := wanted.batch+uint64(m.latest.parameters.SealLag)+retainedBatchCount <= m.latest.number; isOld {
		fetchTime = wanted.repairTime - repairDelay
	}
	if m.pollDeadline(max(fetchTime, min(m.reader.arrivalTime+period, wanted.repairTime+maxFetchPeriodCount*period))) {
		m.reader.fetchedBatch, m.actions.FetchBatch = wanted.batch, wanted.batch
	}
}

func (m *Machine) buildHeaderFinder(wanted *wantedCut) lane.HeaderFinder {
	return func(id protocol.Hash) *lane.Header { return cmp.Or(m.pool.findHeader(id), wanted.headers[id]) }
}

// planWants drops the wants that need nothing more.
func (m *Machine) planWants(wanted *wantedCut) {
	if wanted.hasNews {
		wanted.hasNews = false
		wanted.wants = slices.DeleteFunc(wanted.wants, func(w *want) bool { return w.hasNews && m.planWant(wanted, w) })
	}
	if len(wanted.wants) > 0 && !wanted.isRepairing && m.latest != nil && m.pollDeadline(wanted.repairTime) {
		wanted.isRepairing = true
		wanted.wants = slices.DeleteFunc(wanted.wants, func(w *want) bool { return m.planWant(wanted, w) })
	}
}

// planWant requests what w lacks above the resolved lane. A chain that forks from that lane needs only its headers.
// A complete want stays so, because a later state needs a suffix of the same chain, which the pool keeps until then.
func (m *Machine) planWant(wanted *wantedCut, w *want) (isComplete bool) {
	w.hasNews, w.missingID = false, protocol.Hash{}
	state := m.reader.resolvedLanes.GetLane(w.tip.Member)
	if w.tip.Generation > state.Generation {
		return wanted.batch == m.reader.resolvedBatch+1
	}
	if state.IsObsolete(w.tip.Generation, w.tip.Height) {
		return true
	}
	chain, baseID, hasHeaders := lane.CollectChain(&w.tip, state.Height, m.buildHeaderFinder(wanted))
	if !hasHeaders {
		w.missingID = baseID
		if wanted.isRepairing {
			m.requestHeaders(wanted, &lane.GetHeaders{ID: baseID, BaseHeight: state.Height})
		}
		return false
	}
	isComplete = true
	for _, header := range chain {
		if baseID != state.ID || m.pool.chunks[header.ID] != nil {
			continue
		}
		isComplete = false
		if wanted.isRepairing {
			m.requestChunk(wanted, header)
		}
	}
	return isComplete
}
