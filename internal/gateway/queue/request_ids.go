package queue

import "laketon.example/laketon/internal/gateway/entry"

// maxRequestIDCount is 16 times the requests that can wait. The successor of a forgotten request is refused, and repeated.
const maxRequestIDCount = 1 << 14

// requestIDs holds the Submission.ID of the latest submissions whose entries are all pending or final. Its zero value is empty.
type requestIDs struct {
	isListed map[string]bool
	// ordered starts with the oldest.
	ordered []string
}

func (ids *requestIDs) addID(id string) {
	if ids.isListed[id] {
		return
	}
	if ids.isListed == nil {
		ids.isListed = map[string]bool{}
	}
	if len(ids.ordered) == maxRequestIDCount {
		delete(ids.isListed, ids.ordered[0])
		ids.ordered = ids.ordered[1:]
	}
	ids.isListed[id], ids.ordered = true, append(ids.ordered, id)
}

// hasPredecessor reports whether after is a pending or final key, or the id of a queued request. The caller holds mutex.
func (queue *Queue) hasPredecessor(after string) bool {
	_, isKey := queue.findKey(after)
	return isKey || queue.requestIDs.isListed[after]
}

// recordRequestID lets the successors of the request with id proceed, unless the queue has discarded entries since discardCount.
func (queue *Queue) recordRequestID(id string, discardCount uint64) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if id != "" && discardCount == queue.discardCount {
		queue.requestIDs.addID(id)
		queue.signalChange()
	}
}

// discardEntries removes entries that are not known to be final. Any request may have had one. The caller holds mutex.
func (queue *Queue) discardEntries(discarded []entry.Entry) {
	queue.removePending(discarded)
	queue.requestIDs = requestIDs{}
	queue.discardCount++
}
