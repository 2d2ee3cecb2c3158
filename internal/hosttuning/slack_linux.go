package hosttuning

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	defaultTimerSlack = 50 * time.Microsecond
	// startThreadCount is at least the number of threads that run goroutines when a node starts on one core.
	startThreadCount = 4
)

// ResetTimerSlack leaves a large inherited timer slack to the runtime's monitor thread, whose
// wake-ups it saves. On the other threads it would stretch the scheduler's sleep before it steals
// a goroutine, and with it each parallel step of a coordinator. The median wait fell by up to 5 ms
// (journal/measurements/round-latency.md, rows 14 and 15).
func ResetTimerSlack() {
	if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || time.Duration(slack) <= defaultTimerSlack {
		return
	}
	// Only a thread itself may set its slack, so these goroutines occupy all threads at once. Later threads inherit it.
	var locked, finished sync.WaitGroup
	locked.Add(startThreadCount)
	for range startThreadCount {
		finished.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(defaultTimerSlack), 0, 0, 0) // A refusal costs only speed.
			locked.Done()
			locked.Wait()
		})
	}
	finished.Wait()
}
