package archive

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenWithUnreadableFile(t *testing.T) {
	for _, name := range []string{identityName, unverifiedName} {
		directory, options := t.TempDir(), getTestOptions()
		a := openArchive(t, directory, options)
		buildChain(1, 5).putRange(t, a, 1, 5)
		require.NoError(t, a.Close())
		// A read of address 0 fails with EIO.
		require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
		require.NoError(t, os.Symlink("/proc/self/mem", filepath.Join(directory, name)))
		options.ReadOnly = true
		a = openArchive(t, directory, options)
		require.NoError(t, a.CheckRange(1, 5))
		if options.NetworkID[0]++; name == identityName {
			_, err := Open(directory, options)
			require.ErrorIs(t, err, syscall.EIO)
		} else {
			require.Equal(t, intervalSet{{1, 5}}, a.getMarks())
		}
	}
}
