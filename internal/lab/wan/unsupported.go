//go:build !linux

package wan

import (
	"context"
	"errors"
	"io"
	"os"
	"syscall"
)

var errNeedsLinux = errors.New("delaying and dropping packets needs Linux")

// HasPrivateNetwork returns false.
func HasPrivateNetwork() bool { return false }

// RunInPrivateNetwork returns an error.
func RunInPrivateNetwork(context.Context, []string, io.Writer, io.Writer) error { return errNeedsLinux }

// CompileProgram returns a function that fails unless filter drops nothing.
func (filter Filter) CompileProgram() (func(syscall.RawConn) error, error) {
	if filter.IsDroppingAll || len(filter.BlockedSenders) > 0 || filter.Bursts.Share > 0 {
		return func(syscall.RawConn) error { return errNeedsLinux }, nil
	}
	return func(syscall.RawConn) error { return nil }, nil
}

// AllowPortReuse returns an error.
func AllowPortReuse(syscall.RawConn) error { return errNeedsLinux }

func createNamespace(func() error) (*os.File, error) { return nil, errNeedsLinux }

func openTunnel() (*os.File, error) { return nil, errNeedsLinux }

func raisePriority() int { return 0 }

// SilenceSockets returns an error.
func SilenceSockets(int, ...int) (func() error, error) { return nil, errNeedsLinux }
