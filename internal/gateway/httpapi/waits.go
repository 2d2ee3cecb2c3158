package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	// maxWaitingEntryCount bounds the entries of all waiting requests. Each takes at most memoryPerEntry, which makes 128 MiB.
	maxWaitingEntryCount = 1 << 18
	// stopAnswerTimeout bounds the delay of a stop by POST requests that have yet to get their answer.
	stopAnswerTimeout = time.Second
)

// waitLimiter bounds the POST requests that wait for a predecessor or for finality, so that other requests always find a connection.
type waitLimiter struct {
	maxRequestCount   int
	requests, entries *semaphore.Weighted
}

func newWaitLimiter(maxRequestCount int) *waitLimiter {
	return &waitLimiter{maxRequestCount, semaphore.NewWeighted(int64(maxRequestCount)), semaphore.NewWeighted(maxWaitingEntryCount)}
}

// admitRequest counts a request with entryCount entries until release is called. Its error is a problem.
func (limiter *waitLimiter) admitRequest(entryCount int) (release func(), err error) {
	if !limiter.requests.TryAcquire(1) {
		return nil, api.NewProblem(document.ProblemOverloaded,
			"%d requests are waiting for finality, which is the limit; put more entries in each request", limiter.maxRequestCount)
	} else if !limiter.entries.TryAcquire(int64(entryCount)) {
		limiter.requests.Release(1)
		return nil, api.NewProblem(document.ProblemOverloaded,
			"the requests that wait for finality would have more than %d entries; repeat the request", maxWaitingEntryCount)
	}
	return func() {
		limiter.entries.Release(int64(entryCount))
		limiter.requests.Release(1)
	}, nil
}

// startWait returns a context that ends with ctx, after timeout, or with the cause [core.ErrStopping] when the gateway stops.
func (server *Server) startWait(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancelWithCause := context.WithCancelCause(ctx)
	unregister := context.AfterFunc(server.Lifetime, func() { cancelWithCause(core.ErrStopping) })
	ctx, cancel := context.WithTimeout(ctx, timeout)
	return ctx, func() {
		unregister()
		cancel()
		cancelWithCause(nil)
	}
}

// explainWaitError returns the refusal for err, with which a wait on a context of startWait has failed.
func explainWaitError(ctx context.Context, err error, timeoutProblem *document.Problem) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return timeoutProblem
	} else if errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	return fmt.Errorf("%w; the answer confirms none of the entries, and some may be final", err)
}

// waitForPredecessor returns nil once the key or request that after names is pending or final.
func (server *Server) waitForPredecessor(ctx context.Context, after string) error {
	ctx, cancel := server.startWait(ctx, document.PredecessorTimeout)
	defer cancel()
	if err := server.Entries.WaitForPredecessor(ctx, after); err != nil {
		return explainWaitError(ctx, err, api.NewProblem(document.ProblemPredecessorUnknown,
			"after=%q is neither pending nor final after %s, so nothing was queued; repeat the unanswered requests in order",
			after, document.PredecessorTimeout))
	}
	return nil
}

// waitForFinality returns the state of each of posted once all are final and in this gateway's stream.
func (server *Server) waitForFinality(ctx context.Context, posted []postedKey) ([]document.EntryState, error) {
	ctx, cancel := server.startWait(ctx, document.FinalityTimeout)
	defer cancel()
	states := make([]document.EntryState, len(posted))
	for index, expected := range posted {
		final, err := server.Entries.WaitForFinality(ctx, expected.key)
		if err == nil {
			err = server.Batches.WaitForBatch(ctx, final.Batch)
		}
		if err != nil {
			return nil, explainWaitError(ctx, err, api.NewProblem(document.ProblemNotFinal,
				"key=%q is not final after %s, with applied_batch=%d; it may still become final, so repeat the request with the same keys",
				expected.key, document.FinalityTimeout, server.Batches.GetAppliedBatch()))
		} else if err := expected.checkData(final); err != nil {
			return nil, err
		}
		states[index] = buildEntryState(expected.key, final, document.EntryPending)
	}
	return states, nil
}

// trackPosts returns a handler whose POST requests delay waitForPosts until their answers are sent.
func (server *Server) trackPosts(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		isTracked := request.Method == http.MethodPost && server.posts.TryAcquire(1)
		if isTracked {
			defer server.posts.Release(1)
		}
		next.ServeHTTP(response, request)
		if isTracked {
			_ = http.NewResponseController(response).Flush() // After a failure, net/http closes the connection.
		}
	})
}

// waitForPosts returns once no POST request is running, or after stopAnswerTimeout.
func (server *Server) waitForPosts() {
	ctx, cancel := context.WithTimeout(context.Background(), stopAnswerTimeout)
	defer cancel()
	_ = server.posts.Acquire(ctx, maxConnectionCount) // After the timeout, the remaining clients see a closed connection.
}
