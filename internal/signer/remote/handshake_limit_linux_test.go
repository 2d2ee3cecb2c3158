package remote_test

import (
	"crypto/tls"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
)

// The signer names the lack of a common protocol only if it has parsed the ClientHello.
func TestSignerDoesNotParseOversizedHandshake(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	f.createSigner(0).startProcess()
	f.StartMember(0)
	f.waitForReason(0, "catching_up")
	client := f.Members[0].Config.Signer
	getRefusal := func(protocolCount int) string {
		tlsConfig, err := client.Channel.LoadTLSConfig()
		require.NoError(t, err)
		tlsConfig.NextProtos = slices.Repeat([]string{"a"}, protocolCount)
		_, err = tls.Dial("tcp", client.Address, tlsConfig)
		require.Error(t, err)
		return err.Error()
	}
	require.Contains(t, getRefusal(4000), "no application protocol")
	require.NotContains(t, getRefusal(9000), "no application protocol")
}
