package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/protocol/document"
)

// askNodes returns the first successful result of askNode, starting at the preferred node. If every node fails,
// it returns all the errors. ErrInconsistentHistory ends it. Calls of askNode may overlap, but none outlives askNodes.
func askNodes[T any](ctx context.Context, client *Client, askNode func(ctx context.Context, nodeURL string) (*T, error)) (*T, error) {
	return askNodesHedged(ctx, client, math.MaxInt64, askNode)
}

// askNodesHedged is askNodes. It also asks the next node once one has taken maxDelay or its
// share of the time until the deadline of ctx, and then accepts the answer of either.
func askNodesHedged[T any](ctx context.Context, client *Client, maxDelay time.Duration, askNode func(ctx context.Context, nodeURL string) (*T, error)) (*T, error) {
	return askNodesFrom(ctx, client, int(client.preferredIndex.Load()), func(remainingCount int) time.Duration {
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			return min(maxDelay, time.Until(deadline)/time.Duration(remainingCount))
		}
		return maxDelay
	}, askNode)
}

// askNodesPrivately is askNodes for a request that other firms should not see. It starts at the first node, unless that has
// timed out within privateFailoverDuration, and asks the next only after a failure.
func askNodesPrivately[T any](ctx context.Context, client *Client, askNode func(ctx context.Context, nodeURL string) (*T, error)) (*T, error) {
	firstIndex := 0
	if failover := client.privateFailover.Load(); failover != nil && time.Now().Before(failover.expiresAt) {
		firstIndex = failover.index
	}
	return askNodesFrom(ctx, client, firstIndex, func(int) time.Duration { return math.MaxInt64 }, func(ctx context.Context, nodeURL string) (*T, error) {
		answer, err := askNode(ctx, nodeURL)
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			client.privateFailover.Store(&privateFailover{slices.Index(client.nodeURLs, nodeURL) + 1, time.Now().Add(privateFailoverDuration)})
		}
		return answer, err
	})
}

const privateFailoverDuration = 30 * time.Second

// privateFailover makes askNodesPrivately start at index, modulo the node count, until expiresAt.
type privateFailover struct {
	index     int
	expiresAt time.Time
}

// askNodesFrom is askNodes from firstIndex. It also asks the next node once one has taken computeDelay of the number of nodes from that one on.
func askNodesFrom[T any](ctx context.Context, client *Client, firstIndex int, computeDelay func(remainingCount int) time.Duration, askNode func(ctx context.Context, nodeURL string) (*T, error)) (*T, error) {
	type result struct {
		index  int
		answer *T
		err    error
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodeCount := len(client.nodeURLs)
	results := make(chan result, nodeCount)
	var failures []error
	for startedCount := 0; ; {
		var hedge <-chan time.Time
		if startedCount == 0 || startedCount < nodeCount && ctx.Err() == nil {
			index := (firstIndex + startedCount) % nodeCount
			requests.Go(func() {
				answer, err := askNode(startNodeWait(ctx), client.nodeURLs[index])
				results <- result{index, answer, err}
			})
			hedge = time.After(computeDelay(nodeCount - startedCount))
			startedCount++
		} else if len(failures) == startedCount {
			return nil, errors.Join(failures...)
		}
		select {
		case <-hedge:
		case received := <-results:
			if received.err == nil {
				client.preferredIndex.Store(int64(received.index))
				return received.answer, nil
			}
			err := client.wrapNodeError(received.index, received.err)
			if errors.Is(err, ErrInconsistentHistory) {
				return nil, err
			}
			failures = append(failures, err)
		}
	}
}

// askAllNodes calls askNode for every node concurrently, and returns the errors of those that fail.
func (client *Client) askAllNodes(ctx context.Context, askNode func(ctx context.Context, index int, nodeURL string) error) []error {
	failures := make([]error, len(client.nodeURLs))
	var requests sync.WaitGroup
	for index, nodeURL := range client.nodeURLs {
		requests.Go(func() {
			if err := askNode(startNodeWait(ctx), index, nodeURL); err != nil {
				failures[index] = client.wrapNodeError(index, err)
			}
		})
	}
	requests.Wait()
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}

// askForFinal is like askNodes, but returns a provisional answer only if no node has a final one.
func askForFinal[T any](ctx context.Context, client *Client, askNode func(ctx context.Context, nodeURL string) (answer *T, isFinal bool, err error)) (*T, error) {
	var provisional atomic.Pointer[T]
	answer, err := askNodes(ctx, client, func(ctx context.Context, nodeURL string) (*T, error) {
		answer, isFinal, err := askNode(ctx, nodeURL)
		if err == nil && !isFinal {
			provisional.CompareAndSwap(nil, answer)
			return nil, document.ErrNoProof
		}
		return answer, err
	})
	if err != nil && provisional.Load() != nil {
		return provisional.Load(), nil
	}
	return answer, err
}
