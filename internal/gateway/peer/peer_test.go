package peer_test

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

var getMembers = sync.OnceValue(func() *testnet.Network { return testnet.New(4, 1, protocol.GetDefaultParameters()) })

type testGateway struct {
	*peer.Network
	record peer.Record
	// answerBatch serves GetBatch.
	answerBatch func() []byte
}

// startGateway serves GetShard with the sender's id. signers is the network whose keys and id its record uses.
func startGateway(t *testing.T, signers *testnet.Network, member protocol.MemberID, batch uint64) *testGateway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	record := peer.Record{Member: member, Batch: batch, TLSKey: protocol.PublicKey(publicKey), Address: listener.Addr().String()}
	record.Signature = signers.Keys[member].SignIdentity(protocol.GatewayRecord.BuildMessage(signers.Verifier.NetworkID, batch, record.ComputeDigest()))
	network := peer.NewNetwork(peer.Options{
		Trust: signers.Trust, Member: member, TLSKey: privateKey, Logger: slog.New(slog.DiscardHandler),
		GetAppliedBatch: func() uint64 { return 0 }, GetRequestTimeout: func() time.Duration { return time.Minute },
	})
	network.SetHandler(peer.GetShard, func(_ context.Context, request *peer.Request) ([]byte, error) {
		return []byte{byte(request.Sender)}, nil
	})
	started := &testGateway{Network: network, record: record}
	network.SetHandler(peer.GetBatch, func(context.Context, *peer.Request) ([]byte, error) { return started.answerBatch(), nil })
	require.NoError(t, network.SetRecord(record))
	network.SetTrust(getMembers().Trust)
	var server sync.WaitGroup
	server.Go(func() { network.ServePeers(t.Context(), listener) })
	t.Cleanup(server.Wait)
	return started
}

func (sender *testGateway) callGateway(t *testing.T, receiver peer.Record, maxAnswerSize int) error {
	require.NoError(t, sender.AddRecord(receiver))
	answer, err := sender.CallMember(t.Context(), receiver.Member, peer.GetShard, 1, nil, maxAnswerSize)
	if err == nil {
		require.Equal(t, []byte{byte(sender.record.Member)}, answer)
	}
	return err
}

func TestOnlyNewestRecordOfMemberAuthorizesItsKey(t *testing.T) {
	receiver, first := startGateway(t, getMembers(), 0, 1).record, startGateway(t, getMembers(), 1, 1)
	require.NoError(t, first.callGateway(t, receiver, 1))

	outsider := startGateway(t, testnet.New(4, 2, protocol.GetDefaultParameters()), 1, 9)
	require.Error(t, outsider.callGateway(t, receiver, 1))
	withOtherKey := startGateway(t, getMembers(), 2, 1)
	require.NoError(t, withOtherKey.SetRecord(first.record))
	require.Error(t, withOtherKey.callGateway(t, receiver, 1))
	require.NoError(t, first.callGateway(t, receiver, 1))

	second := startGateway(t, getMembers(), 1, 2)
	require.NoError(t, second.callGateway(t, receiver, 1))
	require.ErrorContains(t, first.callGateway(t, receiver, 1), "newer gateway record")
	require.ErrorContains(t, second.callGateway(t, receiver, 0), "Content-Length=1")
}
