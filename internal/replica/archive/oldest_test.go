package archive

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadOnlyArchiveDoesNotTakeLostBatchesForPruned(t *testing.T) {
	certificates := buildChain(5, 36)
	for lowestStored, expected := range map[int]uint64{1: 1, 3: 1, 32: 1, 33: 33, 35: 33} {
		directory := t.TempDir()
		a := openArchive(t, directory, Options{segmentHeight: 5})
		require.NoError(t, a.PutCertificate(certificates[lowestStored]))
		require.NoError(t, a.SaveCheckpoint(nil))
		require.Equal(t, expected, openArchive(t, directory, Options{ReadOnly: true}).GetOldestBatch())
	}
}
