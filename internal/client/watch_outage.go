package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"laketon.example/laketon/internal/protocol/document"
)

// An outage of a watch begins when the selected stream reports that its node is stale. The stream then stays open beyond the
// stall timeout, and the nodes are polled. The report is unsigned, so it never reduces the lag:
// only certificates that bring the lag below the stall timeout end the outage.

const (
	// statusInterval is the longest interval between the status events of a stale node.
	statusInterval = 5 * time.Second
	// outagePollCount is the number of requests that another node gets in each stall timeout of an outage.
	outagePollCount = 4
)

// laterBatchError ends a stale stream in favor of the node at nodeIndex, which has presented the certificate of batch.
type laterBatchError struct {
	nodeIndex int
	batch     uint64
}

func (err *laterBatchError) Error() string {
	return fmt.Sprintf("%v: the node is stale, and another has batch %d", ErrStalled, err.batch)
}

func (*laterBatchError) Unwrap() error { return ErrStalled }

// computeSilenceTimeout returns how long a stale stream may carry no status event before its connection counts as dead.
func (state *watchState) computeSilenceTimeout() time.Duration {
	return statusInterval + state.client.computeTimeout(state.stallTimeout)
}

// handleStatus processes the data of a status event of stream.
func (attempt *watchAttempt) handleStatus(ctx context.Context, stream *eventStream, data []byte) error {
	var status document.StreamStatus
	if err := json.Unmarshal(data, &status); err != nil {
		return fmt.Errorf("%w: status event: %w", ErrInvalidAnswer, err)
	}
	if stream != attempt.selected {
		attempt.firstStreamTimer.Reset(attempt.computeSilenceTimeout())
		return nil
	}
	attempt.timer.pauseTimer()
	defer attempt.timer.resumeTimer()
	attempt.isSelectedStale = !status.IsCurrent
	if attempt.isSelectedStale && attempt.stopOutagePolls == nil {
		attempt.startOutage(ctx)
	}
	attempt.reportStatus(status)
	return nil
}

// reportStatus calls WatchOptions.OnStatus if status.IsCurrent has changed.
func (state *watchState) reportStatus(status document.StreamStatus) {
	if state.isReportedStale == status.IsCurrent && state.onStatus != nil {
		state.onStatus(status)
	}
	state.isReportedStale = !status.IsCurrent
}

func (attempt *watchAttempt) startOutage(ctx context.Context) {
	ctx, attempt.stopOutagePolls = context.WithCancel(ctx)
	for index := range attempt.client.nodeURLs {
		attempt.readers.Go(func() { attempt.pollLatestBatch(ctx, index) })
	}
}

func (attempt *watchAttempt) endOutage() {
	if attempt.stopOutagePolls != nil {
		attempt.stopOutagePolls()
		attempt.stopOutagePolls = nil
	}
}

// pollLatestBatch sends each verified latest batch of the node at nodeIndex to attempt.polledBatches, until ctx ends.
func (attempt *watchAttempt) pollLatestBatch(ctx context.Context, nodeIndex int) {
	client, nodeURL := attempt.client, attempt.client.nodeURLs[nodeIndex]
	// Another node may be stale too, and still have later batches.
	call, pendingBatchCount := newGetCall(nodeURL+"/v1/batches/latest?allow_stale=true"), uint64(0)
	if nodeURL == attempt.selected.nodeURL {
		// A load balancer may route a new connection to another node. If it is the same one, its stream is about to deliver the batch.
		call, pendingBatchCount = newGetCall(nodeURL+"/v1/batches/latest"), 1
		call.closesConnection = true
	}
	for pollAt := time.Now(); sleepUntil(ctx, pollAt) == nil; {
		pollAt = time.Now().Add(client.computeTimeout(attempt.stallTimeout) / outagePollCount)
		certificate, err := exchangeDocument(startNodeWait(ctx), client, call, document.VerifyCertificate)
		// A node that has restarted in the outage names no latest batch, but serves those that it holds.
		if nextBatch := attempt.sharedNextBatch.Load(); nextBatch > 0 && !call.closesConnection && errors.As(err, new(*document.Problem)) {
			certificate, err = fetchDocument(startNodeWait(ctx), client, fmt.Sprint(nodeURL, "/v1/batches/", nextBatch), document.VerifyCertificate)
		}
		if err != nil {
			continue
		}
		select {
		case attempt.polledBatches <- &laterBatchError{nodeIndex, certificate.Batch - pendingBatchCount}:
		case <-ctx.Done():
		}
	}
}
