package client

import (
	"context"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/protocol/document"
)

// ErrProducerClosed is the error of every call after [Producer.Close], and of the entries that were not answered before it.
var ErrProducerClosed = client.ErrProducerClosed

// Producer makes entries final once each, in the order of the calls of SendEntry. It is safe for concurrent use.
//
// It batches and pipelines them, and repeats its requests at whichever of the firm's gateways is ready.
// A permanent refusal ends it, so that no entry overtakes a refused one.
type Producer client.Producer

// ProducerOptions configures [NewProducer].
type ProducerOptions struct {
	// Gateways holds the gateways of one firm.
	Gateways []*Gateway
	// MaxPendingSize bounds the entries that are not final, each of which counts as its data and 512 bytes. 0 selects 64 MiB.
	MaxPendingSize int
	// ReportFailure, unless it is nil, receives each failure after which the producer tries again. It must not block.
	ReportFailure func(error)
}

// PendingEntry is the result of [Producer.SendEntry].
type PendingEntry client.PendingEntry

// NewProducer returns a producer that runs until Close.
func NewProducer(options ProducerOptions) (*Producer, error) {
	converted := client.ProducerOptions{MaxPendingSize: options.MaxPendingSize, ReportFailure: options.ReportFailure}
	for _, gateway := range options.Gateways {
		converted.Gateways = append(converted.Gateways, (*client.Gateway)(gateway))
	}
	producer, err := client.NewProducer(converted)
	return (*Producer)(producer), err
}

// SendEntry appends a copy of entry to the producer's entries. It blocks only while MaxPendingSize is reached. After an error it has
// appended nothing. firstAttemptBatch is a batch before which entry cannot be final, such as WaitForNextBatch before its first attempt.
func (p *Producer) SendEntry(ctx context.Context, entry document.PostedEntry, firstAttemptBatch uint64) (PendingEntry, error) {
	pending, err := (*client.Producer)(p).SendEntry(ctx, entry, firstAttemptBatch)
	return PendingEntry(pending), err
}

// FlushEntries returns nil once every entry that was sent before the call is final. After the producer has ended, it returns the cause.
func (p *Producer) FlushEntries(ctx context.Context) error {
	return (*client.Producer)(p).FlushEntries(ctx)
}

// WaitForNextBatch returns the firstAttemptBatch for entries that have never been posted, once a gateway is ready.
// Store it with them before you send them.
func (p *Producer) WaitForNextBatch(ctx context.Context) (uint64, error) {
	return (*client.Producer)(p).WaitForNextBatch(ctx)
}

// Close ends the producer without waiting for finality. Entries that a gateway has queued may still become final.
func (p *Producer) Close() { (*client.Producer)(p).Close() }

// WaitForFinality returns the entry's position in the stream. After an error the entry may or may not become final.
func (pending PendingEntry) WaitForFinality(ctx context.Context) (document.EntryState, error) {
	return client.PendingEntry(pending).WaitForFinality(ctx)
}
