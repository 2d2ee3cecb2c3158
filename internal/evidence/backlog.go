package evidence

import (
	"cmp"
	"iter"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// MaxAnnouncedCount limits the announced records in memory. Beyond it, the oldest of the owner with the most moves
// to LogStoredClaims, which peers read slowly. So a flood delays only the claims of the members that send it.
const MaxAnnouncedCount = 1 << 16

// markAnnounced keeps r in memory, for the log that has its claim.
func (m *Machine) markAnnounced(r *record) {
	if r.isListed {
		return
	}
	m.store.setState(r, stateAnnounced)
	o := m.store.getOwner(r.getOwnerID())
	r.isListed, o.announced = true, append(o.announced, r)
	m.intake.announcedCount++
	if m.intake.announcedCount > MaxAnnouncedCount {
		m.moveToBacklog(slices.MaxFunc(m.store.ownerList, func(a, b *owner) int { return len(a.announced) - len(b.announced) }))
	}
}

// moveToBacklog takes the oldest announced record of o out of memory.
func (m *Machine) moveToBacklog(o *owner) {
	r := takeFirst(&o.announced)
	m.intake.announcedCount--
	if r.isRemoved {
		return
	}
	r.isListed, r.log, r.backlogSequence = false, LogStoredClaims, m.store.takeSequence()
	m.store.setState(r, stateBacklogged)
	m.logs[LogStoredClaims].end, m.hasNewEntry = r.backlogSequence+1, true
}

// releaseOldAnnouncements moves the records that are a day's count of rounds behind the node to the backlog.
func (m *Machine) releaseOldAnnouncements() {
	minDistance := -countRetainedBatches(m.proofs.latest.MemberSet.Parameters)
	for _, o := range m.store.ownerList {
		for len(o.announced) > 0 && (o.announced[0].isRemoved || m.chain.computeDistance(o.announced[0].getSubject()) < minDistance) {
			m.moveToBacklog(o)
		}
	}
}

// scanBacklog implements [entryLog.scanStored].
func (m *Machine) scanBacklog(start, end uint64) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		m.store.flushChanges()
		for key, value := range m.config.Table.ScanRange(appendNumber([]byte{backlogIndex}, start), appendNumber([]byte{backlogIndex}, end), true) {
			claim := new(Claim)
			if codec.Decode(value, claim) == nil && !yield(&entry{sequence: parseLastNumber(key), claim: claim, log: LogStoredClaims}) {
				return
			}
		}
	}
}

// announceNearBacklog announces each backlogged record again once its round is near, because peers have not retained its claim.
func (m *Machine) announceNearBacklog() {
	if m.logs[LogStoredClaims].isEmpty() || m.chain.round == 0 {
		return
	}
	for _, kind := range []protocol.StatementType{protocol.TypePrepare, protocol.TypeProposal, protocol.TypeSeal} {
		first := subject{setNumber: m.proofs.latest.MemberSet.Number, kind: kind}
		current, end := uint64(-m.chain.computeDistance(first)), first
		first.number, end.number = cmp.Or(m.intake.scannedEnds[kind], current), current+timelyDistance
		m.intake.scannedEnds[kind] = end.number
		for key := range m.config.Table.ScanRange(first.buildKey(), end.buildKey(), false) {
			if r := m.store.findRecord(key); r != nil && r.state == stateBacklogged {
				m.announceRecord(r)
			}
		}
	}
}
