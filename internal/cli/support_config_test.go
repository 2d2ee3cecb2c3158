//go:build cgo && unix

package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSupportBundleNamesConfigurationOfAnotherProgram(t *testing.T) {
	t.Parallel()
	for _, content := range []string{"node_url = 'http://127.0.0.1:7001'\n", "listen_address = ':7002'\n"} {
		path := filepath.Join(t.TempDir(), "other.toml")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		output, status := runLaketon(t, "support-bundle", "--config", path, "--out", path+".tar.gz")
		require.Equal(t, 2, status)
		require.Contains(t, output, "expected a node's configuration")
	}
}
