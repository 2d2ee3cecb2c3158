package runner

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/devnet"
)

func TestProcessResumesOnlyAfterItsLastCause(t *testing.T) {
	started, err := devnet.StartProcess([]string{"sleep", "600"}, nil, filepath.Join(t.TempDir(), "sleep.log"))
	require.NoError(t, err)
	process := &child{Process: started}
	defer started.Terminate(time.Minute)
	entry, err := procfs.NewProc(started.GetID())
	require.NoError(t, err)
	isStopped := func() bool {
		status, err := entry.Stat()
		return err == nil && status.State == "T"
	}
	process.setSuspended(causePause, true)
	process.setSuspended(causeStall, true)
	require.Eventually(t, isStopped, time.Minute, time.Millisecond)
	// The kernel leaves the state "T" within the system call that sends SIGCONT.
	process.setSuspended(causeStall, false)
	require.True(t, isStopped())
	process.setSuspended(causePause, false)
	require.False(t, isStopped())
}
