//go:build !linux

package descriptors

import (
	"errors"
	"syscall"
)

// WriteNonBlocking returns the number of bytes of data that the non-blocking socket accepted, which is 0 on error.
func WriteNonBlocking(descriptor uintptr, data []byte) int {
	byteCount, err := syscall.Write(int(descriptor), data)
	if err != nil {
		return 0
	}
	return byteCount
}

// ReadNonBlocking reads from a non-blocking socket.
func ReadNonBlocking(descriptor uintptr, buffer []byte) (int, error) {
	for {
		if byteCount, err := syscall.Read(int(descriptor), buffer); !errors.Is(err, syscall.EINTR) {
			return byteCount, err
		}
	}
}
