package signer

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/storage/statefile/statefiletest"
)

func openOnDisk(t *testing.T, paths [2]string, markerPath string) *fixture {
	var copies [2]File
	for index, path := range paths {
		file, err := OpenLogFile(path)
		require.NoError(t, err)
		copies[index] = file
	}
	marker, err := OpenMarkerFile(markerPath)
	require.NoError(t, err)
	options := Options{Marker: marker}
	closeRecordFiles, err := options.OpenRecordFiles(paths[1])
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, errors.Join(copies[0].Close(), copies[1].Close(), marker.Close(), closeRecordFiles()))
	})
	opened, err := Open(testNetworkID, hashKeys(1), copies, options)
	require.NoError(t, err)
	return &fixture{Signer: opened, t: t}
}

func createMarkerPath(t *testing.T) string {
	markerDirectory, err := os.MkdirTemp("/dev/shm", "laketon-test-") //nolint:usetesting // A marker must be in a tmpfs.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(markerDirectory)) })
	return filepath.Join(markerDirectory, "marker")
}

func TestLostFilesAreRestored(t *testing.T) {
	statefiletest.RunLosses(t, func(t *testing.T, loseFile func(string)) {
		paths, markerPath := [2]string{filepath.Join(t.TempDir(), LogFileName), filepath.Join(t.TempDir(), LogFileName)}, createMarkerPath(t)
		f, monitor := openOnDisk(t, paths, markerPath), statefile.NewMonitor(slog.New(slog.DiscardHandler))
		closeRestored := f.WatchFiles(monitor, paths, OpenLogFile)
		require.NoError(t, f.RecordHorizon(Position{Round: 2}))
		f.GetNonceRecords().SetRecord(1, 7)
		f.GetNonceRecords().SetBallots(1, LogMaximum{7, 2, 1})
		require.NoError(t, f.GetNonceRecords().Sync())
		f.signRounds(3, 4)
		for _, path := range []string{paths[0], paths[1], getSiblingPath(paths[1], NonceFileName), getSiblingPath(paths[1], BallotFileName), markerPath} {
			loseFile(path)
		}
		monitor.CheckFiles()
		f.signRounds(5, 5)
		for _, path := range paths {
			loseFile(path)
			monitor.CheckFiles()
		}
		f.signRounds(6, 6)
		require.EqualValues(t, 7, monitor.CountLosses())
		require.NoError(t, closeRestored())

		restarted := openOnDisk(t, paths, markerPath)
		require.True(t, restarted.MatchesMarker())
		require.Equal(t, f.GetLogNonce(), restarted.GetLogNonce())
		require.EqualValues(t, 7, restarted.GetNonceRecords().GetRecord(1))
		require.Equal(t, LogMaximum{7, 2, 1}, restarted.GetNonceRecords().GetBallots(1))
		require.Contains(t, restarted.TakeLoggedRequests(), buildPrepare(5))
		for round := uint64(3); round <= 6; round++ {
			restarted.requireRefused(buildRequest(protocol.TypePrepare, round, 2), ErrConflict)
		}
	})
}

func TestWriteOfLastBlockHidesNoTruncation(t *testing.T) {
	paths := [2]string{filepath.Join(t.TempDir(), LogFileName), filepath.Join(t.TempDir(), LogFileName)}
	markerPath := createMarkerPath(t)
	f, monitor := openOnDisk(t, paths, markerPath), statefile.NewMonitor(slog.New(slog.DiscardHandler))
	closeRestored := f.WatchFiles(monitor, paths, OpenLogFile)
	require.NoError(t, f.RecordHorizon(Position{Round: 2}))
	require.NoError(t, os.Truncate(paths[0], 0))
	for round := uint64(3); f.log.getLastRecord().getEndBlock() < f.log.getRingBlockCount(); round++ {
		f.signRounds(round, round)
	}
	monitor.CheckFiles()
	require.EqualValues(t, 1, monitor.CountLosses())
	require.NoError(t, closeRestored())
	require.False(t, openOnDisk(t, paths, markerPath).IsLost())
}
