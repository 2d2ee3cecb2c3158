package load

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net/http"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// generateHash returns a value that no earlier request has used, so that a valid receipt for it is fresh.
func generateHash() (hash protocol.Hash) {
	_, _ = cryptorand.Read(hash[:]) // It never fails.
	return hash
}

func (g *generator) sendTimeRequest(ctx context.Context, m *member, due history.Instant) {
	r, receipt := g.requestTime(ctx, m)
	g.countReceipt(ctx, r, receipt, due)
}

func (g *generator) sendStampRequest(ctx context.Context, m *member, due history.Instant) {
	digest := generateHash()
	body := []byte(`{"digests":["` + digest.String() + `"]}`)
	r := m.sendRequest(ctx, history.RequestStamp, m.buildRequest(http.MethodPost, "/v1/stamps", "", body))
	receipt := g.verifyReceipt(ctx, m, r, func(receipt *document.Receipt) bool { return receipt.CoversDigest(digest) })
	g.countReceipt(ctx, r, receipt, due)
}

func (g *generator) requestTime(ctx context.Context, m *member) (*reply, *document.Receipt) {
	nonce := generateHash()
	r := m.sendGet(ctx, history.RequestTime, "/v1/time?nonce="+nonce.String())
	return r, g.verifyReceipt(ctx, m, r, func(receipt *document.Receipt) bool { return bytes.Equal(receipt.Nonce, nonce[:]) })
}

// verifyReceipt returns the receipt in r if it is valid and isRequested accepts it. Otherwise r does not have history.OutcomeOK.
// It releases the body of r.
func (g *generator) verifyReceipt(ctx context.Context, m *member, r *reply, isRequested func(*document.Receipt) bool) *document.Receipt {
	defer r.releaseBody()
	if r.Outcome != history.OutcomeOK {
		return nil
	}
	var receipt *document.Receipt
	err := g.verifyAcrossHandovers(ctx, m, func() (err error) {
		receipt, err = g.parseReceipt(r.body, r.Kind == history.RequestStamp)
		return err
	})
	if err == nil && !isRequested(receipt) {
		err = fmt.Errorf("receipt is for another request: %s", receipt.FormatSummary())
	}
	if err != nil {
		r.markInvalid(err)
		return nil
	}
	return receipt
}

func (g *generator) parseReceipt(body []byte, isList bool) (*document.Receipt, error) {
	if !isList {
		return g.receipts.VerifyReceipt(body)
	}
	list, err := g.receipts.VerifyReceiptList(body)
	if err != nil {
		return nil, err
	}
	if len(list.Receipts) != 1 {
		return nil, fmt.Errorf("receiptCount=%d, expected 1", len(list.Receipts))
	}
	return list.Receipts[0], nil
}

// countReceipt adds r, and receipt unless it is nil, to the totals. The latency includes the verification.
func (g *generator) countReceipt(ctx context.Context, r *reply, receipt *document.Receipt, due history.Instant) {
	if ctx.Err() != nil {
		return
	}
	g.totals.addRequest(r.Kind, r.Outcome, due, history.ReadClock())
	g.totals.addReceipt(r, receipt)
	if r.Outcome == history.OutcomeInvalid {
		g.recordReply(r)
	}
}

// runTimeClient asks one member after another for the time, and records each answer.
func (g *generator) runTimeClient(ctx context.Context, client int, random *rand.Rand) {
	for ctx.Err() == nil {
		r, receipt := g.requestTime(ctx, g.members[random.IntN(len(g.members))])
		g.countReceipt(ctx, r, receipt, r.Start)
		if receipt == nil {
			_ = devnet.SleepFor(ctx, reconnectInterval) // The loop checks ctx.
			continue
		}
		r.Client, r.body = client, document.Encode(receipt.GetCertificate())
		g.recordReply(r)
	}
}
