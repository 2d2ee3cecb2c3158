package wan

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// privateNetworkVariable is set in the environment of a process that has a network namespace of its own.
const privateNetworkVariable = "LAKETON_LAB_PRIVATE_NETWORK"

// The main thread must never enter a host's namespace, because the process id names the namespace of that thread.
func init() {
	if os.Getenv(privateNetworkVariable) == fmt.Sprint(os.Getppid()) {
		runtime.LockOSThread()
	}
}

// HasPrivateNetwork reports whether [RunInPrivateNetwork] started this process or one of its ancestors.
func HasPrivateNetwork() bool { return os.Getenv(privateNetworkVariable) != "" }

// RunInPrivateNetwork runs arguments in a new network namespace, and for any user but root in a new user namespace too.
// It sends SIGTERM once ctx ends.
func RunInPrivateNetwork(ctx context.Context, arguments []string, stdout, stderr io.Writer) error {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), fmt.Sprintf("%s=%d", privateNetworkVariable, os.Getpid())), stdout, stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if os.Geteuid() != 0 {
		command.SysProcAttr.Cloneflags |= unix.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	// The kernel sends Pdeathsig when the forking thread ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return command.Run()
}

// createNamespace returns a new network namespace, after configure has run in it.
func createNamespace(configure func() error) (namespace *os.File, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // The thread stays locked, and so ends with this goroutine.
		if err = os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_NEWNET)); err != nil {
			return
		}
		if namespace, err = os.Open("/proc/thread-self/ns/net"); err == nil {
			err = configure()
		}
	}()
	<-done
	return namespace, err
}

func openTunnel() (*os.File, error) {
	const path = "/dev/net/tun"
	request, err := unix.NewIfreq(tunnelName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(os.NewSyscallError("TUNSETIFF", err), unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// raisePriority lowers the nice value of every thread of this process, and returns by how much. That is 0 without the privilege.
func raisePriority() int {
	// The system call returns 20 minus the nice value.
	const decrement, priorityOrigin, minNiceValue = 15, 20, -20
	priority, priorityErr := unix.Getpriority(unix.PRIO_PROCESS, 0)
	threads, err := procfs.AllThreads(os.Getpid())
	previous := priorityOrigin - priority
	niceValue := max(previous-decrement, minNiceValue)
	if priorityErr != nil || err != nil || unix.Setpriority(unix.PRIO_PROCESS, 0, niceValue) != nil {
		return 0
	}
	for _, thread := range threads {
		_ = unix.Setpriority(unix.PRIO_PROCESS, thread.PID, niceValue) // The thread may have ended.
	}
	return previous - niceValue
}
