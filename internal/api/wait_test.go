package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/slowtest"
)

func TestWaitLongerThanWriteTimeoutOverHTTP2(t *testing.T) {
	slowtest.SkipIfShort(t)
	node := apitest.StartNode(t, network, api.Limits{WriteTimeout: 2 * time.Second})
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: &protocols}
	t.Cleanup(transport.CloseIdleConnections)
	for path, expectedStatus := range map[string]int{"/v1/batches/1?wait=2800ms": http.StatusNotFound, "/v1/time": http.StatusServiceUnavailable} {
		t.Run(strings.Split(path, "/")[2], func(t *testing.T) {
			t.Parallel()
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+path, nil)
			require.NoError(t, err)
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			defer func() { _ = response.Body.Close() }()
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.Equal(t, expectedStatus, response.StatusCode, "%s", body)
		})
	}
}
