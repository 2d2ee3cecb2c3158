package observer

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/stamp"
)

const (
	// cutCountPerPeriod bounds the requests to each source, however many clients wait: 40 a second at the default period.
	cutCountPerPeriod = 20
	// maxRootRequestCount admits the requests of six periods.
	maxRootRequestCount = 128
)

// relay answers time and stamp requests by having every source stamp the root of a tree over them. The tree
// has a random leaf, so a source cannot answer with a header that is older than any of the requests.
type relay struct {
	pool    *stamp.Pool
	store   *store
	sources []*source
}

func newRelay(destination *store, sources []*source) *relay {
	drawSalt := func() (salt protocol.Hash) {
		_, _ = rand.Read(salt[:]) // It never fails.
		return salt
	}
	return &relay{pool: stamp.NewPool(stamp.Config{DrawSalt: drawSalt, WakeEngine: func() {}}), store: destination, sources: sources}
}

// runCuts returns once ctx and all its requests have ended.
func (r *relay) runCuts(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for cutAt := time.Now(); channels.WaitForDelay(ctx, r.store.getParameters().GetPeriod()/cutCountPerPeriod); {
		tree := r.pool.CutRelayTree(time.Since(cutAt) >= r.store.getParameters().GetPeriod())
		if tree == nil {
			continue
		}
		cutAt = time.Now()
		for _, s := range r.sources {
			if s.rootRequests.TryAcquire(1) {
				requests.Go(func() {
					defer s.rootRequests.Release(1)
					s.reportError(ctx, r.stampTree(ctx, s, tree))
				})
			}
		}
	}
}

func (r *relay) stampTree(ctx context.Context, s *source, tree *stamp.RelayTree) error {
	answer, err := s.client.StampRoot(ctx, tree.GetRoot())
	if err != nil {
		return err
	}
	if len(answer.Paths) > stamp.MaxRelayedPathCount {
		return fmt.Errorf("pathCount=%d, expected at most %d: too many observers lie between this one and a member", len(answer.Paths), stamp.MaxRelayedPathCount)
	}
	// A client that holds a receipt expects its batch to exist.
	r.store.addCertificate(&answer.Certificate)
	r.pool.CoverRelayTree(tree, &answer.Certificate, answer.Paths)
	return nil
}
