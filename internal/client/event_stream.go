package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/sse"
)

// eventStream is one connection of a watch. Its nextBatch belongs to the watch's goroutine.
type eventStream struct {
	nodeURL, requestURL string
	// nextBatch is the batch of the next certificate event, or 0 while the node may choose it.
	nextBatch uint64
	cancel    context.CancelCauseFunc
}

// eventGroup holds unverified events that arrived together.
type eventGroup struct {
	stream     *eventStream
	events     []sse.Event
	receivedAt time.Time
}

func newEventStream(nodeURL string, fromBatch uint64, cancel context.CancelCauseFunc) *eventStream {
	stream := &eventStream{nodeURL: nodeURL, requestURL: nodeURL + "/v1/events", nextBatch: fromBatch, cancel: cancel}
	if fromBatch > 0 {
		stream.requestURL += "?from_batch=" + strconv.FormatUint(fromBatch, 10)
	}
	return stream
}

// readEventGroups sends the events of stream to groups until it fails or ctx ends. It never returns nil.
func (client *Client) readEventGroups(ctx context.Context, stream *eventStream, groups chan<- eventGroup) error {
	call := newGetCall(stream.requestURL)
	call.preference = document.PreferOmitSeals
	body, err := client.sendCall(ctx, call)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	err = sse.ReadEventGroups(body, func(events []sse.Event) error {
		select {
		case groups <- eventGroup{stream, events, time.Now()}:
		case <-ctx.Done():
		}
		return ctx.Err()
	})
	if errors.Is(err, sse.ErrEventTooLarge) {
		return fmt.Errorf("%w: %w", ErrInvalidAnswer, err)
	}
	return err
}

// skipDelivered removes the certificate events before nextBatch without verifying them, and advances the stream past them.
func (stream *eventStream) skipDelivered(events []sse.Event, nextBatch uint64) []sse.Event {
	return slices.DeleteFunc(slices.Clone(events), func(event sse.Event) (isDelivered bool) {
		if isDelivered = event.Name == document.EventCertificate && stream.nextBatch < nextBatch; isDelivered {
			stream.nextBatch++
		}
		return isDelivered
	})
}
