package client

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"time"

	"laketon.example/laketon/internal/protocol/document"
)

// GetBatch returns the verified certificate of batch.
func (client *Client) GetBatch(ctx context.Context, batch uint64) (*document.Certificate, error) {
	return askNodes(ctx, client, func(ctx context.Context, nodeURL string) (*document.Certificate, error) {
		return client.fetchBatch(ctx, nodeURL, batch)
	})
}

func (client *Client) fetchBatch(ctx context.Context, nodeURL string, batch uint64) (*document.Certificate, error) {
	certificate, err := fetchDocument(ctx, client, nodeURL+"/v1/batches/"+strconv.FormatUint(batch, 10), document.VerifyCertificate)
	if err == nil && certificate.Batch != batch {
		return nil, fmt.Errorf("%w: batch=%d, expected %d", ErrInvalidAnswer, certificate.Batch, batch)
	}
	return certificate, err
}

// GetLatestBatch returns the verified certificate that a node presents as its
// latest. The batch is never lower than that of a call that returned before
// this one began, but nothing proves that no later batch exists.
func (client *Client) GetLatestBatch(ctx context.Context) (*document.Certificate, error) {
	minimumBatch := client.raiseLatestBatch(0)
	return askNodes(ctx, client, func(ctx context.Context, nodeURL string) (*document.Certificate, error) {
		certificate, err := client.fetchLatestBatch(ctx, nodeURL)
		if err != nil {
			return nil, err
		}
		if certificate.Batch < minimumBatch {
			return nil, fmt.Errorf("%w: latest batch=%d, expected at least %d", ErrInvalidAnswer, certificate.Batch, minimumBatch)
		}
		client.raiseLatestBatch(certificate.Batch)
		return certificate, nil
	})
}

func (client *Client) fetchLatestBatch(ctx context.Context, nodeURL string) (*document.Certificate, error) {
	return fetchDocument(ctx, client, nodeURL+"/v1/batches/latest", document.VerifyCertificate)
}

func (client *Client) raiseLatestBatch(batch uint64) uint64 {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.latestBatch = max(client.latestBatch, batch)
	return client.latestBatch
}

// GetBatchAt returns the last batch whose certified time is at most instant.
// Unless instant lies in that batch's slot, the next batch is fetched as proof.
// For an instant in an outage it is the last batch before the outage, whose leader led no later slot.
func (client *Client) GetBatchAt(ctx context.Context, instant time.Time) (*document.Certificate, error) {
	timeUnixMillis := instant.UnixMilli()
	path := "/v1/batches?at=" + url.QueryEscape(document.FormatTime(timeUnixMillis))
	return askNodes(ctx, client, func(ctx context.Context, nodeURL string) (*document.Certificate, error) {
		certificate, err := fetchDocument(ctx, client, nodeURL+path, document.VerifyCertificate)
		if err != nil {
			return nil, err
		}
		client.prefetchHandover(ctx, nodeURL, certificate)
		var fetchErr error
		isLast, err := certificate.IsLastAt(timeUnixMillis, func() (child *document.Certificate, _ error) {
			child, fetchErr = client.fetchBatch(ctx, nodeURL, certificate.Batch+1)
			return child, fetchErr
		})
		if err != nil && fetchErr == nil {
			return nil, fmt.Errorf("%w: %w", ErrInconsistentHistory, err)
		}
		if err == nil && !isLast {
			err = fmt.Errorf("%w: batch=%d with time=%s is not the last batch at or before %s",
				ErrInvalidAnswer, certificate.Batch, certificate.Time, document.FormatTime(timeUnixMillis))
		}
		return certificate, err
	})
}

// GetRound returns the outcome of round. If IsFinal is set, it is verified;
// otherwise no node presented a final one, and it is one node's claim and names no leader.
func (client *Client) GetRound(ctx context.Context, round uint64) (*document.Round, error) {
	return askForFinal(ctx, client, func(ctx context.Context, nodeURL string) (*document.Round, bool, error) {
		answer, err := fetchDocument(ctx, client, nodeURL+"/v1/rounds/"+strconv.FormatUint(round, 10), document.ParseRound)
		if err == nil && answer.Round != round {
			return nil, false, fmt.Errorf("%w: round=%d, expected %d", ErrInvalidAnswer, answer.Round, round)
		}
		return answer, err == nil && answer.IsFinal, err
	})
}
