package wan

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"laketon.example/laketon/internal/descriptors"
)

// SilenceSockets makes the IP sockets of process processID behave as those of a machine without power, except those
// whose local port is one of keptPorts. The process must be suspended, and the caller then kills it.
//
// The caller holds a copy of each socket, so the exit closes none, and a filter drops all that arrives at them. release closes
// them in TCP repair mode, which sends no FIN and no RST. The kernel then resets a connection at its next packet, as after a boot.
// It needs Linux 5.6, and CAP_NET_ADMIN for the sockets' network namespace.
func SilenceSockets(processID int, keptPorts ...int) (release func() error, err error) {
	var sockets []*os.File
	release = func() (err error) {
		for _, socket := range sockets {
			err = errors.Join(err, socket.Close())
		}
		return err
	}
	if sockets, err = copySockets(processID, keptPorts); err == nil {
		for _, socket := range sockets {
			err = errors.Join(err, silenceSocket(socket))
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("silence the sockets of process %d: %w", processID, err), release())
	}
	return release, nil
}

// copySockets returns files that the caller must close, also after an error.
func copySockets(processID int, keptPorts []int) (sockets []*os.File, err error) {
	process, err := unix.PidfdOpen(processID, 0)
	if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	defer func() { _ = unix.Close(process) }()
	directory := fmt.Sprintf("/proc/%d/fd/", processID)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		// SIGSTOP takes effect with a delay, so a descriptor may have been closed.
		target, _ := os.Readlink(directory + entry.Name())
		number, _ := strconv.Atoi(entry.Name())
		if !strings.HasPrefix(target, "socket:") {
			continue
		}
		descriptor, err := unix.PidfdGetfd(process, number, 0)
		if errors.Is(err, unix.EBADF) {
			continue
		} else if err != nil {
			return sockets, os.NewSyscallError("pidfd_getfd", err)
		}
		if port, isIP := findLocalPort(descriptor); isIP && !slices.Contains(keptPorts, port) {
			sockets = append(sockets, os.NewFile(uintptr(descriptor), target))
		} else {
			_ = unix.Close(descriptor) // The process still has the socket.
		}
	}
	return sockets, err
}

func findLocalPort(descriptor int) (port int, isIP bool) {
	switch address, _ := unix.Getsockname(descriptor); address := address.(type) {
	case *unix.SockaddrInet4:
		return address.Port, true
	case *unix.SockaddrInet6:
		return address.Port, true
	}
	return 0, false
}

func silenceSocket(file *os.File) error {
	socket, err := file.SyscallConn()
	if err != nil {
		return err
	}
	attachFilter, err := Filter{IsDroppingAll: true}.CompileProgram()
	if err != nil {
		return err
	}
	return errors.Join(attachFilter(socket), enterRepairMode(socket))
}

// enterRepairMode does nothing for a UDP socket or a listener, whose close sends nothing to established peers.
func enterRepairMode(socket syscall.RawConn) error {
	return descriptors.ControlSocket(socket, func(descriptor int) error {
		kind, kindErr := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TYPE)
		isListening, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
		if err = errors.Join(kindErr, err); err != nil || kind != unix.SOCK_STREAM || isListening != 0 {
			return err
		}
		// An expired keepalive would send an RST.
		return errors.Join(
			unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 0),
			os.NewSyscallError("set TCP_REPAIR", unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)),
		)
	})
}
