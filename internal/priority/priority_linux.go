package priority

import (
	"errors"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// niceIncrement gives a third of the default share. With a tenth, a few busy processes leave a gateway less than it needs to seal.
	niceIncrement = 5
	maxNiceValue  = 19

	// These are from linux/ioprio.h.
	ioPriorityOfThread   = 1
	ioPriorityClassShift = 13
	lowestBestEffortIO   = 2<<ioPriorityClassShift | 7
	idleIO               = 3 << ioPriorityClassShift
)

// LowerProcess applies level to all present and future threads of this process. It needs no privilege.
func LowerProcess(level Level) error {
	if level == Normal {
		return nil
	}
	inherited, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return os.NewSyscallError("sched_getattr", err)
	}
	attributes, ioPriority := unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: min(inherited.Nice+niceIncrement, maxNiceValue)}, lowestBestEffortIO
	if level == Idle || inherited.Policy == unix.SCHED_IDLE {
		attributes.Policy, ioPriority = unix.SCHED_IDLE, idleIO
	}
	if inheritedIO, _, errno := unix.Syscall(unix.SYS_IOPRIO_GET, ioPriorityOfThread, 0, 0); errno == 0 && inheritedIO>>ioPriorityClassShift == idleIO>>ioPriorityClassShift {
		ioPriority = idleIO
	}
	// Linux keeps both priorities for each thread. A thread inherits those of its creator, which this loop may not have reached yet.
	isLowered := map[int]bool{}
	for previousCount := -1; previousCount < len(isLowered); {
		previousCount = len(isLowered)
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if err := lowerThread(thread.PID, &attributes, ioPriority); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			isLowered[thread.PID] = true
		}
	}
	return nil
}

func lowerThread(threadID int, attributes *unix.SchedAttr, ioPriority int) error {
	if err := unix.SchedSetAttr(threadID, attributes, 0); err != nil {
		return os.NewSyscallError("sched_setattr", err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_IOPRIO_SET, ioPriorityOfThread, uintptr(threadID), uintptr(ioPriority)); errno != 0 {
		return os.NewSyscallError("ioprio_set", errno)
	}
	return nil
}
