package membershipstate

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadableStateCountsAsDamaged(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{stateFileName, readinessFileName} {
		// A read of address 0 fails with EIO.
		require.NoError(t, os.Symlink("/proc/self/mem", filepath.Join(directory, name)))
	}
	state, err := ReadState(nil, directory)
	require.NoError(t, err)
	require.Empty(t, state)
}
