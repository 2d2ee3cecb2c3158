package evidence

import (
	"container/list"
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// Class names the queue that holds a statement. A full queue drops its oldest.
type Class uint8

// The classes. Each member has a queue of the first two, so it can displace only its own statements.
const (
	// ClassTimely holds statements that arrived near the node's own round.
	ClassTimely Class = iota
	// ClassUntimely holds the others, admitted at a limited rate.
	ClassUntimely
	// ClassShared holds sums of late votes.
	ClassShared
	// ClassAccepted holds the verified statements that the node acted on. Only the progress of rounds displaces
	// them from memory, and [Config.ReadAccepted] still returns the proposals and seals after that.
	ClassAccepted
	// ClassRelayed holds the certificates that peers have sent, if they have a signer that the verified ones lack.
	// Each sender has a queue. They are stored only as [Received].
	ClassRelayed
	classCount
)

func (class Class) hasMemberQueues() bool { return class < ClassShared || class == ClassRelayed }

// MaxRecordCounts holds the length of a queue of each class.
var MaxRecordCounts = [classCount]int{ClassTimely: 8192, ClassUntimely: 2048, ClassShared: 8192, ClassAccepted: 4096, ClassRelayed: 8192}

// MaxClassRecordCount limits all queues of one class together. Beyond it the longest drops its oldest.
// Those of ClassRelayed together have the limit of one queue.
const MaxClassRecordCount = 1 << 16

// subjectRecords holds the records of one subject in ascending order of signerIndex, and then of arrival.
type subjectRecords []*record

// findRange returns the bounds of the records with signerIndex.
func (records subjectRecords) findRange(signerIndex int) (start, end int) {
	start, _ = slices.BinarySearchFunc(records, signerIndex, func(r *record, index int) int { return r.signerIndex - index })
	for end = start; end < len(records) && records[end].signerIndex == signerIndex; {
		end++
	}
	return start, end
}

// selectSigner returns a slice that is valid until the store changes.
func (records subjectRecords) selectSigner(signerIndex int) []*record {
	start, end := records.findRange(signerIndex)
	return records[start:end]
}

// store indexes the records in memory, and limits their number.
type store struct {
	subjects map[subject]subjectRecords
	// queues holds the records in order of arrival. It is indexed by member id, which counts from 0. ClassShared and ClassAccepted use only index 0.
	queues [classCount][]*list.List
	counts [classCount]int
}

func (s *store) getQueue(r *record) *list.List {
	index := 0
	if r.class.hasMemberQueues() {
		index = int(r.getSignerID())
	}
	for len(s.queues[r.class]) <= index {
		s.queues[r.class] = append(s.queues[r.class], list.New())
	}
	return s.queues[r.class][index]
}

func getOldest(queue *list.List) *record { return queue.Front().Value.(*record) }

func (s *store) addRecord(added *record) {
	key, queue := added.getSubject(), s.getQueue(added)
	_, end := s.subjects[key].findRange(added.signerIndex)
	s.subjects[key], added.element = slices.Insert(s.subjects[key], end, added), queue.PushBack(added)
	if s.counts[added.class]++; queue.Len() > MaxRecordCounts[added.class] {
		s.removeRecord(getOldest(queue))
	} else if s.counts[added.class] > MaxClassRecordCount || s.counts[ClassRelayed] > MaxRecordCounts[ClassRelayed] {
		s.removeRecord(getOldest(slices.MaxFunc(s.queues[added.class], func(a, b *list.List) int { return a.Len() - b.Len() })))
	}
}

func (s *store) removeRecord(removed *record) {
	if removed.isRemoved {
		return
	}
	key := removed.getSubject()
	records := s.subjects[key]
	position := slices.Index(records, removed)
	if s.subjects[key] = slices.Delete(records, position, position+1); len(records) == 1 {
		delete(s.subjects, key)
	}
	removed.isRemoved = true
	s.counts[removed.class]--
	s.getQueue(removed).Remove(removed.element)
}

// expireRecords removes the oldest records of each queue while isExpired holds for them.
func (s *store) expireRecords(isExpired func(*record) bool) {
	for _, queue := range slices.Concat(s.queues[:]...) {
		for queue.Len() > 0 && isExpired(getOldest(queue)) {
			s.removeRecord(getOldest(queue))
		}
	}
}

// findVerified returns a record that can replace signed, whose subject is key, or nil.
func (s *store) findVerified(key subject, signed *protocol.SignedStatement) *record {
	for _, signerIndex := range []int{noSigner, findFirst(signed.Signers)} {
		for _, r := range s.subjects[key].selectSigner(signerIndex) {
			if r.includesSigned(signed) {
				return r
			}
		}
	}
	return nil
}
