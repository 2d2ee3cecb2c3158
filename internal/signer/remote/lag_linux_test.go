package remote_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/signer/remote"
)

// insertChainFilter keeps the certificates of the node at index from process while dropsChains is set.
func (f *fixture) insertChainFilter(index int, process *signerProcess) (dropsChains *atomic.Bool) {
	client, dropsChains := f.Members[index].Config.Signer, new(atomic.Bool)
	serverConfig, serverErr := process.config.Channel.LoadTLSConfig()
	clientConfig, clientErr := client.Channel.LoadTLSConfig()
	require.NoError(f.t, errors.Join(serverErr, clientErr))
	serverConfig.NextProtos = remote.ListProtocolNames(f.Trust.GetLatestVerifier().NetworkID)
	clientConfig.NextProtos = serverConfig.NextProtos
	clientConfig.ServerName, _, _ = net.SplitHostPort(client.Address)
	process.config.ListenAddress = f.drawAddresses().Peer
	listener, err := tls.Listen("tcp", client.Address, serverConfig)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			go func() {
				defer func() { _ = inbound.Close() }()
				if outbound, err := tls.Dial("tcp", process.config.ListenAddress, clientConfig); err == nil {
					go func() {
						remote.CopyCalls(outbound, inbound, dropsChains.Load)
						_ = outbound.Close()
					}()
					_, _ = io.Copy(inbound, outbound)
				}
			}()
		}
	}()
	return dropsChains
}

func TestLaggingSignerCatchesUpInStall(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	process := f.createSigner(0)
	dropsChains := f.insertChainFilter(0, process)
	process.startProcess()
	f.StartAll()
	dropsChains.Store(true)
	f.WaitForProgress(0, 3)
	f.StopMember(3)
	f.waitForReason(0, "no_quorum")
	dropsChains.Store(false)
	f.WaitForProgress(0, 3)
}
