package priority

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The change is irreversible without a privilege, so each level runs in a child process.
func TestLowerProcessChangesEveryThread(t *testing.T) {
	const levelVariable = "LAKETON_TEST_PRIORITY"
	level := Level(os.Getenv(levelVariable))
	if level == "" {
		for _, level := range []Level{Low, Idle} {
			child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
			child.Env = append(os.Environ(), levelVariable+"="+string(level))
			output, err := child.CombinedOutput()
			require.NoError(t, err, "level=%s: %s", level, output)
		}
		return
	}
	inherited, err := unix.SchedGetAttr(0, 0)
	require.NoError(t, err)
	require.NoError(t, LowerProcess(level))
	threads, err := procfs.AllThreads(os.Getpid())
	require.NoError(t, err)
	require.Greater(t, len(threads), 1)
	for _, thread := range threads {
		actual, err := unix.SchedGetAttr(thread.PID, 0)
		require.NoError(t, err)
		ioPriority, _, _ := unix.Syscall(unix.SYS_IOPRIO_GET, ioPriorityOfThread, uintptr(thread.PID), 0)
		if level == Idle || inherited.Policy == unix.SCHED_IDLE {
			require.Equal(t, []int{unix.SCHED_IDLE, idleIO}, []int{int(actual.Policy), int(ioPriority)})
		} else {
			require.Equal(t, []int{unix.SCHED_BATCH, min(int(inherited.Nice)+5, 19), lowestBestEffortIO}, []int{int(actual.Policy), int(actual.Nice), int(ioPriority)})
		}
	}
}

func TestLowerProcessKeepsIdleIOClass(t *testing.T) {
	const childVariable = "LAKETON_TEST_IDLE_IO"
	if os.Getenv(childVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	runtime.LockOSThread()
	_, _, errno := unix.Syscall(unix.SYS_IOPRIO_SET, ioPriorityOfThread, 0, idleIO)
	require.Zero(t, errno)
	require.NoError(t, LowerProcess(Low))
	ioPriority, _, _ := unix.Syscall(unix.SYS_IOPRIO_GET, ioPriorityOfThread, 0, 0)
	require.EqualValues(t, idleIO, ioPriority)
}
