//go:build !linux

package load

import "syscall"

func enableOddLocalPorts(_, _ string, _ syscall.RawConn) error { return nil }
