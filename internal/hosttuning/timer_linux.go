package hosttuning

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"laketon.example/laketon/internal/channels"
)

// WakeTimer signals a channel once when it is created, and then at each expiry of
// a timerfd. Runtime timers round up to a millisecond and are subject to the
// process's timer slack, and either would delay every slot. With the raw system calls, a
// member sleeps 23 times in a slot instead of 27 (13 members, journal/measurements/wake-ups.md).
type WakeTimer struct {
	file       *os.File
	descriptor int
}

// NewWakeTimer returns a timer that signals wake, a channel of capacity 1.
func NewWakeTimer(wake chan<- struct{}) (*WakeTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timer: %w", err)
	}
	timer := &WakeTimer{file: os.NewFile(uintptr(descriptor), "timer"), descriptor: descriptor}
	connection, _ := timer.file.SyscallConn() // fails only for a nil file
	// The poller is edge-triggered and SetDelay resets the expiration count, so the descriptor is never read.
	go func() {
		_ = connection.Read(func(uintptr) bool { // returns at Close
			channels.SendSignal(wake)
			return false
		})
	}()
	return timer, nil
}

// SetDelay replaces the pending expiry. It must not be called after Close.
func (timer *WakeTimer) SetDelay(delay time.Duration) {
	// A zero value would disarm the timer.
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
	// The call never blocks, and the raw form does not wake the runtime's monitor thread.
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(timer.descriptor), 0, uintptr(unsafe.Pointer(&expiry)), 0, 0, 0); errno != 0 {
		panic(fmt.Sprintf("set timer: delay=%s: %v", delay, errno))
	}
}

// Close releases the timer.
func (timer *WakeTimer) Close() error { return timer.file.Close() }
