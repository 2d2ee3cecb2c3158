package devnet

import (
	"errors"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// buildProcessAttributes ties a child's life to its parent's. The child's own process group
// keeps a terminal's SIGINT from it, so that the parent stops it.
func buildProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// sharedTimerSlack stops the Go runtime's monitor thread from waking every 70 µs while a node is busy.
const sharedTimerSlack = 4 * time.Millisecond

// sharedTimeSlice lets a coordinator finish a fan-out before the members that it has woken run. Linux honours it from 6.12.
const sharedTimeSlice = 20 * time.Millisecond

// tuneThreadForSharedCores sets what a child of the calling thread inherits. Under SCHED_BATCH, a
// woken voter does not preempt the coordinator that is still sending. A refusal costs only speed.
func tuneThreadForSharedCores() {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(sharedTimerSlack), 0, 0, 0)
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
		attributes.Policy = unix.SCHED_BATCH
		attributes.Runtime = uint64(sharedTimeSlice)
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}

func readAvailableMemory() (uint64, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	memory, err := filesystem.Meminfo()
	if err != nil {
		return 0, err
	}
	if memory.MemAvailableBytes == nil {
		return 0, errors.New("/proc/meminfo lacks MemAvailable")
	}
	return *memory.MemAvailableBytes, nil
}

// blockForks keeps a child process from holding a copy of a socket, and so its port, between fork and exec.
func blockForks() (unblock func()) {
	syscall.ForkLock.RLock()
	return syscall.ForkLock.RUnlock
}
