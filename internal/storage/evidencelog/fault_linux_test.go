package evidencelog

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

// runWithFileSizeLimit makes writes beyond maxSize fail as on a full disk, where files can still be created.
func runWithFileSizeLimit(t *testing.T, maxSize uint64, run func()) {
	var previous syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &previous))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: maxSize, Max: previous.Max}))
	run()
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &previous))
}

func TestFullDiskAddsNoFilesAndLosesNoRecord(t *testing.T) {
	directory, expected := t.TempDir(), buildReceived(10)
	log := openLog(t, directory)
	runWithFileSizeLimit(t, 500, func() {
		for range 3 {
			require.Error(t, log.AppendEntries(expected, 1))
		}
	})
	require.NoError(t, log.AppendEntries(expected, 1))
	require.Len(t, log.segments, 1)
	require.Equal(t, expected, readReceived(t, directory))
}

// makeUnreadable makes each read of path fail with EIO, as that of address 0 does.
func makeUnreadable(t *testing.T, path string) {
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Symlink("/proc/self/mem", path))
}

func TestForkSurvivesDamageToEitherCopy(t *testing.T) {
	chain := testnet.New(4, 1, protocol.GetDefaultParameters()).BuildChain(2, nil)
	expected := Findings{Fork: &evidence.Fork{First: *chain[0], Second: *chain[1]}}
	truncateFile := func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 10)) }
	for _, damageFile := range []func(*testing.T, string){truncateFile, makeUnreadable} {
		for _, names := range [][2]string{{proofsFileName, forkFileName}, {forkFileName, proofsFileName}} {
			directory := t.TempDir()
			require.NoError(t, SaveFindings(nil, directory, expected))
			damageFile(t, filepath.Join(directory, DirectoryName, names[0]))
			actual, err := LoadFindings(nil, directory)
			require.Equal(t, expected.Fork, actual.Fork)
			require.Equal(t, names[0] == proofsFileName, errors.Is(err, ErrDamaged))

			damageFile(t, filepath.Join(directory, DirectoryName, names[1]))
			_, err = LoadFindings(nil, directory)
			require.ErrorContains(t, err, "a fork was recorded")
			require.NotErrorIs(t, err, ErrDamaged)
		}
	}
}
