package transport

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/slowtest"
)

// startLossyDialer starts two nodes, of which the returned one dials. Its first lossyCount connections lose every packet that
// arrives after they are established, and are sent to sockets. dialLater opens the others.
func startLossyDialer(t *testing.T, lossyCount int, dialLater func(context.Context, Peer) (net.Conn, error)) (dialer *testNode, sockets chan syscall.RawConn) {
	var dialCount atomic.Int64
	configs, sockets := createConfigs(t, 2), make(chan syscall.RawConn, lossyCount)
	configs[0].Dial = dialUnreachable
	configs[1].Dial = func(ctx context.Context, peer Peer) (net.Conn, error) {
		if dialCount.Add(1) > int64(lossyCount) {
			return dialLater(ctx, peer)
		}
		connection, err := dialTCP(ctx, peer)
		if err == nil {
			socket := newSocket(connection).raw
			setPacketDrop(t, socket, true)
			sockets <- socket
		}
		return connection, err
	}
	startNode(t, configs[0])
	return startNode(t, configs[1]), sockets
}

func TestLinkBeforeStalledHandshakesTimeOut(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	dialer, sockets := startLossyDialer(t, 3, dialTCP)
	dialer.waitForProcessCount(t, 0, 1)
	var areOpen []bool
	for range cap(sockets) {
		areOpen = append(areOpen, (<-sockets).Control(func(uintptr) {}) == nil)
	}
	require.Equal(t, []bool{true, false, false}, areOpen)
}

func TestStalledHandshakeCanStillYieldLink(t *testing.T) {
	t.Parallel()
	dialer, sockets := startLossyDialer(t, 1, dialUnreachable)
	waitUntil(t, func() bool { return dialer.GetStatistics().DialsStarted > 1 })
	setPacketDrop(t, <-sockets, false)
	dialer.waitForProcessCount(t, 0, 1)
}

func TestRetransmissionBackoffIsBounded(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	listener := listenOnLoopback(t)
	connection, err := dialTCP(t.Context(), Peer{Address: listener.Addr().String()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(connection.Close(), listener.Close())) })
	socket := newSocket(connection).raw
	if err := descriptors.ControlSocket(socket, func(descriptor int) error {
		_, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
		return err
	}); errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("TCP_RTO_MAX_MS needs Linux 6.15")
	}
	setPacketDrop(t, socket, true)
	writePacket(t, connection, []byte("vote"))
	var actual atomic.Int64
	waitUntil(t, func() bool {
		return descriptors.ControlSocket(socket, func(descriptor int) error {
			info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
			actual.Store(int64(time.Duration(info.Rto) * time.Microsecond))
			return err
		}) != nil || actual.Load() >= int64(maxRetransmissionTimeout-10*time.Millisecond)
	})
	require.InDelta(t, maxRetransmissionTimeout, actual.Load(), float64(10*time.Millisecond))
}

func TestPathThatDropsLargeDatagramsCountsAsBlocked(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const maxPassingSize = 128
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: maxPassingSize, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: maxPassingSize},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	configs := createConfigs(t, 2)
	configs[0].ControlDatagramSocket = func(socket syscall.RawConn) error {
		return descriptors.ControlSocket(socket, func(descriptor int) error {
			return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
		})
	}
	for _, node := range startLinkedNodes(t, configs) {
		waitUntil(t, func() bool {
			actual := node.GetStatistics()
			return actual.DatagramPeerCount+actual.DatagramBlockedPeerCount > 0
		})
		require.Zero(t, node.GetStatistics().DatagramPeerCount)
	}
}
