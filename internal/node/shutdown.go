package node

import (
	"context"
	"time"

	"laketon.example/laketon/internal/consensus"
)

// shutdownPeriodCount bounds how long a node that is asked to stop keeps voting.
const shutdownPeriodCount = 2

// delayCancellation returns a context that ends after ctx, once the open round is
// over and another member coordinates. It must be called before the voting loop starts.
func (n *node) delayCancellation(ctx context.Context) (context.Context, context.CancelFunc) {
	delayed, cancel := context.WithCancel(context.WithoutCancel(ctx))
	isStopping := false // Only the voting loop uses it.
	n.hooks.onActions = append(n.hooks.onActions, func(consensus.Instant, *consensus.Actions) {
		if isStopping && n.engine.CanStop() {
			cancel()
		}
	})
	context.AfterFunc(ctx, func() {
		time.AfterFunc(shutdownPeriodCount*n.getPeriod(), cancel)
		n.submitCall(func(consensus.Instant) {
			isStopping = true
			n.engine.BeginShutdown()
		})
	})
	return delayed, cancel
}
