package replica

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// urgentBatchCount is the largest gap that subscribers are likely to wait for. A response that a peer's own budget pays for has this size.
	urgentBatchCount = 16
	// urgentRequestRate is the number of such responses a second, divided evenly among the members. Each may ask for urgentRequestBurst at once.
	urgentRequestRate  = 64
	urgentRequestBurst = 64
	// sharedBatchRate is the rate and burst, in certificates, of the budget that all requesters share: about 2% of a core, and 20 Mbit/s.
	sharedBatchRate = 4096
	// minResponseCost bounds the rate of short and empty responses, since no budget of the link counts the request after one.
	minResponseCost = 16
	// spareCapacityFactor multiplies that rate while the node has spare capacity, so a slow uplink falls back after one late batch.
	spareCapacityFactor = 8
	// Each peer gets at most spareCopyCount times the archive in that way within spareInterval.
	spareCopyCount = 2
	spareInterval  = 24 * time.Hour
	// maxBusyShare bounds the share of one core, which matters while stored signatures still need a check.
	maxBusyShare = 0.25
	// maxWaitingRequestCount bounds the requests of one peer that wait for the shared budget.
	maxWaitingRequestCount = 4
	urgentQueueLength      = 256
)

type historyRequest = peerMessage[*wire.HistoryRequest]

// HistoryServer answers other members' requests for stored certificates. A request within its sender's own
// budget is answered at once. Others wait in order for the shared budget, so a lone requester gets all of that.
type HistoryServer struct {
	config           Config
	createdAt        time.Time
	urgentQuota      *admission.Quota
	urgent           chan historyRequest
	wake             chan struct{}
	frontierRequests chan peerMessage[*wire.FrontierRequest]

	// spareCounts holds the certificates that each peer has had from spare capacity since spareSince. Both belong to ServeRequests.
	spareCounts map[protocol.MemberID]uint64
	spareSince  time.Time

	mutex         sync.Mutex
	waitingCounts map[protocol.MemberID]int
	waiting       []historyRequest
}

// NewHistoryServer returns a server. The caller runs [HistoryServer.ServeRequests].
func NewHistoryServer(config Config) *HistoryServer {
	perPeer := admission.Rate{PerSecond: urgentRequestRate / float64(config.Trust.GetLatestVerifier().GetMemberCount()), Burst: urgentRequestBurst}
	return &HistoryServer{
		config: config, urgent: make(chan historyRequest, urgentQueueLength), wake: make(chan struct{}, 1),
		waitingCounts: make(map[protocol.MemberID]int), frontierRequests: make(chan peerMessage[*wire.FrontierRequest], urgentQueueLength),
		createdAt: time.Now(), urgentQuota: admission.NewQuota(perPeer, admission.Rate{}),
	}
}

// HandleMessage queues body if it is a request. It never blocks.
func (server *HistoryServer) HandleMessage(from protocol.MemberID, body wire.Body) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if request, isFrontier := body.(*wire.FrontierRequest); isFrontier && server.urgentQuota.AdmitCost(time.Since(server.createdAt), from, 1) {
		channels.TrySend(server.frontierRequests, peerMessage[*wire.FrontierRequest]{from, request})
	}
	request, isRequest := body.(*wire.HistoryRequest)
	if !isRequest {
		return
	}
	// A sender's responses stay in the order of its requests.
	if server.waitingCounts[from] == 0 && server.urgentQuota.AdmitCost(time.Since(server.createdAt), from, 1) && channels.TrySend(server.urgent, historyRequest{from, request}) {
		return
	}
	if server.waitingCounts[from] < maxWaitingRequestCount && !server.config.IsAccused(from) {
		server.waitingCounts[from]++
		server.waiting = append(server.waiting, historyRequest{from, request})
		channels.TrySend(server.wake, struct{}{})
	}
}

func (server *HistoryServer) takeWaitingRequest() (request historyRequest, isFound bool) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if len(server.waiting) == 0 || len(server.urgent) > 0 {
		return request, false
	}
	request, server.waiting = server.waiting[0], server.waiting[1:]
	server.waitingCounts[request.from]--
	return request, true
}

// ServeRequests returns when ctx ends.
func (server *HistoryServer) ServeRequests(ctx context.Context) {
	sharedBudget := rate.NewLimiter(sharedBatchRate, sharedBatchRate)
	for ctx.Err() == nil {
		var refilled <-chan time.Time
		if delay := sharedBudget.ReserveN(time.Now(), 0).Delay(); delay > 0 {
			refilled = time.After(delay)
		} else if request, isFound := server.takeWaitingRequest(); isFound {
			cost := max(minResponseCost, server.sendResponse(request, wire.MaxHistoryBatchCount, 0))
			sharedBudget.ReserveN(time.Now(), cost)
			continue
		}
		select {
		case <-ctx.Done():
		case <-refilled:
		case <-server.wake:
		case request := <-server.frontierRequests:
			server.sendFrontier(request)
		case request := <-server.urgent:
			maxCount := urgentBatchCount
			if !server.config.IsAccused(request.from) {
				maxCount = min(maxCount+max(0, int(sharedBudget.Tokens())), wire.MaxHistoryBatchCount)
			}
			cost := server.sendResponse(request, maxCount, urgentBatchCount)
			sharedBudget.ReserveN(time.Now(), cost)
		}
	}
}

// sendResponse returns the cost of the response to the shared budget. The first prepaidCount certificates have none.
func (server *HistoryServer) sendResponse(request historyRequest, maxCount, prepaidCount int) (cost int) {
	startTime, batch := time.Now(), server.config.Archive.FindStoredBatch(request.body.To)
	if batch != request.body.To {
		// One certificate tells the requester where this archive continues.
		maxCount = 1
	}
	certificates := server.config.Archive.ReadDescending(max(request.body.From, batch+1-min(batch, uint64(maxCount))), batch)
	server.config.Peers.SendMessage(&wire.Message{Body: &wire.HistoryResponse{Certificates: certificates}}, request.from)
	if cost = len(certificates) - prepaidCount; cost <= 0 {
		return 0
	}
	if server.admitSpareCapacity(request.from, cost) {
		cost = (cost + spareCapacityFactor - 1) / spareCapacityFactor
	}
	return min(max(cost, int(time.Since(startTime).Seconds()*sharedBatchRate/maxBusyShare)), sharedBatchRate)
}

func (server *HistoryServer) admitSpareCapacity(peer protocol.MemberID, batchCount int) bool {
	if time.Since(server.spareSince) > spareInterval {
		server.spareCounts, server.spareSince = make(map[protocol.MemberID]uint64), time.Now()
	}
	latestBatch := server.config.Archive.GetLatestBatch()
	retainedCount := latestBatch - min(latestBatch, server.config.Archive.GetOldestBatch())
	if server.spareCounts[peer] >= spareCopyCount*retainedCount || server.config.HasSpareCapacity == nil || !server.config.HasSpareCapacity() {
		return false
	}
	server.spareCounts[peer] += uint64(batchCount)
	return true
}
