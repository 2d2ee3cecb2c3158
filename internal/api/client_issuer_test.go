package api

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// issueCertificate sets no key usage, like `openssl req -x509`. The result is self-signed if issuer is nil.
func issueCertificate(t *testing.T, issuer *tls.Certificate, isCA bool) *tls.Certificate {
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	result := &tls.Certificate{PrivateKey: key, Leaf: &x509.Certificate{
		Subject: pkix.Name{CommonName: rand.Text()}, NotAfter: time.Now().Add(time.Hour), IsCA: isCA, BasicConstraintsValid: true,
	}}
	if issuer == nil {
		issuer = result
	}
	encoded, err := x509.CreateCertificate(rand.Reader, result.Leaf, issuer.Leaf, key.Public(), issuer.PrivateKey)
	require.NoError(t, err)
	result.Leaf, err = x509.ParseCertificate(encoded)
	require.NoError(t, err)
	return result
}

func TestListedCertificateIssuesOthersOnlyWithCAFlag(t *testing.T) {
	for _, isCA := range []bool{false, true} {
		listed, pool := issueCertificate(t, nil, isCA), x509.NewCertPool()
		pool.AddCert(listed.Leaf)
		issued := issueCertificate(t, listed, true)
		_, err := verifyClientChain([]*x509.Certificate{listed.Leaf}, pool)
		require.NoError(t, err)
		for _, chain := range [][]*x509.Certificate{{issued.Leaf}, {issued.Leaf, listed.Leaf}, {issueCertificate(t, issued, false).Leaf, issued.Leaf}} {
			_, err := verifyClientChain(chain, pool)
			assert.Equal(t, isCA, err == nil, "isCA=%t chainLength=%d: %v", isCA, len(chain), err)
		}
	}
}
