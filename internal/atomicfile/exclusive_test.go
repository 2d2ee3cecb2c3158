package atomicfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCreationWithoutHardLinksReplacesNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "owner-key.json")
	require.NoError(t, publishFile(path, newContentWriter([]byte("first")), newModeSetter(0o600), renameExclusively))
	require.ErrorIs(t, publishFile(path, newContentWriter([]byte("second")), newModeSetter(0o600), renameExclusively), fs.ErrExist)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "first", string(actual))
}
