package node

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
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

func TestWaitingNodeRestoresItsStateFiles(t *testing.T) {
	n, path := newNode(new(config.Config), Environment{Logger: slog.New(slog.DiscardHandler)}), filepath.Join(t.TempDir(), "state")
	require.NoError(t, n.stateFiles.WriteFile(path, nil, 0o600))
	require.NoError(t, n.runSteps(n.addFileChecks(t.Context(), func(context.Context) error { return os.Remove(path) })))
	require.FileExists(t, path)
}
