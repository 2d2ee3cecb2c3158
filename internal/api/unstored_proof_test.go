package api_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestNodeDeniesNoProofWhileItCannotStoreOne(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificate(network.BuildChain(1, nil)[0])
	fetchStatusCodes := func() (codes []int) {
		for _, path := range []string{"/v1/evidence", "/v1/evidence/1"} {
			response, err := http.Get(node.URL + path)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			codes = append(codes, response.StatusCode)
		}
		return codes
	}
	node.SetStatus(api.NodeStatus{Batch: 1})
	require.Equal(t, []int{http.StatusOK, http.StatusNotFound}, fetchStatusCodes())
	node.SetStatus(api.NodeStatus{Batch: 1, HasUnstoredProof: true})
	require.Equal(t, []int{http.StatusServiceUnavailable, http.StatusServiceUnavailable}, fetchStatusCodes())
}
