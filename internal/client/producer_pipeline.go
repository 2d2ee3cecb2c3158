package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/protocol/document"
)

// The order of a producer's entries rests on two rules:
//
//   - A request without `after` is the first unanswered one, so all earlier entries are final.
//   - Any other request names the random id of its predecessor. A key would not do, because another request may have it.
//     A gateway that knows the id has the whole predecessor, and by induction every earlier entry.
//
// After any failure all unanswered requests are sent again, which their keys make idempotent.

const (
	maxInFlightCount = 64
	// lingerInterval is the least time between a request and a following one that is not full.
	lingerInterval = 50 * time.Millisecond
	// probeInterval is the time without an answer after which the producer checks that its gateway is alive.
	probeInterval         = 2 * time.Second
	maxProducerRetryDelay = time.Second
)

// pipeline sends a producer's requests. Only the goroutine of runPipelines uses it.
type pipeline struct {
	*Producer
	// inFlightLimit halves when a gateway is overloaded, and grows by 1 with each answer.
	inFlightLimit int
	retryDelay    time.Duration
}

// attempt is one transmission of request. states and err are set before done is closed.
type attempt struct {
	request *producerRequest
	states  []document.EntryState
	err     error
	done    chan struct{}
}

// runPipelines returns a permanent failure, or the cause of ctx.
func (producer *Producer) runPipelines(ctx context.Context) error {
	sender := &pipeline{Producer: producer, inFlightLimit: maxInFlightCount}
	for {
		gateway, status, err := producer.selector.selectGateway(ctx)
		hasLeft := err == nil && status.State == document.GatewayLeft
		if err == nil {
			err = fmt.Errorf("gateway %s: %w", gateway.getURL(), sender.sendRequests(ctx, gateway))
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if isPermanentFailure(err) {
			return err
		} else if hasLeft && hasProblemType(err, document.ProblemNotFinal, document.ProblemCatchingUp, document.ProblemSuperseded) {
			return fmt.Errorf("the member has left, and only another member's stream shows the outcome of the unanswered entries: %w", err)
		} else if producer.options.ReportFailure != nil {
			producer.options.ReportFailure(err)
		}
		if hasProblemType(err, document.ProblemOverloaded, document.ProblemNotFinal, document.ProblemPredecessorUnknown) {
			sender.inFlightLimit = max(1, sender.inFlightLimit/2)
		}
		sender.retryDelay = backoff.DoubleDelay(sender.retryDelay, minRetryDelay, maxProducerRetryDelay)
		channels.WaitForDelay(ctx, sender.retryDelay)
	}
}

// sendRequests sends the unanswered requests and all later ones to gateway, and returns the first failure in their order.
func (sender *pipeline) sendRequests(ctx context.Context, gateway *Gateway) error {
	var posts sync.WaitGroup
	defer posts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var inFlight []*attempt
	var lingerEnd, probeDue <-chan time.Time
	for {
		if request := sender.takeRequest(len(inFlight), lingerEnd != nil); request != nil {
			body := document.EntriesRequest{Entries: request.entries, FirstAttemptBatch: &request.firstAttemptBatch, ID: request.id}
			if len(inFlight) > 0 {
				body.After = inFlight[len(inFlight)-1].request.id
			}
			started := &attempt{request: request, done: make(chan struct{})}
			posts.Go(func() {
				defer close(started.done)
				started.states, started.err = gateway.postOnce(ctx, body, "", maxPostTimeout)
			})
			inFlight, lingerEnd = append(inFlight, started), time.After(lingerInterval)
			continue
		}
		var firstDone <-chan struct{}
		if len(inFlight) > 0 {
			firstDone = inFlight[0].done
			if probeDue == nil {
				probeDue = time.After(probeInterval)
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-sender.wake:
		case <-lingerEnd:
			lingerEnd = nil
		case <-probeDue:
			probeDue = nil
			if _, err := sender.selector.checkGateway(ctx, gateway); err != nil {
				// The cause is kept only as text: this gateway's refusal does not rule out the others.
				return errors.New("status during a wait: " + err.Error())
			}
		case <-firstDone:
			if err := inFlight[0].err; err != nil {
				return err
			}
			sender.recordAnswer(inFlight[0].states)
			inFlight, probeDue = slices.Delete(inFlight, 0, 1), nil
		}
	}
}

// takeRequest closes and returns the unanswered request at index, or returns nil unless that may be sent now.
func (sender *pipeline) takeRequest(index int, isLingering bool) *producerRequest {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if index == len(sender.requests) || index >= sender.inFlightLimit {
		return nil
	}
	request := sender.requests[index]
	if isLingering && !request.isClosed {
		return nil
	}
	request.isClosed = true
	return request
}

func (sender *pipeline) recordAnswer(states []document.EntryState) {
	sender.inFlightLimit, sender.retryDelay = min(maxInFlightCount, sender.inFlightLimit+1), 0
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	sender.completeFirstRequest(states, nil)
}
