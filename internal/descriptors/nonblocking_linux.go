package descriptors

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// WriteNonBlocking returns the number of bytes of data that the non-blocking socket accepted, which is 0 on error.
// The raw system call keeps the scheduler from handing the processor to another thread during a fan-out.
func WriteNonBlocking(descriptor uintptr, data []byte) int {
	byteCount, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(byteCount)
}

// ReadNonBlocking reads from a non-blocking socket, which never sleeps and so is never interrupted.
// Unlike the raw system call, an ordinary one would wake the runtime's monitor thread for every message.
func ReadNonBlocking(descriptor uintptr, buffer []byte) (int, error) {
	byteCount, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}
