//go:build unix && !linux

package transport

import (
	"errors"
	"syscall"
)

// setPlatformOptions sets nothing outside Linux, so recovery from a partition follows the system's TCP timeouts.
func setPlatformOptions(int) error { return nil }

func readPlatformTCPState(int) tcpState { return tcpState{} }

// writeNonBlocking returns the number of bytes of data that the non-blocking socket accepted, which is 0 on error.
func writeNonBlocking(descriptor uintptr, data []byte) int {
	byteCount, err := syscall.Write(int(descriptor), data)
	if err != nil {
		return 0
	}
	return byteCount
}

// readNonBlocking reads from a non-blocking socket.
func readNonBlocking(descriptor uintptr, buffer []byte) (int, error) {
	for {
		if byteCount, err := syscall.Read(int(descriptor), buffer); !errors.Is(err, syscall.EINTR) {
			return byteCount, err
		}
	}
}
