package api_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/slowtest"
)

// nginx uses HTTP/1.0 by default, in which an orderly close is the end of the body.
func TestInterruptedHTTP10ExportIsNotComplete(t *testing.T) {
	slowtest.SkipIfShort(t)
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(network.BuildChain(1500, nil)...)
	serverTLS, clientTLS := createTLSConfigs()
	for _, config := range []api.Config{{}, {TLS: serverTLS}} {
		node.Config.TLS = config.TLS
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		ctx, stopServer := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- api.NewServer(node.Config).Serve(ctx, listener) }()
		downloadExport := func(afterHead func()) error {
			connection := dialNode(t, &apitest.Node{URL: listener.Addr().String()})
			require.NoError(t, connection.(*net.TCPConn).SetReadBuffer(64<<10))
			if config.TLS != nil {
				connection = tls.Client(connection, clientTLS)
			}
			response, err := http.ReadResponse(bufio.NewReader(sendText(t, connection, "GET /v1/export HTTP/1.0\r\n\r\n")), nil)
			require.NoError(t, err)
			defer func() { _ = response.Body.Close() }()
			require.Equal(t, http.StatusOK, response.StatusCode)
			afterHead()
			_, err = io.Copy(io.Discard, response.Body)
			return err
		}
		require.NoError(t, downloadExport(func() {}))
		require.Error(t, downloadExport(stopServer))
		require.NoError(t, <-result)
	}
}
