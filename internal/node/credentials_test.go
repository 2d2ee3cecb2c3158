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
