package api_test

import (
	"bufio"
	"crypto/tls"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/slowtest"
)

// The events exceed the socket buffers, so the kernel takes only part of a broadcast.
func TestPausedSubscriberDelaysNoOtherAndLosesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithAndWithoutTLS(t, func(t *testing.T, serverTLS, clientTLS *tls.Config) {
		node := apitest.StartNode(t, network, api.Limits{WriteTimeout: 2 * testTimeout})
		config := node.Config
		config.TLS = serverTLS
		server := &apitest.Node{URL: serveUntilCleanup(t, api.NewServer(config))}
		subscribe := func() io.Reader {
			connection := dialNode(t, server)
			if clientTLS != nil {
				connection = tls.Client(connection, clientTLS)
			}
			return occupyConnection(t, connection)
		}
		paused, prompt := subscribe(), describeEvents(subscribe())
		for index, certificate := range chain {
			node.PublishCertificates(certificate)
			requireEvents(t, prompt, listEvents(index+1, index+1)...)
		}
		requireEvents(t, describeEvents(paused), listEvents(1, len(chain))...)
	})
}

func TestIdleStreamCarriesHeartbeat(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(chain[0])
	line, err := bufio.NewReader(occupyConnection(t, dialNode(t, node))).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, ":\n", line)
}
