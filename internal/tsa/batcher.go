package tsa

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	maxWaitingCount = 8192
	// batchDelay is how long a digest waits for others that can share its request to the node.
	batchDelay = 5 * time.Millisecond
)

var errOverloaded = fmt.Errorf("%d requests are waiting; retry later", maxWaitingCount)

// StampFunction returns a verified receipt for each of digests, in their order.
type StampFunction func(ctx context.Context, digests ...protocol.Hash) ([]*document.Receipt, error)

// batcher combines concurrent digests into few calls of a StampFunction.
type batcher struct {
	stampDigests func(digests []protocol.Hash) ([]*document.Receipt, error)
	waiting      *semaphore.Weighted
	// workers leaves a thread free for refusals, which would otherwise queue behind every signature.
	workers *semaphore.Weighted

	mutex sync.Mutex
	// open is the batch that takes further digests, or nil.
	open *batch
}

type batch struct {
	digests []protocol.Hash
	// done is closed once receipts or err is set.
	done     chan struct{}
	receipts []*document.Receipt
	err      error
}

func newBatcher(ctx context.Context, stampDigests StampFunction) *batcher {
	return &batcher{
		stampDigests: func(digests []protocol.Hash) ([]*document.Receipt, error) { return stampDigests(ctx, digests...) },
		waiting:      semaphore.NewWeighted(maxWaitingCount),
		workers:      semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)-1))),
	}
}

// stampDigest passes the receipt of digest to useReceipt. The request counts as waiting until stampDigest returns.
func (b *batcher) stampDigest(ctx context.Context, digest protocol.Hash, useReceipt func(*document.Receipt)) error {
	if !b.waiting.TryAcquire(1) {
		return errOverloaded
	}
	defer b.waiting.Release(1)
	joined, index := b.joinBatch(digest)
	if <-joined.done; joined.err != nil {
		return joined.err
	}
	if err := b.workers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.workers.Release(1)
	useReceipt(joined.receipts[index])
	return nil
}

func (b *batcher) joinBatch(digest protocol.Hash) (joined *batch, index int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == nil || len(b.open.digests) == document.MaxDigestCount {
		opened := &batch{done: make(chan struct{})}
		b.open = opened
		time.AfterFunc(batchDelay, func() { b.submitBatch(opened) })
	}
	b.open.digests = append(b.open.digests, digest)
	return b.open, len(b.open.digests) - 1
}

func (b *batcher) submitBatch(submitted *batch) {
	b.mutex.Lock()
	if b.open == submitted {
		b.open = nil
	}
	b.mutex.Unlock()
	submitted.receipts, submitted.err = b.stampDigests(submitted.digests)
	close(submitted.done)
}
