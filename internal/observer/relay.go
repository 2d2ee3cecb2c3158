package observer

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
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
	// isRunning is set once runCuts has begun, which follows the comparison of the sources' handovers.
	isRunning atomic.Bool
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
	r.isRunning.Store(true)
	for cutAt := time.Now(); channels.WaitForDelay(ctx, r.store.getParameters().GetPeriod()/cutCountPerPeriod); {
		tree := r.pool.CutRelayTree(time.Since(cutAt) >= r.store.getParameters().GetPeriod())
		if tree == nil {
			continue
		}
		cutAt = time.Now()
		r.stampTree(ctx, tree, &requests)
	}
}

// requestTime implements freshness.Config.RequestTime. It asks every source like any client, so it needs no room in a receipt for this observer.
func (r *relay) requestTime(ctx context.Context) *protocol.Header {
	if !r.isRunning.Load() {
		return nil
	}
	// A deadline would add the parameter wait, which earlier releases lack.
	requestContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	var first atomic.Pointer[protocol.Header]
	var requests sync.WaitGroup
	for _, s := range r.sources {
		requests.Go(func() {
			answer, err := s.client.GetTime(requestContext)
			if err == nil {
				certificate := answer.GetCertificate().GetDecoded()
				if err = s.store.addCertificate(certificate); err == nil && first.CompareAndSwap(nil, &certificate.Header) {
					cancel()
				}
			}
			s.reportError(requestContext, err)
		})
	}
	requests.Wait()
	return first.Load()
}

// stampTree sends the root of tree to the sources, and adds its goroutines to requests.
func (r *relay) stampTree(ctx context.Context, tree *stamp.RelayTree, requests *sync.WaitGroup) {
	answers, requestCount := make(chan *document.VerifiedRoot, len(r.sources)), 0
	for _, s := range r.sources {
		// Observers that follow each other would otherwise exchange roots without end.
		if (tree.HasDirectLeaf() || s.status.Load().Member != document.NoMember) && s.rootRequests.TryAcquire(1) {
			requestCount++
			requests.Go(func() {
				defer s.rootRequests.Release(1)
				answer, err := s.relayRoot(ctx, tree.GetRoot(), r.pool.GetDeadline())
				s.reportError(ctx, err)
				answers <- answer
			})
		}
	}
	requests.Go(func() {
		if answer := r.selectAnswer(tree, answers, requestCount); answer != nil {
			r.pool.CoverRelayTree(tree, &answer.Certificate, answer.Paths)
		}
	})
}

// selectAnswer returns the first answer that suits every request of tree, or else the shortest, or nil. A source can pad its paths.
func (r *relay) selectAnswer(tree *stamp.RelayTree, answers <-chan *document.VerifiedRoot, requestCount int) (shortest *document.VerifiedRoot) {
	var timeout <-chan time.Time
	for range requestCount {
		select {
		case <-timeout:
			return shortest
		case answer := <-answers:
			switch {
			case answer == nil:
			case tree.HasRoomFor(answer.Paths):
				return answer
			case shortest == nil:
				shortest, timeout = answer, time.After(r.store.getParameters().GetStampTimeout()/2)
			case len(answer.Paths) < len(shortest.Paths):
				shortest = answer
			}
		}
	}
	return shortest
}

// relayRoot has the source wait until deadline, if that is later than by default. A new root would start its wait again.
func (s *source) relayRoot(ctx context.Context, root protocol.Hash, deadline time.Time) (*document.VerifiedRoot, error) {
	nodeClient, parameters := s.client, s.store.getParameters()
	if time.Until(deadline) > parameters.GetStampTimeout() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(parameters.GetPeriod()))
		defer cancel()
		nodeClient = s.longWaitClient
	}
	answer, err := nodeClient.RelayRoot(ctx, root)
	if err != nil {
		return nil, err
	}
	if len(answer.Paths) > stamp.MaxRelayedPathCount {
		return nil, fmt.Errorf("pathCount=%d, expected at most %d: too many observers lie between this one and a member", len(answer.Paths), stamp.MaxRelayedPathCount)
	}
	// A client that holds a receipt expects its batch to exist.
	if err := s.store.addCertificate(&answer.Certificate); err != nil {
		return nil, err
	}
	return answer, nil
}
