//go:build unix && !linux

package transport

import (
	"errors"
	"syscall"
)

// setPlatformOptions sets nothing outside Linux, so recovery from a partition follows the system's TCP timeouts.
func setPlatformOptions(int) error { return nil }

func readPlatformTCPState(int) tcpState { return tcpState{} }

// readNonBlocking reads from a non-blocking socket.
func readNonBlocking(descriptor uintptr, buffer []byte) (int, error) {
	for {
		if byteCount, err := syscall.Read(int(descriptor), buffer); !errors.Is(err, syscall.EINTR) {
			return byteCount, err
		}
	}
}
