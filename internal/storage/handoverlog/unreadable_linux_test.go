package handoverlog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadableLogCountsAsDamaged(t *testing.T) {
	directory := t.TempDir()
	// A read of address 0 fails with EIO.
	require.NoError(t, os.Symlink("/proc/self/mem", filepath.Join(directory, FileName)))
	handovers, err := ReadHandovers(directory)
	require.NoError(t, err)
	require.Empty(t, handovers)
}
