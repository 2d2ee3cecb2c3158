package fetch

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
)

const (
	// slowTransferFactor is the multiple of the recent transfers' median duration after which a further peer is asked.
	slowTransferFactor  = 3
	transferSampleCount = 9
	// transferCheckInterval is the resolution of a transfer's timeouts, and of the wait for a peer that another transfer uses.
	transferCheckInterval = 10 * time.Millisecond
)

// transferTable is shared by the concurrent transfers of whole batches. It is safe for concurrent use.
type transferTable struct {
	mutex sync.Mutex
	// busyMembers holds the peers with a transfer. Each serves one at a time, so a second would seem stalled.
	busyMembers []protocol.MemberID
	durations   []time.Duration
}

// acquireMember returns the index of the first of candidates that has no transfer, or -1.
func (table *transferTable) acquireMember(candidates []protocol.MemberID) int {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	index := slices.IndexFunc(candidates, func(member protocol.MemberID) bool { return !slices.Contains(table.busyMembers, member) })
	if index >= 0 {
		table.busyMembers = append(table.busyMembers, candidates[index])
	}
	return index
}

func (table *transferTable) releaseMember(member protocol.MemberID, duration time.Duration, hasSucceeded bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.busyMembers = slices.DeleteFunc(table.busyMembers, func(busy protocol.MemberID) bool { return busy == member })
	if hasSucceeded {
		table.durations = append(table.durations[max(0, len(table.durations)+1-transferSampleCount):], duration)
	}
}

// computeSlowDuration returns the duration from which a transfer is slower than its link explains, or initial without a sample.
func (table *transferTable) computeSlowDuration(initial time.Duration) time.Duration {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(table.durations) == 0 {
		return initial
	}
	return slowTransferFactor * slices.Sorted(slices.Values(table.durations))[len(table.durations)/2]
}

type transfer struct {
	startTime time.Time
	// lastInputAt is startTime until the first byte of the answer.
	lastInputAt atomic.Pointer[time.Time]
	cancel      context.CancelFunc
}

type transferResult struct {
	memberFailure
	content *stream.Content
}

// FetchRecord makes one attempt to get the whole record of batch, which is sealed with digest, from any one peer.
// checkContent, unless it is nil, can refuse an answer. The error is a *peer.PrunedError if every peer has pruned the batch.
//
// A further peer is asked only while every transfer is stalled, or far slower than the recent ones. A limited link slows all
// of them alike, so it carries each batch once.
func (fetcher *Fetcher) FetchRecord(
	ctx context.Context, batch *chain.Batch, digest protocol.Hash, checkContent func(*stream.Content) error,
) (*stream.Content, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	maxSize := batch.GetMaxBodySize() + stream.ComputeMaxRecordSize(batch.Parameters)
	request := newMemberQuery[*stream.Content](fetcher, peer.GetBatch, batch.Number, maxSize, peer.TransferTimeout)
	request.verifyAnswer = func(_ protocol.MemberID, encoded []byte) (*stream.Content, error) {
		return verifyRecord(batch, digest, encoded, checkContent)
	}
	unasked, stallTimeout := request.listMembers(fetcher), batch.GetRequestTimeout()
	transfers, results := map[protocol.MemberID]*transfer{}, make(chan transferResult, len(unasked))
	checks := time.NewTicker(transferCheckInterval)
	defer checks.Stop()
	var failures []memberFailure
	for len(unasked)+len(transfers) > 0 {
		hedgeDelay, needsTransfer := stallTimeout/batchHedgeDivisor, true
		slowDuration := max(hedgeDelay, fetcher.transfers.computeSlowDuration(stallTimeout)) << max(0, min(len(transfers)-1, 8))
		for _, running := range transfers {
			silence := time.Since(*running.lastInputAt.Load())
			if silence >= stallTimeout {
				running.cancel()
			}
			needsTransfer = needsTransfer && (silence >= hedgeDelay || time.Since(running.startTime) >= slowDuration)
		}
		if needsTransfer {
			if index := fetcher.transfers.acquireMember(unasked); index >= 0 {
				transfers[unasked[index]] = fetcher.startTransfer(ctx, request, unasked[index], results)
				unasked = slices.Delete(unasked, index, index+1)
			}
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-checks.C:
		case result := <-results:
			if result.err == nil {
				return result.content, nil
			}
			delete(transfers, result.member)
			failures = append(failures, result.memberFailure)
		}
	}
	return nil, request.summarizeFailures(fetcher, failures)
}

// startTransfer asks member, which the caller has acquired, and sends the result to results.
func (fetcher *Fetcher) startTransfer(
	ctx context.Context, request query[*stream.Content], member protocol.MemberID, results chan<- transferResult,
) *transfer {
	ctx, cancel := context.WithCancel(ctx)
	started := &transfer{startTime: time.Now(), cancel: cancel}
	started.lastInputAt.Store(&started.startTime)
	ctx = peer.WithInputHandler(ctx, func() { started.lastInputAt.Store(new(time.Now())) })
	fetcher.Goroutines.Go(func() {
		defer cancel()
		content, err := request.askMember(ctx, fetcher, member)
		fetcher.transfers.releaseMember(member, time.Since(started.startTime), err == nil)
		results <- transferResult{memberFailure{member, err}, content}
	})
	return started
}

func verifyRecord(
	batch *chain.Batch, digest protocol.Hash, encoded []byte, checkContent func(*stream.Content) error,
) (*stream.Content, error) {
	decoded, err := stream.DecodeRecord(encoded)
	if err != nil {
		return nil, err
	} else if err := batch.Code.VerifyBody(decoded.Body, digest); err != nil {
		return nil, err
	}
	content := stream.CheckContent(batch.Verifier, decoded.Body)
	content.Chunks, content.ForkHeaders = decoded.Chunks, decoded.ForkHeaders
	if checkContent == nil {
		return content, nil
	} else if err := checkContent(content); err != nil {
		return nil, fmt.Errorf("check the record of batch=%d: %w", batch.Number, err)
	}
	return content, nil
}

// FetchCut is FetchContent for a gateway with lanes. A recent cut comes from shards, because the gateway has most of its chunks.
// An earlier batch comes whole, although a faulty peer may omit chunks.
func (fetcher *Fetcher) FetchCut(ctx context.Context, batch *chain.Batch, digest protocol.Hash) (*stream.Content, error) {
	fetchShards := func() *stream.Content {
		body, err := fetcher.fetchShards(ctx, batch, digest, batch.GetRequestTimeout())
		if err != nil {
			return nil
		}
		return stream.CheckContent(batch.Verifier, body)
	}
	prefersShards := fetcher.Chain.IsRecent(batch) && fetcher.ReceivesChunks.Load()
	if prefersShards {
		if content := fetchShards(); content != nil {
			return content, nil
		}
	}
	content, err := fetcher.FetchRecord(ctx, batch, digest, nil)
	if err != nil && !prefersShards {
		// After a restart of all gateways, none may have applied the batch.
		if content := fetchShards(); content != nil {
			return content, nil
		}
	}
	return content, err
}
