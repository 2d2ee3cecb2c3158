package remote

import (
	"crypto/ed25519"
	"crypto/tls"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/transport"
)

// connectHolder returns a session with s that holds the lease.
func connectHolder(t *testing.T, s *server) *Session {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	certificate, err := transport.BuildCertificate(key)
	require.NoError(t, err)
	nodeEnd, signerEnd := net.Pipe()
	connection := tls.Server(signerEnd, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}})
	holder := &serverSession{connection: connection, logger: slog.New(slog.DiscardHandler)}
	s.lease.holder = &holder.contender
	go func() { _ = s.serveCalls(holder) }()
	return startSession(t.Context(), tls.Client(nodeEnd, &tls.Config{InsecureSkipVerify: true}))
}

func TestSlowKeyFileDelaysNoOtherCall(t *testing.T) {
	session := connectHolder(t, &server{listKeys: func() []keyDescription {
		<-t.Context().Done()
		return nil
	}})
	defer time.AfterFunc(2*callTimeout, func() { session.Close(nil) }).Stop()
	session.startCall(&request{method: methodListKeys}, ignoreResponse)
	_, err := session.ReadPages(TopicMember, new(uint64), nil)
	require.NoError(t, err)
}
