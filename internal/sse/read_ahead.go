package sse

import (
	"bytes"
	"context"
	"io"

	"golang.org/x/sync/semaphore"
)

// Limits on the events that [ReadEventGroups] holds at one time.
const (
	maxQueuedEventCount = 2048
	maxQueuedByteCount  = 2 << 20
)

// Event is one server-sent event.
type Event struct {
	Name string
	Data []byte
}

// ReadEventGroups is like [ReadEvents], but reads on while handleEvents runs, and
// passes it all events that have arrived, so that it can verify a backlog as one
// batch. It never waits to fill a group. The caller must close stream afterwards.
func ReadEventGroups(stream io.Reader, handleEvents func(events []Event) error) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	queue, byteBudget := make(chan Event, maxQueuedEventCount), semaphore.NewWeighted(maxQueuedByteCount)
	// Charging at least this much for an event keeps the queue from filling.
	getCost := func(event Event) int64 {
		return int64(max(len(event.Name)+len(event.Data), maxQueuedByteCount/maxQueuedEventCount))
	}
	var readErr error
	go func() {
		defer close(queue)
		readErr = ReadEvents(stream, func(name string, data []byte) error {
			event := Event{name, bytes.Clone(data)}
			err := byteBudget.Acquire(ctx, getCost(event))
			if err == nil {
				queue <- event
			}
			return err
		})
	}()
	for first := range queue {
		events := []Event{first}
		for range len(queue) {
			events = append(events, <-queue)
		}
		if err := handleEvents(events); err != nil {
			return err
		}
		for _, event := range events {
			byteBudget.Release(getCost(event))
		}
	}
	return readErr
}
