package remote_test

import (
	"net"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// The only port that answers shows the handover's certificate, and declines its page.
func TestNewStandbyGetsWithheldHandoverFromSigner(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	f.createSigner(2).startProcess()
	f.StartAll()
	f.submitParameterChange()
	f.waitUntil(func() bool {
		return f.Members[0].Client.FetchHandovers(t.Context()) == nil && f.Trust.GetHandover(1) != nil
	})
	f.requireVotes(2)
	f.stopMembers(0, 1, 2)

	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", f.Members[0].Config.PeerListenAddress)
	require.NoError(t, err)
	response := codec.Encode(&wire.HandoverResponse{Number: 1, Certificate: f.Trust.GetHandover(1).Certificate})
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		transport.ServeQueries(t.Context(), listener, 16, f.Trust.GetVerifier(0).NetworkID, func(_ string, encoded []byte) []byte {
			decoded, _ := wire.DecodeQuery(encoded)
			if _, isHandoverRequest := decoded.(*wire.HandoverRequest); isHandoverRequest {
				return response
			}
			return nil
		})
	})

	standby := f.addStandby(2)
	f.Members[standby].Config.VoteLogFile = filepath.Join(t.TempDir(), "votes.log")
	f.StartMember(standby)
	f.WaitForStatus(standby, func(*document.Status) bool { return true })
}
