package node

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

func checkClockSynchronization() (string, error) {
	var state unix.Timex
	if _, err := unix.Adjtimex(&state); err != nil {
		return "", newWarning("cannot read the clock's state: %v", err)
	}
	if state.Status&unix.STA_UNSYNC != 0 {
		return "", newWarning("the kernel reports an unsynchronized clock, expected NTP or PTP to keep it within about 20 ms")
	}
	return fmt.Sprintf("synchronized, with an estimated error of %s", time.Duration(state.Esterror)*time.Microsecond), nil
}
