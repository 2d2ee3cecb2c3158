package node

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"laketon.example/laketon/internal/consensus"
)

// startGarbageCollection collects between rounds, shortly before the runtime
// would. Most allocation happens during a round, so the runtime would start
// there, and the quorum would wait for it.
func (n *node) startGarbageCollection() error {
	wake := make(chan struct{}, 1)
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	var checkAt time.Duration
	n.hooks.onActions = append(n.hooks.onActions, func(now consensus.Instant, actions *consensus.Actions) {
		if len(actions.Commits) > 0 {
			checkAt = now.Monotonic + n.getPeriod()/4
		} else if checkAt != 0 && now.Monotonic >= checkAt {
			checkAt = 0
			metrics.Read(samples)
			// The runtime starts a cycle at 70% of the way from the live heap to its goal, at the earliest.
			if used, live, goal := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(); used > live+(goal-live)/10*6 {
				signalChannel(wake)
			}
		}
	})
	n.hooks.tasks = append(n.hooks.tasks, func(ctx context.Context) {
		for {
			select {
			case <-ctx.Done():
				return
			case <-wake:
				runtime.GC()
			}
		}
	})
	return nil
}
