package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"laketon.example/laketon/internal/protocol/document"
)

// uselessPageDelayFactor times the processing time of a page without a new handover passes
// before the node is asked for another. That limits the CPU time that a faulty node can consume.
const uselessPageDelayFactor = 9

// handoverFetcher lets one goroutine at a time fetch the handovers of one node, which limits the memory for its pages.
type handoverFetcher struct {
	lock *semaphore.Weighted
	// nextFetchAt is guarded by lock.
	nextFetchAt time.Time
	// fullPageCount is the number of full pages of new handovers that the node has served.
	fullPageCount atomic.Int64
}

// fetchHandovers adds a node's handovers to the trust store. isNeeded, if not nil, is
// called if the store has grown while another fetch was in progress, and can spare the request.
func (client *Client) fetchHandovers(ctx context.Context, nodeURL string, isNeeded func() bool) error {
	ctx, waited := getNodeWait(ctx)
	fetcher, known, queuedAt := client.handoverFetchers[nodeURL], client.trust.GetLatestVerifier(), time.Now()
	// The queue is in order of arrival, and the timeout of each earlier fetch bounds it.
	if err := fetcher.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer fetcher.lock.Release(1)
	if client.trust.GetLatestVerifier() == known {
		*waited += time.Since(queuedAt)
	} else if isNeeded != nil && !isNeeded() {
		return nil
	}
	if *waited += max(0, time.Until(fetcher.nextFetchAt)); *waited >= client.getRequestTimeout() {
		return newTimeoutError(client.getRequestTimeout())
	}
	err := sleepUntil(ctx, fetcher.nextFetchAt)
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = client.fetchHandoverPage(ctx, nodeURL, fetcher)
	}
	return err
}

// fetchWatchHandovers is fetchHandovers for a watch, which reads no stream meanwhile. While it
// waits for another firm's node, it polls the first node, and returns once isNeeded reports false.
func (client *Client) fetchWatchHandovers(ctx context.Context, nodeURL string, isNeeded func() bool) error {
	if nodeURL == client.nodeURLs[0] {
		return client.fetchHandovers(ctx, nodeURL, isNeeded)
	}
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() {
		defer cancel()
		result <- client.fetchHandovers(ctx, nodeURL, nil)
	}()
	for sleepUntil(ctx, time.Now().Add(minRetryDelay)) == nil {
		if _ = client.fetchHandovers(startNodeWait(ctx), client.nodeURLs[0], isNeeded); !isNeeded() {
			cancel()
		}
	}
	return <-result
}

// fetchHandoverPage requires the lock of fetcher.
func (client *Client) fetchHandoverPage(ctx context.Context, nodeURL string, fetcher *handoverFetcher) (hasMore bool, err error) {
	// Remembered handovers are fetched too: a later one does not show which header named an earlier member set.
	afterNumber := client.trust.GetLatestVerifier().MemberSet.Number
	call := newGetCall(fmt.Sprintf("%s/v1/handovers?after=%d", nodeURL, afterNumber))
	call.maxResponseSize, call.timeout = document.MaxHandoverPageSize, client.getRequestTimeout()
	data, err := client.readResponse(ctx, call)
	if err != nil {
		return false, err
	}
	receivedAt := time.Now()
	var page *document.Handovers
	if err = document.CheckHandoverPageSize(data); err == nil {
		page, err = document.ParseHandoversContext(ctx, data)
	}
	if errors.Is(err, context.Canceled) {
		// The page was not decoded, so it may be valid.
		return false, err
	} else if err == nil {
		err = page.AddToTrustStore(client.trust)
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrInvalidAnswer, err)
	}
	// The trust store does not show this node's progress, because other nodes add to it too.
	if err != nil || len(page.Handovers) == 0 || page.Handovers[len(page.Handovers)-1].MemberSetNumber <= afterNumber {
		if len(data) > MaxResponseSize {
			fetcher.nextFetchAt = time.Now().Add(uselessPageDelayFactor * time.Since(receivedAt))
		}
		return false, err
	}
	// An old network needs several pages, and a node cannot add to the number of full ones.
	if _, waited := getNodeWait(ctx); page.IsFullAfter(afterNumber) {
		*waited = 0
		fetcher.fullPageCount.Add(1)
	}
	return page.HasMore, nil
}
