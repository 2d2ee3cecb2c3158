package api_test

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
)

// A chain can cost 100 signature checks, so a client without the token must cause none.
func TestClientChainIsVerifiedOnlyAfterToken(t *testing.T) {
	const token = "expected-token"
	config := apitest.StartNode(t, network, api.Limits{}).Config
	var clientTLS *tls.Config
	config.TLS, clientTLS = createTLSConfigs()
	authority, privateKey := *config.TLS.Certificates[0].Leaf, config.TLS.Certificates[0].PrivateKey
	authority.ExtKeyUsage = nil
	leaf, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{NotAfter: authority.NotAfter}, &authority, authority.PublicKey, privateKey)
	require.NoError(t, err)
	clientTLS.Certificates = []tls.Certificate{{Certificate: [][]byte{leaf}, PrivateKey: privateKey}}
	var verifiedCount atomic.Int64
	authorities := x509.NewCertPool()
	authorities.AddCertWithConstraint(&authority, func([]*x509.Certificate) error {
		verifiedCount.Add(1)
		return nil
	})
	config.GetCredential = func(api.Privilege) api.Credential {
		return api.Credential{Token: token, ClientAuthorities: authorities}
	}
	node := &apitest.Node{URL: serveUntilCleanup(t, api.NewServer(config))}
	for _, sentToken := range []string{"", "wrong-token", token} {
		connection := tls.Client(dialNode(t, node), clientTLS)
		_, err := io.WriteString(connection, "PUT /v1/batches/1/seal HTTP/1.0\r\nAuthorization: Bearer "+sentToken+"\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, sentToken != token, response.StatusCode == http.StatusUnauthorized, "sentToken=%q status=%d", sentToken, response.StatusCode)
		require.Equal(t, sentToken == token, verifiedCount.Load() > 0, "sentToken=%q", sentToken)
	}
}
