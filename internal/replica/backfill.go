package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

const (
	historyQueueLength = 256
	// urgentGapSize is the largest gap that subscribers are likely to wait for.
	// It is requested from urgentPeerCount peers at once.
	urgentGapSize   = 16
	urgentPeerCount = 3
	// maxFetchSize is the most batches that are requested at once and verified
	// together, which shares a fixed cost of one Miller loop per member.
	maxFetchSize = 4 * wire.MaxHistoryBatchCount
	// maxAskedCount bounds the unanswered requests whose responses are still admitted.
	maxAskedCount = 4 * urgentPeerCount
	// longGapSize is the gap from which a back-fill takes at most half of one core from voting.
	longGapSize = 2048
	// servedBatchRate is how many certificates a node serves each second, divided
	// evenly among the members. One that back-fills asks a different peer each time.
	servedBatchRate = 1024
	// totalBatchRate is the rate and burst of the budget that all peers share, about
	// 2% of a core. It bounds the work when many spend their own bursts at once.
	totalBatchRate = 4 * maxFetchSize
)

// HistoryServer answers other members' requests for stored certificates.
type HistoryServer struct {
	config   Config
	requests chan peerMessage[*wire.HistoryRequest]
	budgets  sync.Map
}

// NewHistoryServer returns a server. The caller runs [HistoryServer.ServeRequests].
func NewHistoryServer(config Config) *HistoryServer {
	return &HistoryServer{config: config, requests: make(chan peerMessage[*wire.HistoryRequest], historyQueueLength)}
}

func (server *HistoryServer) getBudget(id protocol.MemberID) *rate.Limiter {
	budget, _ := server.budgets.LoadOrStore(id, rate.NewLimiter(servedBatchRate/rate.Limit(server.config.Trust.GetLatestVerifier().GetMemberCount()), maxFetchSize))
	return budget.(*rate.Limiter)
}

// HandleMessage queues body if it is a request. It never blocks.
func (server *HistoryServer) HandleMessage(from protocol.MemberID, body wire.Body) {
	if request, isRequest := body.(*wire.HistoryRequest); isRequest && server.getBudget(from).AllowN(time.Now(), urgentGapSize) {
		trySend(server.requests, peerMessage[*wire.HistoryRequest]{from, request})
	}
}

// ServeRequests returns when ctx ends.
func (server *HistoryServer) ServeRequests(ctx context.Context) {
	totalBudget := rate.NewLimiter(totalBatchRate, totalBatchRate)
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-server.requests:
			isAccused, budget := server.config.IsAccused(request.from), server.getBudget(request.from)
			chargeBudgets := func() bool { return !isAccused && budget.Allow() && totalBudget.Allow() }
			server.config.Peers.SendMessage(&wire.Message{Body: server.readHistory(request.body, chargeBudgets)}, request.from)
		}
	}
}

// readHistory returns up to the urgentGapSize certificates that admission paid
// for, and then one more each time that chargeBudgets succeeds.
func (server *HistoryServer) readHistory(request *wire.HistoryRequest, chargeBudgets func() bool) *wire.HistoryResponse {
	response := new(wire.HistoryResponse)
	for batch := request.To; batch >= max(request.From, 1) && len(response.Certificates) < wire.MaxHistoryBatchCount; batch-- {
		certificate, err := server.config.Archive.ReadCertificate(batch)
		if err != nil || len(response.Certificates) >= urgentGapSize && !chargeBudgets() {
			break
		}
		response.Certificates = append(response.Certificates, *certificate)
	}
	return response
}

// Backfill fetches the batches that the archive lacks, newest first, so that
// each is authenticated by the parent hash of one that is already stored.
type Backfill struct {
	config    Config
	wake      chan struct{}
	responses chan peerMessage[*wire.HistoryResponse]

	// fetchSize is maxFetchSize, or one response after a timeout, so that repeated requests do not congest a slow link.
	fetchSize uint64

	mutex sync.Mutex
	// asked has the receiver of each unanswered request, newest first.
	asked []protocol.MemberID
}

// NewBackfill returns a back-fill. The caller runs [Backfill.RepairGaps].
func NewBackfill(config Config) *Backfill {
	return &Backfill{config: config, fetchSize: maxFetchSize, wake: make(chan struct{}, 1), responses: make(chan peerMessage[*wire.HistoryResponse], maxAskedCount)}
}

// HandleMessage queues body if it is a response to a request. It never blocks.
func (service *Backfill) HandleMessage(from protocol.MemberID, body wire.Body) {
	if response, isResponse := body.(*wire.HistoryResponse); isResponse && service.admitResponse(from) {
		trySend(service.responses, peerMessage[*wire.HistoryResponse]{from, response})
	}
}

// CheckGaps starts a repair if the archive has a gap.
func (service *Backfill) CheckGaps() {
	if _, _, hasGap := service.config.Archive.FindNewestGap(); hasGap {
		trySend(service.wake, struct{}{})
	}
}

// admitResponse admits one response for each request, so that a faulty peer can
// neither displace the responses of others nor cause repeated signature checks.
func (service *Backfill) admitResponse(from protocol.MemberID) bool {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	index := slices.Index(service.asked, from)
	if index >= 0 {
		service.asked = slices.Delete(service.asked, index, index+1)
	}
	return index >= 0
}

// recordRequests keeps earlier requests, because a slow peer's response is still useful.
func (service *Backfill) recordRequests(peers []protocol.MemberID) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	service.asked = slices.Concat(peers, service.asked[:min(len(service.asked), maxAskedCount-len(peers))])
}

// RepairGaps returns when ctx ends.
func (service *Backfill) RepairGaps(ctx context.Context) {
	for failureCount := 0; ctx.Err() == nil; {
		if from, to, hasGap := service.config.Archive.FindNewestGap(); hasGap {
			// The linked signers may all be faulty or have lost the batches, so every other attempt ignores them.
			peers := service.choosePeers(from, to, failureCount%2 == 0)
			if failureCount++; service.fetchRange(ctx, peers, from, to) {
				failureCount = 0
			}
			continue
		}
		service.mutex.Lock()
		service.asked = nil
		service.mutex.Unlock()
		select {
		case <-ctx.Done():
		case <-service.wake:
		}
	}
}

// choosePeers returns random linked peers to ask for batches from to to. If prefersSigners
// is set, those that signed the next batch come first: after a partition most other linked
// peers have the same gap.
func (service *Backfill) choosePeers(from, to uint64, prefersSigners bool) []protocol.MemberID {
	peerCount := urgentPeerCount
	if to-from >= wire.MaxHistoryBatchCount {
		peerCount = 1
	}
	peers := service.config.Peers.SamplePeers(protocol.MaxMemberCount)
	if child, err := service.config.Archive.ReadCertificate(to + 1); err == nil && prefersSigners {
		if verifier, err := service.config.Trust.FindVerifier(child.Header.MemberSetHash); err == nil {
			var signers, others []protocol.MemberID
			for _, id := range peers {
				if index, isMember := verifier.MemberSet.FindIndex(id); isMember && child.Signers.Contains(index) {
					signers = append(signers, id)
				} else {
					others = append(others, id)
				}
			}
			peers = append(signers, others...)
		}
	}
	return peers[:min(peerCount, len(peers))]
}

// fetchRange requests the newest batches of from to to from peers, and reports
// whether it stored some of them before the timeout.
func (service *Backfill) fetchRange(ctx context.Context, peers []protocol.MemberID, from, to uint64) bool {
	timeout := service.config.getPeriod() / 4
	if to-from >= urgentGapSize {
		timeout = service.config.getPeriod()
	}
	batchCount, awaitedCount := min(to-from+1, service.fetchSize), 0
	for offset := uint64(0); offset < batchCount; offset += wire.MaxHistoryBatchCount {
		service.recordRequests(peers)
		service.config.Peers.SendMessage(&wire.Message{Body: &wire.HistoryRequest{From: from, To: to - offset}}, peers...)
		awaitedCount += len(peers)
	}
	// incomplete holds, for each peer, the full responses that its next one continues.
	incomplete := make(map[protocol.MemberID][]protocol.LeaderCertificate)
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return false
		case <-timer.C:
			if awaitedCount > 0 {
				service.fetchSize = wire.MaxHistoryBatchCount
			}
			for _, certificates := range incomplete {
				if service.storeCertificates(ctx, certificates, from, to) {
					return true
				}
			}
			return false
		case response := <-service.responses:
			certificates, received := incomplete[response.from], response.body.Certificates
			if slices.Contains(peers, response.from) {
				awaitedCount--
			}
			if len(received) > 0 && received[0].Header.Batch == to-uint64(len(certificates)) {
				certificates = append(certificates, received...)
				if len(received) == wire.MaxHistoryBatchCount && uint64(len(certificates)) < batchCount {
					incomplete[response.from] = certificates
					continue
				}
			}
			delete(incomplete, response.from)
			if service.storeCertificates(ctx, certificates, from, to) {
				service.fetchSize = maxFetchSize
				return true
			}
			// A peer that lacks the batches says so at once. Waiting after other responses limits the cost of forged ones.
			if awaitedCount == 0 && len(certificates) == 0 {
				timer.Reset(service.config.getPeriod() / 50)
			}
		}
	}
}

// storeCertificates stores the valid certificates of one member set that descend
// from batch to, and reports whether there was one.
func (service *Backfill) storeCertificates(ctx context.Context, certificates []protocol.LeaderCertificate, from, to uint64) bool {
	startTime := time.Now()
	var verifier *protocol.Verifier
	for index := range certificates {
		header := &certificates[index].Header
		signingSet, err := service.config.Trust.CheckHeader(header)
		if batch := to - uint64(index); batch < from || header.Batch != batch || err != nil || index > 0 && signingSet != verifier {
			certificates = certificates[:index]
			break
		}
		verifier = signingSet
	}
	// The first is checked alone, so that a forged response costs one check.
	if len(certificates) == 0 || !service.verifyAndStore(verifier, &certificates[0]) {
		return false
	}
	ancestors := certificates[1:]
	validCount, err := verifier.VerifyAncestors(&certificates[0].Header, ancestors)
	if err == nil {
		validCount = len(ancestors)
	}
	for index := range validCount {
		if service.config.StoreCertificate(&ancestors[index]) != nil {
			break
		}
	}
	if err != nil {
		// If only its link to the child is wrong, it proves a fork.
		service.verifyAndStore(verifier, &ancestors[validCount])
	}
	service.config.NotifyArchiveChanged()
	if to-from >= longGapSize {
		sleepContext(ctx, time.Since(startTime))
	}
	return true
}

// verifyAndStore reports whether it stored certificate.
func (service *Backfill) verifyAndStore(verifier *protocol.Verifier, certificate *protocol.LeaderCertificate) bool {
	if verifier.VerifyCertificate(certificate) != nil {
		return false
	}
	child, err := service.config.Archive.ReadCertificate(certificate.Header.Batch + 1)
	isLinked := err == nil && child.Header.ParentHash == certificate.Header.ComputeHash()
	// The keys of a retired member set may have leaked, so its signatures alone prove nothing.
	if !isLinked && verifier != service.config.Trust.GetLatestVerifier() {
		return false
	}
	if !isLinked && err == nil {
		service.config.ReportFork(child, certificate)
		return false
	}
	return service.config.StoreCertificate(certificate) == nil
}
