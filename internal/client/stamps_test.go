package client_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestTimeAndStampsOnCluster(t *testing.T) {
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	nodeClient := cluster.Members[0].Client
	_, err := nodeClient.GetInterval()
	require.ErrorIs(t, err, client.ErrNoRecentTime)
	first := retryRefusals(t, nodeClient.GetTime)

	// One node replays an answer, and the next is down.
	cluster.StopMember(3)
	replayingURL := startConstantNode(t, string(document.Encode(first.Receipt)), false)
	failingOver, err := client.New(cluster.Trust, replayingURL, cluster.Members[3].APIURL, cluster.Members[1].APIURL)
	require.NoError(t, err)
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	nodeClient.HTTPClient.Transport = &http.Transport{Protocols: &protocols}
	previous := first
	for _, asked := range []*client.Client{failingOver, nodeClient, failingOver} {
		answer := retryRefusals(t, asked.GetTime)
		require.Greater(t, answer.TimeUnixMillis, previous.TimeUnixMillis)
		before := time.Now()
		interval, err := asked.GetInterval()
		require.NoError(t, err)
		require.True(t, interval.Earliest.Before(time.Now()) && before.Before(interval.Latest), "interval=%v", interval)
		previous = answer
	}

	digests := make([]protocol.Hash, document.MaxDigestCount)
	for index := range digests {
		digests[index] = sha256.Sum256(fmt.Append(nil, index))
	}
	receipts := retryRefusals(t, func(ctx context.Context) ([]*document.Receipt, error) {
		return nodeClient.StampDigests(ctx, digests...)
	})
	require.Len(t, receipts, len(digests))
	swapped := &document.ReceiptList{Type: document.TypeReceiptList, Receipts: []*document.Receipt{receipts[1], receipts[0]}}
	misled, err := client.New(cluster.Trust, startConstantNode(t, string(document.Encode(swapped)), false))
	require.NoError(t, err)
	_, err = misled.StampDigests(t.Context(), digests[:2]...)
	require.ErrorIs(t, err, client.ErrInvalidAnswer)

	for certificate, expected := range map[*document.Certificate]bool{first.GetCertificate(): false, retryRefusals(t, nodeClient.GetTime).GetCertificate(): true} {
		actual, err := nodeClient.ConfirmCurrent(t.Context(), certificate)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "batch=%d", certificate.Batch)
	}

	// Without a quorum a node refuses, although it holds recent receipts.
	cluster.StopMember(2)
	cluster.WaitForStatus(1, func(status *document.Status) bool { return status.State == document.StateStalled })
	_, err = cluster.Members[1].Client.GetTime(t.Context())
	var problem *document.Problem
	require.ErrorAs(t, err, &problem)
	require.Equal(t, document.ProblemNoQuorum, problem.Type)
}

// retryRefusals repeats call while a busy machine makes it time out.
func retryRefusals[T any](t *testing.T, call func(context.Context) (T, error)) T {
	ctx, cancel := context.WithTimeout(t.Context(), nodetest.Timeout)
	defer cancel()
	for {
		result, err := call(ctx)
		if err == nil {
			return result
		}
		require.NoError(t, ctx.Err(), "last error: %v", err)
	}
}

func TestIntervalWidensWithLatencyAndAge(t *testing.T) {
	now, certified := time.Now(), time.UnixMilli(1_000_000).UTC()
	answer := &client.TimeAnswer{
		Receipt:     &document.Receipt{TimeUnixMillis: certified.UnixMilli(), MaxTimeErrorMillis: 250},
		RequestedAt: now.Add(-3 * time.Second), ReceivedAt: now.Add(-2 * time.Second),
	}
	expected := client.Interval{Earliest: certified.Add((2000 - 250 - 2) * time.Millisecond), Latest: certified.Add((3000 + 250 + 3 + 1) * time.Millisecond)}
	require.Equal(t, expected, answer.ComputeInterval(now))
}

func TestSealBatchKeepsTokenPrivate(t *testing.T) {
	otherURL := startFaultyNode(t, func(http.ResponseWriter, *http.Request) { t.Error("another node received the seal request") })
	_, err := newClient(t, startHonestNode(t, chain...).URL, otherURL).SealBatch(t.Context(), 1, protocol.Hash{})
	require.ErrorContains(t, err, string(document.ProblemUnauthorized))
	// The request is refused before any connection is made.
	_, err = newClient(t, "http://node.invalid:7001").SealBatch(t.Context(), 1, protocol.Hash{})
	require.ErrorContains(t, err, "clear text")
}

func TestWaitForSealFailsOver(t *testing.T) {
	certificate, err := document.NewCertificate(network.Trust, chain[0])
	require.NoError(t, err)
	alwaysOpenURL := startConstantNode(t, string(document.Encode(document.NewOpenSeal(certificate, nil))), false)
	nodeClient := newClient(t, alwaysOpenURL, startHonestNode(t, chain...).URL)
	for batch := range uint64(2) {
		seal, err := nodeClient.WaitForSeal(t.Context(), batch+1)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("batch %d is void, recorded in batch %d at %s", batch+1, batch+3, document.FormatTime(chain[batch+2].Header.TimeUnixMillis)), seal.FormatSummary())
	}
}
