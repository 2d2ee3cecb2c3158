package client_test

import (
	"net/http"
	"slices"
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

func TestRememberedHandoversNeverReplaceThoseOfNode(t *testing.T) {
	network := buildRotatedNetwork(0, 0, 0, 0, 0, 0)
	certificate := renderCertificate(t, network, network.BuildChain(1, nil)[0])
	// A member set's hash does not cover the header that named it, so the later handovers follow this one too.
	_, twin := buildRotatedNetwork().HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, func(header *protocol.Header) { header.StampsRoot[0]++ })
	for name, remembered := range map[string][]*protocol.Handover{
		"none":                 nil,
		"current":              network.Trust.ListHandovers(),
		"behind":               buildRotatedNetwork(0, 0, 0).Trust.ListHandovers(),
		"ahead":                buildRotatedNetwork(0, 0, 0, 0, 0, 0, 0, 0).Trust.ListHandovers(),
		"recent fork":          buildRotatedNetwork(0, 0, 0, 0, 1, 0).Trust.ListHandovers(),
		"another fork":         buildRotatedNetwork(1, 0, 0, 0, 0, 0).Trust.ListHandovers(),
		"another first header": append(twin.Trust.ListHandovers(), network.Trust.ListHandovers()[1:]...),
	} {
		var requestedPages []int
		nodeClient := newMemoryClient(t, network, func(request *http.Request) (int, []byte) {
			if request.URL.Path != "/v1/handovers" {
				return http.StatusOK, document.Encode(certificate)
			}
			after, _ := strconv.Atoi(request.URL.Query().Get("after"))
			requestedPages = append(requestedPages, after)
			return http.StatusOK, document.Encode(document.NewHandovers(network.Trust, uint32(after)))
		}, "node.invalid")
		hasVerified := false
		nodeClient.GetTrustStore().Hooks = protocol.TrustHooks{
			ListVerified: func() []*protocol.Handover { return remembered }, ReportProgress: func(*protocol.Handover) { hasVerified = true },
		}
		_, err := nodeClient.GetLatestBatch(t.Context())
		require.NoError(t, err, name)
		require.Equal(t, []int{0}, requestedPages, name)
		require.True(t, slices.EqualFunc(network.Trust.ListHandovers(), nodeClient.GetTrustStore().ListHandovers(), (*protocol.Handover).HasSameHeader), name)
		require.Equal(t, name != "current" && name != "ahead", hasVerified, name)
	}
}
