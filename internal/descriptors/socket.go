package descriptors

import (
	"errors"
	"syscall"
)

// ControlSocket calls control with the descriptor of socket, unless that is closed.
func ControlSocket(socket syscall.RawConn, control func(descriptor int) error) error {
	var controlErr error
	err := socket.Control(func(descriptor uintptr) { controlErr = control(int(descriptor)) })
	return errors.Join(err, controlErr)
}
