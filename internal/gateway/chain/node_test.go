package chain_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

const handoverBatch = 8

func startLeaverNode(t *testing.T) *client.Client {
	const leaverID = 2
	parameters := protocol.GetDefaultParameters()
	parameters.EpochLength = handoverBatch
	network := testnet.New(5, 1, parameters)
	certificates, _ := network.HandOver(testnet.Edit{Leaving: []protocol.MemberID{leaverID}}, nil)
	server := apitest.StartNode(t, network, api.Limits{})
	server.PublishCertificates(certificates...)
	server.SetStatus(api.NodeStatus{Member: leaverID, State: document.StateFollowing})
	nodeClient, err := client.New(protocol.NewTrustStoreWithVerifier(network.Genesis, network.Verifier), server.URL)
	require.NoError(t, err)
	return nodeClient
}

func requireFirstWatched(t *testing.T, nodeClient *client.Client, expected uint64) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var actual []uint64
	err := chain.ClientNode{Client: nodeClient}.WatchCertificates(ctx, func(certificate *protocol.LeaderCertificate) {
		actual = append(actual, certificate.Header.Batch)
		cancel()
	})
	require.Equal(t, []uint64{expected}, actual, "error=%v", err)
}

// The node of a member that has left receives no certificate after the handover.
func TestWatchOfRestartedLeaverStartsAtHandover(t *testing.T) {
	nodeClient := startLeaverNode(t)
	requireFirstWatched(t, nodeClient, handoverBatch)
}

func TestWatchReportsRemovalThatNodeDoesNotStream(t *testing.T) {
	slowtest.SkipIfShort(t)
	nodeClient := startLeaverNode(t)
	// The node lists its handover only once the watch has begun.
	var isWatching atomic.Bool
	nodeClient.HTTPClient.Transport = roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if request.URL.Path == "/v1/events" {
			isWatching.Store(true)
			return nil, syscall.ECONNREFUSED
		} else if request.URL.Path == "/v1/handovers" && !isWatching.Load() {
			request = request.Clone(request.Context())
			request.URL.RawQuery = "after=1"
		}
		return http.DefaultTransport.RoundTrip(request)
	})
	requireFirstWatched(t, nodeClient, handoverBatch)
	require.True(t, isWatching.Load())
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (roundTrip roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	return roundTrip(request)
}

// startStalledNode returns the client of a node whose last batch is 3.
func startStalledNode(t *testing.T) *client.Client {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	server := apitest.StartNode(t, network, api.Limits{})
	server.PublishCertificates(network.BuildChain(3, nil)...)
	server.SetStatus(api.NodeStatus{State: document.StateStalled, Batch: 3, IsStale: true})
	nodeClient, err := client.New(network.Trust, server.URL)
	require.NoError(t, err)
	return nodeClient
}

func TestWatchInStallStartsAtLastBatch(t *testing.T) {
	slowtest.SkipIfShort(t)
	requireFirstWatched(t, startStalledNode(t), 3)
}

func TestFreshBatchRaisesWaitAfterTimeout(t *testing.T) {
	nodeClient := startStalledNode(t)
	var waits []string
	nodeClient.HTTPClient.Transport = roundTripFunc(func(request *http.Request) (*http.Response, error) {
		waits = append(waits, request.URL.Query().Get("wait"))
		response := httptest.NewRecorder()
		response.WriteHeader(http.StatusServiceUnavailable)
		_, _ = response.Write(document.Encode(&document.Problem{Type: document.ProblemNotIncluded}))
		return response.Result(), nil
	})
	_, err := chain.ClientNode{Client: nodeClient}.GetFreshBatch(t.Context())
	require.Error(t, err)
	require.Equal(t, []string{"", "59500ms"}, waits)
}
