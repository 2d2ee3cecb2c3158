package proofs

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// maxQueuedClaimListCount bounds claimQueue.lists.
	maxQueuedClaimListCount = 4
	// maxClaimSourceCount bounds standbyClaims.readCounts.
	maxClaimSourceCount = 1 << 16
)

type claimSource struct {
	session  uint64
	claimant protocol.MemberID
}

// claimantNode has an address only for a node of this member, whose address record may name the standby itself.
type claimantNode struct {
	id      protocol.MemberID
	address wire.NodeAddress
}

// claimQueue holds one claimant's unanswered claims. gap is signalled after others were dropped.
type claimQueue struct {
	lists chan []evidence.Claim
	gap   chan struct{}
}

// standbyClaims answers the claims that the holder of the lease has read. It queries a claimant
// only after a gap, which spares each node the regular queries of all standbys.
// Its maps belong to the goroutine that calls adoptClaims.
type standbyClaims struct {
	sender     *uploader
	hasLinks   *atomic.Bool
	readCounts map[claimSource]uint64
	queues     map[claimantNode]*claimQueue
	workers    sync.WaitGroup
	// setNumber is that of the latest member set that startLeaverQueries has seen.
	setNumber uint32
	// generation is the latest Service.claimsGeneration that rereadOutdatedClaims has seen.
	generation uint64
}

func newStandbyClaims(sender *uploader, hasLinks *atomic.Bool) *standbyClaims {
	return &standbyClaims{sender: sender, hasLinks: hasLinks, readCounts: make(map[claimSource]uint64), queues: make(map[claimantNode]*claimQueue)}
}

// adoptClaims does not block. The workers that it starts end with ctx.
func (standby *standbyClaims) adoptClaims(ctx context.Context, publisherAddress wire.NodeAddress, recent *evidence.RecentClaims) {
	if len(standby.readCounts) == maxClaimSourceCount {
		clear(standby.readCounts)
	}
	source, claimant := claimSource{recent.Session, recent.Claimant}, claimantNode{id: recent.Claimant}
	if claimant.id == standby.sender.service.config.Self {
		claimant.address = publisherAddress
	}
	queue := standby.queues[claimant]
	if queue == nil {
		queue = &claimQueue{lists: make(chan []evidence.Claim, maxQueuedClaimListCount), gap: make(chan struct{}, 1)}
		standby.queues[claimant] = queue
		standby.workers.Go(func() { standby.runAnswers(ctx, claimant, queue.lists) })
		standby.workers.Go(func() { standby.runGapQueries(ctx, claimant, queue.gap) })
	}
	claims, hasGap := recent.ListUnread(standby.readCounts[source])
	standby.readCounts[source] = max(standby.readCounts[source], recent.TotalCount)
	if len(claims) > 0 && !channels.TrySend(queue.lists, claims) || hasGap {
		channels.SendSignal(queue.gap)
	}
}

// rereadOutdatedClaims treats all claims of an earlier generation as unread. It does not block.
func (standby *standbyClaims) rereadOutdatedClaims() {
	generation := standby.sender.service.claimsGeneration.Load()
	if generation == standby.generation {
		return
	}
	standby.generation = generation
	clear(standby.readCounts)
	for _, queue := range standby.queues {
		channels.SendSignal(queue.gap)
	}
}

// startLeaverQueries starts a worker for each member that has left within protocol.RetentionTime. The holder has no link on which to read its claims.
func (standby *standbyClaims) startLeaverQueries(ctx context.Context) {
	service := standby.sender.service
	for standby.setNumber < service.config.Trust.GetLatestVerifier().MemberSet.Number {
		standby.setNumber++
		handover := service.config.Trust.GetHandover(standby.setNumber)
		if handover == nil || service.config.Clock.ReadInstant().GetUnixMillis()-handover.Certificate.Header.TimeUnixMillis > protocol.RetentionTime.Milliseconds() {
			continue
		}
		for _, id := range standby.sender.listOtherLeavers(service.config.Trust.GetVerifier(standby.setNumber).MemberSet) {
			standby.workers.Go(func() { standby.runLeaverQueries(ctx, id) })
		}
	}
}

// runLeaverQueries reads one page of claims in each baseClaimsInterval.
func (standby *standbyClaims) runLeaverQueries(ctx context.Context, id protocol.MemberID) {
	ctx, cancel := context.WithTimeout(ctx, protocol.RetentionTime)
	defer cancel()
	var cursor claimsCursor
	for delay := rand.N(baseClaimsInterval); channels.WaitForDelay(ctx, delay); delay = baseClaimsInterval {
		if standby.hasLinks.Load() {
			continue
		}
		if next, err := standby.sender.answerClaims(ctx, standby.sender.getAddress(id), cursor); err == nil {
			cursor = next
		}
	}
}

func (standby *standbyClaims) runAnswers(ctx context.Context, claimant claimantNode, lists <-chan []evidence.Claim) {
	for {
		select {
		case <-ctx.Done():
			return
		case claims := <-lists:
			standby.retryWithoutLinks(ctx, claimant, func(address string) error { return standby.sender.uploadAnswers(ctx, address, claims) })
		}
	}
}

// runGapQueries reads the claimant's log to its end after each signal on gap.
func (standby *standbyClaims) runGapQueries(ctx context.Context, claimant claimantNode, gap chan struct{}) {
	var cursor claimsCursor
	for channels.WaitForSignal(ctx, gap) {
		standby.retryWithoutLinks(ctx, claimant, func(address string) error {
			next, err := standby.sender.answerClaims(ctx, address, cursor)
			if err == nil && next != cursor {
				cursor = next
				channels.SendSignal(gap)
			}
			return err
		})
		channels.WaitForDelay(ctx, uploadInterval)
	}
}

// retryWithoutLinks calls attempt until it succeeds or ctx ends. It waits while the node has links, on which it reads all claims itself.
func (standby *standbyClaims) retryWithoutLinks(ctx context.Context, claimant claimantNode, attempt func(address string) error) {
	for interval, isRunning := minTransferInterval, true; isRunning; isRunning = channels.WaitForDelay(ctx, interval) {
		if standby.hasLinks.Load() {
			interval = minTransferInterval
			continue
		}
		address := string(claimant.address)
		if address == "" {
			address = standby.sender.getAddress(claimant.id)
		}
		if attempt(address) == nil {
			return
		}
		interval = backoff.DoubleDelay(interval, 0, baseClaimsInterval)
	}
}
