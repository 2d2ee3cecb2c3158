package evidence

import (
	"slices"
	"time"

	"laketon.example/laketon/protocol"
)

// Class names the queue that holds a statement. A full queue drops its oldest,
// so a member can displace only its own statements, and only those of one class.
type Class uint8

// The classes.
const (
	// ClassTimely holds one member's statements that arrived near the node's own round.
	ClassTimely Class = iota
	// ClassUntimely holds one member's other statements, admitted at a limited rate.
	ClassUntimely
	// ClassShared holds verified aggregates, and expected proposals and seals, of all members.
	ClassShared
	classCount
)

// MaxRecordCounts holds the length of each class of queue.
var MaxRecordCounts = [classCount]int{ClassTimely: 8192, ClassUntimely: 2048, ClassShared: 8192}

// RetentionTime is how long a statement is kept, and how long retired keys can convict.
const RetentionTime = 24 * time.Hour

// record is one signature in memory.
type record struct {
	// group is nil once the record is removed.
	group *group
	// aggregate is set once the signature is verified.
	aggregate *protocol.SignedStatement
	// signerIndex and signature are set if the record came as one member's signature.
	signerIndex int
	signature   protocol.VoteShare
	receivedAt  time.Duration
	class       Class
	// isAnnounced is set while the record has an entry in the announcement log.
	isAnnounced bool
}

func (r *record) hasSigner(index int) bool {
	return r.signerIndex == index || r.aggregate != nil && r.aggregate.Signers.Contains(index)
}

func (r *record) addSignersTo(signers protocol.Bitmap) {
	if r.signerIndex >= 0 {
		signers.Add(r.signerIndex)
	} else {
		addAll(signers, r.aggregate.Signers)
	}
}

// group holds the signatures of one statement.
type group struct {
	statement protocol.Statement
	verifier  *protocol.Verifier
	records   []*record
	// signers is the union over records.
	signers protocol.Bitmap
	// isSumInvalid is set from the failure of a sum until an invalid share is found.
	isSumInvalid bool
}

func (g *group) getSubject() subject { return getSubject(g.verifier, &g.statement) }

// recordQueue is in order of arrival. It skips removed records, and those that have moved to another class.
type recordQueue struct {
	records   []*record
	liveCount int
}

type store struct {
	groups map[subject][]*group
	shared recordQueue
	// pending holds the records that are not yet known to be expected or unexpected.
	pending []pendingRecord
	// unfolded holds groups with expected votes that their certificate lacks.
	unfolded     []*group
	nextExpiryAt time.Duration
}

func (m *Machine) findGroup(s subject, statement *protocol.Statement) *group {
	for _, g := range m.store.groups[s] {
		if g.statement == *statement {
			return g
		}
	}
	return nil
}

// addRecord indexes added, and notes the conflicts that it has with what is held.
func (m *Machine) addRecord(verifier *protocol.Verifier, statement *protocol.Statement, added *record) *record {
	s := getSubject(verifier, statement)
	signers := protocol.NewBitmap(verifier.GetMemberCount())
	added.addSignersTo(signers)
	m.raiseSuspicions(verifier, statement, signers)
	g := m.findGroup(s, statement)
	if g == nil {
		g = &group{statement: *statement, verifier: verifier, signers: signers}
		m.store.groups[s] = append(m.store.groups[s], g)
	}
	addAll(g.signers, signers)
	added.group, added.receivedAt, g.records = g, m.now, append(g.records, added)
	m.statistics.RecordCount++
	m.enqueueRecord(added)
	return added
}

// addAggregate holds signed, which is verified.
func (m *Machine) addAggregate(verifier *protocol.Verifier, signed *protocol.SignedStatement) *record {
	return m.addRecord(verifier, &signed.Statement, &record{aggregate: signed, signerIndex: -1, class: ClassShared})
}

func (m *Machine) getQueue(r *record) *recordQueue {
	if r.class == ClassShared {
		return &m.store.shared
	}
	return &m.members.getSigner(r.group.verifier, r.signerIndex).records[r.class]
}

func (m *Machine) enqueueRecord(added *record) {
	queue := m.getQueue(added)
	queue.records, queue.liveCount = append(queue.records, added), queue.liveCount+1
	m.trimQueue(queue, added.class)
}

// trimQueue removes the records that are too many or too old.
func (m *Machine) trimQueue(queue *recordQueue, class Class) {
	isGone := func(r *record) bool { return r.group == nil || r.class != class }
	for len(queue.records) > 0 {
		if oldest := queue.records[0]; !isGone(oldest) {
			if queue.liveCount <= MaxRecordCounts[class] && m.now-oldest.receivedAt < RetentionTime {
				break
			}
			m.removeRecord(oldest)
		}
		queue.records[0], queue.records = nil, queue.records[1:]
	}
	if len(queue.records) > 2*queue.liveCount+16 {
		queue.records = slices.DeleteFunc(queue.records, isGone)
	}
}

func (m *Machine) moveToShared(moved *record) {
	m.getQueue(moved).liveCount--
	moved.class = ClassShared
	m.enqueueRecord(moved)
}

func (m *Machine) removeRecord(removed *record) {
	if g := removed.group; g != nil {
		m.removeRecords(g, func(r *record) bool { return r == removed })
	}
}

func (m *Machine) removeRecords(g *group, isRemoved func(*record) bool) {
	g.signers = protocol.NewBitmap(g.verifier.GetMemberCount())
	g.records = slices.DeleteFunc(g.records, func(r *record) bool {
		if !isRemoved(r) {
			r.addSignersTo(g.signers)
			return false
		}
		m.getQueue(r).liveCount--
		m.statistics.RecordCount--
		r.group = nil
		return true
	})
	if len(g.records) > 0 {
		return
	}
	s := g.getSubject()
	if m.store.groups[s] = slices.DeleteFunc(m.store.groups[s], func(other *group) bool { return other == g }); len(m.store.groups[s]) == 0 {
		delete(m.store.groups, s)
	}
}

// expireRecords also frees the statements of accused members.
func (m *Machine) expireRecords() {
	if log := &m.announcements; len(log.entries) > 2*log.compactedLength+maxFrameRecordCount {
		log.compactEntries()
	}
	if m.now < m.store.nextExpiryAt {
		return
	}
	m.store.nextExpiryAt = m.now + time.Minute
	m.trimQueue(&m.store.shared, ClassShared)
	for _, entry := range m.members.ordered {
		for class := range ClassShared {
			queue := &entry.records[class]
			if m.proofs[entry.id] != nil {
				for _, r := range queue.records {
					m.removeRecord(r)
				}
			}
			m.trimQueue(queue, class)
		}
	}
	m.announcements.compactEntries()
}

// storeRecord asks the caller to keep r on disk.
func (m *Machine) storeRecord(r *record, isUnexpected bool) {
	stored := Record{Statement: r.group.statement, Class: r.class, IsUnexpected: isUnexpected}
	if r.signerIndex < 0 {
		stored.Aggregate = r.aggregate
	} else {
		stored.SignerIndex, stored.Signature = uint16(r.signerIndex), r.signature
	}
	m.output.Records = append(m.output.Records, stored)
}

// RestoreRecord takes a record that an earlier process stored. Proofs are restored first.
func (m *Machine) RestoreRecord(stored *Record) {
	verifier, err := m.config.Trust.FindVerifier(stored.Statement.MemberSetHash)
	if err != nil {
		return
	}
	// A retired set's record is kept even if the head is unknown. Its expiry is checked when a proof is formed.
	var restored *record
	switch index := int(stored.SignerIndex); {
	case stored.Aggregate != nil && stored.Aggregate.Signers.GetSize() == verifier.GetMemberCount():
		restored = m.addAggregate(verifier, stored.Aggregate)
	case stored.Aggregate == nil && index < verifier.GetMemberCount() && m.proofs[verifier.MemberSet.Members[index].ID] == nil &&
		!m.isReinstated(verifier, verifier.MemberSet.Members[index].ID) &&
		m.hasRoom(getSubject(verifier, &stored.Statement), &stored.Statement, index, &stored.Signature):
		restored = m.addRecord(verifier, &stored.Statement, &record{signerIndex: index, signature: stored.Signature, class: stored.Class})
	default:
		return
	}
	if stored.IsUnexpected {
		m.announceRecord(restored)
	}
}
