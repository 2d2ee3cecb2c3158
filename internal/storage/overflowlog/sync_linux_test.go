package overflowlog

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The null device accepts every write, and fails every sync with EINVAL.
func TestPutRecordsSyncsBeforeItReturns(t *testing.T) {
	records, networkID := buildRecords()
	log, err := newLog(networkID, func() (*os.File, error) { return os.OpenFile(os.DevNull, os.O_RDWR, 0) })
	require.NoError(t, err)
	require.ErrorIs(t, log.PutRecords(records), syscall.EINVAL)
	require.NoError(t, log.Close())
}
