package node

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
)

func TestConnectionBetweenTwoAPIListenersReachesTheSecond(t *testing.T) {
	n := &node{config: &config.Config{APIListenAddress: "127.0.0.1:0"}}
	first, _, err := n.listenForClients()
	require.NoError(t, err)
	require.NoError(t, first.Public.Close())
	dialed, err := net.Dial("tcp", first.Public.Addr().String())
	require.NoError(t, err)
	second, _, err := n.listenForClients()
	require.NoError(t, err)
	accepted, err := second.Public.Accept()
	require.NoError(t, err)
	require.Equal(t, dialed.LocalAddr().String(), accepted.RemoteAddr().String())
	n.closers = append(n.closers, dialed.Close, accepted.Close, second.Public.Close)
	require.NoError(t, n.runSteps())
}
