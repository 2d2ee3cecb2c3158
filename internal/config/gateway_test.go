package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadGatewayAppliesDefaultsAndNamesInvalidKey(t *testing.T) {
	const minimal = "node_url='http://127.0.0.1:7001'\nnode_token_file='a'\ntoken_file='b'\npeer_address='gateway.acme.example:7002'\n"
	path := filepath.Join(t.TempDir(), GatewayFileName)
	loadContent := func(content string) (*GatewayConfig, error) {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return LoadGateway(path)
	}
	actual, err := loadContent(minimal)
	require.NoError(t, err)
	require.True(t, IsGatewayFile(path))
	require.Equal(t, []any{":7002", uint32(1000), filepath.Join(filepath.Dir(path), "b")}, []any{actual.PeerListenAddress, actual.MaxUploadMbit, actual.TokenFile})
	for content, expected := range map[string]string{
		"":                                       "node_url is not set",
		minimal + "api_address=':7003'":          "line 5: api_address: address=\":7003\" would receive the token in clear text",
		minimal + "api_tls_certificate_file='c'": "api_tls_key_file is not set",
		minimal + "retained_batch_count=2399":    "expected at least 2400",
		minimal + "replay_batch_count=1199":      "expected from 1200",
		minimal + "replay_batch_count=172801":    "to retained_batch_count=172800",
		minimal + "bootstrap_addresses=['host']": "line 5: bootstrap_addresses",
		minimal + "max_upload_mbit=-1":           "line 5",
		minimal + "priority='high'":              "line 5: priority: value=\"high\", expected low, idle or normal",
		minimal + "max_upload=1":                 "max_upload",
	} {
		_, err := loadContent(content)
		require.ErrorContains(t, err, expected)
	}
}
