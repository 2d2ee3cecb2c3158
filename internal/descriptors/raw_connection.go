package descriptors

import (
	"errors"
	"io"
	"net"
	"syscall"
)

// RawConnection is a TCP connection that uses [ReadNonBlocking] and [WriteNonBlocking]. It allows one reader and one writer at a time.
type RawConnection struct {
	net.Conn
	raw syscall.RawConn

	// The callbacks of raw are allocated once, and take their arguments and results from these fields.
	readInput     func(descriptor uintptr) (isDone bool)
	writeOutput   func(descriptor uintptr)
	input, output []byte
	readSize      int
	readErr       error
}

// NewRawConnection wraps tcp.
func NewRawConnection(tcp *net.TCPConn) *RawConnection {
	c := &RawConnection{Conn: tcp}
	c.raw, _ = tcp.SyscallConn() // It fails only for a nil connection.
	c.readInput = func(descriptor uintptr) bool {
		c.readSize, c.readErr = ReadNonBlocking(descriptor, c.input)
		return !errors.Is(c.readErr, syscall.EAGAIN)
	}
	c.writeOutput = func(descriptor uintptr) { c.output = c.output[WriteNonBlocking(descriptor, c.output):] }
	return c
}

// Read implements [net.Conn].
func (c *RawConnection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.input = buffer
	err := c.raw.Read(c.readInput)
	switch c.input = nil; {
	case err != nil:
		err = errors.Unwrap(err)
	case c.readErr != nil:
		err = c.readErr
	case c.readSize == 0:
		return 0, io.EOF
	default:
		return c.readSize, nil
	}
	return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

// TryWrite returns the number of bytes of output that the kernel accepts at once, which is 0 on error. It ignores the deadline.
func (c *RawConnection) TryWrite(output []byte) (writtenSize int) {
	c.output = output
	_ = c.raw.Control(c.writeOutput)
	writtenSize, c.output = len(output)-len(c.output), nil
	return writtenSize
}

// Write implements [net.Conn]. The deadline applies only once it has to wait.
func (c *RawConnection) Write(output []byte) (int, error) {
	writtenSize := c.TryWrite(output)
	if writtenSize == len(output) {
		return writtenSize, nil
	}
	remainderSize, err := c.Conn.Write(output[writtenSize:])
	return writtenSize + remainderSize, err
}

// ControlSocket calls control with the descriptor, unless the connection is closed.
func (c *RawConnection) ControlSocket(control func(descriptor int) error) error {
	return ControlSocket(c.raw, control)
}
