package load

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// allPortsRange has the highest port in its upper 16 bits. The kernel narrows it to net.ipv4.ip_local_port_range.
const allPortsRange = -1 << 16

// enableAllLocalPorts makes connect choose among even and odd ports alike. By default, once
// the even ports are in use for one destination, each call scans all of them before an odd one.
func enableAllLocalPorts(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// A kernel without the option only connects more slowly.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, allPortsRange)
	})
}
