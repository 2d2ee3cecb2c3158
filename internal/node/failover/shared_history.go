package failover

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/wire"
)

const (
	// gapRequestDelay leaves a gap to the linked peers while they make progress, which spares the signer's connection.
	gapRequestDelay      = 2 * time.Second
	maxRequestedGapCount = 64
	// maxRequestAge is in batches. The signer keeps the pages of sessions that have ended.
	maxRequestAge = 32
	// offerLifetime exceeds the interval at which a node reads all pages again.
	offerLifetime = 2 * rereadIntervalCount * memberExchangeInterval
)

// historyPage is the holder's request for the batches in gaps, or another node's offer of certificates. It never decodes as a sharedPage.
type historyPage struct {
	// latestBatch is that of the requester.
	latestBatch  uint64
	gaps         []requestedGap
	certificates []protocol.LeaderCertificate
}

// Transcode implements [codec.Value].
func (page *historyPage) Transcode(c *codec.Codec) {
	c.Constant("pageKind", 0xff)
	c.Uint64(&page.latestBatch)
	codec.Slice(c, &page.gaps, maxRequestedGapCount)
	codec.Slice(c, &page.certificates, wire.MaxHistoryBatchCount)
}

type requestedGap archive.Gap

// Transcode implements [codec.Value].
func (gap *requestedGap) Transcode(c *codec.Codec) {
	c.Uint64(&gap.From)
	c.Uint64(&gap.To)
}

// sharedHistory lets the holder of the lease repair its gaps from the member's other nodes, which have no links and so serve no peer.
type sharedHistory struct {
	archive *archive.Archive

	// mutex guards requested, which holds the gaps that were read since the last call of buildOffer.
	mutex     sync.Mutex
	requested []requestedGap

	// The fields below belong to the member exchange. The key of a gap is its oldest batch.
	gaps      map[uint64]observedGap
	offer     historyPage
	offeredAt time.Time
}

// observedGap has had its newest batch since unchangedSince, or is already requested.
type observedGap struct {
	newestBatch    uint64
	unchangedSince time.Time
}

// buildRequest lists the gaps in which the peers have stopped making progress.
func (history *sharedHistory) buildRequest(now time.Time) *historyPage {
	request, previous := new(historyPage), history.gaps
	history.gaps = make(map[uint64]observedGap, len(previous))
	for _, gap := range history.archive.ListGaps() {
		observed, exists := previous[gap.From]
		if exists && now.Sub(observed.unchangedSince) >= gapRequestDelay {
			request.gaps, request.latestBatch = append(request.gaps, requestedGap(gap)), history.archive.GetLatestBatch()
		} else if observed.newestBatch != gap.To {
			observed = observedGap{gap.To, now}
		}
		history.gaps[gap.From] = observed
	}
	// A random sample keeps gaps that no node can fill from hiding the others.
	rand.Shuffle(len(request.gaps), func(a, b int) { request.gaps[a], request.gaps[b] = request.gaps[b], request.gaps[a] })
	request.gaps = request.gaps[:min(len(request.gaps), maxRequestedGapCount)]
	return request
}

func (history *sharedHistory) adoptRequest(request *historyPage) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	if len(request.gaps) > 0 && request.latestBatch+maxRequestAge >= history.archive.GetLatestBatch() {
		history.requested = request.gaps
	}
}

// buildOffer returns the newest batches of a requested gap, which their child authenticates, or else the newest stored batch inside one.
func (history *sharedHistory) buildOffer(now time.Time) *historyPage {
	history.mutex.Lock()
	requested := history.requested
	history.requested = nil
	history.mutex.Unlock()
	hasBatch := func(gap requestedGap) bool { return history.archive.FindStoredBatch(gap.To) >= max(1, gap.From) }
	hasNewestBatch := func(gap requestedGap) bool { return hasBatch(gap) && history.archive.FindStoredBatch(gap.To) == gap.To }
	if index := slices.IndexFunc(requested, hasNewestBatch); index >= 0 {
		gap := requested[index]
		history.offer.certificates, history.offeredAt = history.archive.ReadDescending(gap.To+1-min(archive.Gap(gap).CountBatches(), wire.MaxHistoryBatchCount), gap.To), now
	} else if index := slices.IndexFunc(requested, hasBatch); index >= 0 {
		batch := history.archive.FindStoredBatch(requested[index].To)
		history.offer.certificates, history.offeredAt = history.archive.ReadDescending(batch, batch), now
	} else if now.Sub(history.offeredAt) >= offerLifetime {
		history.offer.certificates = nil
	}
	return &history.offer
}
