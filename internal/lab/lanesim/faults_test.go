package lanesim

import (
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/lane/rules"
)

// maxClientProcessCount bounds the concurrent gateways of clientMember.
const maxClientProcessCount = 3

// injectFaults runs after each certificate.
func (w *world) injectFaults() {
	if !w.hasFaults() || len(w.processes) == 0 {
		w.healFaults()
		return
	}
	p := drawElement(w, w.processes)
	if w.drawChance(3) && len(w.listProcesses(clientMember)) > 0 {
		p = drawElement(w, w.listProcesses(clientMember))
	}
	switch w.random.IntN(40) {
	case 0, 1, 2:
		w.restartProcess(p, w.drawDelay(4*time.Second))
	case 3, 4:
		p.pausedUntil = max(p.pausedUntil, w.now+w.drawDelay(6*time.Second))
	case 5:
		w.isCutOff = func(sender, receiver *process) bool { return sender != receiver && (sender == p || receiver == p) }
	case 6, 7, 8, 9, 10, 11:
		w.isCutOff = nil
	case 12, 13:
		w.startSpare()
	case 14:
		if gateways := w.listProcesses(clientMember); len(gateways) > 0 && w.hasDrainedRelease() {
			drawElement(w, gateways).stop()
			w.startSpare()
		}
	case 15:
		w.imitateCopy()
	case 16, 17:
		p.schedule(w.drawDelay(period), p.loseChunk)
	}
}

func (w *world) healFaults() {
	if w.getLatestBatch() == w.lastFaultBatch {
		w.isCutOff = nil
	}
}

// restartProcess loses all that p has not synced.
func (w *world) restartProcess(p *process, downtime time.Duration) {
	p.stop()
	w.schedule(downtime, func() {
		if p.member == clientMember || slices.Contains(w.disks, p.disk) {
			w.startProcess(p.disk)
		}
	})
}

// loseChunk makes one synced chunk of clientMember's disk unreadable.
func (p *process) loseChunk() {
	if ids := p.listChunkIDs(); p.member == clientMember && len(ids) > 0 {
		id := drawElement(p.w, ids)
		delete(p.chunks, id)
		delete(p.contents, id)
		p.machine.HandleLostChunk(p.w.now, id)
	}
}

// hasDrainedRelease reports whether the entries that only one disk of clientMember has are final. Until then it runs no other gateway.
func (w *world) hasDrainedRelease() bool { return w.finalCounts[clientMember] >= len(w.releasedKeys) }

// startSpare starts a gateway of clientMember on an empty disk, or on a copy of a running one's. It returns nil if it may not.
func (w *world) startSpare() *process {
	gateways := w.listProcesses(clientMember)
	if len(gateways) >= maxClientProcessCount || !w.hasDrainedRelease() {
		return nil
	}
	d := w.addDisk(clientMember)
	if len(gateways) > 0 && w.drawChance(2) {
		*d = *drawElement(w, gateways).disk
		d.chunks, d.finalKeys, d.history = maps.Clone(d.chunks), maps.Clone(d.finalKeys), slices.Clone(d.history)
	} else if finalBatch := w.getFinalState().Batch; finalBatch > w.switchBatch+8 {
		d.restoreState(w, finalBatch-w.random.Uint64N(8))
	}
	return w.startProcess(d)
}

// imitateCopy closes and certifies one chunk as a resumed memory snapshot of the active gateway would, with its chunk key.
func (w *world) imitateCopy() {
	state := w.getFinalState().Lanes.GetLane(clientMember)
	key, c := w.finalCounts[clientMember], w.findClient(clientMember)
	if !state.IsOpen || key >= len(c.firstAttemptBatches) || !w.hasDrainedRelease() || !w.drawChance(3) {
		return
	}
	if !slices.ContainsFunc(w.listProcesses(clientMember), func(p *process) bool { return p.role.Phase == rules.Active }) {
		return
	}
	w.copiedGenerations = append(w.copiedGenerations, state.Generation)
	chunk := lane.BuildChunk(buildLaneTip(state), []entry.Entry{buildEntry(key, 1)}, modelKey(state.ChunkKey))
	w.collectAcks(w.registerChunk(chunk, 0, nil), w.listOthers(clientMember), true)
}
