package overflowlog

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The null device accepts every write, and fails every sync with EINVAL.
func TestPutRecordsSyncsBeforeItReturns(t *testing.T) {
	records, networkID := buildRecords()
	directory := t.TempDir()
	require.NoError(t, os.Symlink(os.DevNull, filepath.Join(directory, FileName)))
	log, err := Open(directory, networkID, nil)
	require.NoError(t, err)
	require.ErrorIs(t, log.PutRecords(records), syscall.EINVAL)
	require.NoError(t, log.Close())
}
