package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/sse"
)

// errFailback ends the stream of a node other than the first. Another firm's node can delay
// just the certificates that the caller's member leads, which no measure of a whole stream detects.
var errFailback = errors.New("returning to the first node, which is current again")

// The interval between failbacks doubles between these limits, because a node that answers lookups may still have a faulty stream.
const (
	minFailbackInterval = 8 * time.Second
	maxFailbackInterval = time.Minute
)

// failbackBackoff limits how often a watch returns to the first node. The zero value allows it at once.
type failbackBackoff struct {
	interval  time.Duration
	allowedAt time.Time
}

func (backoff *failbackBackoff) recordFailback() {
	if time.Since(backoff.allowedAt) > maxFailbackInterval {
		backoff.interval = 0
	}
	backoff.interval = min(max(2*backoff.interval, minFailbackInterval), maxFailbackInterval)
	backoff.allowedAt = time.Now().Add(backoff.interval)
}

// waitForFirstNode requests the first node's latest batch after each timeout of rule. It returns errFailback
// once, from allowedAt on, that is at least the highest batch seen before the request and its stream is timely, or else the error of ctx.
func (client *Client) waitForFirstNode(ctx context.Context, rule timeoutRule, allowedAt time.Time) error {
	for sleepUntil(ctx, time.Now().Add(client.computeTimeout(rule))) == nil {
		seenBatch, _ := client.getSeenBatch()
		latest, err := fetchDocument(ctx, client, client.nodeURLs[0]+"/v1/batches/latest", document.VerifyCertificate)
		if err == nil && latest.Batch >= seenBatch && !time.Now().Before(allowedAt) && client.probeFirstStream(ctx, rule, latest.Batch+1) {
			return errFailback
		}
	}
	return ctx.Err()
}

// probeFirstStream reports whether the first node's stream from nextBatch delivers a certificate at most half a period after any other answer.
func (client *Client) probeFirstStream(ctx context.Context, rule timeoutRule, nextBatch uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, client.computeTimeout(rule))
	defer cancel()
	startedAt, call := time.Now(), newGetCall(fmt.Sprintf("%s/v1/events?from_batch=%d", client.nodeURLs[0], nextBatch))
	call.preference = document.PreferOmitSeals
	body, err := client.sendCall(ctx, call)
	if err != nil {
		return false
	}
	defer func() { _ = body.Close() }()
	return errors.Is(sse.ReadEventGroups(body, func(events []sse.Event) error {
		for _, event := range events {
			if event.Name != document.EventCertificate {
				continue
			}
			seenBatch, seenAt := client.getSeenBatch()
			isLate := min(time.Since(seenAt), time.Since(startedAt)) > client.getParameters().GetPeriod()/2
			certificate, err := document.VerifyCertificate(client.trust, event.Data)
			if err != nil || certificate.Batch < seenBatch || certificate.Batch == seenBatch && isLate {
				return ErrStalled
			}
			return errFailback
		}
		return nil
	}), errFailback)
}
