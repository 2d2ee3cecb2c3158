package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// latenessMeter sums how long a watch has waited for certificates that the client knew to exist.
// A stream with a constant delay keeps up with certified time, so lagTimer does not detect it.
type latenessMeter struct {
	client   *Client
	lateness time.Duration

	waitStartedAt    time.Time
	seenBatchAtStart uint64
}

// computeToleratedDelay returns the wait for one certificate that adds no lateness: a quarter of a period, and at least 125 ms.
func computeToleratedDelay(parameters protocol.Parameters) time.Duration {
	return computeStallTimeout(parameters) / 16
}

func (meter *latenessMeter) startWait() {
	meter.waitStartedAt = time.Now()
	meter.seenBatchAtStart, _ = meter.client.getSeenBatch()
}

// endWait precedes the verification of the certificate of batch.
func (meter *latenessMeter) endWait(batch uint64, receivedAt time.Time) {
	var wait time.Duration
	if seenBatch, seenAt := meter.client.getSeenBatch(); meter.seenBatchAtStart >= batch {
		wait = receivedAt.Sub(meter.waitStartedAt)
	} else if seenBatch >= batch {
		wait = receivedAt.Sub(seenAt)
	}
	meter.lateness = max(0, meter.lateness+max(0, wait)-computeToleratedDelay(meter.client.getParameters()))
}

// checkFirstCertificate returns ErrStalled if another node shows that first, from streamNodeURL, was older than the default stall timeout.
// The local clock can be wrong, so it only spares the requests for a recent certificate.
func (client *Client) checkFirstCertificate(ctx context.Context, streamNodeURL string, first *document.Certificate) error {
	receivedAt, certifiedAt, maxAge := time.Now(), time.UnixMilli(first.TimeUnixMillis), computeStallTimeout(client.getParameters())
	if receivedAt.Sub(certifiedAt) <= maxAge {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	client.askAllNodes(ctx, func(ctx context.Context, _ int, nodeURL string) error {
		if nodeURL == streamNodeURL {
			return nil
		}
		latest, err := fetchDocument(ctx, client, nodeURL+"/v1/batches/latest?allow_stale=true", document.VerifyCertificate)
		if err == nil && time.UnixMilli(latest.TimeUnixMillis).Sub(certifiedAt) > maxAge+time.Since(receivedAt) {
			cancel(fmt.Errorf("%w: the stream starts at batch=%d, and another node has batch %d", ErrStalled, first.Batch, latest.Batch))
		}
		return err
	})
	return context.Cause(ctx)
}

// pollOtherNodes requests the latest batch of one node other than the first and streamNodeURL after each timeout of rule, until ctx ends.
func (client *Client) pollOtherNodes(ctx context.Context, streamNodeURL string, rule timeoutRule) {
	others := slices.DeleteFunc(slices.Clone(client.nodeURLs[1:]), func(nodeURL string) bool { return nodeURL == streamNodeURL })
	for index := 0; len(others) > 0 && sleepUntil(ctx, time.Now().Add(client.computeTimeout(rule))) == nil; index++ {
		_, _ = client.fetchLatestBatch(ctx, others[index%len(others)]) // Success records the batch.
	}
}
