package wan

import (
	"io"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func listenOnHost(t *testing.T, router *Router, host int) (socket net.PacketConn) {
	var group errgroup.Group
	group.Go(func() (err error) {
		runtime.LockOSThread() // The thread stays locked, and so ends with this goroutine.
		if err = unix.Setns(int(router.hosts[host].namespace.Fd()), unix.CLONE_NEWNET); err == nil {
			socket, err = net.ListenPacket("udp4", GetPeerAddress(host)+":0")
		}
		return err
	})
	require.NoError(t, group.Wait())
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	t.Cleanup(func() { require.NoError(t, socket.Close()) })
	return socket
}

func TestKernelRouterDropsWhatTheModelDrops(t *testing.T) {
	if !HasPrivateNetwork() {
		probe := []string{"sh", "-c", "nft add table probe && ip link add type veth && echo 1 > /proc/sys/net/ipv4/ip_forward"}
		if err := RunInPrivateNetwork(t.Context(), probe, io.Discard, t.Output()); err != nil {
			t.Skipf("this machine allows no network namespace with nftables: %v", err)
		}
		require.NoError(t, RunInPrivateNetwork(t.Context(), []string{os.Args[0], "-test.run", t.Name()}, t.Output(), t.Output()))
		return
	}
	router, err := StartKernelRouter(2)
	require.NoError(t, err)
	defer router.Close()
	for _, test := range accessTests {
		for source := range 2 {
			sender, receiver := listenOnHost(t, router, source), listenOnHost(t, router, 1-source)
			sendDatagram := func(access []Access, payload string) {
				require.NoError(t, router.SetAccess(access))
				_, err := sender.WriteTo([]byte(payload), receiver.LocalAddr())
				require.NoError(t, err)
			}
			expected := "during the fault"
			if sendDatagram(test.access, expected); !test.passesUDP {
				expected = "after the heal"
				sendDatagram(make([]Access, 2), expected)
			}
			buffer := make([]byte, mtu)
			byteCount, _, err := receiver.ReadFrom(buffer)
			require.NoError(t, err)
			require.Equal(t, expected, string(buffer[:byteCount]), "%+v", test)
		}
	}
	require.ErrorContains(t, router.SetAccess([]Access{{Delay: time.Second}, {}}), "expected 0 in a kernel router")
}
