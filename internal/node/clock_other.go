//go:build !linux

package node

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// readBootClock uses CLOCK_MONOTONIC, which on macOS continues while the system sleeps.
func readBootClock() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
		panic(fmt.Sprintf("read CLOCK_MONOTONIC: %v", err))
	}
	return time.Duration(reading.Nano())
}
