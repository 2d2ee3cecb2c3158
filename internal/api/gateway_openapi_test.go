package api_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/gateway"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
)

const gatewayToken = "gateway-token"

// startGateways runs a gateway for each member of cluster, and returns the URL of the last.
func startGateways(t *testing.T, cluster *nodetest.Cluster) (gatewayURL string) {
	var peerAddresses []string
	for index, member := range cluster.Members {
		options := gateway.Config{
			Node: gateway.NewNode(cluster.NewSealingClient(index)), DataDirectory: t.TempDir(), BootstrapAddresses: peerAddresses, Token: gatewayToken, Logger: member.Environment.Logger,
		}
		for _, listener := range []*net.Listener{&options.APIListener, &options.PeerListener} {
			var err error
			*listener, err = net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
		}
		options.PeerAddress = options.PeerListener.Addr().String()
		peerAddresses, gatewayURL = append(peerAddresses, options.PeerAddress), "http://"+options.APIListener.Addr().String()
		var running sync.WaitGroup
		running.Go(func() { assert.NoError(t, gateway.Run(t.Context(), options)) })
		t.Cleanup(running.Wait)
	}
	return gatewayURL
}

// checkLines validates JSON lines until it has seen each type in schemaNames.
func (description *apiDescription) checkLines(stream io.Reader, schemaNames map[string]any) {
	seen := map[string]bool{}
	for lines := bufio.NewScanner(stream); len(seen) < len(schemaNames); {
		var line map[string]any
		require.True(description.t, lines.Scan(), lines.Err())
		require.NoError(description.t, json.Unmarshal(lines.Bytes(), &line))
		lineType := line["type"].(string)
		require.NoError(description.t, description.Components.Schemas[schemaNames[lineType].(string)].Value.VisitJSON(line))
		seen[lineType] = true
	}
}

func TestGatewayOpenAPIDescriptionMatchesServer(t *testing.T) {
	t.Parallel()
	description, cluster := loadDescriptionFile(t, "gateway-openapi.yaml"), nodetest.StartCluster(t, 4, nodetest.GetGatewayParameters())
	gatewayURL := startGateways(t, cluster)
	ctx, cancel := context.WithTimeout(t.Context(), 3*nodetest.Timeout)
	defer cancel()
	exchangeUntilAccepted := func(call exchange) {
		call.token = gatewayToken
		require.NoError(t, devnet.PollUntil(ctx, func() bool { return description.checkExchange(gatewayURL, call) == http.StatusOK }), "%+v", call)
	}
	exchangeUntilAccepted(exchange{method: http.MethodPost, path: "/v1/entries", body: `{"entries": [{"key": "a", "data": "01"}]}`})
	gatewayClient, err := cluster.Members[0].Client.NewGateway(gatewayURL, gatewayToken)
	require.NoError(t, err)
	var state *document.EntryState
	require.NoError(t, devnet.PollUntil(ctx, func() bool {
		state, err = gatewayClient.GetEntry(ctx, "a")
		return err == nil && state.Status == document.EntryFinal
	}))
	for _, call := range []exchange{
		{path: "/v1/entries", query: "key=a"}, {path: "/v1/stream", query: "from_batch=1"}, {path: "/v1/queue"}, {path: "/v1/status"}, {path: "/healthz"}, {path: "/readyz"}, {path: "/metrics"},
		{path: "/v1/batches/{batch}/entries/{index}/proof", pathValue: fmt.Sprint(*state.Batch), query: "wait=5s"},
	} {
		exchangeUntilAccepted(call)
	}
	assert.Equal(t, http.StatusUnauthorized, description.checkExchange(gatewayURL, exchange{path: "/v1/status"}))
	description.requireAllSucceeded()
}
