package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"laketon.example/laketon/internal/protocol/document"
)

// EntryBatch is one final batch of the stream, with all its entries.
type EntryBatch struct {
	document.StreamBatch
	Entries []document.StreamEntry
}

// ReadStream calls handleBatch for every batch from fromBatch on, in order, exactly once and without gaps. It reconnects
// until ctx ends, and returns the error of ctx or of handleBatch, ErrInvalidAnswer, or a refusal such as that of a pruned batch.
func (gateway *Gateway) ReadStream(ctx context.Context, fromBatch uint64, handleBatch func(*EntryBatch) error) error {
	var handlerErr error
	err := retryGatewayCall(ctx, func() error {
		return gateway.readConnection(ctx, fromBatch, func(batch *EntryBatch) bool {
			fromBatch, handlerErr = batch.Batch+1, handleBatch(batch)
			return handlerErr == nil
		})
	})
	return cmp.Or(handlerErr, err)
}

// readConnection returns nil once yield returns false. It fails if a line takes longer than the request timeout.
func (gateway *Gateway) readConnection(ctx context.Context, fromBatch uint64, yield func(*EntryBatch) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := gateway.connection.getRequestTimeout()
	stallTimer := time.AfterFunc(timeout, func() { cancel(newTimeoutError(timeout)) })
	defer stallTimer.Stop()
	body, err := gateway.connection.sendCall(ctx, gateway.buildCall(fmt.Sprint("/v1/stream?from_batch=", fromBatch)))
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	lines := bufio.NewReaderSize(body, MaxResponseSize)
	readLine := func() ([]byte, error) {
		stallTimer.Reset(timeout)
		return lines.ReadSlice('\n')
	}
	for number := fromBatch; ; number++ {
		batch, err := readEntryBatch(readLine, number)
		if stallTimer.Stop(); err != nil || !yield(batch) {
			return err
		}
	}
}

// readEntryBatch reads the lines of the batch with the given number. It skips lines of unknown types.
func readEntryBatch(readLine func() ([]byte, error), number uint64) (*EntryBatch, error) {
	for batch := new(EntryBatch); ; {
		line, err := readLine()
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return nil, err
		}
		var entry document.StreamEntry
		if err = cmp.Or(err, json.Unmarshal(line, &entry)); err == nil && entry.Type == document.TypeStreamBatch {
			err = json.Unmarshal(line, &batch.StreamBatch)
			entry.Index = batch.EntryCount
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("%w: line of batch %d: %w", ErrInvalidAnswer, number, err)
		case entry.Type != document.TypeStreamEntry && entry.Type != document.TypeStreamBatch:
		case entry.Batch != number || int(entry.Index) != len(batch.Entries):
			return nil, fmt.Errorf("%w: %s line has batch=%d after %d entries, expected %d and %d", ErrInvalidAnswer, entry.Type, entry.Batch, entry.Index, number, len(batch.Entries))
		case entry.Type == document.TypeStreamBatch:
			return batch, nil
		default:
			batch.Entries = append(batch.Entries, entry)
		}
	}
}
