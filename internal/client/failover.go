package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/protocol"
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

// askNodesPrivately is askNodes for a request that other firms should not see. It keeps these invariants:
//
//  1. A node is asked only after every node before it in listPrivateIndexes has failed.
//  2. A node is demoted if and only if it leaves a request unanswered for longer than a healthy node can, whatever the deadline of ctx.
//  3. A demotion ends with the node's next valid answer, or after privateFailoverDuration.
//
// For the second, a call of askNode may outlive a short deadline, by less than the stamp timeout and one period.
func askNodesPrivately[T any](ctx context.Context, client *Client, askNode func(ctx context.Context, nodeURL string) (*T, error)) (*T, error) {
	return askNodesFrom(ctx, client, client.listPrivateIndexes(), func(int) time.Duration { return math.MaxInt64 }, func(ctx context.Context, nodeURL string) (*T, error) {
		return callWithMinTimeout(ctx, client, nodeURL, func(ctx context.Context) (*T, error) {
			answer, err := askNode(ctx, nodeURL)
			client.mutex.Lock()
			defer client.mutex.Unlock()
			if err == nil {
				delete(client.demotedUntil, nodeURL)
			} else if errors.Is(err, context.DeadlineExceeded) || errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
				client.demotedUntil[nodeURL] = time.Now().Add(privateFailoverDuration)
			}
			return answer, err
		})
	})
}

// computeMinStampTimeout exceeds the time in which a healthy node answers a stamp request.
func computeMinStampTimeout(parameters protocol.Parameters) time.Duration {
	return parameters.GetStampTimeout() + parameters.GetPeriod()
}

// callWithMinTimeout returns the result of call, or the error of ctx. If the deadline of ctx ends it before
// computeMinStampTimeout, call continues until then. That timeout follows the handovers of the node at nodeURL.
func callWithMinTimeout[T any](ctx context.Context, client *Client, nodeURL string, call func(context.Context) (*T, error)) (*T, error) {
	rule := timeoutRule{computeDefault: computeMinStampTimeout}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		return call(ctx)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	extended, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	var hasTimedOut atomic.Bool
	stopTimer := client.startTimer(extended, nodeURL, rule, time.Now(), func(time.Duration) {
		if hasTimedOut.Store(true); ctx.Err() != nil {
			cancel(ctx.Err())
		}
	})
	var answer *T
	var err error
	done := make(chan struct{})
	go func() {
		defer cancel(nil)
		defer stopTimer()
		answer, err = call(extended)
		close(done)
	}()
	select {
	case <-done:
		return answer, err
	case <-ctx.Done():
		if errors.Is(ctx.Err(), context.Canceled) || hasTimedOut.Load() {
			cancel(ctx.Err())
			<-done
		}
		return nil, ctx.Err()
	}
}

const privateFailoverDuration = 30 * time.Second

// listPrivateIndexes returns the node indexes in ascending order, except that those of demoted nodes are last, in the order of their latest demotions.
func (client *Client) listPrivateIndexes() []int {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	indexes, remaining, now := make([]int, len(client.nodeURLs)), make([]time.Duration, len(client.nodeURLs)), time.Now()
	for index, nodeURL := range client.nodeURLs {
		indexes[index], remaining[index] = index, max(0, client.demotedUntil[nodeURL].Sub(now))
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(remaining[a], remaining[b]) })
	return indexes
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
			hedge = time.After(max(computeDelay(nodeCount-startedCount), minTimerDelay))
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
