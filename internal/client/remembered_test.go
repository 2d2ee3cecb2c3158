package client_test

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// buildRotatedNetwork has one handover for each of rotating. Equal prefixes give equal handovers.
func buildRotatedNetwork(rotating ...protocol.MemberID) *testnet.Network {
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	for _, id := range rotating {
		_, network = network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{id}}, nil)
	}
	return network
}

func TestFetchOnlyHandoversAfterRememberedOnesThatNodeConfirms(t *testing.T) {
	network := buildRotatedNetwork(0, 0, 0, 0, 0, 0)
	certificate := renderCertificate(t, network, network.BuildChain(1, nil)[0])
	for name, test := range map[string]struct {
		remembered []protocol.MemberID
		expected   []int
	}{
		"none":         {nil, []int{0}},
		"current":      {[]protocol.MemberID{0, 0, 0, 0, 0, 0}, []int{5}},
		"behind":       {[]protocol.MemberID{0, 0, 0}, []int{2}},
		"ahead":        {[]protocol.MemberID{0, 0, 0, 0, 0, 0, 0, 0}, []int{7, 4}},
		"recent fork":  {[]protocol.MemberID{0, 0, 0, 0, 1, 0}, []int{5, 2}},
		"another fork": {[]protocol.MemberID{1, 0, 0, 0, 0, 0}, []int{5, 2, 0}},
	} {
		var actual []int
		nodeClient := newMemoryClient(t, network, func(request *http.Request) (int, []byte) {
			if request.URL.Path != "/v1/handovers" {
				return http.StatusOK, document.Encode(certificate)
			}
			after, _ := strconv.Atoi(request.URL.Query().Get("after"))
			actual = append(actual, after)
			return http.StatusOK, document.Encode(document.NewHandovers(network.Trust, uint32(after)))
		}, "node.invalid")
		nodeClient.GetTrustStore().Hooks.ListVerified = buildRotatedNetwork(test.remembered...).Trust.ListHandovers
		_, err := nodeClient.GetLatestBatch(t.Context())
		require.NoError(t, err, name)
		require.Equal(t, test.expected, actual, name)
		require.Equal(t, network.Verifier.MemberSetHash, nodeClient.GetTrustStore().GetLatestVerifier().MemberSetHash, name)
	}
}
