package statefile_test

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/storage/statefile/statefiletest"
)

func newMonitor() *statefile.Monitor { return statefile.NewMonitor(slog.New(slog.DiscardHandler)) }

func requireContent(t *testing.T, path, expected string) {
	t.Helper()
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func TestRestoreReadAndWrittenFiles(t *testing.T) {
	statefiletest.RunLosses(t, func(t *testing.T, loseFile func(string)) {
		monitor, path := newMonitor(), filepath.Join(t.TempDir(), "state")
		require.NoError(t, os.WriteFile(path, []byte("first"), 0o600))
		_, err := monitor.ReadFile(path)
		require.NoError(t, err)
		loseFile(path)
		monitor.CheckFiles()
		requireContent(t, path, "first")

		require.NoError(t, monitor.WriteFile(path, []byte("next"), 0o600))
		loseFile(path)
		monitor.CheckFiles()
		requireContent(t, path, "next")

		require.NoError(t, monitor.RemoveFile(path))
		monitor.CheckFiles()
		require.NoFileExists(t, path)
		require.EqualValues(t, 2, monitor.CountLosses())
	})
}

func TestRestoreOverwrittenFileAndDeletedDirectory(t *testing.T) {
	monitor, path := newMonitor(), filepath.Join(t.TempDir(), "state")
	require.NoError(t, monitor.WriteFile(path, []byte("new"), 0o600))
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	monitor.CheckFiles()
	requireContent(t, path, "new")
	require.NoError(t, os.RemoveAll(filepath.Dir(path)))
	monitor.CheckFiles()
	requireContent(t, path, "new")
}

func TestOwnWritesAreNoLoss(t *testing.T) {
	monitor, path := newMonitor(), filepath.Join(t.TempDir(), "state")
	ctx, cancel := context.WithCancel(t.Context())
	var checks sync.WaitGroup
	checks.Go(func() {
		for ctx.Err() == nil {
			monitor.CheckFiles()
		}
	})
	for size := 20; size > 0; size-- {
		require.NoError(t, monitor.WriteFile(path, make([]byte, size), 0o600))
		require.NoError(t, monitor.WriteUnsyncedFile(path, make([]byte, size-1), 0o600))
	}
	cancel()
	checks.Wait()
	require.Zero(t, monitor.CountLosses())
}

func TestRetryFailedRestorationAndReportItOnce(t *testing.T) {
	var output bytes.Buffer
	monitor, path := statefile.NewMonitor(slog.New(slog.NewTextHandler(&output, nil))), filepath.Join(t.TempDir(), "state")
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	restoreErr := error(syscall.ENOSPC)
	monitor.WatchFile(path, new(sync.Mutex), func() error {
		// The file has its inode and size again, but is not durable.
		require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
		return restoreErr
	})
	require.NoError(t, os.Truncate(path, 6))
	monitor.CheckFiles()
	monitor.CheckFiles()
	require.EqualValues(t, 1, monitor.CountUnrestored())
	restoreErr = nil
	monitor.CheckFiles()
	require.Zero(t, monitor.CountUnrestored())
	require.EqualValues(t, 1, monitor.CountLosses())
	require.Equal(t, 2, strings.Count(output.String(), "level=ERROR"))
	require.Contains(t, output.String(), "path="+path+" change=truncated")
}

func TestLockDeletedLockFileAgain(t *testing.T) {
	monitor, path := newMonitor(), filepath.Join(t.TempDir(), "lock")
	var otherProcess *statefile.Monitor
	unlock, err := monitor.LockFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	unlockOther, err := otherProcess.LockFile(path)
	require.NoError(t, err)
	monitor.CheckFiles()
	require.EqualValues(t, 1, monitor.CountUnrestored())

	require.NoError(t, unlockOther())
	monitor.CheckFiles()
	_, err = otherProcess.LockFile(path)
	require.ErrorIs(t, err, statefile.ErrLocked)
	require.NoError(t, unlock())
}

func TestChecksAreBoundedAndCoverAllFilesAtShutdown(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 600
		monitor := newMonitor()
		for index := range fileCount {
			path := filepath.Join(directory, strconv.Itoa(index))
			createFile := func() error { return os.WriteFile(path, nil, 0o600) }
			require.NoError(t, createFile())
			monitor.WatchFile(path, new(sync.Mutex), createFile)
			require.NoError(t, os.Remove(path))
		}
		ctx, cancel := context.WithCancel(t.Context())
		go monitor.RunChecks(ctx)
		for _, expected := range []uint64{256, 512} {
			time.Sleep(statefile.CheckInterval)
			synctest.Wait()
			require.Equal(t, expected, monitor.CountLosses())
		}
		cancel()
		synctest.Wait()
		require.EqualValues(t, fileCount, monitor.CountLosses())
	})
}

func BenchmarkCheckFiles(b *testing.B) {
	monitor, directory := newMonitor(), b.TempDir()
	for index := range 256 {
		require.NoError(b, monitor.WriteUnsyncedFile(filepath.Join(directory, strconv.Itoa(index)), nil, 0o600))
	}
	for b.Loop() {
		monitor.CheckFiles()
	}
}
