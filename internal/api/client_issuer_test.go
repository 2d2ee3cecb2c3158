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

// issueCertificate sets IsCA, as `openssl req -x509` does. The result is self-signed if issuer is nil.
func issueCertificate(t *testing.T, issuer *tls.Certificate, keyUsage x509.KeyUsage) *tls.Certificate {
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	result := &tls.Certificate{PrivateKey: key, Leaf: &x509.Certificate{
		Subject: pkix.Name{CommonName: rand.Text()}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true, KeyUsage: keyUsage,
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

func TestListedClientCertificateIssuesNoOthers(t *testing.T) {
	for keyUsage, isAuthority := range map[x509.KeyUsage]bool{0: false, x509.KeyUsageCertSign: true} {
		listed, pool := issueCertificate(t, nil, keyUsage), x509.NewCertPool()
		pool.AddCert(listed.Leaf)
		issued := issueCertificate(t, listed, x509.KeyUsageCertSign)
		_, err := verifyClientChain([]*x509.Certificate{listed.Leaf}, pool)
		require.NoError(t, err)
		for _, chain := range [][]*x509.Certificate{{issued.Leaf}, {issued.Leaf, listed.Leaf}, {issueCertificate(t, issued, 0).Leaf, issued.Leaf}} {
			_, err := verifyClientChain(chain, pool)
			assert.Equal(t, isAuthority, err == nil, "keyUsage=%d chainLength=%d: %v", keyUsage, len(chain), err)
		}
	}
}
