package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/slowtest"
)

func TestRefuseNonMember(t *testing.T) {
	slowtest.SkipIfShort(t)
	setTLSIdentity := func(t *testing.T, node *testNode, keyLabel any, networkID [32]byte) {
		other, err := newIdentity(deriveKey(keyLabel), networkID)
		require.NoError(t, err)
		node.identity.Store(&identity{signer: node.config.Identity, tlsConfig: other.tlsConfig})
	}
	for name, testCase := range map[string]struct {
		modifyConfig func(*Config)
		modifyNode   func(*testing.T, *testNode)
		// isDenied means that the next attempt follows only after deniedRedialInterval.
		isDenied bool
	}{
		"unlisted key":  {modifyConfig: func(config *Config) { config.Identity = deriveKey("stranger") }},
		"unlisted ID":   {modifyConfig: func(config *Config) { config.Self = 9 }},
		"other network": {modifyConfig: func(config *Config) { config.NetworkID[0] = 1 }},
		"valid preamble, unlisted TLS key": {
			modifyNode: func(t *testing.T, node *testNode) { setTLSIdentity(t, node, "stranger", [32]byte{}) },
		},
		"valid preamble, TLS key of another member": {
			modifyNode: func(t *testing.T, node *testNode) { setTLSIdentity(t, node, 2, [32]byte{}) },
		},
		"valid preamble, other TLS network": {
			modifyNode: func(t *testing.T, node *testNode) { setTLSIdentity(t, node, 1, [32]byte{1}) },
			isDenied:   true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			configs := createConfigs(t, 3)
			if testCase.modifyConfig != nil {
				testCase.modifyConfig(&configs[1])
			}
			configs[1].Peers = nil
			nonMember := startNode(t, configs[1])
			if testCase.modifyNode != nil {
				testCase.modifyNode(t, nonMember)
			}
			nonMember.SetPeers(configs[0].Peers[:1])
			member := startNode(t, configs[0])
			expectedCount := uint64(2)
			if testCase.isDenied {
				expectedCount = 1
			}
			for _, node := range []*testNode{member, nonMember} {
				waitUntil(t, func() bool { return node.GetStatistics().HandshakesRefused >= expectedCount })
			}
			require.Zero(t, member.GetStatistics().HandshakesCompleted)
			require.Zero(t, nonMember.GetStatistics().HandshakesCompleted)
		})
	}
}

func TestAdmitMemberWhileUnauthenticatedConnectionsAreAtLimit(t *testing.T) {
	configs := createConfigs(t, 3)
	configs[0].Dial = dialUnreachable
	configs[2].Dial = dialUnreachable
	node, stalling := startNode(t, configs[0]), startNode(t, configs[2])
	openConnection := func() net.Conn {
		connection, err := dialTCP(t.Context(), configs[0].Peers[0])
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
	for range maxPeerHandshakeCount + 1 {
		require.NoError(t, stalling.writePreamble(openConnection(), stalling.identity.Load(), 0))
	}
	waitUntil(t, func() bool { return node.GetStatistics().HandshakesRefused >= 1 })
	oldest := openConnection()
	require.NoError(t, oldest.SetDeadline(time.Now().Add(testTimeout)))
	for range descriptors.MaxAnonymousCount {
		openConnection()
	}
	_, err := oldest.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	startNode(t, configs[1]).waitForProcessCount(t, 0, 1)
	node.anonymous.mutex.Lock()
	defer node.anonymous.mutex.Unlock()
	require.LessOrEqual(t, len(node.anonymous.connections), descriptors.MaxAnonymousCount)
}
