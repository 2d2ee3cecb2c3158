package lanesim

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/lane/rules"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
)

// lookaheadCount is how many batches beyond the applied one a process passes to its machine.
const lookaheadCount = 8

// disk holds what survives a restart.
type disk struct {
	member     protocol.MemberID
	storageKey uint64
	// chunks holds the synced ones outside batch records.
	chunks map[protocol.Hash]*lane.Chunk
	// state follows the batch records, which start after firstBatch. history ends with its lanes.
	state      stream.State
	firstBatch uint64
	history    []lane.Lanes
	// finalKeys holds the member's keys in those records. pendingKeys lists what a release without lanes has acknowledged.
	finalKeys   map[int]bool
	pendingKeys []int
}

func (w *world) addDisk(member protocol.MemberID) *disk {
	d := &disk{member: member, storageKey: w.random.Uint64(), chunks: map[protocol.Hash]*lane.Chunk{}, finalKeys: map[int]bool{}}
	d.restoreState(w, 0)
	if member != clientMember {
		w.disks = append(w.disks, d)
	}
	return d
}

// restoreState gives an empty disk the sealed state after batch.
func (d *disk) restoreState(w *world, batch uint64) {
	d.state, d.firstBatch = w.records[batch].state, batch
	d.history = []lane.Lanes{d.state.Lanes}
}

func (d *disk) listChunkIDs() []protocol.Hash {
	return slices.SortedFunc(maps.Keys(d.chunks), func(a, b protocol.Hash) int { return bytes.Compare(a[:], b[:]) })
}

// process is the caller of one machine.
type process struct {
	w *world
	*disk
	machine     *rules.Machine
	role        rules.Role
	isStopped   bool
	pausedUntil time.Duration
	// timerTime is that of the last scheduled timeout. The others end the queued transfers, batch records and frames.
	timerTime, linkFreeTime, diskFreeTime, processorFreeTime time.Duration

	// knownBatch is the latest that the machine has, and passedBatches holds the final ones that it has.
	knownBatch    uint64
	passedBatches map[uint64]bool
	// contents holds the accepted chunks, synced or not.
	contents   map[protocol.Hash]*lane.Chunk
	dispersals map[*lane.Cut]*dispersal
	queue
}

func (w *world) startProcess(d *disk) *process {
	p := &process{
		w: w, disk: d, passedBatches: map[uint64]bool{}, contents: maps.Clone(d.chunks), dispersals: map[*lane.Cut]*dispersal{},
		knownBatch: w.getLatestBatch() - min(w.getLatestBatch(), uint64(w.sealLag)),
	}
	config := rules.Config{
		Member: d.member, Crypto: modelCrypto{storageKey: d.storageKey, random: w.random}, Seed: w.random.Uint64(),
		FindVerifier: w.findVerifier, AppliedBatch: d.state.Batch, History: d.history,
	}
	for _, id := range d.listChunkIDs() {
		config.StoredChunks = append(config.StoredChunks, d.chunks[id].Header)
	}
	p.machine = rules.New(config)
	w.processes, w.memberProcesses[d.member] = append(w.processes, p), append(w.memberProcesses[d.member], p)
	p.schedule(0, p.followNode)
	return p
}

func (p *process) stop() {
	p.isStopped = true
	isSame := func(other *process) bool { return other == p }
	p.w.processes = slices.DeleteFunc(p.w.processes, isSame)
	p.w.memberProcesses[p.member] = slices.DeleteFunc(p.w.listProcesses(p.member), isSame)
}

// schedule calls handleEvent after delay and any pause, and then performs the machine's actions.
func (p *process) schedule(delay time.Duration, handleEvent func()) {
	p.w.schedule(delay, func() {
		if p.isStopped {
			return
		}
		if p.w.now < p.pausedUntil {
			p.schedule(p.pausedUntil-p.w.now, handleEvent)
			return
		}
		p.machine.HandleTimeout(p.w.now)
		handleEvent()
		p.performActions(p.machine.TakeActions())
		if deadline := p.machine.GetDeadline(); deadline <= p.w.now {
			p.w.reportViolation("timers", "member=%d has deadline=%s", p.member, deadline)
		} else if deadline != rules.NoDeadline && (deadline < p.timerTime || p.timerTime <= p.w.now) {
			p.timerTime = deadline
			p.schedule(deadline-p.w.now, func() {})
		}
	})
}

// drawWorkTime returns the duration of a job or a sync.
func (p *process) drawWorkTime() time.Duration {
	if p.w.hasFaults() && p.w.drawChance(40) {
		return p.w.drawDelay(2 * time.Second)
	}
	return p.w.drawDelay(5 * time.Millisecond)
}

func (p *process) followNode() {
	w := p.w
	for p.knownBatch < w.getLatestBatch() {
		p.knownBatch++
		cutTime := w.now + rules.ComputeCutDelay(w.getParameters(p.knownBatch))
		p.machine.HandleBatch(w.now, rules.Batch{Number: p.knownBatch, Leader: w.batches[p.knownBatch].leader, CutTime: cutTime})
	}
	p.passFinalBatches()
}

func (p *process) passFinalBatches() {
	w := p.w
	for number := p.state.Batch + 1; number <= min(p.knownBatch, p.state.Batch+lookaheadCount); number++ {
		final := w.batches[number]
		if final.finalBatch == 0 || final.finalBatch > p.knownBatch || p.passedBatches[number] {
			continue
		}
		if final.runs == nil {
			p.passedBatches[number] = true
			p.machine.HandleFinalBatch(w.now, number, final.cut)
		} else if number == p.state.Batch+1 {
			p.passedBatches[number] = true
			p.writeRecord(w.records[number].outcome, nil)
		}
	}
}

func (p *process) handleMessage(sender protocol.MemberID, message lane.Message) (reply lane.Message) {
	if request, isGetPiece := message.(*lane.GetPiece); isGetPiece {
		return request.BuildAnswer(p.contents[request.ID])
	}
	return p.machine.HandleMessage(p.w.now, sender, message)
}

func (p *process) storeChunk(chunk *lane.Chunk) {
	id := chunk.Header.ID
	p.contents[id] = chunk
	p.w.checkStorage(p, chunk.Header.Member)
	p.schedule(p.drawWorkTime(), func() {
		if p.contents[id] != nil {
			p.chunks[id] = chunk
			p.machine.HandleSynced(p.w.now, id)
		}
	})
}

func (p *process) performActions(actions rules.Actions) {
	w := p.w
	for _, role := range actions.Roles {
		p.changeRole(role)
	}
	for _, send := range actions.Sends {
		w.checkMessage(p, send.Message)
		receivers := []protocol.MemberID{send.To}
		if send.IsBroadcast {
			receivers = w.listOthers(p.member)
		}
		for _, receiver := range receivers {
			w.sendMessage(p, p.member, receiver, send.Message)
		}
	}
	for _, header := range actions.Broadcasts {
		for _, receiver := range w.listOthers(p.member) {
			if chunk := p.contents[header.ID]; chunk != nil {
				w.sendChunk(p, p.member, receiver, chunk)
			}
		}
	}
	for _, job := range actions.Jobs {
		p.schedule(p.drawWorkTime(), func() {
			job.Run()
			p.machine.HandleJob(w.now, job)
		})
	}
	if actions.Close != nil {
		p.closeChunk(actions.Close)
	}
	if open := actions.SignOpen; open != nil && (!w.hasFaults() || !w.drawChance(5)) {
		p.schedule(p.drawWorkTime(), func() { p.machine.HandleOpenSignature(w.now, open, w.signOpen(open)) })
	}
	for _, proposal := range actions.Cuts {
		w.disperseCut(p, proposal.Batch, proposal.Cut)
	}
	for _, verdict := range actions.Verdicts {
		p.handleVerdict(verdict)
	}
	p.performReads(actions)
}

func (w *world) signOpen(open *lane.Open) protocol.Signature {
	verifier := w.findVerifier(open.Batch)
	return modelKey(verifier.MemberSet.FindMember(open.Member).IdentityKey).SignMessage(open.BuildMessage(verifier.NetworkID))
}

func (p *process) handleVerdict(verdict rules.Verdict) {
	d := p.dispersals[verdict.Cut]
	delete(p.dispersals, verdict.Cut)
	hasHistory := p.firstBatch == 0 || p.firstBatch+rules.HistoryLength <= verdict.Batch
	if verdict.Err == nil {
		p.w.signCut(p, d)
	} else if d.leader != nil && hasHistory && !errors.Is(verdict.Err, rules.ErrBatchDecided) {
		p.w.reportViolation("honest cuts", "member=%d refused: %v", p.member, verdict.Err)
	}
}

func (p *process) performReads(actions rules.Actions) {
	w := p.w
	for _, outcome := range actions.Outcomes {
		p.writeRecord(outcome, p.contents)
	}
	if actions.FetchBatch > 0 {
		w.recordFetch(p, actions.FetchBatch)
		p.fetchBatch(actions.FetchBatch)
	}
	for _, assembly := range actions.Assemblies {
		// The weights of simulated chunks are inflated, which Assembly.BuildChunk would refuse.
		chunk := w.chunks[assembly.Header.ID]
		if !bytes.Equal(slices.Concat(assembly.Pieces...), chunk.Content) {
			w.reportViolation("repair", "member=%d assembled other content than that of id=%s", p.member, chunk.Header.ID)
		}
		w.repairedCount++
		p.schedule(p.drawWorkTime(), func() {
			if p.machine.HandleRepairedChunk(w.now, assembly.Header) {
				p.storeChunk(chunk)
			}
		})
	}
	for _, id := range actions.Deletions {
		delete(p.contents, id)
		delete(p.chunks, id)
	}
}

// fetchBatch asks one member after another for the record of number, until that is applied.
func (p *process) fetchBatch(number uint64) {
	w := p.w
	if p.state.Batch >= number {
		return
	}
	for _, source := range w.listReceivers(drawElement(w, w.findVerifier(max(number, p.knownBatch)).MemberSet.Members).ID) {
		if source.firstBatch < number && number <= source.state.Batch && p.state.Batch+1 == number {
			w.transmit(source, p, w.records[number].weight, func() { p.writeRecord(w.records[number].outcome, w.chunks) })
		}
	}
	delay := w.roundTrip
	if w.downlinkBytesPerSecond > 0 {
		delay += max(0, p.linkFreeTime-w.now) + time.Duration(w.records[number].weight)*time.Second/time.Duration(w.downlinkBytesPerSecond)
	}
	p.schedule(delay, func() { p.fetchBatch(number) })
}

// writeRecord applies outcome after a sync, unless another path has applied its batch by then.
func (p *process) writeRecord(outcome *lane.Outcome, contents map[protocol.Hash]*lane.Chunk) {
	w := p.w
	var chunks []*lane.Chunk
	for _, header := range outcome.Delivered {
		if contents[header.ID] == nil {
			w.reportViolation("availability", "member=%d lacks a chunk of its outcome of batch=%d", p.member, outcome.Batch)
			return
		}
		chunks = append(chunks, contents[header.ID])
	}
	p.diskFreeTime = max(p.diskFreeTime, p.pausedUntil, w.now) + p.drawWorkTime()
	var applyRecord func()
	applyRecord = func() {
		if outcome.Batch > p.state.Batch+1 {
			p.schedule(time.Millisecond, applyRecord)
		}
		if outcome.Batch != p.state.Batch+1 {
			return
		}
		state, deliveries := w.applyBatch(&p.state, outcome, chunks)
		w.checkState(p, &state)
		p.state, p.history = state, append(p.history[max(0, len(p.history)+1-rules.HistoryLength):], state.Lanes)
		p.applyDeliveries(deliveries)
		p.machine.HandleApplied(w.now, outcome)
		p.passFinalBatches()
	}
	p.schedule(p.diskFreeTime-w.now, applyRecord)
}
