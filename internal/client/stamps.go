package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const nonceSize = 16

// TimeAnswer is a verified receipt of a nonce that the client made at
// RequestedAt. At some instant between RequestedAt and ReceivedAt, the honest
// members' median clock was within the maximum time error of the receipt's time.
type TimeAnswer struct {
	*document.Receipt
	// RequestedAt and ReceivedAt are readings of the local clock, of which only differences are used.
	RequestedAt, ReceivedAt time.Time
}

// formatStampWait returns separator and the wait parameter that passes the caller's deadline to a node: the earlier of that
// of ctx and the request timeout, less one period for the response. It is empty without a deadline, and if the node's default is longer.
func (client *Client) formatStampWait(ctx context.Context, separator string) string {
	timeout, parameters := client.RequestTimeout, client.getParameters()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(client.getRequestTimeout(), time.Until(deadline))
	}
	wait := min(timeout-parameters.GetPeriod(), document.MaxWait)
	if wait <= parameters.GetStampTimeout() {
		return ""
	}
	return fmt.Sprintf("%swait=%dms", separator, wait.Milliseconds())
}

// GetTime returns a time that was certified after the call began. It is later
// than that of every call that returned before this one began.
func (client *Client) GetTime(ctx context.Context) (*TimeAnswer, error) {
	previous := client.getLatestTime()
	answer, err := askNodesHedged(ctx, client, computeMaxTimeLatency(client.getParameters()), func(ctx context.Context, nodeURL string) (*TimeAnswer, error) {
		requestedAt, nonce := time.Now(), make([]byte, nonceSize)
		_, _ = rand.Read(nonce) // It never fails.
		var receivedAt time.Time
		receipt, err := fetchDocument(ctx, client, nodeURL+"/v1/time?nonce="+hex.EncodeToString(nonce)+client.formatStampWait(ctx, "&"), func(_ *protocol.TrustStore, data []byte) (*document.Receipt, error) {
			// A second call follows the fetching of handovers, which must not widen the interval.
			receivedAt = cmp.Or(receivedAt, time.Now())
			return client.receipts.VerifyReceipt(data)
		})
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(receipt.Nonce, nonce) {
			return nil, fmt.Errorf("%w: nonce=%x, expected %x", ErrInvalidAnswer, receipt.Nonce, nonce)
		}
		return &TimeAnswer{Receipt: receipt, RequestedAt: requestedAt, ReceivedAt: receivedAt}, nil
	})
	if err != nil {
		return nil, err
	}
	// The nonce is younger than the previous header, so only a fork can fail this.
	if previous != nil && answer.TimeUnixMillis <= previous.TimeUnixMillis {
		return nil, fmt.Errorf("%w: batch=%d has time=%s, expected later than %s of batch %d", ErrInconsistentHistory, answer.Batch, answer.Time, previous.Time, previous.Batch)
	}
	client.recordTime(answer)
	return answer, nil
}

// StampDigests returns a verified receipt for each of 1 to document.MaxDigestCount SHA-256 digests, in their order.
// A node receives them only after the earlier nodes have failed or timed out. To tell a silent node from a short
// deadline of ctx, a request stays open in the background until it has taken the stamp timeout and one period.
func (client *Client) StampDigests(ctx context.Context, digests ...protocol.Hash) ([]*document.Receipt, error) {
	if len(digests) == 0 || len(digests) > document.MaxDigestCount {
		return nil, fmt.Errorf("digestCount=%d, expected 1 to %d", len(digests), document.MaxDigestCount)
	}
	digests = slices.Clone(digests)
	body := document.Encode(&document.StampRequest{Digests: digests})
	verify := func(_ *protocol.TrustStore, data []byte) (*document.ReceiptList, error) {
		if err := checkReceiptListShape(data, len(digests)); err != nil {
			return nil, err
		}
		list, err := client.receipts.VerifyReceiptList(data)
		if err != nil {
			return nil, err
		}
		for index, receipt := range list.Receipts {
			if !receipt.CoversDigest(digests[index]) {
				return nil, fmt.Errorf("receipts[%d] is not for digest=%s", index, digests[index])
			}
		}
		return list, nil
	}
	list, err := askNodesPrivately(ctx, client, func(requestContext context.Context, nodeURL string) (*document.ReceiptList, error) {
		call := apiCall{method: http.MethodPost, url: nodeURL + "/v1/stamps" + client.formatStampWait(ctx, "?"), body: body, maxResponseSize: min(len(digests)*MaxResponseSize, document.MaxSize)}
		return exchangeDocument(requestContext, client, call, verify)
	})
	if err != nil {
		return nil, err
	}
	return list.Receipts, nil
}
