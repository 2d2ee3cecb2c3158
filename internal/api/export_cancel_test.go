package api_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/protocol"
)

// recomputingArchive disconnects the client while it builds a history path, and continues until it is cancelled.
type recomputingArchive struct {
	feed.Archive
	disconnectClient func()
}

func (archive recomputingArchive) BuildHistoryPath(ctx context.Context, _, _ uint64) (protocol.Path, error) {
	archive.disconnectClient()
	<-ctx.Done()
	return protocol.Path{}, ctx.Err()
}

func TestAbandonedExportsStopAndBlockNoOther(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(network.BuildChain(48, nil)...)
	store := &recomputingArchive{Archive: node.Archive}
	server := api.NewServer(node.BuildConfig(store))
	for range 5 {
		var ctx context.Context
		ctx, store.disconnectClient = context.WithCancel(t.Context())
		require.PanicsWithValue(t, http.ErrAbortHandler, func() {
			server.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/export?from=1&to=1", nil))
		})
	}
}
