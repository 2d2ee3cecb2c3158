package document_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const largeSize = document.MaxHandoverPageSize - 1<<20

// startPaddingNode returns a client of a node without batches, whose valid lists of handovers and proofs have paddingSize trailing spaces.
func startPaddingNode(t *testing.T, paddingSize int) *client.Client {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	bodies := map[string]string{
		"/v1/status":    string(document.Encode(document.Status{NetworkID: network.Verifier.NetworkID, State: document.StateStalled})),
		"/v1/handovers": `{"type":"handovers","has_more":false,"handovers":[]}` + strings.Repeat(" ", paddingSize),
		"/v1/evidence":  `{"type":"evidence_list","accused":[],"proofs":[]}` + strings.Repeat(" ", paddingSize),
	}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(response, bodies[request.URL.Path])
	}))
	t.Cleanup(server.Close)
	nodeClient, err := client.New(network.Trust, server.URL)
	require.NoError(t, err)
	return nodeClient
}

func TestProofListOfSmallNetworkHasLimitOfHandoverPage(t *testing.T) {
	for paddingSize, isValid := range map[int]bool{document.MaxHandoverPageSize - 100: true, document.MaxHandoverPageSize: false} {
		nodeClient := startPaddingNode(t, paddingSize)
		nodeClient.RequestTimeout = document.MaxWait
		_, err := nodeClient.SurveyEvidence(t.Context())
		require.Equal(t, isValid, err == nil, "paddingSize=%d: %v", paddingSize, err)
	}
}

// runWithLargeDocuments runs test for each call that decodes a document of largeSize.
func runWithLargeDocuments(t *testing.T, test func(t *testing.T, call func(context.Context) error)) {
	nodeClient := startPaddingNode(t, largeSize)
	t.Run("handovers", func(t *testing.T) { test(t, nodeClient.FetchHandovers) })
	t.Run("proofs", func(t *testing.T) {
		test(t, func(ctx context.Context) error {
			_, err := nodeClient.SurveyEvidence(ctx)
			return err
		})
	})
}

// startQueuedCall returns once call has received its document and is queued for the occupied decoding slot.
func startQueuedCall(ctx context.Context, t *testing.T, call func(context.Context) error) (result chan error, releaseSlots func()) {
	result, releaseSlots = make(chan error, 1), sync.OnceFunc(document.OccupyDecodingSlots(largeSize))
	t.Cleanup(releaseSlots)
	go func() { result <- call(ctx) }()
	stacks := make([]byte, 1<<20)
	require.Eventually(t, func() bool {
		return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("document.acquireDecodingSlot"))
	}, time.Minute, 10*time.Millisecond)
	return result, releaseSlots
}

func TestCancellationEndsWaitOfLargeDocument(t *testing.T) {
	runWithLargeDocuments(t, func(t *testing.T, call func(context.Context) error) {
		ctx, cancel := context.WithCancel(t.Context())
		result, releaseSlots := startQueuedCall(ctx, t, call)
		cancel()
		require.Eventually(t, func() bool { return len(result) > 0 }, 20*time.Second, 10*time.Millisecond)
		err := <-result
		require.ErrorIs(t, err, context.Canceled)
		require.NotErrorIs(t, err, client.ErrInvalidAnswer)
		releaseSlots()
		require.NoError(t, call(t.Context()))
	})
}

func TestTimeoutDiscardsNoQueuedDocument(t *testing.T) {
	runWithLargeDocuments(t, func(t *testing.T, call func(context.Context) error) {
		ctx, cancel := context.WithCancelCause(t.Context())
		result, releaseSlots := startQueuedCall(ctx, t, call)
		cancel(context.DeadlineExceeded)
		require.Never(t, func() bool { return len(result) > 0 }, 200*time.Millisecond, 10*time.Millisecond)
		releaseSlots()
		require.NoError(t, <-result)
	})
}
