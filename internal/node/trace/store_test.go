package trace

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/explain"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/storage/tracelog"
)

func TestLossOfTracesIsReportedOnce(t *testing.T) {
	directory, monitor := t.TempDir(), statefile.NewMonitor(slog.New(slog.DiscardHandler))
	s, path := newStore(Config{DataDirectory: directory, StateFiles: monitor}), filepath.Join(directory, tracelog.FileNames[0])
	requireLossCount := func(expected uint64) {
		monitor.CheckFiles()
		monitor.CheckFiles()
		require.NoError(t, s.appendTrace(&explain.Trace{Batch: 2}))
		require.Equal(t, expected, monitor.CountLosses())
	}
	requireLossCount(0)
	require.NoError(t, os.Truncate(path, tracelog.DefaultFileSize))
	requireLossCount(0)
	require.FileExists(t, filepath.Join(directory, tracelog.FileNames[1]))
	requireLossCount(0)
	require.NoError(t, os.Truncate(path, 1))
	requireLossCount(1)
	require.NoError(t, os.Remove(path))
	requireLossCount(2)
}
