package admission

import (
	"sync"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

// maxCertificateSize exceeds the size of a certificate at protocol.MaxMemberCount, with its share of chunk headers.
const maxCertificateSize = 2100

var historyRequestSize = len(codec.Encode(&wire.Message{Body: new(wire.HistoryRequest)}))

// creditTable holds, for each peer, the bytes of one history response that no budget counts. The budgets would limit a refetch
// to 600 batches a second. Instead the requester paces it by its requests, and the server by a budget of its own.
type creditTable struct {
	mutex      sync.Mutex
	byteCounts map[protocol.MemberID]int
	// awaitsRequest holds the peers whose request after that response has not arrived. Only the server reads it.
	awaitsRequest map[protocol.MemberID]bool
}

// grantCredit replaces the credit of id, so none can be saved up.
func (table *creditTable) grantCredit(id protocol.MemberID, byteCount int) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.byteCounts == nil {
		table.byteCounts, table.awaitsRequest = make(map[protocol.MemberID]int), make(map[protocol.MemberID]bool)
	}
	table.byteCounts[id], table.awaitsRequest[id] = byteCount, true
}

// spendCredit returns the part of byteCount that the credit of id does not cover.
func (table *creditTable) spendCredit(id protocol.MemberID, class Class, byteCount int) int {
	if class != ClassSync {
		return byteCount
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	coveredCount := min(table.byteCounts[id], byteCount)
	if coveredCount > 0 {
		table.byteCounts[id] -= coveredCount
	}
	return byteCount - coveredCount
}

func computeMaxResponseSize(request *wire.HistoryRequest) int {
	return int(min(request.To-request.From+1, wire.MaxHistoryBatchCount)) * maxCertificateSize
}

// ExemptHistoryResponse lets the next byteCount bytes of ClassSync to a peer exceed the send rate. That peer must have
// asked for history.
func (c *Controller) ExemptHistoryResponse(to protocol.MemberID, byteCount int) {
	const chunkHeaderDivisor = 256
	c.sendCredits.grantCredit(to, byteCount+byteCount/chunkHeaderDivisor)
}

// SpendRequestCredit reports whether a frame of ClassVoting is exempt from all budgets. Each ExemptHistoryResponse exempts one of the
// size of a request, because a refetch makes more requests than a flood has frames. The server's budget bounds the responses.
func (c *Controller) SpendRequestCredit(from protocol.MemberID, byteCount int) bool {
	if byteCount != historyRequestSize {
		return false
	}
	table := &c.sendCredits
	table.mutex.Lock()
	defer table.mutex.Unlock()
	isExempt := table.awaitsRequest[from]
	delete(table.awaitsRequest, from)
	return isExempt
}
