package peer_test

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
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
	tlsKey ed25519.PrivateKey
	// answerBatch serves GetBatch.
	answerBatch func() []byte
	// serveChannel serves channelProtocol.
	serveChannel atomic.Pointer[peer.ChannelHandler]
}

// startGateway serves GetShard with the sender's id. signers is the network whose keys and id its record uses.
func startGateway(t testing.TB, signers *testnet.Network, member protocol.MemberID, batch uint64) *testGateway {
	return startGatewayOf(t, getMembers().Trust, signers, member, batch)
}

// startGatewayOf is startGateway for a gateway that verifies its peers with trust.
func startGatewayOf(
	t testing.TB, trust *protocol.TrustStore, signers *testnet.Network, member protocol.MemberID, batch uint64,
) *testGateway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	record := peer.Record{Member: member, Batch: batch, TLSKey: protocol.PublicKey(publicKey), Address: listener.Addr().String()}
	record.Signature = signers.Keys[member].SignIdentity(protocol.GatewayRecord.BuildMessage(signers.Verifier.NetworkID, batch, record.ComputeDigest()))
	network := peer.NewNetwork(peer.Options{
		Trust: signers.Trust, Member: member, Logger: slog.New(slog.DiscardHandler),
		GetAppliedBatch: func() uint64 { return 0 }, GetLatestBatch: func() uint64 { return batch },
		GetRequestTimeout: func() time.Duration { return time.Minute },
	})
	network.SetHandler(peer.GetShard, func(_ context.Context, request *peer.Request) ([]byte, error) {
		return []byte{byte(request.Sender)}, nil
	})
	started := &testGateway{Network: network, record: record, tlsKey: privateKey}
	network.SetHandler(peer.GetBatch, func(context.Context, *peer.Request) ([]byte, error) { return started.answerBatch(), nil })
	network.SetChannelHandler(channelProtocol, func(ctx context.Context, sender protocol.MemberID, channel *peer.Channel) error {
		return (*started.serveChannel.Load())(ctx, sender, channel)
	})
	require.NoError(t, network.SetRecord(record, privateKey))
	network.SetTrust(trust)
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

func TestReportArrivesAlthoughGossipExceedsItsRate(t *testing.T) {
	members := getMembers()
	receiver, sender := startGateway(t, members, 0, 1), startGateway(t, members, 1, 1)
	require.NoError(t, sender.AddRecord(receiver.record))
	receiver.ExhaustGossipRate(1)
	report := peer.Record{Member: 1, Batch: 2, Role: peer.RoleDrained, ProcessID: peer.NewProcessID(2), Address: sender.record.Address}
	report.Signature = members.Keys[1].SignIdentity(protocol.GatewayRecord.BuildMessage(members.Verifier.NetworkID, report.Batch, report.ComputeDigest()))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	sender.AnnounceRecord(ctx, report)
	require.True(t, sender.HasReported(sender.record), "the sender learns its report only from the receiver")
}

func TestOnlyNewestRecordOfMemberAuthorizesItsKey(t *testing.T) {
	receiver, first := startGateway(t, getMembers(), 0, 1).record, startGateway(t, getMembers(), 1, 1)
	require.NoError(t, first.callGateway(t, receiver, 1))

	outsider := startGateway(t, testnet.New(4, 2, protocol.GetDefaultParameters()), 1, 9)
	require.Error(t, outsider.callGateway(t, receiver, 1))
	withOtherKey := startGateway(t, getMembers(), 2, 1)
	require.NoError(t, withOtherKey.SetRecord(first.record, withOtherKey.tlsKey))
	require.Error(t, withOtherKey.callGateway(t, receiver, 1))
	require.NoError(t, first.callGateway(t, receiver, 1))

	second := startGateway(t, getMembers(), 1, 2)
	require.NoError(t, second.callGateway(t, receiver, 1))
	require.ErrorContains(t, first.callGateway(t, receiver, 1), "newer gateway record")
	require.ErrorContains(t, second.callGateway(t, receiver, 0), "Content-Length=1")
}

func TestRetiredKeyOpensNoLinkAfter24Batches(t *testing.T) {
	parameters := protocol.GetDefaultParameters()
	parameters.EpochLength = 8
	retired := testnet.New(4, 1, parameters)
	_, rotated := retired.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1}}, nil)
	for laterBatchCount, isAccepted := range map[uint64]bool{23: true, 24: false} {
		receiver, sender := startGatewayOf(t, rotated.Trust, rotated, 0, 8+laterBatchCount), startGatewayOf(t, rotated.Trust, retired, 1, 8)
		err := sender.callGateway(t, receiver.record, 1)
		if require.Equal(t, isAccepted, err == nil, "laterBatchCount=%d error=%v", laterBatchCount, err); !isAccepted {
			require.NotContains(t, err.Error(), "refused by", "expected a failed handshake")
		}
	}
}

func TestFutureRecordOfRetiredKeyDoesNotBlockRefresh(t *testing.T) {
	parameters := protocol.GetDefaultParameters()
	parameters.EpochLength = 8
	retired := testnet.New(4, 1, parameters)
	trust := protocol.NewTrustStoreWithVerifier(retired.Genesis, retired.Verifier)
	forged := startGatewayOf(t, trust, retired, 1, 1<<60).record
	receivers := []*testGateway{startGatewayOf(t, trust, retired, 0, 1), startGatewayOf(t, trust, retired, 2, 1)}
	for _, receiver := range receivers {
		require.NoError(t, receiver.AddRecord(forged))
	}
	_, rotated := retired.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1}}, nil)
	_, err := trust.AddHandovers(rotated.Trust.ListHandovers())
	require.NoError(t, err)
	owner := startGatewayOf(t, trust, rotated, 1, 9)
	for _, receiver := range receivers {
		require.NoError(t, owner.callGateway(t, receiver.record, 1))
	}
	require.True(t, owner.RefreshOwnRecords(t.Context()))
}
