package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	// driftDivisor allows the local clock and the members' to differ in rate by 0.1%.
	driftDivisor = 1000
	// maxAnswerAgeFactor times the stamp timeout is the age at which a time answer expires: 10.4 s by default.
	maxAnswerAgeFactor = 4
)

// ErrNoRecentTime reports that the client holds no time answer, or only an expired one.
var ErrNoRecentTime = errors.New("no recent time answer")

// Interval contains the honest members' median clock.
type Interval struct {
	Earliest, Latest time.Time
}

// ComputeInterval returns the bounds that answer gives at now, a later reading of time.Now.
func (answer *TimeAnswer) ComputeInterval(now time.Time) Interval {
	certified, maxError := time.UnixMilli(answer.TimeUnixMillis).UTC(), time.Duration(answer.MaxTimeErrorMillis)*time.Millisecond
	minElapsed, maxElapsed := now.Sub(answer.ReceivedAt), answer.computeMaxAge(now)
	return Interval{
		Earliest: certified.Add(-maxError + minElapsed - minElapsed/driftDivisor),
		// Members round their clocks down to a millisecond.
		Latest: certified.Add(maxError + time.Millisecond + maxElapsed + maxElapsed/driftDivisor),
	}
}

// computeMaxAge also consults the wall clock, because the monotonic one stops while the machine is suspended.
func (answer *TimeAnswer) computeMaxAge(now time.Time) time.Duration {
	return max(now.Sub(answer.RequestedAt), now.Round(0).Sub(answer.RequestedAt.Round(0)))
}

// computeSuspendedTime returns how far the wall clock has run ahead of the monotonic one since the request, beyond drift and jitter.
func (answer *TimeAnswer) computeSuspendedTime(now time.Time) time.Duration {
	const tolerance = 10 * time.Millisecond
	elapsed := now.Sub(answer.RequestedAt)
	return max(0, answer.computeMaxAge(now)-elapsed-elapsed/driftDivisor-tolerance)
}

// computeMaxTimeLatency returns how long a time request takes if no round fails and no node delays it: 1 s plus the lead by default.
func computeMaxTimeLatency(parameters protocol.Parameters) time.Duration {
	return parameters.GetRoundLead() + parameters.GetPeriod() + max(parameters.GetPeriod()/2, 500*time.Millisecond)
}

// computeExcessLatency returns the part of the latency of answer beyond computeMaxTimeLatency.
func (answer *TimeAnswer) computeExcessLatency(parameters protocol.Parameters) time.Duration {
	return max(0, answer.ReceivedAt.Sub(answer.RequestedAt)-computeMaxTimeLatency(parameters))
}

func (client *Client) getLatestTime() *TimeAnswer {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	return client.latestTime
}

func (client *Client) recordTime(answer *TimeAnswer) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.latestBatch = max(client.latestBatch, answer.Batch)
	if client.latestTime == nil || answer.Batch > client.latestTime.Batch {
		if client.latestTime = answer; answer.computeExcessLatency(client.getParameters()) == 0 {
			client.timelyTime = answer
		}
	}
	client.raiseSeenBatchLocked(answer.Batch)
}

func (client *Client) raiseSeenBatchLocked(batch uint64) {
	if batch > client.seenBatch {
		client.seenBatch, client.seenAt = batch, time.Now()
	}
}

func (client *Client) getSeenBatch() (batch uint64, seenAt time.Time) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	return client.seenBatch, client.seenAt
}

// recordSeenBatch notes the batch of the certificate in answer, a verified document.
func (client *Client) recordSeenBatch(answer any) {
	var batch uint64
	switch answer := answer.(type) {
	case *document.Certificate:
		batch = answer.Batch
	case *document.Seal:
		batch = answer.CertificateBatch
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.raiseSeenBatchLocked(batch)
}

// GetInterval returns bounds on the present time without a request, from the
// latest answer of GetTime. Earliest never decreases from one call to the next.
func (client *Client) GetInterval() (Interval, error) {
	maxAge := maxAnswerAgeFactor * client.getParameters().GetStampTimeout()
	client.mutex.Lock()
	defer client.mutex.Unlock()
	now := time.Now()
	if client.latestTime == nil || client.latestTime.computeMaxAge(now) > maxAge {
		return Interval{}, fmt.Errorf("%w: expected GetTime to have succeeded within %s", ErrNoRecentTime, maxAge)
	}
	interval := client.latestTime.ComputeInterval(now)
	// A bound that held earlier still holds, unless the new answer contradicts it.
	if client.earliest.After(interval.Earliest) {
		interval.Earliest = client.earliest
		if interval.Latest.Before(interval.Earliest) {
			interval.Latest = interval.Earliest
		}
	}
	client.earliest = interval.Earliest
	return interval, nil
}

// RefreshTime calls GetTime for about every second batch until ctx ends, which
// keeps GetInterval and ConfirmCurrent from needing a request. onError may be nil.
func (client *Client) RefreshTime(ctx context.Context, onError func(error)) {
	for {
		if _, err := client.GetTime(ctx); err != nil && ctx.Err() == nil && onError != nil {
			onError(err)
		}
		// A request that waits less for its slot gives a narrower interval.
		select {
		case <-ctx.Done():
			return
		case <-time.After(client.getParameters().GetPeriod() / 2):
		}
	}
}

// ConfirmCurrent tells a current certificate from a replayed one, which verifies
// just as well. It returns false if the client has seen the batch that records
// the certificate's seal, if that batch has certainly opened (its slot less the lead), or if only
// delayed time answers suggest that it has not. Unless it holds a recent time
// answer that decides this, it requests one, which takes about a period.
// While a watch shows that batches take well over a period, that batch is expected at their pace, by the local clock.
func (client *Client) ConfirmCurrent(ctx context.Context, certificate *document.Certificate) (bool, error) {
	if client.isCurrentAtSlowPace(certificate) {
		return true, nil
	}
	if isCurrent, isDecided := client.checkCurrent(certificate); isDecided {
		return isCurrent, nil
	}
	if _, err := client.GetTime(ctx); err != nil {
		return false, err
	}
	isCurrent, _ := client.checkCurrent(certificate)
	return isCurrent, nil
}

// checkCurrent is ConfirmCurrent without a request. Unless isDecided is set, a new time answer could show that certificate is current.
func (client *Client) checkCurrent(certificate *document.Certificate) (isCurrent, isDecided bool) {
	interval, err := client.GetInterval()
	if err != nil {
		return false, false
	}
	parameters := client.getParameters()
	recordingSlotUnixMillis, _ := client.trust.ComputeEarliestTime(&certificate.GetDecoded().Header, uint64(parameters.SealLag))
	lead := time.Duration(parameters.SealLag)*parameters.GetPeriod() - parameters.ComputeSealDeadline()
	deadlineUnixMillis := recordingSlotUnixMillis - lead.Milliseconds()
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if client.seenBatch >= certificate.Batch+uint64(parameters.SealLag) || interval.Earliest.UnixMilli() >= deadlineUnixMillis {
		return false, true
	}
	// A node that holds an answer back lowers its Earliest by that delay.
	answer, now := client.latestTime, time.Now()
	if client.timelyTime != nil && client.timelyTime.computeMaxAge(now) <= maxAnswerAgeFactor*parameters.GetStampTimeout() {
		answer = client.timelyTime
	}
	excess := answer.computeExcessLatency(parameters) + answer.computeSuspendedTime(now)
	isCurrent = answer.ComputeInterval(now).Earliest.Add(excess).UnixMilli() < deadlineUnixMillis
	return isCurrent, isCurrent || excess == 0
}
