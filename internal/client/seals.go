package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// SealBatch asks the first of the client's nodes, which must be the firm's own,
// to seal batch with digest. No other node is sent the token. It may be repeated
// with the same digest. Only a final seal is safe to settle on; see WaitForSeal.
func (client *Client) SealBatch(ctx context.Context, batch uint64, digest protocol.Hash) (*document.Seal, error) {
	return client.SealBatchWithAvailability(ctx, batch, digest, nil)
}

// SealBatchWithAvailability is SealBatch with the certificate that a member set with max_batch_mib > 0 requires.
func (client *Client) SealBatchWithAvailability(ctx context.Context, batch uint64, digest protocol.Hash, availability *protocol.Availability) (*document.Seal, error) {
	nodeURL, err := client.getTokenNodeURL()
	if err != nil {
		return nil, err
	}
	call := apiCall{
		method: http.MethodPut, url: buildSealURL(nodeURL, batch), token: client.Token,
		body: document.Encode(&document.SealRequest{Digest: digest, Availability: availability}), maxResponseSize: MaxResponseSize,
	}
	ctx = startNodeWait(ctx)
	seal, err := exchangeDocument(ctx, client, call, document.ParseSeal)
	if hasProblemType(err, document.ProblemBatchNotFound) && batch > 0 {
		// The certificate may have reached the caller through another node first.
		period := client.getParameters().GetPeriod()
		if _, waitErr := fetchDocument(ctx, client, fmt.Sprintf("%s/v1/batches/%d%s", nodeURL, batch, formatWait(period)), document.VerifyCertificate); waitErr == nil {
			seal, err = exchangeDocument(ctx, client, call, document.ParseSeal)
		}
	}
	if err == nil && (seal.Batch != batch || !seal.CoversDigest(digest)) {
		err = fmt.Errorf("%w: batch=%d digest=%v, expected %d and %s", ErrInvalidAnswer, seal.Batch, seal.Digest, batch, digest)
	}
	if err != nil {
		return nil, client.wrapNodeError(0, err)
	}
	return seal, nil
}

// getTokenNodeURL returns the only node that may receive the token.
func (client *Client) getTokenNodeURL() (string, error) {
	nodeURL := client.nodeURLs[0]
	if !client.AllowsCleartextToken && !isConfidential(nodeURL) {
		return "", fmt.Errorf("nodeURL=%q would receive the token in clear text, expected https or a loopback host", nodeURL)
	}
	return nodeURL, nil
}

func isConfidential(nodeURL string) bool {
	parsed, _ := url.Parse(nodeURL) // New has parsed it.
	address, _ := netip.ParseAddr(parsed.Hostname())
	return parsed.Scheme == "https" || address.IsLoopback() || parsed.Hostname() == "localhost"
}

func buildSealURL(nodeURL string, batch uint64) string {
	return fmt.Sprintf("%s/v1/batches/%d/seal", nodeURL, batch)
}

// GetSeal returns the seal of batch. A final one is verified; an open one means only that no node presented a final one.
func (client *Client) GetSeal(ctx context.Context, batch uint64) (*document.Seal, error) {
	return askForFinal(ctx, client, func(ctx context.Context, nodeURL string) (*document.Seal, bool, error) {
		seal, err := client.fetchSeal(ctx, nodeURL, batch, 0)
		return seal, err == nil && seal.IsFinal, err
	})
}

func (client *Client) fetchSeal(ctx context.Context, nodeURL string, batch uint64, wait time.Duration) (*document.Seal, error) {
	seal, err := fetchDocument(ctx, client, buildSealURL(nodeURL, batch)+formatWait(wait), document.ParseSeal)
	if err == nil && seal.Batch != batch {
		return nil, fmt.Errorf("%w: batch=%d, expected %d", ErrInvalidAnswer, seal.Batch, batch)
	}
	return seal, err
}

// formatWait returns the query that makes a lookup wait, at most for the API's limit.
func formatWait(wait time.Duration) string {
	return fmt.Sprintf("?wait=%dms", min(wait, time.Minute).Milliseconds())
}

// WaitForSeal returns the verified, final seal of batch. It asks the nodes in turn until
// ctx ends or each has failed permanently, as for a pruned batch, and then returns their last errors.
func (client *Client) WaitForSeal(ctx context.Context, batch uint64) (*document.Seal, error) {
	if batch == 0 {
		return nil, errors.New("batch=0, expected at least 1, the first batch")
	}
	for {
		var permanentCount atomic.Int64
		seal, err := askNodes(ctx, client, func(ctx context.Context, nodeURL string) (*document.Seal, error) {
			seal, err := client.fetchSeal(ctx, nodeURL, batch, client.getRequestTimeout()/2)
			if isPermanent(err) {
				permanentCount.Add(1)
			} else if err == nil && !seal.IsFinal {
				return nil, fmt.Errorf("batch=%d is still open", batch)
			}
			return seal, err
		})
		if err == nil || int(permanentCount.Load()) == len(client.nodeURLs) {
			return seal, err
		}
		if sleepUntil(ctx, time.Now().Add(minRetryDelay)) != nil {
			return nil, errors.Join(ctx.Err(), err)
		}
	}
}
