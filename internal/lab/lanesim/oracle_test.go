package lanesim

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/lane/rules"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
)

const (
	// settlingBatchCount is how long after the last fault its effects may last.
	settlingBatchCount = 40
	// maxRecoveryTime bounds the time from the last fault until all posted entries are final at every gateway.
	maxRecoveryTime = 40 * time.Second
)

// oracle derives the stream from the final batches and all chunks, and checks each gateway against it.
type oracle struct {
	// records has each batch at the index of its number, up to the first that is not final.
	records []record
	// finalCounts has the number of final keys of each honest member.
	finalCounts map[protocol.MemberID]int
	// copiedGenerations lists those of clientMember in which a copy of its gateway may fork the lane.
	copiedGenerations []uint64
	statistics
}

type record struct {
	state   stream.State
	outcome *lane.Outcome
	weight  int
}

// statistics shows that runs reach the cases that they are meant to.
type statistics struct {
	forkCount, repairedCount, fetchCount, supersededCount, liarChunkCount int
	// postTimes has the time of each key that postSteadily has posted, and latencies the time until each was final.
	postTimes map[protocol.MemberID][]time.Duration
	latencies []time.Duration
}

func (w *world) startOracle() {
	w.records = []record{{state: stream.NewInitialState(w.sets[0], 0)}}
	w.finalCounts, w.postTimes = map[protocol.MemberID]int{}, map[protocol.MemberID][]time.Duration{}
}

func (w *world) getFinalState() *stream.State { return &w.records[len(w.records)-1].state }

// isCalm reports whether the run has no faults but lies.
func (w *world) isCalm() bool {
	return w.lastFaultBatch == 0 && w.downlinkBytesPerSecond == 0 && w.frameTime == 0
}

// applyBatch is what a gateway's reader does with the outcome of a final batch.
func (w *world) applyBatch(state *stream.State, applied *lane.Outcome, chunks []*lane.Chunk) (stream.State, []entry.Delivery) {
	final, set, header := w.batches[applied.Batch], w.findVerifier(applied.Batch).MemberSet, &protocol.Header{Batch: applied.Batch}
	var outcome *stream.Outcome
	var deliveries []entry.Delivery
	switch {
	case final.runs != nil:
		outcome, deliveries = state.ApplyBatch(set, header, &stream.Content{Body: new(erasure.Body), Runs: final.runs})
	case final.cut != nil:
		outcome, deliveries = state.ApplyCut(set, header, &entry.Descriptor{IsCut: true}, applied, chunks)
	default:
		outcome, deliveries = state.ApplyBatch(set, header, nil)
	}
	return outcome.State, deliveries
}

func (w *world) findHeader(id protocol.Hash) *lane.Header {
	if w.chunks[id] == nil {
		return nil
	}
	return w.chunks[id].Header
}

func (w *world) extendStream() {
	for number := uint64(len(w.records)); number <= w.getLatestBatch() && w.batches[number].finalBatch > 0; number++ {
		final, previous := w.batches[number], w.getFinalState()
		outcome, isComplete := lane.ApplyCut(previous.Lanes, w.findVerifier(number).MemberSet, number, final.cut, w.findHeader)
		if !isComplete {
			w.reportViolation("availability", "the cut of batch=%d has a chain that does not exist", number)
			return
		}
		next := record{outcome: outcome}
		var chunks []*lane.Chunk
		for _, header := range outcome.Delivered {
			chunks, next.weight = append(chunks, w.chunks[header.ID]), next.weight+int(header.Weight)
		}
		var deliveries []entry.Delivery
		next.state, deliveries = w.applyBatch(previous, outcome, chunks)
		w.checkOutcome(&next, previous.Lanes)
		w.checkDeliveries(deliveries)
		w.records = append(w.records, next)
		w.digest.Write(next.state.StreamHash[:])
	}
}

func (w *world) checkOutcome(next *record, previous lane.Lanes) {
	outcome, final := next.outcome, w.batches[next.outcome.Batch]
	parameters := w.getParameters(outcome.Batch)
	if bound := (int(parameters.SealLag) + 2) * parameters.GetMaxBatchBytes(); next.weight > bound {
		w.reportViolation("bounds", "batch=%d delivers weight=%d, expected at most %d", outcome.Batch, next.weight, bound)
	}
	// The one loss that t tolerates is that of clientMember, so its disks do not count.
	for _, header := range slices.Concat(outcome.Delivered, outcome.ForkHeaders) {
		if !slices.ContainsFunc(w.disks, func(d *disk) bool { return d.chunks[header.ID] != nil }) {
			w.reportViolation("availability", "no honest disk has member=%d height=%d of batch=%d", header.Member, header.Height, outcome.Batch)
		}
		if w.isLiar(header.Member) {
			w.liarChunkCount++
		}
	}
	for _, state := range outcome.Lanes {
		isRotation := state.Member == clientMember && outcome.Batch == w.handoverBatch+1
		isCopied := state.Member == clientMember && slices.Contains(w.copiedGenerations, state.Generation)
		if !state.IsOpen && previous.GetLane(state.Member).IsOpen && !isRotation {
			w.forkCount++
			if !w.isLiar(state.Member) && !isCopied {
				w.reportViolation("honest lanes", "batch=%d has closed the lane of member=%d", outcome.Batch, state.Member)
			}
		}
		if state.ChunkKey == w.stolenKey.GetPublicKey() {
			w.reportViolation("honest lanes", "batch=%d has applied an Open without a current identity key", outcome.Batch)
		}
	}
	// Silent liars leave too few storers until the gateways have started, and the joiners have caught up and opened.
	hasSettled := !w.hasKilled
	for _, member := range w.findVerifier(outcome.Batch).MemberSet.Members {
		hasSettled = hasSettled && (w.isLiar(member.ID) || previous.GetLane(member.ID).Generation > 0)
	}
	if w.isCalm() && hasSettled && final.cut == nil && final.runs == nil && len(w.listProcesses(final.leader)) > 0 {
		w.reportViolation("honest cuts", "batch=%d of leader=%d is void", outcome.Batch, final.leader)
	}
}

func (w *world) checkDeliveries(deliveries []entry.Delivery) {
	for _, delivery := range deliveries {
		if w.isLiar(delivery.Member) {
			continue
		}
		key, expected := parseKey(delivery.Entry), w.finalCounts[delivery.Member]
		if key < expected {
			w.reportViolation("exactly once", "member=%d key=%d is final again", delivery.Member, key)
		} else if key > expected || delivery.Sequence != uint64(key) {
			w.reportViolation("order", "member=%d has key=%d sequence=%d, expected %d", delivery.Member, key, delivery.Sequence, expected)
		}
		w.finalCounts[delivery.Member]++
		if times := w.postTimes[delivery.Member]; key < len(times) {
			w.latencies = append(w.latencies, w.now-times[key])
		}
	}
}

func (w *world) checkState(p *process, actual *stream.State) {
	expected := &w.records[actual.Batch].state
	hasSameMembers := slices.Equal(actual.Cursors, expected.Cursors) && slices.Equal(actual.Lanes, expected.Lanes)
	if actual.StreamHash != expected.StreamHash || !hasSameMembers {
		w.reportViolation("identical streams", "member=%d has another state after batch=%d", p.member, actual.Batch)
	}
}

// answerKey is the answer 200 to a POST of key.
func (w *world) answerKey(p *process, key int) {
	if key >= w.finalCounts[p.member] {
		w.reportViolation("answers", "member=%d answered key=%d, expected one below %d", p.member, key, w.finalCounts[p.member])
	}
	if c := w.findClient(p.member); c != nil {
		c.answeredCount = max(c.answeredCount, key+1)
	}
}

// checkStorage bounds the undelivered chunks that p keeps of member. Chunks of final cuts are exempt.
func (w *world) checkStorage(p *process, member protocol.MemberID) {
	isFinal := map[protocol.Hash]bool{}
	for _, later := range w.records[p.state.Batch+1:] {
		for _, header := range later.outcome.Delivered {
			isFinal[header.ID] = true
		}
	}
	state, weight := p.state.Lanes.GetLane(member), 0
	for id, chunk := range p.contents {
		if header := chunk.Header; header.Member == member && !isFinal[id] && !state.IsObsolete(header.Generation, header.Height) {
			weight += int(header.Weight)
		}
	}
	// One more bound may be in final cuts after an undecided batch.
	parameters := w.getParameters(w.getLatestBatch())
	if limit := 3 * (int(parameters.SealLag) + 2) * parameters.GetMaxBatchBytes(); weight > limit {
		w.reportViolation("bounds", "member=%d keeps weight=%d of lane=%d, expected at most %d", p.member, weight, member, limit)
	}
}

// checkMessage sees what p sends.
func (w *world) checkMessage(p *process, message lane.Message) {
	if ack, isAck := message.(*lane.Ack); isAck {
		if p.member != clientMember && p.chunks[ack.ID] == nil && !p.state.Lanes.GetLane(ack.Member).IsObsolete(ack.Generation, ack.Height) {
			w.reportViolation("availability", "member=%d acknowledged height=%d of lane=%d without a sync", p.member, ack.Height, ack.Member)
		}
		w.recordAck(p.member, ack)
	}
}

// checkRole requires that no gateway displaces another once the faults have settled.
func (w *world) checkRole(p *process, role rules.Role) {
	if p.role.Phase != rules.Active || role.Phase != rules.Standby || w.findVerifier(p.state.Batch).MemberSet.FindMember(p.member) == nil {
		return
	}
	w.supersededCount++
	hasSettled := w.isCalm() && w.handoverBatch == 0 || w.getLatestBatch() > max(w.lastFaultBatch, w.handoverBatch)+settlingBatchCount
	if hasSettled && !w.hasKilled {
		w.reportViolation("one holder", "a healthy gateway of member=%d is superseded", p.member)
	}
}

// recordFetch requires that repair alone supplies a batch while only liars are faulty.
func (w *world) recordFetch(p *process, batch uint64) {
	w.fetchCount++
	if w.isCalm() && !w.hasKilled && p.role.Phase == rules.Active && batch > p.state.Lanes.GetLane(p.member).OpenBatch+8 {
		w.reportViolation("repair", "member=%d needs the whole record of batch=%d", p.member, batch)
	}
}

// checkProgress stops the clients' new keys, and requires all posted ones to become final and answered, at every running gateway.
func (w *world) checkProgress() {
	for _, c := range w.clients {
		c.isFinishing = true
	}
	var lastBatch uint64
	isDone := func() bool {
		if slices.ContainsFunc(w.clients, func(c *client) bool {
			return min(c.answeredCount, w.finalCounts[c.member]) < len(c.firstAttemptBatches)
		}) {
			return false
		}
		if lastBatch == 0 {
			lastBatch = w.getFinalState().Batch
		}
		return !slices.ContainsFunc(w.processes, func(p *process) bool { return p.state.Batch < lastBatch })
	}
	if w.runUntil(maxRecoveryTime, isDone) {
		return
	}
	for _, c := range w.clients {
		if posted := len(c.firstAttemptBatches); min(c.answeredCount, w.finalCounts[c.member]) < posted {
			w.reportViolation("progress", "member=%d has %d final and %d answered keys, expected %d",
				c.member, w.finalCounts[c.member], c.answeredCount, posted)
		}
	}
	w.reportViolation("progress", "a gateway has not applied batch=%d", lastBatch)
}
