package transport

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOversizedHandshakeOfMemberIsRefused(t *testing.T) {
	configs := createConfigs(t, 2)
	configs[0].Dial, configs[1].Peers = dialUnreachable, nil
	honest, faulty := startNode(t, configs[0]), startNode(t, configs[1])
	tlsConfig := faulty.identity.Load().tlsConfig.Clone()
	tlsConfig.NextProtos = append(slices.Repeat([]string{"a"}, 4000), tlsConfig.NextProtos...)
	faulty.identity.Store(&identity{signer: faulty.config.Identity, tlsConfig: tlsConfig})
	faulty.SetPeers(configs[0].Peers[:1])
	waitUntil(t, func() bool {
		statistics := honest.GetStatistics()
		return statistics.HandshakesRefused+statistics.HandshakesCompleted > 0
	})
	require.Zero(t, honest.GetStatistics().HandshakesCompleted)
}
