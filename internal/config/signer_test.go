package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSignerConfigurationErrorsNameTheKey(t *testing.T) {
	const valid = "listen_address = '127.0.0.1:7002'\ntls_certificate_file = 'a.pem'\ntls_key_file = 'b.pem'\nnode_certificates_file = 'c.pem'\n"
	path := filepath.Join(t.TempDir(), "signer.toml")
	for expected, content := range map[string]string{
		"node_certificates_file is not set":         strings.Replace(valid, "node_", "# ", 1),
		"line 1: listen_address":                    strings.Replace(valid, ":7002", "", 1),
		`line 5: unknown key "signer_address"`:      valid + "signer_address = '127.0.0.1:1'",
		"line 5: vote_log_file: a copy of the vote": valid + "vote_log_file = 'b.pem'",
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		require.True(t, IsSignerFile(path))
		_, err := LoadSigner(path)
		require.ErrorContains(t, err, expected)
	}
	_, err := parseConfig(path, []byte("advertised_address = '127.0.0.1:1'\npeer_listen_address = '127.0.0.1:1'\nsigner_address = '127.0.0.1:2'"))
	require.ErrorContains(t, err, "signer_certificate_file is not set")
}
