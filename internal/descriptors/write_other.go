//go:build !linux

package descriptors

import "syscall"

// WriteNonBlocking returns the number of bytes of data that the non-blocking socket accepted, which is 0 on error.
func WriteNonBlocking(descriptor uintptr, data []byte) int {
	byteCount, err := syscall.Write(int(descriptor), data)
	if err != nil {
		return 0
	}
	return byteCount
}
