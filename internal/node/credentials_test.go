package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/config"
)

func TestRenewedCertificateIsServedAndInvalidOneIsNot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "api.pem")
	loaded := &credentials{config: &config.Config{TokenFile: path + ".token", APICertificateFile: path, APIKeyFile: path}}
	require.NoError(t, os.WriteFile(loaded.config.TokenFile, []byte(strings.Repeat("ab", 32)), 0o600))
	tlsConfig := loaded.buildTLSConfig()
	for serialNumber := range int64(2) {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		template := &x509.Certificate{SerialNumber: big.NewInt(serialNumber + 1)}
		expected, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
		require.NoError(t, err)
		encodedKey, err := x509.MarshalPKCS8PrivateKey(privateKey)
		require.NoError(t, err)
		content := slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: expected}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.NoError(t, loaded.loadFiles())

		require.NoError(t, os.Truncate(path, 100))
		require.ErrorContains(t, loaded.loadFiles(), path)
		actual, err := tlsConfig.GetCertificate(nil)
		require.NoError(t, err)
		require.Equal(t, [][]byte{expected}, actual.Certificate)
	}
}

func TestEachCredentialFileIsReloadedSeparately(t *testing.T) {
	path := filepath.Join(t.TempDir(), "authorities.pem")
	loaded := &credentials{config: &config.Config{TokenFile: path + ".token", SealClientCAFile: path}}
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	reloadFiles := func(token string, hasAuthority bool) error {
		var content []byte
		if hasAuthority {
			certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, privateKey)
			require.NoError(t, err)
			content = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.NoError(t, os.WriteFile(loaded.config.TokenFile, []byte(token), 0o600))
		return loaded.loadFiles()
	}
	oldToken, newToken := strings.Repeat("ab", 32), strings.Repeat("cd", 32)
	require.Error(t, reloadFiles(oldToken, false))
	require.Nil(t, loaded.privileges[api.PrivilegeSeal].Load(), "a token is in force without its authorities")
	require.NoError(t, reloadFiles(oldToken, true))
	oldAuthorities := loaded.getCredential(api.PrivilegeSeal).ClientAuthorities

	require.Error(t, reloadFiles(newToken, false))
	require.Equal(t, newToken, loaded.getCredential(api.PrivilegeSeal).Token)
	require.Same(t, oldAuthorities, loaded.getCredential(api.PrivilegeSeal).ClientAuthorities)

	require.Error(t, reloadFiles("", true))
	require.Equal(t, newToken, loaded.getCredential(api.PrivilegeSeal).Token)
	require.False(t, oldAuthorities.Equal(loaded.getCredential(api.PrivilegeSeal).ClientAuthorities))
}
