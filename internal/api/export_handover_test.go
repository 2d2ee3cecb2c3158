package api_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

// An observer publishes the certificate of a handover before it has the handover.
func TestExportWaitsForHandoverOfLatestBatch(t *testing.T) {
	parameters := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}
	source, observer := testnet.New(4, 1, parameters), testnet.New(4, 1, parameters)
	epoch, _ := source.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	node := apitest.StartNode(t, observer, api.Limits{})
	node.PublishCertificates(epoch...)
	result := make(chan error, 1)
	time.AfterFunc(100*time.Millisecond, func() {
		_, err := observer.Trust.AddHandovers(source.Trust.ListHandovers())
		result <- err
	})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+"/v1/export", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	require.NoError(t, <-result)
	handovers, err := audit.ReadHandovers(response.Body)
	require.NoError(t, err)
	require.Len(t, handovers, 1)
}
