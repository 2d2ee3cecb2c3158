package evidence

import (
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
	classCount
)

// MaxRecordCounts holds the length of a queue of each class.
var MaxRecordCounts = [classCount]int{ClassTimely: 8192, ClassUntimely: 2048, ClassShared: 8192, ClassAccepted: 4096}

// MaxClassRecordCount limits all queues of one class together. Beyond it the longest drops its oldest.
const MaxClassRecordCount = 1 << 16

// recordQueue is in order of arrival, and may still hold removed records.
type recordQueue struct {
	records   []*record
	liveCount int
}

// findOldest returns nil if the queue is empty.
func (queue *recordQueue) findOldest() *record {
	for ; len(queue.records) > 0; queue.records = queue.records[1:] {
		if !queue.records[0].isRemoved {
			return queue.records[0]
		}
		queue.records[0] = nil
	}
	return nil
}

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
	// queues is indexed by member id, which counts from 0. The classes from ClassShared use only index 0.
	queues [classCount][]recordQueue
	counts [classCount]int
}

func (s *store) getQueue(r *record) *recordQueue {
	index, queues := 0, &s.queues[r.class]
	if r.class < ClassShared {
		index = int(r.getSignerID())
	}
	*queues = append(*queues, make([]recordQueue, max(0, index+1-len(*queues)))...)
	return &(*queues)[index]
}

func (s *store) addRecord(added *record) {
	key, queue := added.getSubject(), s.getQueue(added)
	_, end := s.subjects[key].findRange(added.signerIndex)
	s.subjects[key] = slices.Insert(s.subjects[key], end, added)
	queue.records, queue.liveCount = append(queue.records, added), queue.liveCount+1
	if s.counts[added.class]++; queue.liveCount > MaxRecordCounts[added.class] {
		s.removeRecord(queue.findOldest())
	} else if s.counts[added.class] > MaxClassRecordCount {
		for index := range s.queues[added.class] {
			if other := &s.queues[added.class][index]; other.liveCount > queue.liveCount {
				queue = other
			}
		}
		s.removeRecord(queue.findOldest())
	}
}

func (s *store) removeRecord(removed *record) {
	if removed.isRemoved {
		return
	}
	key, queue := removed.getSubject(), s.getQueue(removed)
	records := s.subjects[key]
	start, end := records.findRange(removed.signerIndex)
	position := start + slices.Index(records[start:end], removed)
	if s.subjects[key] = slices.Delete(records, position, position+1); len(records) == 1 {
		delete(s.subjects, key)
	}
	removed.isRemoved = true
	s.counts[removed.class]--
	if queue.liveCount--; len(queue.records) > 2*queue.liveCount {
		queue.records = slices.DeleteFunc(queue.records, func(r *record) bool { return r.isRemoved })
	}
}

// expireRecords removes the oldest records of each queue while isExpired holds for them.
func (s *store) expireRecords(isExpired func(*record) bool) {
	for _, queues := range s.queues {
		for index := range queues {
			for oldest := queues[index].findOldest(); oldest != nil && isExpired(oldest); oldest = queues[index].findOldest() {
				s.removeRecord(oldest)
			}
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
