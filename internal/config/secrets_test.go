package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/signer"
)

func writeSecretFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// onlineKeysVersion1 must load in every later release.
var onlineKeysVersion1 = `{"type": "online_keys", "version": 1, "generations": [{"key_sequence": 3,
 "vote_seed": "0A` + zeroDigits + `", "ticket_seed": "0b` + zeroDigits + `", "identity_seed": "0c` + zeroDigits + `"}]}`

var zeroDigits = strings.Repeat("0", 62)

func TestLoadOnlineKeys(t *testing.T) {
	expected := []KeyGeneration{{KeySequence: 3, Seeds: signer.OnlineSeeds{Vote: signer.Seed{10}, Ticket: signer.Seed{11}, Identity: signer.Seed{12}}}}
	actual, err := LoadOnlineKeys(writeSecretFile(t, byteOrderMark+onlineKeysVersion1+"\r\n"))
	require.NoError(t, err)
	assert.Equal(t, expected, actual)

	expected = append(expected, KeyGeneration{4, signer.OnlineSeeds{Vote: signer.Seed{1}, Ticket: signer.Seed{2}, Identity: signer.Seed{3}}, KeyHolder{[32]byte{1}, 3}})
	actual, err = LoadOnlineKeys(writeSecretFile(t, string(EncodeOnlineKeys(expected))))
	require.NoError(t, err)
	assert.Equal(t, expected, actual)

	_, err = LoadOnlineKeys(writeSecretFile(t, string(EncodeOnlineKeys([]KeyGeneration{expected[0], expected[0]}))))
	assert.ErrorContains(t, err, "key_sequence=3, expected more than 3")
}

func TestLoadOnlineKeysRefusesInvalidFile(t *testing.T) {
	for content, expected := range map[string]string{
		strings.Replace(onlineKeysVersion1, `"version": 1`, `"version": 2`, 1): "version=2",
		strings.Replace(onlineKeysVersion1, "vote_seed", "voteseed", 1):        "lacks vote_seed",
		strings.Replace(onlineKeysVersion1, "0A", "", 1):                       "not 64 hex digits",
		string(EncodeOnlineKeys(nil)):                                          "generations is empty",
		string(encodeOwnerKey(signer.Seed{1})):                                 `type="owner_key"`,
	} {
		_, err := LoadOnlineKeys(writeSecretFile(t, content))
		require.ErrorContains(t, err, expected)
		assert.NotContains(t, err.Error(), zeroDigits)
	}
}

func TestRefuseSecretThatOthersCanRead(t *testing.T) {
	path := writeSecretFile(t, onlineKeysVersion1)
	require.NoError(t, os.Chmod(path, 0o640))
	_, err := LoadOnlineKeys(path)
	assert.ErrorContains(t, err, "mode=0640")
	_, err = LoadToken(path)
	assert.ErrorContains(t, err, "mode=0640")
}

func TestLoadToken(t *testing.T) {
	actual, err := LoadToken(writeSecretFile(t, byteOrderMark+"0123456789abcdef\r\n"))
	require.NoError(t, err)
	assert.Equal(t, "0123456789abcdef", actual)
	for _, content := range []string{"", "0123456789abcde\n", "01234567 89abcdef"} {
		_, err = LoadToken(writeSecretFile(t, content))
		assert.ErrorContains(t, err, "at least 16")
	}
}

func TestGroupMayReadOnlySecretOfRoot(t *testing.T) {
	for mode, expected := range map[os.FileMode]bool{0o440: true, 0o460: false, 0o444: false} {
		assert.Equal(t, expected, isSecretProtected(mode, 0), "mode=%04o", mode)
		assert.False(t, isSecretProtected(mode, 1000), "mode=%04o", mode)
	}
}
