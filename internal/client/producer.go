package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	defaultMaxPendingSize = 64 << 20
	// entryOverheadSize is added to the size of each entry's data. It covers the key, the answer, and the gateway's state for the entry.
	entryOverheadSize = 512
	// maxRequestDataSize closes a request, in bytes. Its JSON stays far below [document.MaxEntriesRequestSize].
	maxRequestDataSize = 1 << 20
)

// ErrProducerClosed is the error of every call after [Producer.Close], and of the entries that were not answered before it.
var ErrProducerClosed = errors.New("the producer is closed")

// ProducerOptions configures [NewProducer].
type ProducerOptions struct {
	// Gateways holds the gateways of one firm. The producer uses whichever is ready.
	Gateways []*Gateway
	// MaxPendingSize bounds the entries that are not final, each of which counts as its data and 512 bytes. 0 selects 64 MiB.
	MaxPendingSize int
	// ReportFailure, unless it is nil, receives each failure after which the producer tries again. It must not block.
	ReportFailure func(error)
}

// Producer makes entries final once each, in the order of the calls of SendEntry. It is safe for concurrent use.
//
// It repeats requests until they are answered or it is closed. A permanent refusal ends it, so that no entry overtakes a refused one.
type Producer struct {
	options  ProducerOptions
	selector *gatewaySelector
	capacity *semaphore.Weighted
	// wake signals a new request in requests, or a full one.
	wake    chan struct{}
	cancel  context.CancelCauseFunc
	stopped chan struct{}

	mutex sync.Mutex
	// requests holds the unanswered requests, in order. Only the last one can be open.
	requests []*producerRequest
	// err is nil until the producer has ended.
	err error
}

// producerRequest holds consecutive entries. They are sent together in every attempt.
type producerRequest struct {
	id string

	// These fields are guarded by the producer's mutex until isClosed is set, and then constant until the request is answered.
	entries           []document.PostedEntry
	dataSize          int
	firstAttemptBatch uint64
	isClosed          bool

	// states or err is set before done is closed.
	states []document.EntryState
	err    error
	done   chan struct{}
}

// PendingEntry is the result of [Producer.SendEntry].
type PendingEntry struct {
	request *producerRequest
	index   int
}

// WaitForFinality returns the entry's position in the stream. After an error the entry may or may not become final.
func (pending PendingEntry) WaitForFinality(ctx context.Context) (document.EntryState, error) {
	if err := pending.request.waitForAnswer(ctx); err != nil {
		return document.EntryState{}, err
	}
	return pending.request.states[pending.index], nil
}

func (request *producerRequest) waitForAnswer(ctx context.Context) error {
	channels.WaitForSignal(ctx, request.done)
	select {
	case <-request.done:
		return request.err
	default:
		return ctx.Err()
	}
}

// NewProducer returns a producer that runs until Close.
func NewProducer(options ProducerOptions) (*Producer, error) {
	const minPendingSize = entry.MaxDataSize + entryOverheadSize
	options.MaxPendingSize = cmp.Or(options.MaxPendingSize, defaultMaxPendingSize)
	if len(options.Gateways) == 0 || slices.Contains(options.Gateways, nil) {
		return nil, errors.New("create a producer: Gateways is empty or has nil, expected at least one gateway")
	} else if options.MaxPendingSize < minPendingSize {
		return nil, fmt.Errorf("create a producer: MaxPendingSize=%d, expected 0 or at least %d", options.MaxPendingSize, minPendingSize)
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	producer := &Producer{
		options: options, selector: &gatewaySelector{gateways: slices.Clone(options.Gateways)},
		capacity: semaphore.NewWeighted(int64(options.MaxPendingSize)), wake: make(chan struct{}, 1),
		cancel: cancel, stopped: make(chan struct{}),
	}
	go func() {
		defer close(producer.stopped)
		producer.failRequests(producer.runPipelines(ctx))
	}()
	return producer, nil
}

// SendEntry appends a copy of posted to the producer's entries. It blocks only while MaxPendingSize is reached. After an error it has
// appended nothing. firstAttemptBatch is a batch before which posted cannot be final, such as WaitForNextBatch before its first attempt.
func (producer *Producer) SendEntry(ctx context.Context, posted document.PostedEntry, firstAttemptBatch uint64) (PendingEntry, error) {
	if err := entry.Validate(posted.Key, posted.Data); err != nil {
		return PendingEntry{}, fmt.Errorf("send an entry: %w", err)
	}
	size := int64(len(posted.Data) + entryOverheadSize)
	if err := producer.capacity.Acquire(ctx, size); err != nil {
		return PendingEntry{}, err
	}
	posted.Data = bytes.Clone(posted.Data)
	producer.mutex.Lock()
	defer producer.mutex.Unlock()
	if producer.err != nil {
		producer.capacity.Release(size)
		return PendingEntry{}, producer.err
	}
	if len(producer.requests) == 0 || producer.requests[len(producer.requests)-1].isClosed {
		added := &producerRequest{id: rand.Text(), firstAttemptBatch: firstAttemptBatch, done: make(chan struct{})}
		producer.requests = append(producer.requests, added)
	}
	request := producer.requests[len(producer.requests)-1]
	request.entries, request.dataSize = append(request.entries, posted), request.dataSize+len(posted.Data)
	request.firstAttemptBatch = min(request.firstAttemptBatch, firstAttemptBatch)
	request.isClosed = len(request.entries) == document.MaxEntryCount || request.dataSize >= maxRequestDataSize
	if request.isClosed || len(request.entries) == 1 {
		channels.SendSignal(producer.wake)
	}
	return PendingEntry{request, len(request.entries) - 1}, nil
}

// FlushEntries returns nil once every entry that was sent before the call is final. After the producer has ended, it returns the cause.
func (producer *Producer) FlushEntries(ctx context.Context) error {
	producer.mutex.Lock()
	requests, err := producer.requests, producer.err
	var last *producerRequest
	if len(requests) > 0 {
		last = requests[len(requests)-1]
	}
	producer.mutex.Unlock()
	if last == nil {
		return err
	}
	return last.waitForAnswer(ctx)
}

// WaitForNextBatch returns the firstAttemptBatch for entries that have never been posted, once a gateway is ready.
func (producer *Producer) WaitForNextBatch(ctx context.Context) (batch uint64, err error) {
	err = retryGatewayCall(ctx, func() error {
		_, status, err := producer.selector.selectGateway(ctx)
		if err == nil {
			batch = status.AppliedBatch + 1
		}
		return err
	})
	return batch, err
}

// Close ends the producer without waiting for finality. Entries that a gateway has queued may still become final.
func (producer *Producer) Close() {
	producer.cancel(ErrProducerClosed)
	<-producer.stopped
}

// completeFirstRequest records the outcome of the first unanswered request, and frees its capacity. The caller holds mutex.
func (producer *Producer) completeFirstRequest(states []document.EntryState, err error) {
	request := producer.requests[0]
	producer.requests = slices.Delete(producer.requests, 0, 1)
	producer.capacity.Release(int64(request.dataSize + len(request.entries)*entryOverheadSize))
	request.entries, request.states, request.err = nil, states, err
	close(request.done)
}

func (producer *Producer) failRequests(err error) {
	producer.mutex.Lock()
	defer producer.mutex.Unlock()
	producer.err = err
	for len(producer.requests) > 0 {
		producer.completeFirstRequest(nil, err)
	}
}
