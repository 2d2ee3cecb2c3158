package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Commits 0fbfac0 and 4b3e426 write no settings file, and the default range of an export starts at the oldest batch.
func TestLostFirstSegmentWithoutSettingsIsReported(t *testing.T) {
	directory := createArchiveWithoutFirstSegment(t)
	// The checkpoint of this restart omits the lost segment.
	require.NoError(t, openArchive(t, directory, Options{}).Close())
	require.EqualValues(t, 1, openArchive(t, directory, Options{ReadOnly: true}).GetOldestBatch(), "control: the settings file exists")
	require.NoError(t, os.Remove(filepath.Join(directory, settingsName)))
	require.ErrorIs(t, openArchive(t, directory, Options{ReadOnly: true}).CheckOldestBatch(), ErrNotFound)
}
