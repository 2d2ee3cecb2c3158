package peer

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// maxUnsentSize bounds the bytes that wait in the kernel for the congestion window, and that later data cannot overtake or replace.
const maxUnsentSize = 128 << 10

func limitUnsentSize(raw net.Conn) { setTCPOption(raw, unix.TCP_NOTSENT_LOWAT, maxUnsentSize) }

// limitUnacknowledgedTime makes raw fail after timeout without progress. After a partition or a power loss,
// a new connection succeeds long before TCP's next retransmission.
func limitUnacknowledgedTime(raw net.Conn, timeout time.Duration) {
	setTCPOption(raw, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// setTCPOption ignores a failure, because the connection works without the option.
func setTCPOption(raw net.Conn, option, value int) {
	tcp, isTCP := raw.(*net.TCPConn)
	if !isTCP {
		return
	}
	socket, _ := tcp.SyscallConn() // It fails only for a nil connection.
	_ = socket.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value) })
}
