package archive

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/storage/diskfault"
)

func TestLostSegmentStaysGapAfterKill(t *testing.T) {
	directory, certificates := t.TempDir(), buildChain(1, 40)
	a := openArchive(t, directory, getTestOptions())
	certificates.putRange(t, a, 1, 40)
	require.NoError(t, a.SaveCheckpoint([]byte("snapshot")))
	require.NoError(t, a.batches.removeSegments(1))
	abandonArchive(t, a)

	a = openArchive(t, directory, getTestOptions())
	certificates.putRange(t, a, 1, 2)
	abandonArchive(t, a)
	a = openArchive(t, directory, getTestOptions())
	require.Equal(t, []Gap{{1, 32}}, a.ListGaps())
	require.Equal(t, "snapshot", loadSnapshot(t, a))
}

func TestWriteReplacesUnreadablePage(t *testing.T) {
	directory, certificates, options := t.TempDir(), buildChain(1, 2), getTestOptions()
	// The first page fails each read, and the first write, for as long as it starts with its old bytes.
	var oldContent []byte
	hasWriteFailed := false
	options.FaultHook = func(operation diskfault.Operation, path string) error {
		content, _ := os.ReadFile(path)
		if oldContent == nil || !strings.HasPrefix(string(content), string(oldContent[:100])) || operation == diskfault.OperationWrite && hasWriteFailed {
			return nil
		}
		hasWriteFailed = hasWriteFailed || operation == diskfault.OperationWrite
		return syscall.EIO
	}
	a := openArchive(t, directory, options)
	certificates.putRange(t, a, 1, 2)
	paths, _ := filepath.Glob(filepath.Join(directory, batchDirectory, "*"))
	require.Len(t, paths, 1)
	oldContent, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.Empty(t, certificates.listStored(t, a))
	certificates.putRange(t, a, 2, 2)
	require.Equal(t, map[uint64]bool{2: true}, certificates.listStored(t, a))
}
