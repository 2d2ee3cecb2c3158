package measure

import (
	"time"

	"github.com/prometheus/procfs"
)

// tickDuration is the unit of the times in /proc/PID/stat, which is fixed on all platforms that Go supports.
const tickDuration = 10 * time.Millisecond

// Activity is how the threads of a process have spent their time since its start.
type Activity struct {
	User, Kernel time.Duration
	// RunQueue is the time in which the present threads were runnable and had no core.
	RunQueue time.Duration
}

// ReadActivity returns the activity of process id, if it is running.
func ReadActivity(id int) (activity Activity, isRunning bool) {
	process, err := procfs.NewProc(id)
	if err != nil {
		return activity, false
	}
	status, statusErr := process.Stat()
	threads, err := procfs.AllThreads(id)
	if statusErr != nil || err != nil || status.State == "Z" {
		return activity, false
	}
	activity.User, activity.Kernel = time.Duration(status.UTime)*tickDuration, time.Duration(status.STime)*tickDuration
	for _, thread := range threads {
		scheduling, _ := thread.Schedstat() // The thread may have ended.
		activity.RunQueue += time.Duration(scheduling.WaitingNanoseconds)
	}
	return activity, true
}
