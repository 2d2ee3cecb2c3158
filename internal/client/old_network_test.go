package client_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/aged"
	"laketon.example/laketon/internal/node/nodetest"
)

// observingTransport sees each request before it is sent.
type observingTransport func(*http.Request)

func (observeRequest observingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	observeRequest(request)
	return http.DefaultTransport.RoundTrip(request)
}

func TestFetchingHandoversDoesNotWidenTimeAnswer(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, aged.CreateDirectory(t.Context(), directory, aged.Options{MemberCount: 4, Parameters: nodetest.GetParameters(), HandoverCount: 2, BatchCount: 40, SignedBatchCount: 40}))
	cluster := nodetest.LoadCluster(t, directory)
	cluster.StartAll()
	var fetchedAt time.Time
	answer := retryRefusals(t, func(ctx context.Context) (*client.TimeAnswer, error) {
		_, trust, err := config.LoadTrustStore(cluster.GenesisFile)
		require.NoError(t, err)
		nodeClient, err := client.New(trust, cluster.Members[0].APIURL)
		require.NoError(t, err)
		// With the default timeout, the client would fetch the handovers before a slow answer has arrived.
		nodeClient.RequestTimeout = 5 * time.Second
		nodeClient.HTTPClient.Transport = observingTransport(func(request *http.Request) {
			if request.URL.Path == "/v1/handovers" {
				fetchedAt = time.Now()
			}
		})
		return nodeClient.GetTime(ctx)
	})
	require.False(t, answer.ReceivedAt.After(fetchedAt))
}
