package remote

import (
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/transport"
)

func TestOnlyAHolderOfVersion2GetsThePreparedProposal(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	certificate, err := transport.BuildCertificate(key)
	require.NoError(t, err)
	names := listProtocolNames(protocol.Hash{})
	for index, name := range names {
		nodeEnd, signerEnd := net.Pipe()
		session := &serverSession{connection: tls.Server(signerEnd, &tls.Config{
			Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}, NextProtos: names, SessionTicketsDisabled: true,
		})}
		go func() {
			_ = tls.Client(nodeEnd, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{name}}).HandshakeContext(t.Context())
		}()
		require.NoError(t, session.connection.HandshakeContext(t.Context()))
		s := new(server)
		require.False(t, s.needsProposal(session))
		s.lease.holder = &session.contender
		require.Equal(t, index < len(names)-1, s.needsProposal(session), "protocol=%s", name)
	}
}
