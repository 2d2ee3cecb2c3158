package membershipstate

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyDirectoryHasNoState(t *testing.T) {
	state, err := ReadState(nil, t.TempDir())
	require.NoError(t, err)
	require.Nil(t, state)
}

func TestStateInTwoFilesIsRewrittenAsOne(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/two-files")))
	expected, err := ReadState(nil, directory)
	require.NoError(t, err)
	require.EqualValues(t, 2, expected[0], "only version 2 holds the readiness")

	require.NoError(t, WriteState(nil, directory, expected))
	require.NoFileExists(t, filepath.Join(directory, readinessFileName))
	actual, err := ReadState(nil, directory)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
