package archive

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/storage/statefile/statefiletest"
)

// openWatchedArchive returns an archive with batches 1 to 40 of certificates, which has 100, and two checkpoints.
func openWatchedArchive(t *testing.T, retainedBatchCount uint64) (a *Archive, monitor *statefile.Monitor, certificates chain) {
	options, certificates := getTestOptions(), buildChain(1, 100)
	options.Monitor, options.RetainedBatchCount = statefile.NewMonitor(slog.New(slog.DiscardHandler)), retainedBatchCount
	a = openArchive(t, t.TempDir(), options)
	for _, certificate := range certificates[1:41] {
		require.NoError(t, a.PutCertificate(certificate))
	}
	for range 2 {
		require.NoError(t, a.SaveCheckpoint([]byte("snapshot")))
	}
	return a, options.Monitor, certificates
}

func TestRestoreDeletedDirectoryFromOpenFiles(t *testing.T) {
	a, monitor, certificates := openWatchedArchive(t, 0)
	require.NoError(t, os.RemoveAll(a.files.directory))
	require.NoError(t, a.PutCertificate(certificates[41]))
	monitor.CheckFiles()
	_, err := Open(a.files.directory, getTestOptions())
	require.ErrorIs(t, err, ErrLocked)
	require.Len(t, certificates.listStored(t, openArchive(t, a.files.directory, Options{ReadOnly: true})), 41)
}

func TestRestoreSmallFilesFromMemory(t *testing.T) {
	statefiletest.RunLosses(t, func(t *testing.T, loseFile func(string)) {
		a, monitor, _ := openWatchedArchive(t, 0)
		for _, name := range []string{identityName, settingsName, buildSlotName(0), buildSlotName(1)} {
			loseFile(filepath.Join(a.files.directory, name))
		}
		monitor.CheckFiles()
		reader := openArchive(t, a.files.directory, Options{ReadOnly: true})
		snapshot, err := reader.LoadCheckpoint()
		require.NoError(t, err)
		require.Equal(t, "snapshot", string(snapshot))
		require.NotNil(t, reader.settings)
	})
}

func TestWriteDoesNotHideTruncatedSegment(t *testing.T) {
	a, monitor, certificates := openWatchedArchive(t, 0)
	payloadSize := len(codec.Encode(certificates[41]))
	id, recordIndex := a.batches.locateRecord(leaderSeries, 38)
	require.NoError(t, os.Truncate(a.files.getPath(a.batches.buildFileName(id, payloadSize)), recordIndex*int64(payloadSize+checksumSize)))
	require.NoError(t, a.PutCertificate(certificates[41]))
	require.Equal(t, []Gap{{39, 40}}, a.ListGaps())
	require.EqualValues(t, 1, monitor.CountLosses())
}

func TestPruningIsNoLoss(t *testing.T) {
	a, monitor, certificates := openWatchedArchive(t, 1)
	for _, certificate := range certificates[41:] {
		require.NoError(t, a.PutCertificate(certificate))
	}
	require.NoError(t, a.SaveCheckpoint(nil))
	require.Len(t, a.batches.listSegments(), 1)
	monitor.CheckFiles()
	require.Zero(t, monitor.CountLosses())
}
