package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestWaitingNodeFollowsCleartextTokenSetting(t *testing.T) {
	for isAllowed, expected := range map[bool]int{false: http.StatusForbidden, true: http.StatusServiceUnavailable} {
		n := newNode(&config.Config{AllowsCleartextToken: isAllowed}, Environment{})
		n.trust = testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 8, SealLag: 2}).Trust
		request, response := httptest.NewRequest(http.MethodPost, "/v1/members/rotations", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer example")
		n.newWaitingServer().ServeHTTP(response, request)
		require.Equal(t, expected, response.Code)
	}
}
