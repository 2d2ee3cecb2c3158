//go:build !linux

package load

import "syscall"

func enableAllLocalPorts(_, _ string, _ syscall.RawConn) error { return nil }
