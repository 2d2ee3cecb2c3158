package node

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func readBootClock() time.Duration {
	var reading unix.Timespec
	// The call never blocks, and the raw form does not wake the runtime's monitor thread.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic(fmt.Sprintf("read CLOCK_BOOTTIME: %v", errno))
	}
	return time.Duration(reading.Nano())
}
