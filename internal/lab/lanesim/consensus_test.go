package lanesim

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// leavingMembers are replaced at the handover of a set with at least 7 members.
var leavingMembers = []protocol.MemberID{2, 3}

// consensus certifies a batch in each period, and seals the first cut that enough storers accept in time.
type consensus struct {
	sets []*protocol.Verifier
	// batches has each certified batch at the index of its number.
	batches []*batch
	// releasedKeys lists what a release without lanes has acknowledged to the client of clientMember.
	releasedKeys []int
}

type batch struct {
	number uint64
	leader protocol.MemberID
	time   time.Duration
	// A sealed batch has a cut or runs.
	cut  *lane.Cut
	runs []*entry.Run
	// finalBatch is the one whose header makes this one final, or 0.
	finalBatch uint64
}

func (w *world) startConsensus() {
	parameters := protocol.GetDefaultParameters().UpgradeFormat(uint32(w.roundTrip.Milliseconds()))
	parameters.SealLag, parameters.MaxBatchMiB = w.sealLag, w.batchMiB
	first := &protocol.MemberSet{Parameters: parameters}
	addMember := func(set *protocol.MemberSet) {
		record := protocol.MemberRecord{IdentityKey: generateKey(w.random).GetPublicKey()}
		set.Members = append(set.Members, protocol.Member{ID: set.NextMemberID, MemberRecord: record})
		set.NextMemberID++
	}
	for range w.memberCount {
		addMember(first)
	}
	second := new(*first)
	second.Number, second.Members, second.Parameters.SealLag = 1, slices.Clone(first.Members), max(w.sealLag, w.nextSealLag)
	second.Members[clientMember].IdentityKey = generateKey(w.random).GetPublicKey()
	if w.memberCount >= 7 {
		second.Members = slices.DeleteFunc(second.Members, func(m protocol.Member) bool { return slices.Contains(leavingMembers, m.ID) })
		addMember(second)
		addMember(second)
	}
	for _, set := range []*protocol.MemberSet{first, second} {
		w.sets = append(w.sets, protocol.NewVerifierWithScheme(&protocol.Genesis{MemberSet: *first}, set, nil))
	}
	w.batches = []*batch{{}}
	if w.switchBatch > 0 {
		for key := range 3 * int(w.switchBatch) {
			w.releasedKeys = append(w.releasedKeys, key)
		}
	}
	w.schedule(period, w.certifyBatch)
}

func (w *world) getLatestBatch() uint64 { return uint64(len(w.batches) - 1) }

func (w *world) findVerifier(number uint64) *protocol.Verifier {
	if w.handoverBatch > 0 && number > w.handoverBatch {
		return w.sets[1]
	}
	return w.sets[0]
}

func (w *world) getParameters(number uint64) protocol.Parameters {
	return w.findVerifier(number).MemberSet.Parameters
}

func (w *world) getThreshold() int { return protocol.ComputeStorerThreshold(w.memberCount) }

// isRunBatch is also true for switchBatch, whose storers signed before the switch, although the batch before it gets a cut.
func (w *world) isRunBatch(number uint64) bool {
	return number <= w.switchBatch && number+1 != w.switchBatch
}

func (w *world) certifyBatch() {
	number := w.getLatestBatch() + 1
	certified := &batch{number: number, time: w.now, leader: drawElement(w, w.findVerifier(number).MemberSet.Members).ID}
	w.batches = append(w.batches, certified)
	if w.isRunBatch(number) {
		certified.runs = []*entry.Run{w.buildRun()}
	}
	sealLag := uint64(w.getParameters(number).SealLag)
	for _, earlier := range w.batches[max(1, number-min(number, sealLag)):number] {
		// Seals of overlapping batches become final in any order.
		isEarly := (earlier.cut != nil || earlier.runs != nil) && (!w.hasFaults() || w.drawChance(2))
		if earlier.finalBatch == 0 && (isEarly || earlier.number+sealLag == number) {
			earlier.finalBatch = number
		}
	}
	w.extendStream()
	delay := period
	if number+1 == w.switchBatch {
		w.startGateways()
		delay = 2 * time.Second
	} else if w.hasFaults() && w.drawChance(30) {
		delay += w.drawDelay(4 * time.Second)
	}
	if number == w.handoverBatch+1 && w.handoverBatch > 0 {
		w.replaceMembers()
	}
	for _, p := range w.processes {
		p.schedule(w.drawDelay(w.roundTrip/2), p.followNode)
	}
	w.injectFaults()
	w.runCoalition(certified)
	w.schedule(delay, w.certifyBatch)
}

// buildRun returns the next two released entries of clientMember.
func (w *world) buildRun() *entry.Run {
	cursor := w.getFinalState().Cursors.GetCursor(clientMember)
	first := int(cursor.NextSequence)
	return entry.NewRun(clientMember, cursor.NextSequence, cursor.LastTag, []entry.Entry{buildEntry(first, 0), buildEntry(first+1, 0)})
}

// replaceMembers starts the joiners, and stops each leaver once the others have applied its last batch.
func (w *world) replaceMembers() {
	if w.memberCount < 7 {
		return
	}
	for _, member := range w.sets[1].MemberSet.Members[w.memberCount-len(leavingMembers):] {
		d := w.addDisk(member.ID)
		d.restoreState(w, w.getFinalState().Batch-min(w.getFinalState().Batch, 50))
		w.startProcess(d)
	}
	var stopLeavers func()
	stopLeavers = func() {
		isLeaver := func(d *disk) bool { return slices.Contains(leavingMembers, d.member) }
		if slices.ContainsFunc(w.disks, func(d *disk) bool { return !isLeaver(d) && d.state.Batch < w.handoverBatch }) {
			w.schedule(period/4, stopLeavers)
			return
		}
		w.disks = slices.DeleteFunc(w.disks, isLeaver)
		for _, member := range leavingMembers {
			for _, p := range w.listProcesses(member) {
				p.stop()
			}
		}
	}
	stopLeavers()
}

// dispersal is one cut on its way to a seal.
type dispersal struct {
	batch *batch
	cut   *lane.Cut
	// leader is nil for a liar.
	leader  *process
	storers []protocol.MemberID
}

// disperseCut sends cut to all storers. The lying ones sign at once, if they sign.
func (w *world) disperseCut(leader *process, number uint64, cut *lane.Cut) {
	d := &dispersal{batch: w.batches[number], cut: cut, leader: leader}
	if w.isRunBatch(number) || w.hasOutage && number < w.lastFaultBatch && number+outageBatchCount >= w.lastFaultBatch {
		return
	}
	encoded := codec.Encode(cut)
	w.digest.Write(encoded)
	for _, member := range w.findVerifier(number).MemberSet.Members {
		if w.isLiar(member.ID) && (leader == nil || w.isLying() && w.drawChance(2)) {
			d.storers = append(d.storers, member.ID)
		}
		for _, storer := range w.listReceivers(member.ID) {
			checkCut := func() {
				decoded := new(lane.Cut)
				if err := codec.Decode(encoded, decoded); err != nil {
					w.reportViolation("encoding", "%v", err)
					return
				}
				storer.dispersals[decoded] = d
				storer.machine.CheckCut(w.now, number, decoded)
			}
			receiveCut := checkCut
			if w.frameTime > 0 {
				receiveCut = func() { w.schedule(w.roundTrip/4, func() { storer.useProcessor(w.memberCount, checkCut) }) }
			}
			w.transmit(leader, storer, 0, receiveCut)
		}
	}
}

func (w *world) signCut(storer *process, d *dispersal) {
	w.transmit(storer, d.leader, 0, func() {
		if !slices.Contains(d.storers, storer.member) {
			d.storers = append(d.storers, storer.member)
		}
		isLate := w.frameTime > 0 && w.now > d.batch.time+w.getParameters(d.batch.number).ComputeSealSchedule().Window+w.roundTrip/2
		if len(d.storers) >= w.getThreshold() && !isLate && d.batch.finalBatch == 0 && d.batch.cut == nil {
			d.batch.cut = d.cut
		}
	})
}
