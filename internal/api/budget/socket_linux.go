package budget

import "golang.org/x/sys/unix"

// maxUnsentSize keeps a client that does not read from filling a send buffer of megabytes. It does not limit the data in flight.
const maxUnsentSize = 32 << 10

func limitUnsentSize(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
}

func readUnacknowledgedSize(descriptor int) (int64, error) {
	size, err := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ)
	if err == nil && size > 0 {
		// SIOCOUTQ subtracts sequence numbers, so it does not show that a reset has discarded the queue.
		_, err = unix.Getpeername(descriptor)
	}
	if err != nil {
		return 0, err
	}
	return int64(size), nil
}

// setReceiveBufferSize also sets the window's limit, which otherwise stays at that of the handshake. Linux doubles SO_RCVBUF.
func setReceiveBufferSize(descriptor, size int) error {
	// A Multipath TCP socket lacks the option.
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, size/2)
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, size/2)
}
