package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/signer"
)

func FuzzLoadSecrets(f *testing.F) {
	seeds := signer.OnlineSeeds{Vote: signer.Seed{1}, Ticket: signer.Seed{2}, Identity: signer.Seed{3}}
	f.Add(EncodeOnlineKeys([]KeyGeneration{{Seeds: seeds}, {2, seeds, KeyHolder{[32]byte{1}, 3}}}))
	f.Add(encodeOwnerKey(seeds.Vote))
	f.Add([]byte(byteOrderMark + "token-of-twenty-bytes\r\n"))
	path := filepath.Join(f.TempDir(), "secret")
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		if token, err := LoadToken(path); err == nil {
			require.GreaterOrEqual(t, len(token), minTokenLength)
			require.Regexp(t, `^[!-~]+$`, token)
		}
		_, ownerErr := LoadOwnerKey(path)
		expected, err := LoadOnlineKeys(path)
		if err != nil {
			return
		}
		require.Error(t, ownerErr, "a file has one type")
		require.NoError(t, os.WriteFile(path, EncodeOnlineKeys(expected), 0o600))
		actual, err := LoadOnlineKeys(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func FuzzLoadSigner(f *testing.F) {
	f.Add([]byte("listen_address = '127.0.0.1:7300'\ntls_certificate_file = 'a'\ntls_key_file = 'b'\nnode_certificates_file = 'c'\nvote_log_file = 'd'\n"))
	path := filepath.Join(f.TempDir(), "signer.toml")
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		isSignerFile := IsSignerFile(path)
		if config, err := LoadSigner(path); err == nil {
			paths := config.GetVoteLogPaths()
			require.True(t, isSignerFile)
			require.NotEqual(t, paths[0], paths[1])
			require.NotContains(t, paths, config.KeyFile)
		}
	})
}
