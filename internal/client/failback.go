package client

import (
	"context"
	"errors"
	"time"

	"laketon.example/laketon/internal/protocol/document"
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
// once, from allowedAt on, that is at least the highest batch seen before the request, or else the error of ctx.
func (client *Client) waitForFirstNode(ctx context.Context, rule timeoutRule, allowedAt time.Time) error {
	for sleepUntil(ctx, time.Now().Add(client.computeTimeout(rule))) == nil {
		seenBatch, _ := client.getSeenBatch()
		latest, err := fetchDocument(ctx, client, client.nodeURLs[0]+"/v1/batches/latest", document.VerifyCertificate)
		if err == nil && latest.Batch >= seenBatch && !time.Now().Before(allowedAt) {
			return errFailback
		}
	}
	return ctx.Err()
}
