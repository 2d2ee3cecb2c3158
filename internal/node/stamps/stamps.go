// Package stamps drives the stamp pool: it publishes receipts and exchanges carried roots.
package stamps

import (
	"context"
	"crypto/rand"
	"runtime"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/feed/accused"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/node/route"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/stamp"
	"laketon.example/laketon/internal/wire"
)

const (
	// receiptDelayDivisor gives the share of a period by which receipts follow their
	// certificate, so that its event and the end of the round elsewhere come first.
	receiptDelayDivisor = 32
	// proofDelayDivisor gives the further delay of the proofs for other members, which moves them to the middle of the slot.
	proofDelayDivisor = 8
	// stampQueueLength bounds the outputs that wait for that delay. Past it only their messages are sent.
	stampQueueLength = 256
	// A node carries the root of an accused member in one of accusedCarryInterval batches.
	accusedCarryInterval = 16
)

func NewPool(engine *core.EngineHandle) *stamp.Pool {
	return stamp.NewPool(stamp.Config{
		DrawSalt: func() (salt protocol.Hash) {
			_, _ = rand.Read(salt[:]) // It never fails.
			return salt
		},
		WakeEngine: engine.WakeLoop,
	})
}

type delayedStampOutput struct {
	stamp.Output
	dueAt time.Time
}

// Service performs the output of the stamp pool.
type Service struct {
	trust           *protocol.TrustStore
	pool            *stamp.Pool
	links           *core.Links
	feed            *feed.Feed
	accused         *accused.Table
	outputs, proofs chan delayedStampOutput
}

func New(trust *protocol.TrustStore, pool *stamp.Pool, links *core.Links, batches *feed.Feed, accusedTable *accused.Table) *Service {
	return &Service{
		trust: trust, pool: pool, links: links, feed: batches, accused: accusedTable,
		outputs: make(chan delayedStampOutput, stampQueueLength), proofs: make(chan delayedStampOutput, stampQueueLength),
	}
}

// FollowActions runs on the voting loop.
func (service *Service) FollowActions(actions *consensus.Actions) {
	if len(actions.StampResults) == 0 {
		return
	}
	service.queueOutput(service.pool.HandleCommits(route.ListStampCommits(actions.StampResults)), core.GetPeriod(service.trust)/receiptDelayDivisor)
}

func (service *Service) queueOutput(output stamp.Output, delay time.Duration) {
	if len(output.Covered)+len(output.Sends)+len(output.Proofs) > 0 && !channels.TrySend(service.outputs, delayedStampOutput{output, time.Now().Add(delay)}) {
		// The certificate may not be durable, so the requests time out.
		service.sendMessages(output.Sends)
	}
}

// isAccusedCarryTurn spreads the accused members over the batches. Their claims to have been left out would otherwise
// cost every node a reply each in each batch, but a signer with a lost vote log needs a receipt even if it is accused.
func isAccusedCarryTurn(id protocol.MemberID, batch uint64) bool {
	return (batch+uint64(id))%accusedCarryInterval == 0
}

func (service *Service) HandleMessage(from protocol.MemberID, body wire.Body) {
	if request, isRequest := body.(*wire.CarryRequest); isRequest && service.accused.IsAccused(from) {
		if !isAccusedCarryTurn(from, service.feed.GetLatestBatch()) {
			return
		}
		body = &wire.CarryRequest{Root: request.Root}
	}
	output, _ := service.pool.HandleMessage(from, body)
	service.queueOutput(output, 0)
}

func (service *Service) RunReceipts(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case output := <-service.outputs:
			channels.WaitForDelay(ctx, time.Until(output.dueAt))
			service.sendMessages(output.Sends)
			service.publishReceipts(ctx, output.Covered)
			if len(output.Proofs) > 0 {
				channels.TrySend(service.proofs, delayedStampOutput{Output: stamp.Output{Sends: output.Proofs}, dueAt: output.dueAt.Add(core.GetPeriod(service.trust) / proofDelayDivisor)})
			}
		}
	}
}

func (service *Service) RunProofs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case output := <-service.proofs:
			channels.WaitForDelay(ctx, time.Until(output.dueAt))
			for _, send := range output.Sends {
				service.links.SendMessage(&wire.Message{Body: send.Body}, send.To)
			}
		}
	}
}

func (service *Service) sendMessages(sends []stamp.Send) {
	for _, send := range sends {
		receivers := []protocol.MemberID{send.To}
		if send.SampleSize > 0 {
			receivers = service.links.SamplePeers(send.SampleSize)
		}
		service.links.SendMessage(&wire.Message{Body: send.Body}, receivers...)
	}
}

// publishReceipts publishes each group once this node has delivered the batch that covers it.
func (service *Service) publishReceipts(ctx context.Context, groups []*stamp.Group) {
	for _, group := range groups {
		if !service.feed.WaitForBatch(ctx, group.GetCoveringBatch()) {
			return
		}
		group.PublishInclusion()
		// The oldest requests are answered first, and the run queue stays short for the voting loop.
		runtime.Gosched()
	}
}
