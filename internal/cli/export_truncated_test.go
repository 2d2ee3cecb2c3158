package cli

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Two proxies in series can turn an aborted export into a complete response with status 200.
func TestExportRefusesTruncatedBundleWithStatusOK(t *testing.T) {
	t.Parallel()
	const endRecordSize = 17
	complete, err := os.ReadFile("../../testdata/version-1/instant.bundle")
	require.NoError(t, err)
	for size, expectedStatus := range map[int]string{0: "1", len(complete) / 2: "1", len(complete) - endRecordSize: "1", len(complete) - 1: "1", len(complete): "0"} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _, _ = response.Write(complete[:size]) }))
		t.Cleanup(server.Close)
		directory := t.TempDir()
		require.Contains(t, runShell(t, directory, "laketon export --at 2027-01-01T00:00:01.7Z --out a.bundle --node "+server.URL+" && echo status=0 || echo status=$?"), "status="+expectedStatus)
		_, err := os.Stat(filepath.Join(directory, "a.bundle"))
		require.Equal(t, size == len(complete), err == nil, "size=%d", size)
	}
}
