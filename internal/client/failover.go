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
	indexes, firstIndex := make([]int, len(client.nodeURLs)), int(client.preferredIndex.Load())
	for offset := range indexes {
		indexes[offset] = (firstIndex + offset) % len(indexes)
	}
	return askNodesFrom(ctx, client, indexes, func(remainingCount int) time.Duration {
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			return min(maxDelay, time.Until(deadline)/time.Duration(remainingCount))
		}
		return maxDelay
	}, askNode)
}

// askNodesPrivately is askNodes for a request that other firms should not see. It starts at the first node, unless that has
// timed out within privateFailoverDuration, and asks the next only after a failure.
func askNodesPrivately[T any](ctx context.Context, client *Client, askNode func(ctx context.Context, nodeURL string) (*T, error)) (*T, error) {
	return askNodesFrom(ctx, client, client.listPrivateIndexes(), func(int) time.Duration { return math.MaxInt64 }, func(ctx context.Context, nodeURL string) (*T, error) {
		startedAt := time.Now()
		answer, err := askNode(ctx, nodeURL)
		// A healthy node answers within the stamp timeout, so a later deadline of ctx is a timeout of the node too.
		if errors.Is(err, context.DeadlineExceeded) && (ctx.Err() == nil || time.Since(startedAt) > client.getParameters().GetStampTimeout()) {
			client.mutex.Lock()
			defer client.mutex.Unlock()
			client.demotedUntil[nodeURL] = time.Now().Add(privateFailoverDuration)
		}
		return answer, err
	})
}

const privateFailoverDuration = 30 * time.Second

// listPrivateIndexes returns the node indexes in ascending order, except that those of demoted nodes are last.
func (client *Client) listPrivateIndexes() []int {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	var indexes, demotedIndexes []int
	for index, nodeURL := range client.nodeURLs {
		if time.Now().Before(client.demotedUntil[nodeURL]) {
			demotedIndexes = append(demotedIndexes, index)
		} else {
			indexes = append(indexes, index)
		}
	}
	return append(indexes, demotedIndexes...)
}

// askNodesFrom is askNodes in the order of indexes. It also asks the next node once one has taken computeDelay of the number of nodes from that one on.
func askNodesFrom[T any](ctx context.Context, client *Client, indexes []int, computeDelay func(remainingCount int) time.Duration, askNode func(ctx context.Context, nodeURL string) (*T, error)) (*T, error) {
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
			index := indexes[startedCount]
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
