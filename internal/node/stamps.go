package node

import (
	"context"
	"crypto/rand"
	"runtime"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/stamp"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

const (
	// receiptDelayDivisor gives the share of a period by which receipts follow their
	// certificate, so that its event and the end of the round elsewhere come first.
	receiptDelayDivisor = 32
	// proofDelayDivisor gives the further delay of the proofs for other members, which moves them to the middle of the slot.
	proofDelayDivisor = 8
	// stampQueueLength bounds the outputs that wait for that delay. Past it they are performed at once, without the proofs.
	stampQueueLength = 16
)

func (n *node) newStampPool() *stamp.Pool {
	return stamp.NewPool(stamp.Config{
		DrawSalt: func() (salt protocol.Hash) {
			_, _ = rand.Read(salt[:]) // It never fails.
			return salt
		},
		WakeEngine: func() { signalChannel(n.inbox.wake) },
	})
}

func (n *node) startStamps() error {
	type delayedOutput struct {
		stamp.Output
		dueAt time.Time
	}
	outputs, proofs := make(chan delayedOutput, stampQueueLength), make(chan delayedOutput, stampQueueLength)
	n.hooks.onActions = append(n.hooks.onActions, func(_ consensus.Instant, actions *consensus.Actions) {
		if len(actions.Commits) == 0 {
			return
		}
		output := n.stamps.HandleCommits(actions.Commits)
		if len(output.Covered)+len(output.Sends)+len(output.Proofs) > 0 && !trySend(outputs, delayedOutput{output, time.Now().Add(n.getPeriod() / receiptDelayDivisor)}) {
			n.performStampOutput(output)
		}
	})
	n.hooks.onMessage = append(n.hooks.onMessage, func(from protocol.MemberID, message *wire.Message) bool {
		// A proven cheater's claim to have been left out would cost every node a reply in each batch.
		if _, isRequest := message.Body.(*wire.CarryRequest); isRequest && n.server.IsAccused(from) {
			return true
		}
		output, isConsumed := n.stamps.HandleMessage(from, message.Body)
		n.performStampOutput(output)
		return isConsumed
	})
	n.hooks.tasks = append(n.hooks.tasks, func(ctx context.Context) {
		for {
			select {
			case <-ctx.Done():
				return
			case output := <-outputs:
				sleepContext(ctx, time.Until(output.dueAt))
				n.performStampOutput(output.Output)
				if len(output.Proofs) > 0 {
					trySend(proofs, delayedOutput{stamp.Output{Sends: output.Proofs}, output.dueAt.Add(n.getPeriod() / proofDelayDivisor)})
				}
			}
		}
	}, func(ctx context.Context) {
		for pace := n.newPacer(); ; {
			select {
			case <-ctx.Done():
				return
			case output := <-proofs:
				sleepContext(ctx, time.Until(output.dueAt))
				for _, send := range output.Sends {
					pace.yieldToVoting(ctx)
					n.sendMessage(&wire.Message{Body: send.Body}, send.To)
				}
			}
		}
	})
	return nil
}

func (n *node) performStampOutput(output stamp.Output) {
	for _, send := range output.Sends {
		receivers := []protocol.MemberID{send.To}
		if send.SampleSize > 0 {
			receivers = n.links.samplePeers(send.SampleSize)
		}
		n.sendMessage(&wire.Message{Body: send.Body}, receivers...)
	}
	for _, group := range output.Covered {
		group.PublishInclusion()
		// The oldest requests are answered first, and the run queue stays short for the voting loop.
		runtime.Gosched()
	}
}
