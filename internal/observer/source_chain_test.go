package observer

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestSourceWithOversizedCertificateChainIsRefused(t *testing.T) {
	network := testnet.New(4, 9, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	original := httptest.NewTLSServer(nil)
	defer original.Close()
	requestStatus := func(unused *x509.Certificate) error {
		chain := original.TLS.Certificates[0]
		encoded, err := x509.CreateCertificate(rand.Reader, unused, unused, chain.Leaf.PublicKey, chain.PrivateKey)
		require.NoError(t, err)
		chain.Certificate = [][]byte{chain.Certificate[0], encoded}
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.TLS = &tls.Config{Certificates: []tls.Certificate{chain}}
		server.StartTLS()
		defer server.Close()
		config := Config{NodeURLs: []string{server.URL}, Transport: original.Client().Transport.(*http.Transport), Logger: slog.Default()}
		sources, err := newSources(config, &store{trust: network.Trust})
		require.NoError(t, err)
		_, err = sources[0].client.GetStatus(t.Context())
		return err
	}
	require.ErrorContains(t, requestStatus(&x509.Certificate{}), "status=404")
	require.ErrorContains(t, requestStatus(&x509.Certificate{URIs: slices.Repeat([]*url.URL{{Path: "a"}}, 3000)}), "uriCount=3000")
	require.ErrorContains(t, requestStatus(&x509.Certificate{DNSNames: slices.Repeat([]string{"a"}, 20000)}), "chainSize=")
}
