package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/sse"
)

var errHandoversLate = errors.New("the first node delivered the next batch before this node supplied the member set of its event")

// verifyEvent is verifyAnswer for an event of a watch.
func verifyEvent[T any](ctx context.Context, state *watchState, nodeURL string, data []byte, verify func(*protocol.TrustStore, []byte) (*T, error)) (*T, error) {
	result, err := verifyWithHandovers(state.client, data, verify, func(isNeeded func() bool) error { return state.fetchEventHandovers(ctx, nodeURL, isNeeded) })
	// fetchEventHandovers may have delivered a batch, and verifyWithHandovers drops its error if data verifies afterwards.
	if state.fatalErr != nil {
		return nil, state.fatalErr
	}
	return result, err
}

// fetchEventHandovers is fetchWatchHandovers for a member set that may not exist. If the first node streams the next
// certificate earlier, it delivers that and returns errHandoversLate. So the first node can end a fetch only by advancing the watch.
func (state *watchState) fetchEventHandovers(ctx context.Context, nodeURL string, isNeeded func() bool) error {
	firstURL := state.client.nodeURLs[0]
	fetchContext, cancel := context.WithCancel(ctx)
	var reader sync.WaitGroup
	var data []byte
	if nodeURL != firstURL {
		reader.Go(func() {
			defer cancel()
			for delay := minRetryDelay; data == nil && sleepUntil(fetchContext, time.Now().Add(delay)) == nil; delay = backoff.DoubleDelay(delay, 0, maxRetryDelay) {
				data = state.readFirstNodeCertificate(fetchContext)
			}
		})
	}
	err := state.client.fetchWatchHandovers(fetchContext, nodeURL, isNeeded)
	cancel()
	if reader.Wait(); data == nil || !isNeeded() {
		return err
	}
	state.backlog = nil
	return errors.Join(errHandoversLate, state.deliverCertificate(ctx, firstURL, data, time.Now()))
}

// readFirstNodeCertificate returns the first certificate event of a new stream from the first node, or nil unless that is valid and of state.nextBatch.
func (state *watchState) readFirstNodeCertificate(ctx context.Context) (data []byte) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	client, groups := state.client, make(chan eventGroup)
	go func() {
		defer close(groups)
		_ = client.readEventGroups(ctx, newEventStream(client.nodeURLs[0], state.nextBatch, cancel), groups)
	}()
	for group := range groups {
		index := slices.IndexFunc(group.events, func(event sse.Event) bool { return event.Name == document.EventCertificate })
		if index < 0 || ctx.Err() != nil {
			continue
		}
		cancel(nil)
		if certificate, err := document.VerifyCertificate(client.trust, group.events[index].Data); err == nil && (state.nextBatch == 0 || certificate.Batch == state.nextBatch) {
			data = group.events[index].Data
		}
	}
	return data
}
