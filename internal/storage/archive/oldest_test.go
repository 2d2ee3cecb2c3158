package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

func TestReadOnlyArchiveDoesNotTakeLostBatchesForPruned(t *testing.T) {
	certificates := buildChain(5, 36)
	for lowestStored, expected := range map[int]uint64{1: 1, 3: 1, 32: 1, 33: 33, 35: 33} {
		directory := t.TempDir()
		a := openArchive(t, directory, Options{segmentHeight: 5})
		require.NoError(t, a.PutCertificate(certificates[lowestStored]))
		require.NoError(t, a.SaveCheckpoint(nil))
		require.EqualValues(t, 1, openArchive(t, directory, Options{ReadOnly: true}).GetOldestBatch())
		// Earlier releases wrote no settings.
		require.NoError(t, os.Remove(filepath.Join(directory, settingsName)))
		require.Equal(t, expected, openArchive(t, directory, Options{ReadOnly: true}).GetOldestBatch())
	}
}

// createArchiveWithoutFirstSegment returns the directory of an archive that has lost batches 1 to 32.
func createArchiveWithoutFirstSegment(t *testing.T) string {
	directory, certificates := t.TempDir(), buildChain(5, 36)
	a, err := Open(directory, Options{segmentHeight: 5})
	require.NoError(t, err)
	certificates.putRange(t, a, 1, 35)
	require.NoError(t, a.SaveCheckpoint(nil))
	require.NoError(t, a.Close())
	paths, err := filepath.Glob(filepath.Join(directory, "batches", "0000000000.*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	return directory
}

func TestReadOnlyArchiveDoesNotTakeLostSegmentForPruned(t *testing.T) {
	require.EqualValues(t, 1, openArchive(t, createArchiveWithoutFirstSegment(t), Options{ReadOnly: true}).GetOldestBatch())

	directory, certificates := t.TempDir(), buildChain(5, 36)
	a := openArchive(t, directory, Options{segmentHeight: 5, RetainedBatchCount: 1})
	certificates.putRange(t, a, 1, 35)
	require.NoError(t, a.SaveCheckpoint(nil))
	require.EqualValues(t, 33, openArchive(t, directory, Options{ReadOnly: true}).GetOldestBatch())
}

func TestLostFirstSegmentIsNotPrunedAfterRestart(t *testing.T) {
	directory := createArchiveWithoutFirstSegment(t)
	require.EqualValues(t, 1, openArchive(t, directory, Options{}).GetOldestBatch())
	require.EqualValues(t, 1, openArchive(t, directory, Options{ReadOnly: true}).GetOldestBatch())
}

func TestWriterReplacesOutdatedOrDamagedSettings(t *testing.T) {
	directory, expectedHash := createArchiveWithoutFirstSegment(t), protocol.Hash{1}
	for _, damaged := range []string{"", "damaged content"} {
		require.NoError(t, openArchive(t, directory, Options{RetainedBatchCount: 1, GenesisSetHash: expectedHash}).Close())
		reader := openArchive(t, directory, Options{ReadOnly: true})
		require.EqualValues(t, 33, reader.GetOldestBatch())
		require.Equal(t, expectedHash, reader.GetGenesisSetHash())
		require.NoError(t, os.WriteFile(filepath.Join(directory, settingsName), []byte(damaged), 0o600))
		require.Zero(t, openArchive(t, directory, Options{ReadOnly: true}).GetGenesisSetHash())
	}
}

func TestFailedSettingsWriteLeavesNoStaleRetention(t *testing.T) {
	directory, expectedHash := createArchiveWithoutFirstSegment(t), protocol.Hash{1}
	// The name of a temporary file beside targetPath is too long.
	path, targetPath := filepath.Join(directory, settingsName), filepath.Join(directory, strings.Repeat("s", 255))
	require.NoError(t, os.Rename(path, targetPath))
	require.NoError(t, os.Symlink(targetPath, path))
	a := openArchive(t, directory, Options{RetainedBatchCount: 1, GenesisSetHash: expectedHash})
	reader := openArchive(t, directory, Options{ReadOnly: true})
	require.Zero(t, reader.GetGenesisSetHash())
	require.EqualValues(t, 33, reader.GetOldestBatch())
	require.NoError(t, a.SaveCheckpoint(nil))
	require.Equal(t, expectedHash, openArchive(t, directory, Options{ReadOnly: true}).GetGenesisSetHash())
}

func TestSegmentPrunedAfterLastCheckpointIsNotLost(t *testing.T) {
	for retainedCount, expected := range map[uint64]uint64{3: 33, 4: 1} {
		directory, certificates := t.TempDir(), buildChain(5, 36)
		a := openArchive(t, directory, Options{segmentHeight: 5, RetainedBatchCount: retainedCount})
		certificates.putRange(t, a, 1, 30)
		require.NoError(t, a.SaveCheckpoint(nil))
		certificates.putRange(t, a, 31, 35)
		require.NoError(t, a.RemoveExpiredSegments())
		// With retainedCount=4 the segment has not expired, so this is a loss.
		require.NoError(t, a.batches.removeSegments(1))
		require.Equal(t, expected, openArchive(t, directory, Options{ReadOnly: true}).GetOldestBatch())
	}
}
