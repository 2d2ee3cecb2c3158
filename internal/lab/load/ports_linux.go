package load

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// maxLocalPort leaves the last 1,000 ports of the default net.ipv4.ip_local_port_range
// to other programs, because bind cannot choose a port that any connection uses.
const maxLocalPort = 59999

// enableOddLocalPorts makes connect choose among even and odd ports alike. By default, once
// the even ports are in use for one destination, each call scans all of them before an odd one.
func enableOddLocalPorts(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// The upper 16 bits hold the highest port. A kernel without the option only connects more slowly.
		portRange := uint32(maxLocalPort << 16)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, int(portRange))
	})
}
