package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"laketon.example/laketon/internal/protocol"
)

// maxProbeTimeout is the last part of a default timeout, in which the client asks for handovers.
const maxProbeTimeout = 2 * time.Second

// minRotationTimeout is the least default timeout of a rotation. Before it answers, a node decrypts its rotated key file,
// which takes a second of CPU time and 256 MiB, and several times that long on a busy machine.
const minRotationTimeout = 30 * time.Second

// minTimerDelay avoids creating an expired timer. In Go 1.26, those of one synctest bubble share a race context, and running two at once crashes the race detector.
const minTimerDelay = time.Nanosecond

// timeoutRule is a fixed timeout or, if that is 0, a function of the current parameters.
type timeoutRule struct {
	fixed          time.Duration
	computeDefault func(protocol.Parameters) time.Duration
}

func computeRequestTimeout(parameters protocol.Parameters) time.Duration {
	return max(5*time.Second, parameters.GetStampTimeout()+maxProbeTimeout)
}

func computeStallTimeout(parameters protocol.Parameters) time.Duration {
	return max(4*parameters.GetPeriod(), 2*time.Second)
}

func (client *Client) getParameters() protocol.Parameters {
	return client.trust.GetLatestVerifier().MemberSet.Parameters
}

func (client *Client) computeTimeout(rule timeoutRule) time.Duration {
	return cmp.Or(rule.fixed, rule.computeDefault(client.getParameters()))
}

func (client *Client) getRequestTimeout() time.Duration {
	return client.computeTimeout(timeoutRule{client.RequestTimeout, computeRequestTimeout})
}

func newTimeoutError(timeout time.Duration) error {
	return fmt.Errorf("%w: timeout=%s", context.DeadlineExceeded, timeout)
}

type nodeWaitKey struct{}

// startNodeWait returns a context for one goroutine's requests to one node, which share one request timeout.
// The time between them does not count, because verifying an old network's handovers takes longer than any timeout.
func startNodeWait(ctx context.Context) context.Context {
	return context.WithValue(ctx, nodeWaitKey{}, new(time.Duration))
}

// getNodeWait returns the time that the requests of ctx have taken so far, after calling startNodeWait if ctx lacks that.
func getNodeWait(ctx context.Context) (context.Context, *time.Duration) {
	if waited, isStarted := ctx.Value(nodeWaitKey{}).(*time.Duration); isStarted {
		return ctx, waited
	}
	return getNodeWait(startNodeWait(ctx))
}

// startTimer calls onTimeout once the timeout of rule has passed since startedAt, unless
// stopTimer is called first. A node may be silent because the period has grown, so a
// default timeout is computed again after fetching the handovers of the node at nodeURL.
func (client *Client) startTimer(ctx context.Context, nodeURL string, rule timeoutRule, startedAt time.Time, onTimeout func(time.Duration)) (stopTimer func()) {
	timeout, probeTimeout := client.computeTimeout(rule), time.Duration(0)
	if rule.fixed == 0 {
		probeTimeout = min(timeout/2, maxProbeTimeout)
	}
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(max(time.Until(startedAt.Add(timeout-probeTimeout)), minTimerDelay), func() {
		if probeTimeout > 0 {
			// The deadline is absolute, so that a node cannot extend it by making the caller restart the timer.
			client.probeHandovers(ctx, nodeURL, startedAt.Add(timeout))
			timeout = client.computeTimeout(rule)
		}
		if sleepUntil(ctx, startedAt.Add(timeout)) == nil {
			onTimeout(timeout)
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// probeHandovers fetches the handovers of the node at nodeURL until deadline, and ignores a failure.
// A full page of new handovers renews deadline, because verifying it can take longer than maxProbeTimeout.
func (client *Client) probeHandovers(ctx context.Context, nodeURL string, deadline time.Time) {
	for fullPageCount := &client.handoverFetchers[nodeURL].fullPageCount; ; deadline = time.Now().Add(maxProbeTimeout) {
		previousCount := fullPageCount.Load()
		probeContext, cancelProbe := context.WithDeadline(startNodeWait(ctx), deadline)
		err := client.fetchHandovers(probeContext, nodeURL, nil)
		cancelProbe()
		if err == nil || fullPageCount.Load() == previousCount {
			return
		}
	}
}

// sleepUntil returns the error of ctx at deadline, or as soon as there is one.
func sleepUntil(ctx context.Context, deadline time.Time) error {
	if time.Until(deadline) < minTimerDelay {
		return ctx.Err()
	}
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
	return ctx.Err()
}

// lagTimer measures how far a stream has fallen behind. Its timeout runs only between resumeTimer and pauseTimer.
type lagTimer struct {
	startTimer func(startedAt time.Time) (stopTimer func())
	// lag may be changed while the timer is paused.
	lag time.Duration

	startedAt time.Time
	stopTimer func()
}

func (timer *lagTimer) resumeTimer() {
	timer.startedAt = time.Now().Add(-timer.lag)
	timer.stopTimer = timer.startTimer(timer.startedAt)
}

func (timer *lagTimer) pauseTimer() {
	timer.stopTimer()
	timer.lag = time.Since(timer.startedAt)
}
