package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/sse"
)

// watchAttempt is the part of a watch that lasts while one node is selected. It keeps these invariants:
//
//  1. The first node's stream is always read, if necessary beside that of the selected node, and each certificate
//     comes from whichever has it earlier. So another firm's node cannot delay the wins of the caller's member.
//  2. The next node is selected if the selected stream fails, or if the certificates of both together stall or keep arriving late.
//  3. The selected stream is closed for a failback only after the first node's has had a delay that rule 2 tolerates.
//  4. During an outage, a stall selects another node only if that has a later batch.
type watchAttempt struct {
	*watchState
	selected *eventStream
	groups   chan eventGroup
	readers  sync.WaitGroup
	meter    latenessMeter
	timer    lagTimer
	// firstStreamTimer ends the additional stream of the first node if that delivers no certificate.
	firstStreamTimer *time.Timer
	// isSelectedStale is the last status of the selected stream.
	isSelectedStale bool
	// stopOutagePolls is nil except during an outage.
	stopOutagePolls context.CancelFunc
	polledBatches   chan *laterBatchError
}

// readStream consumes the event stream of the node at nodeURL until the watch has to select another.
func (state *watchState) readStream(ctx context.Context, nodeURL string) error {
	client := state.client
	attempt := &watchAttempt{watchState: state, groups: make(chan eventGroup), polledBatches: make(chan *laterBatchError), meter: latenessMeter{client: client}}
	defer attempt.readers.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	attempt.selected = newEventStream(nodeURL, state.nextBatch, cancel)
	attempt.meter.startWait()
	attempt.timer.startTimer = func(startedAt time.Time) func() {
		rule := state.stallTimeout
		if attempt.stopOutagePolls != nil {
			rule.fixed, startedAt = state.computeSilenceTimeout(), time.Now()
		}
		return client.startTimer(ctx, nodeURL, rule, startedAt, func(timeout time.Duration) {
			client.closeIdleConnections()
			cancel(fmt.Errorf("%w: stallTimeout=%s", ErrStalled, timeout))
		})
	}
	attempt.timer.resumeTimer()
	defer attempt.timer.pauseTimer()

	readErr := make(chan error, 1)
	attempt.readers.Go(func() { readErr <- client.readEventGroups(ctx, attempt.selected, attempt.groups) })
	hasFailedOver := nodeURL != client.nodeURLs[0]
	if hasFailedOver {
		attempt.readers.Go(func() { client.pollOtherNodes(ctx, nodeURL, state.stallTimeout) })
	}
	var firstStreamDone <-chan struct{}
	for ctx.Err() == nil && state.fatalErr == nil {
		if hasFailedOver && firstStreamDone == nil && state.nextBatch > 0 {
			firstStreamDone = attempt.startFirstStream(ctx)
		}
		select {
		case group := <-attempt.groups:
			if err := attempt.deliverGroup(ctx, group); err != nil {
				group.stream.cancel(err)
			}
		case err := <-readErr:
			cancel(err)
		case polled := <-attempt.polledBatches:
			if polled.batch >= state.nextBatch {
				cancel(polled)
			}
		case <-firstStreamDone:
			firstStreamDone = nil
		case <-ctx.Done():
		}
	}
	return cmp.Or(state.fatalErr, context.Cause(ctx))
}

// startFirstStream returns a channel that is closed once the stream has ended and maxRetryDelay has passed since its start.
func (attempt *watchAttempt) startFirstStream(ctx context.Context) <-chan struct{} {
	client, done, retryAt := attempt.client, make(chan struct{}), time.Now().Add(maxRetryDelay)
	streamContext, cancel := context.WithCancelCause(ctx)
	stream := newEventStream(client.nodeURLs[0], attempt.nextBatch, cancel)
	timer := time.AfterFunc(client.computeTimeout(attempt.stallTimeout), func() { cancel(ErrStalled) })
	attempt.firstStreamTimer, attempt.failback.timelyCount = timer, 0
	attempt.readers.Go(func() {
		defer close(done)
		defer timer.Stop()
		cancel(client.readEventGroups(streamContext, stream, attempt.groups))
		_ = sleepUntil(ctx, retryAt)
	})
	return done
}

// deliverGroup returns the error that ends group.stream.
func (attempt *watchAttempt) deliverGroup(ctx context.Context, group eventGroup) error {
	stream, previousBatch := group.stream, group.stream.nextBatch
	events := stream.skipDelivered(group.events, attempt.nextBatch)
	attempt.verifyBacklog(events, &attempt.timer)
	for _, event := range events {
		if err := attempt.deliverStreamEvent(ctx, group, event); err != nil || ctx.Err() != nil {
			return err
		}
	}
	if stream != attempt.selected && stream.nextBatch > previousBatch {
		attempt.firstStreamTimer.Reset(attempt.client.computeTimeout(attempt.stallTimeout))
		if attempt.failback.recordDelivery(attempt.client, stream.nextBatch-1, group.receivedAt) {
			attempt.selected.cancel(errFailback)
		}
	}
	return nil
}

func (attempt *watchAttempt) deliverStreamEvent(ctx context.Context, group eventGroup, event sse.Event) error {
	switch decode := attempt.decoders[event.Name]; {
	case event.Name == document.EventCertificate:
		return attempt.deliverTimedCertificate(ctx, group, event.Data)
	case event.Name == document.EventLeaderless && group.stream == attempt.selected:
		return attempt.deliverClaim(event.Data, time.Now())
	case event.Name == document.EventStatus:
		return attempt.handleStatus(ctx, group.stream, event.Data)
	case decode != nil:
		return attempt.deliverDecoded(ctx, group.stream.nodeURL, decode, event.Data, time.Now())
	}
	return nil
}

// deliverTimedCertificate is deliverCertificate, and updates the lag and the lateness.
func (attempt *watchAttempt) deliverTimedCertificate(ctx context.Context, group eventGroup, data []byte) error {
	client, timer, parent, receivedAt := attempt.client, &attempt.timer, attempt.parent, time.Now()
	timer.pauseTimer()
	defer timer.resumeTimer()
	if parent != nil {
		attempt.meter.endWait(attempt.nextBatch, group.receivedAt)
	}
	defer attempt.meter.startWait()
	ctx, handoverWait := getNodeWait(ctx)
	if err := attempt.deliverCertificate(ctx, group.stream.nodeURL, data, receivedAt); err != nil {
		return err
	}
	group.stream.nextBatch = attempt.nextBatch
	client.prefetchHandover(ctx, group.stream.nodeURL, attempt.parent)
	// A certificate reduces the lag by the certified time that it
	// adds. The time spent on verification and in handleEvent does not count.
	if parent == nil {
		timer.lag = 0
	} else {
		timer.lag = max(0, timer.lag+*handoverWait-time.Duration(attempt.parent.TimeUnixMillis-parent.TimeUnixMillis)*time.Millisecond)
	}
	timeout := client.computeTimeout(attempt.stallTimeout)
	if !attempt.isSelectedStale {
		attempt.reportStatus(document.StreamStatus{IsCurrent: true, Batch: attempt.parent.Batch})
		if timer.lag < timeout {
			attempt.endOutage()
		}
	}
	if attempt.meter.lateness > timeout && len(client.nodeURLs) > 1 {
		attempt.selected.cancel(fmt.Errorf("%w: the stream trails other answers: stallTimeout=%s", ErrStalled, timeout))
	}
	return nil
}
