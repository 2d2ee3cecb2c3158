package archive

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckpointOmitsUnwrittenBatch(t *testing.T) {
	directory, certificates := t.TempDir(), buildChain(1, 9)
	a := openArchive(t, directory, getTestOptions())
	certificates.putRange(t, a, 1, 4)
	certificates.putRange(t, a, 6, 9)
	require.NoError(t, a.AddUnwritten(certificates[5:6], true))
	require.Zero(t, a.CountMissingBatches())
	require.NoError(t, a.SaveCheckpoint(nil))
	require.EqualValues(t, 1, openArchive(t, directory, Options{ReadOnly: true}).CountMissingBatches())
}

func TestReadOnlyArchiveSkipsPrunedUnwrittenBatches(t *testing.T) {
	directory, certificates := t.TempDir(), buildChain(5, 36)
	writer := openArchive(t, directory, Options{segmentHeight: 5, RetainedBatchCount: 1})
	certificates.putRange(t, writer, 1, 34)
	require.NoError(t, writer.SaveCheckpoint(nil))
	reader := openArchive(t, directory, Options{ReadOnly: true})
	require.NoError(t, reader.AddUnwritten(certificates[30:36], false))
	require.EqualValues(t, 33, reader.GetOldestBatch())
	require.NoError(t, reader.CheckRange(33, 35))
}
