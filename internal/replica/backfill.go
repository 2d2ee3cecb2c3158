package replica

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/wire"
)

const (
	// urgentPeerCount peers are asked at once for a gap whose copies all fit in the window.
	urgentPeerCount = 3
	// requestLifetime is how long a response is accepted. Its peer gets no other request until then.
	requestLifetime = 10 * time.Second
	// longGapSize is the gap from which a back-fill checks only hashes, and takes at most half of one core from voting.
	longGapSize = 2048
	// The signatures are checked later, with pauses that are verificationPauseFactor times as long as the work.
	verificationPauseFactor = 3
	// The pause between passes over the peers starts at a quarter of a period, and doubles up to 256 periods.
	maxPassDoublingCount = 10
	// newPeerCheckInterval is the number of periods within which a newly linked peer is asked during that pause.
	newPeerCheckInterval = 4
)

// Backfill fetches the batches that the archive lacks. Each gap is repaired by itself, newest batch
// first, so that each is authenticated by the parent hash of one that is already stored.
//
// A pass asks the linked peers in turn for a gap's newest batches. If none has them, it asks where
// their archives continue, and stores that batch, which splits the gap in two.
type Backfill struct {
	config   Config
	wake     chan struct{}
	offers   chan peerMessage[[]protocol.LeaderCertificate]
	frontier frontierRepair

	// These belong to the goroutine of RepairGaps. The key of a gap is its oldest batch.
	gaps               map[uint64]*gapRepair
	window             transferWindow
	nextVerificationAt time.Time
	forgeryReport      sync.Once

	mutex sync.Mutex
	// requests holds at most one unanswered request for each peer, so that a faulty peer can
	// neither displace the responses of others nor cause repeated signature checks.
	requests map[protocol.MemberID]*fetch
	answered []*fetch
	// isOverdue holds the peers that have yet to answer an expired request.
	isOverdue map[protocol.MemberID]bool
}

// fetch is one request and, once that has arrived, its response.
type fetch struct {
	peer protocol.MemberID
	gap  *gapRepair
	// newestBatch is the request's To. isProbe accepts a response that starts below it.
	newestBatch        uint64
	isProbe            bool
	sentAt, answeredAt time.Time
	certificates       []protocol.LeaderCertificate
}

// gapRepair is the state of the current pass for one gap.
type gapRepair struct {
	archive.Gap
	// dueAt is the time of the next request. awaited holds the requests for which it is a timeout.
	dueAt   time.Time
	awaited []*fetch
	// asked holds the peers that have had a request in this pass and not delivered.
	asked map[protocol.MemberID]bool
	// unprobed holds those of them that have answered without the newest batch.
	unprobed []protocol.MemberID
	// witnesses holds the peers that answered a probe with each header of a retired member set.
	witnesses       map[protocol.Hash][]protocol.MemberID
	hasProgress     bool
	failedPassCount int
	// nextPassAt is zero until the pass has failed.
	nextPassAt time.Time
}

func (gap *gapRepair) beginPass() {
	gap.asked, gap.witnesses = make(map[protocol.MemberID]bool), make(map[protocol.Hash][]protocol.MemberID)
	gap.unprobed, gap.hasProgress, gap.nextPassAt = nil, false, time.Time{}
}

// NewBackfill returns a back-fill. The caller runs [Backfill.RepairGaps].
func NewBackfill(config Config) *Backfill {
	return &Backfill{
		config: config, wake: make(chan struct{}, 1), offers: make(chan peerMessage[[]protocol.LeaderCertificate], wire.MaxNodeCount),
		window:   transferWindow{size: urgentBatchCount},
		requests: make(map[protocol.MemberID]*fetch), isOverdue: make(map[protocol.MemberID]bool),
	}
}

// HandleMessage queues body if it is a response to a request. It never blocks.
func (service *Backfill) HandleMessage(from protocol.MemberID, body wire.Body) {
	if response, isFrontier := body.(*wire.FrontierResponse); isFrontier {
		service.frontier.handleResponse(&response.Frontier)
	}
	response, isResponse := body.(*wire.HistoryResponse)
	if !isResponse {
		return
	}
	service.mutex.Lock()
	defer service.mutex.Unlock()
	if request := service.requests[from]; request != nil {
		delete(service.requests, from)
		request.answeredAt, request.certificates = time.Now(), response.Certificates
		service.answered = append(service.answered, request)
		channels.TrySend(service.wake, struct{}{})
		return
	}
	service.config.notifyUnstored(from, response.Certificates, service.isOverdue[from])
	delete(service.isOverdue, from)
}

// CheckGaps starts a repair if the archive has a gap.
func (service *Backfill) CheckGaps() {
	if _, _, hasGap := service.config.Archive.FindNewestGap(); hasGap {
		channels.TrySend(service.wake, struct{}{})
	}
}

// RepairGaps returns when ctx ends.
func (service *Backfill) RepairGaps(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { service.frontier.runRequests(ctx, &service.config) })
	for ctx.Err() == nil {
		service.refreshGaps()
		for _, answered := range service.takeAnswered() {
			gaps := service.config.Archive.ListGaps()
			service.handleResponse(answered)
			service.config.notifyUnstored(answered.peer, listUnstored(answered.certificates, gaps, service.config.Archive.ListGaps()), true)
			service.refreshGaps()
		}
		// A read can turn a damaged record into a gap, and without commits nothing calls CheckGaps.
		var verificationDue <-chan time.Time
		dueDelay := newPeerCheckInterval * service.config.getPeriod()
		gap := service.selectNextGap()
		if (gap == nil || !gap.nextPassAt.IsZero() && !gap.hasProgress) && service.config.Archive.HasUnverified() {
			verificationDue = time.After(time.Until(service.nextVerificationAt))
		}
		if gap != nil {
			if !gap.dueAt.After(time.Now()) {
				service.advanceRepair(gap)
				continue
			}
			dueDelay = time.Until(gap.dueAt)
		}
		select {
		case <-ctx.Done():
		case <-service.wake:
		case offer := <-service.offers:
			service.storeOffer(offer.from, offer.body)
		case <-time.After(dueDelay):
		case <-verificationDue:
			service.verifyNextRun()
		}
	}
}

// listUnstored returns certificates without the prefix of descending batches that were in a gap before their response was handled, and are in none after.
func listUnstored(certificates []protocol.LeaderCertificate, before, after []archive.Gap) []protocol.LeaderCertificate {
	for index := range certificates {
		batch := certificates[index].Header.Batch
		containsBatch := func(gap archive.Gap) bool { return gap.From <= batch && batch <= gap.To }
		if batch != certificates[0].Header.Batch-uint64(index) || !slices.ContainsFunc(before, containsBatch) || slices.ContainsFunc(after, containsBatch) {
			return certificates[index:]
		}
	}
	return nil
}

// verifyNextRun checks stored signatures while no gap can be fetched.
func (service *Backfill) verifyNextRun() {
	startTime := time.Now()
	if err := service.config.Archive.VerifyNextRun(); err != nil {
		service.nextVerificationAt = time.Now().Add(requestLifetime) // The node's own writes report a failing disk.
		return
	}
	service.nextVerificationAt = time.Now().Add(verificationPauseFactor * time.Since(startTime))
}

func (service *Backfill) takeAnswered() (answered []*fetch) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	for peer, request := range service.requests {
		if time.Since(request.sentAt) > requestLifetime {
			delete(service.requests, peer)
			service.isOverdue[peer] = true
		}
	}
	answered, service.answered = service.answered, nil
	return answered
}

func (service *Backfill) refreshGaps() {
	previous := service.gaps
	service.gaps = make(map[uint64]*gapRepair, len(previous))
	for _, current := range service.config.Archive.ListGaps() {
		gap := previous[current.From]
		if gap == nil || current.To > gap.To {
			gap = &gapRepair{dueAt: time.Now()}
			gap.beginPass()
		}
		gap.Gap, service.gaps[current.From] = current, gap
	}
}

// selectNextGap returns the gap that is due first, or nil. The older gaps take turns
// with one request in flight. The newest, for which subscribers may wait, has its own.
func (service *Backfill) selectNextGap() *gapRepair {
	if len(service.gaps) == 0 {
		return nil
	}
	candidates := slices.Collect(maps.Values(service.gaps))
	newest := slices.MaxFunc(candidates, func(a, b *gapRepair) int { return cmp.Compare(a.From, b.From) })
	if index := slices.IndexFunc(candidates, func(gap *gapRepair) bool { return gap != newest && len(gap.awaited) > 0 }); index >= 0 {
		candidates = []*gapRepair{newest, candidates[index]}
	}
	return slices.MinFunc(candidates, func(a, b *gapRepair) int { return a.dueAt.Compare(b.dueAt) })
}

// advanceRepair takes the next step for a gap that is due.
func (service *Backfill) advanceRepair(gap *gapRepair) {
	if len(gap.awaited) > 0 {
		service.window.timeoutCount++
		gap.awaited = nil
	}
	now, period := time.Now(), service.config.getPeriod()
	switch peers := service.selectPeers(gap); {
	case len(peers) > 0:
		for _, peer := range peers {
			service.sendRequest(gap, peer, false)
		}
	case gap.hasProgress || !gap.nextPassAt.IsZero() && !now.Before(gap.nextPassAt):
		gap.beginPass()
	case len(gap.unprobed) > 0 && gap.From < gap.To:
		service.sendRequest(gap, gap.unprobed[0], true)
		gap.unprobed = gap.unprobed[1:]
	default:
		if gap.nextPassAt.IsZero() {
			gap.nextPassAt = now.Add(period / 4 << min(gap.failedPassCount, maxPassDoublingCount))
			gap.failedPassCount += min(1, len(gap.asked))
		}
		gap.dueAt = now.Add(min(gap.nextPassAt.Sub(now), newPeerCheckInterval*period))
	}
}

// selectPeers returns random linked peers that have not failed in this pass. Those that signed the
// batch after the gap come first: after a partition, most other linked peers have the same gap.
func (service *Backfill) selectPeers(gap *gapRepair) []protocol.MemberID {
	isSigner := func(protocol.MemberID) bool { return false }
	if child, err := service.config.Archive.ReadUnverified(gap.To + 1); err == nil {
		if verifier, err := service.config.Trust.FindVerifier(child.Header.MemberSetHash); err == nil {
			isSigner = func(id protocol.MemberID) bool {
				index, isMember := verifier.MemberSet.FindIndex(id)
				return isMember && child.Signers.Contains(index)
			}
		}
	}
	linked := service.config.Peers.SamplePeers(protocol.MaxMemberCount)
	service.mutex.Lock()
	defer service.mutex.Unlock()
	var signers, others []protocol.MemberID
	for _, id := range linked {
		switch {
		case gap.asked[id] || service.requests[id] != nil:
		case isSigner(id):
			signers = append(signers, id)
		default:
			others = append(others, id)
		}
	}
	peers := append(signers, others...)
	copyCount := max(1, uint64(service.window.size)/gap.CountBatches())
	return peers[:min(int(copyCount), urgentPeerCount, len(peers))]
}

// sendRequest does nothing if peer has an unanswered request.
func (service *Backfill) sendRequest(gap *gapRepair, peer protocol.MemberID, isProbe bool) {
	request := &fetch{peer: peer, gap: gap, newestBatch: gap.To, isProbe: isProbe, sentAt: time.Now()}
	service.mutex.Lock()
	isBusy := service.requests[peer] != nil
	if !isBusy {
		service.requests[peer] = request
	}
	service.mutex.Unlock()
	if isBusy {
		return
	}
	gap.asked[peer], gap.awaited = true, append(gap.awaited, request)
	period := service.config.getPeriod()
	// A Byzantine peer can inflate its round trip.
	gap.dueAt = request.sentAt.Add(min(service.config.Peers.GetRoundTrip(peer), period) + service.window.computeTimeout(period))
	body := &wire.HistoryRequest{From: gap.From, To: gap.To}
	if !isProbe {
		body.From = gap.To + 1 - min(gap.CountBatches(), uint64(service.window.size))
	}
	service.config.Peers.SendMessage(&wire.Message{Body: body}, peer)
}

func (service *Backfill) handleResponse(response *fetch) {
	gap, certificates, period, startTime := response.gap, response.certificates, service.config.getPeriod(), time.Now()
	hasNewestBatch := len(certificates) > 0 && certificates[0].Header.Batch == response.newestBatch
	if hasNewestBatch {
		roundTrip := service.config.Peers.GetRoundTrip(response.peer)
		service.window.recordResponse(period, roundTrip, response.answeredAt.Sub(response.sentAt)-roundTrip, len(certificates))
	}
	switch {
	case service.gaps[gap.From] != gap || response.newestBatch != gap.To:
		// Another peer's response came first.
	case hasNewestBatch && service.reportForgedHandover(certificates):
	case hasNewestBatch && (service.storeByHash(gap.Gap, certificates) || service.storeChain(certificates[:min(uint64(len(certificates)), gap.CountBatches())])):
		delete(gap.asked, response.peer)
		gap.hasProgress, gap.failedPassCount, gap.awaited, gap.dueAt = true, 0, nil, time.Now()
		if gap.CountBatches() >= longGapSize {
			// The wait for the next response is part of the pause, and is about as long as the wait for this one.
			gap.dueAt = gap.dueAt.Add(max(0, time.Since(startTime)-response.answeredAt.Sub(response.sentAt)))
		}
	case response.isProbe && len(certificates) > 0 && service.splitGap(gap, response.peer, &certificates[0]):
		delete(service.gaps, gap.From)
	default:
		if !response.isProbe {
			gap.unprobed = append(gap.unprobed, response.peer)
		}
		if index := slices.Index(gap.awaited, response); index >= 0 {
			if gap.awaited = slices.Delete(gap.awaited, index, index+1); len(gap.awaited) == 0 {
				gap.dueAt = time.Now().Add(period / 50)
			}
		}
	}
}
