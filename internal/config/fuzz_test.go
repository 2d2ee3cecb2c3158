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
	f.Add(EncodeOnlineKeys([]KeyGeneration{{0, seeds}, {2, seeds}}))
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
