package wan

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// filteredSocket sends datagrams to itself.
type filteredSocket struct {
	*net.UDPConn
	t *testing.T
}

func openFilteredSocket(t *testing.T, filter Filter) filteredSocket {
	attach, err := filter.CompileProgram()
	if errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	}
	require.NoError(t, err)
	connection, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	socket, err := connection.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, attach(socket))
	return filteredSocket{connection, t}
}

func (socket filteredSocket) sendDatagram(sender uint32) {
	_, err := socket.WriteTo(binary.BigEndian.AppendUint32(nil, sender), socket.LocalAddr())
	require.NoError(socket.t, err)
}

// receiveDatagram reports whether a datagram of sender arrives. It waits long only if isExpected is set.
func (socket filteredSocket) receiveDatagram(sender uint32, isExpected bool) bool {
	timeout := 2 * time.Millisecond
	if isExpected {
		timeout = 10 * time.Second
	}
	require.NoError(socket.t, socket.SetReadDeadline(time.Now().Add(timeout)))
	for datagram := make([]byte, 4); ; {
		if _, err := socket.Read(datagram); err != nil || binary.BigEndian.Uint32(datagram) == sender {
			return err == nil
		}
	}
}

func TestFilterDropsOnlyBlockedSenders(t *testing.T) {
	var blocked []uint32
	for index := range uint32(260) {
		blocked = append(blocked, 2*index)
	}
	socket := openFilteredSocket(t, Filter{BlockedSenders: blocked})
	for _, sender := range []uint32{0, 1, 2, 507, 508, 509, 510, 518, 520} {
		expected := !slices.Contains(blocked, sender)
		socket.sendDatagram(sender)
		require.Equal(t, expected, socket.receiveDatagram(sender, expected), "sender=%d", sender)
	}
}

func TestFilterMakesTheBurstsOfTheModel(t *testing.T) {
	const blockedSender = 7
	filter := Filter{BlockedSenders: []uint32{blockedSender}, Bursts: Bursts{Share: 0.3, Window: 2 * time.Millisecond}, Ports: PortClass{Port: 7002, Modulus: 600}}
	socket := openFilteredSocket(t, filter)
	sourcePort := socket.LocalAddr().(*net.UDPAddr).Port
	readWindowStart := func() time.Time {
		var now unix.Timespec
		require.NoError(t, unix.ClockGettime(unix.CLOCK_TAI, &now))
		return time.Unix(now.Unix()).Truncate(filter.Bursts.Window)
	}
	for sender, dropCount := uint32(0), 0; dropCount < 50; sender++ {
		start := readWindowStart()
		expected := sender != blockedSender && !filter.Bursts.isLinkDown(getUplink(sourcePort%600), start) && !filter.Bursts.isLinkDown(getDownlink(7002%600), start)
		socket.sendDatagram(sender)
		// A datagram whose window is unknown proves nothing.
		if readWindowStart().Equal(start) {
			require.Equal(t, expected, socket.receiveDatagram(sender, expected))
			if !expected {
				dropCount++
			}
		} else {
			socket.receiveDatagram(sender, false)
		}
	}
}
