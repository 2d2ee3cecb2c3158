package node

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// wakeTimer signals a channel once when it is created, and then at each expiry of
// a timerfd. Runtime timers round up to a millisecond and are subject to the
// process's timer slack, and either would delay every slot.
type wakeTimer struct {
	file       *os.File
	descriptor int
}

func newWakeTimer(wake chan<- struct{}) (*wakeTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timer: %w", err)
	}
	timer := &wakeTimer{file: os.NewFile(uintptr(descriptor), "timer"), descriptor: descriptor}
	connection, _ := timer.file.SyscallConn() // fails only for a nil file
	// The poller is edge-triggered and setDelay resets the expiration count, so the descriptor is never read.
	go func() {
		_ = connection.Read(func(uintptr) bool { // returns at Close
			signalChannel(wake)
			return false
		})
	}()
	return timer, nil
}

// setDelay replaces the pending expiry. It must not be called after Close.
func (timer *wakeTimer) setDelay(delay time.Duration) {
	// A zero value would disarm the timer.
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
	// The call never blocks, and the raw form does not wake the runtime's monitor thread.
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(timer.descriptor), 0, uintptr(unsafe.Pointer(&expiry)), 0, 0, 0); errno != 0 {
		panic(fmt.Sprintf("set timer: delay=%s: %v", delay, errno))
	}
}

func (timer *wakeTimer) Close() error { return timer.file.Close() }
