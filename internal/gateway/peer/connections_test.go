package peer_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
)

// interceptedConnection calls beforeWrite before each write.
type interceptedConnection struct {
	net.Conn
	beforeWrite func()
}

func (connection *interceptedConnection) Write(data []byte) (int, error) {
	connection.beforeWrite()
	return connection.Conn.Write(data)
}

func (sender *testGateway) interceptWrites(beforeWrite func()) {
	sender.SetDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		dialed, err := new(net.Dialer).DialContext(ctx, network, address)
		return &interceptedConnection{dialed, beforeWrite}, err
	})
}

func TestCallEndsWithItsContextWhileWritesAreBlocked(t *testing.T) {
	const answerSize = 8 << 20
	sender, receiver := startGateway(t, getMembers(), 0, 1), startGateway(t, getMembers(), 1, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isBlocked atomic.Bool
	sender.interceptWrites(func() {
		if isBlocked.Load() {
			cancel()
			<-t.Context().Done()
		}
	})
	require.NoError(t, sender.callGateway(t, receiver.record, 1))
	receiver.answerBatch = func() []byte {
		isBlocked.Store(true)
		return make([]byte, answerSize)
	}
	result := make(chan error, 1)
	go func() {
		_, err := sender.CallMember(ctx, 1, peer.GetBatch, 1, nil, answerSize)
		result <- err
	}()
	select {
	case err := <-result:
		require.ErrorIs(t, err, context.Canceled)
	case <-time.After(20 * time.Second):
		require.Fail(t, "CallMember has outlived its context")
	}
}

func TestCallRefusesOtherMemberAtAddress(t *testing.T) {
	sender, receiver := startGateway(t, getMembers(), 0, 1), startGateway(t, getMembers(), 1, 1)
	record := receiver.record
	record.Member = 2
	record.Signature = getMembers().Keys[2].SignIdentity(protocol.GatewayRecord.BuildMessage(getMembers().Verifier.NetworkID, 1, record.ComputeDigest()))
	require.ErrorContains(t, sender.callGateway(t, record, 1), "member=1, expected 2")
	// A complete handshake would give the receiver the sender's record.
	require.Never(t, func() bool {
		_, err := receiver.CallMember(t.Context(), 0, peer.GetShard, 1, nil, 1)
		return err == nil
	}, 200*time.Millisecond, 20*time.Millisecond)
}

func TestUnusedConnectionsDoNotDisplaceOneInUse(t *testing.T) {
	const maxInboundCount = 4
	sender, receiver := startGateway(t, getMembers(), 0, 1), startGateway(t, getMembers(), 1, 1)
	require.NoError(t, sender.AddRecord(receiver.record))
	receiver.answerBatch = func() []byte {
		closed := make(chan struct{}, 2*maxInboundCount)
		for range cap(closed) {
			if opened, err := sender.OpenConnection(t.Context(), receiver.record.Address); err == nil {
				go func() {
					_, _ = io.Copy(io.Discard, opened)
					_ = opened.Close()
					closed <- struct{}{}
				}()
			}
		}
		for range maxInboundCount {
			<-closed
		}
		return nil
	}
	var dialCount atomic.Int64
	sender.SetDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	})
	_, err := sender.CallMember(t.Context(), 1, peer.GetBatch, 1, nil, 0)
	require.NoError(t, err)
	require.EqualValues(t, 1+2*maxInboundCount, dialCount.Load())
}
