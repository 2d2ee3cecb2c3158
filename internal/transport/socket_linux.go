package transport

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// userTimeoutMillis closes a connection whose data stays unacknowledged, before the retransmission backoff
	// exceeds about a second. The kernel of a paused process still acknowledges, so a pause does not trigger it.
	userTimeoutMillis = 2500
	// notSentLowWaterMark keeps bulk data in the lane queues, where a vote can pass it, instead of in the kernel.
	notSentLowWaterMark = 16 << 10
)

func setPlatformOptions(descriptor uintptr) error {
	setOption := func(option, value int) error {
		return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value)
	}
	return errors.Join(
		setOption(unix.TCP_USER_TIMEOUT, userTimeoutMillis),
		setOption(unix.TCP_NOTSENT_LOWAT, notSentLowWaterMark),
		setOption(unix.TCP_THIN_LINEAR_TIMEOUTS, 1),
	)
}

// writeNonBlocking returns the number of bytes of data that the non-blocking socket accepted, which is 0 on error.
// The raw system call keeps the scheduler from handing the processor to another thread during a fan-out.
func writeNonBlocking(descriptor uintptr, data []byte) int {
	byteCount, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(byteCount)
}

// readNonBlocking reads from a non-blocking socket, which never sleeps and so is never interrupted.
// Unlike the raw system call, an ordinary one would wake the runtime's monitor thread for every frame.
func readNonBlocking(descriptor uintptr, buffer []byte) (int, error) {
	byteCount, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}
