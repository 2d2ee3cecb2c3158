//go:build !linux

package budget

import "syscall"

// Send buffers are accounted for only on Linux, which charges them to the process's memory limit.

func limitUnsentSize(int) error { return nil }

func readUnacknowledgedSize(int) (int64, error) { return 0, nil }

func setReceiveBufferSize(descriptor, size int) error {
	return syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_RCVBUF, size)
}
