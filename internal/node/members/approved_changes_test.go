package members

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/storage/statefile/statefiletest"
)

func TestLostApprovalsAreRestoredOrReportedAfterRestart(t *testing.T) {
	statefiletest.RunLosses(t, func(t *testing.T, loseFile func(string)) {
		directory, monitor := t.TempDir(), statefile.NewMonitor(slog.New(slog.DiscardHandler))
		archive, err := openChangeArchive(nil, directory)
		require.NoError(t, err)
		require.NoError(t, archive.addChange(&protocol.ApprovedChange{Change: protocol.Change{Parameters: new(protocol.GetDefaultParameters())}}))
		path := filepath.Join(archive.directory, archive.names[0])
		expected, err := os.ReadFile(path)
		require.NoError(t, err)
		// An earlier release wrote no index.
		require.NoError(t, os.Remove(archive.indexPath))

		_, err = openChangeArchive(monitor, directory)
		require.NoError(t, err)
		loseFile(path)
		monitor.CheckFiles()
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		loseFile(path)
		_, err = openChangeArchive(nil, directory)
		require.ErrorContains(t, err, path)
	})
}

// Expected failure: only the memory of the killed process held a second copy (journal/bugs/kill-before-file-check.md).
func TestKnownIssueKillBeforeFileCheckLosesApprovals(t *testing.T) {
	restartAfterDeletion := func(hasChecked bool) error {
		directory, monitor := t.TempDir(), statefile.NewMonitor(slog.New(slog.DiscardHandler))
		archive, err := openChangeArchive(monitor, directory)
		require.NoError(t, err)
		require.NoError(t, archive.addChange(&protocol.ApprovedChange{Change: protocol.Change{Parameters: new(protocol.GetDefaultParameters())}}))
		require.NoError(t, os.Remove(filepath.Join(archive.directory, archive.names[0])))
		if hasChecked {
			monitor.CheckFiles()
		}
		_, err = openChangeArchive(nil, directory)
		return err
	}
	require.NoError(t, restartAfterDeletion(true))
	knownissue.RequireReproduced(t, restartAfterDeletion(false) != nil)
}
