package evidence

import (
	"cmp"
	"iter"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// MaxAnnouncedCount limits the announced records in memory. Beyond it, the oldest of the owner with the most moves
// to LogStoredClaims, which peers read last. So a flood delays only the claims of the members that send it.
const MaxAnnouncedCount = 1 << 16

// markAnnounced keeps r in memory, for the log that has its claim.
func (a *announcer) markAnnounced(r *record) {
	if r.isListed {
		return
	}
	a.store.setState(r, stateAnnounced)
	o := a.store.getOwner(r.getOwnerID())
	r.isListed, o.announced = true, append(o.announced, r)
	a.announcedCount++
	if a.announcedCount > MaxAnnouncedCount {
		a.moveToBacklog(slices.MaxFunc(a.store.ownerList, func(a, b *owner) int { return len(a.announced) - len(b.announced) }))
	}
}

// moveToBacklog takes the oldest announced record of o out of memory.
func (a *announcer) moveToBacklog(o *owner) {
	r := takeFirst(&o.announced)
	a.announcedCount--
	if r.isRemoved {
		return
	}
	r.isListed, r.log, r.backlogSequence = false, LogStoredClaims, a.store.takeSequence()
	a.store.setState(r, stateBacklogged)
	a.logs[LogStoredClaims].end, a.hasNewEntry = r.backlogSequence+1, true
}

// releaseOldAnnouncements moves the records that are a day's count of rounds behind the node to the backlog.
func (a *announcer) releaseOldAnnouncements() {
	minDistance := -protocol.CountRetainedBatches(a.proofs.latest.MemberSet.Parameters)
	for _, o := range a.store.ownerList {
		for len(o.announced) > 0 && (o.announced[0].isRemoved || a.chain.computeDistance(o.announced[0].getSubject()) < minDistance) {
			a.moveToBacklog(o)
		}
	}
}

// scanBacklog implements [entryLog.scanStored].
func (a *announcer) scanBacklog(start, end uint64) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		a.store.flushChanges()
		for key, value := range a.config.Table.ScanRange(appendNumber([]byte{backlogIndex}, start), appendNumber([]byte{backlogIndex}, end), true) {
			claim := new(Claim)
			if codec.Decode(value, claim) == nil && !yield(&entry{sequence: parseLastNumber(key), claim: claim, log: LogStoredClaims}) {
				return
			}
		}
	}
}

// announceNearBacklog announces each backlogged record again once its round is near, because peers have not retained its claim.
func (a *announcer) announceNearBacklog() {
	if a.logs[LogStoredClaims].isEmpty() || a.chain.round == 0 {
		return
	}
	for _, kind := range []protocol.StatementType{protocol.TypePrepare, protocol.TypeProposal, protocol.TypeSeal} {
		first := subject{setNumber: a.proofs.latest.MemberSet.Number, kind: kind}
		current, end := uint64(-a.chain.computeDistance(first)), first
		first.number, end.number = cmp.Or(a.scannedEnds[kind], current), current+timelyDistance
		a.scannedEnds[kind] = end.number
		for key := range a.config.Table.ScanRange(first.buildKey(), end.buildKey(), false) {
			if r := a.store.findRecord(key); r != nil && r.state == stateBacklogged {
				a.announceRecord(r)
			}
		}
	}
}
