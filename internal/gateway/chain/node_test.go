package chain_test

import (
	"context"
	"net/http"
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

func requireWatchedHandover(t *testing.T, nodeClient *client.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var actual []uint64
	err := chain.ClientNode{Client: nodeClient}.WatchCertificates(ctx, func(certificate *protocol.LeaderCertificate) {
		actual = append(actual, certificate.Header.Batch)
		cancel()
	})
	require.Equal(t, []uint64{handoverBatch}, actual, "error=%v", err)
}

// The node of a member that has left receives no certificate after the handover.
func TestWatchOfRestartedLeaverStartsAtHandover(t *testing.T) {
	nodeClient := startLeaverNode(t)
	requireWatchedHandover(t, nodeClient)
}

func TestWatchReportsRemovalThatNodeDoesNotStream(t *testing.T) {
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
	requireWatchedHandover(t, nodeClient)
	require.True(t, isWatching.Load())
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (roundTrip roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	return roundTrip(request)
}
