package remote

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/transport"
)

func TestSlowKeyFileDelaysNoOtherCall(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	certificate, err := transport.BuildCertificate(key)
	require.NoError(t, err)
	nodeEnd, signerEnd := net.Pipe()
	s := &server{listKeys: func() []keyDescription {
		<-t.Context().Done()
		return nil
	}}
	connection := tls.Server(signerEnd, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}})
	go func() {
		_ = s.serveCalls(&serverSession{connection: connection, logger: slog.New(slog.DiscardHandler)})
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 2*callTimeout)
	defer cancel()
	session := startSession(ctx, tls.Client(nodeEnd, &tls.Config{InsecureSkipVerify: true}))
	session.startCall(&request{method: methodListKeys}, ignoreResponse)
	_, err = session.ReadPages(TopicMember, new(uint64), nil)
	require.NoError(t, err)
}
