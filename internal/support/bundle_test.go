package support_test

import (
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/support"
)

func TestBundleHasDiagnosticsAndNoSecret(t *testing.T) {
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	configuration := cluster.Members[0].Config
	token, err := config.LoadToken(configuration.TokenFile)
	require.NoError(t, err)
	keys, err := os.ReadFile(configuration.KeyFile)
	require.NoError(t, err)
	ownerKey, err := os.ReadFile(filepath.Join(filepath.Dir(configuration.KeyFile), config.OwnerKeyFileName))
	require.NoError(t, err)
	secrets := []string{token}
	for _, match := range regexp.MustCompile(`seed": *"([0-9a-f]{64})"`).FindAllStringSubmatch(string(keys)+string(ownerKey), -1) {
		raw, _ := hex.DecodeString(match[1])
		secrets = append(secrets, match[1], string(raw))
	}
	require.Len(t, secrets, 9)
	const passphrase = "passphrase of another file"
	withPassphrase := *configuration
	withPassphrase.Unlocker = &config.Unlocker{ReadPassphrase: func(string) (string, error) { return passphrase, nil }}
	configuration, secrets = &withPassphrase, append(secrets, passphrase, strings.Repeat("5e", 32))
	logFile := filepath.Join(t.TempDir(), "node.log")
	require.NoError(t, os.WriteFile(logFile, fmt.Appendf(nil, "Bearer %s\n%s%s%s\nmsg=%q", token, keys, ownerKey, passphrase, `{"seed": "`+secrets[10]+`"}`), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(configuration.DataDirectory, "owner-copy.json"), ownerKey, 0o600))

	readBundle := func(expectedErrorCount int) string {
		var compressed bytes.Buffer
		result, err := support.WriteBundle(t.Context(), &compressed, configuration, []string{logFile})
		require.NoError(t, err)
		require.Len(t, result.Errors, expectedErrorCount)
		archive, err := gzip.NewReader(&compressed)
		require.NoError(t, err)
		content, err := io.ReadAll(archive)
		require.NoError(t, err)
		for index, secret := range secrets {
			require.False(t, strings.Contains(string(content), secret), "the bundle contains secrets[%d]", index)
		}
		return string(content)
	}
	actual := readBundle(0)
	for _, expected := range []string{"laketon_quorum_margin", `"peer_count"`, "Bearer [redacted]", "owner-copy.json", `"verdict"`} {
		require.Contains(t, actual, expected)
	}
	cluster.StopMember(0)
	require.Contains(t, readBundle(4), "metrics.txt: ")
}
