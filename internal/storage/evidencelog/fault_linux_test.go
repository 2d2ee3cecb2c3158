package evidencelog

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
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
	// The limit would also apply to the log of file accesses that go test has this process write.
	if os.Getenv("EVIDENCELOG_TEST_CHILD") == "" {
		t.Setenv("EVIDENCELOG_TEST_CHILD", "1")
		output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	for _, maxSize := range []uint64{0, 200} {
		directory, expected := t.TempDir(), buildRecords(evidence.ClassTimely, 1, 20)
		log, failureCount := OpenStatements(directory), 0
		runWithFileSizeLimit(t, maxSize, func() {
			for index := 0; index < len(expected); index += 2 {
				if log.Append(expected[index:index+2]) != nil {
					failureCount++
				}
			}
		})
		require.Equal(t, len(expected)/2, failureCount)
		require.NoError(t, log.Append(nil))
		require.NoError(t, log.Close())
		entries, err := os.ReadDir(filepath.Join(directory, DirectoryName))
		require.NoError(t, err)
		require.Len(t, entries, 1, "maxSize=%d", maxSize)
		require.Equal(t, expected, loadRecords(t, directory), "maxSize=%d", maxSize)
	}
}

// makeUnreadable makes each read of path fail with EIO, as that of address 0 does.
func makeUnreadable(t *testing.T, path string) {
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Symlink("/proc/self/mem", path))
}

func TestLoadSkipsUnreadableSegmentsAndDeletesEmptyOnes(t *testing.T) {
	directory, records := t.TempDir(), buildRecords(evidence.ClassTimely, 1, 3)
	for index := range records {
		appendRecords(t, directory, records[index:index+1])
	}
	log := OpenStatements(directory)
	makeUnreadable(t, log.unexpected.buildPath(1))
	require.NoError(t, os.Truncate(log.unexpected.buildPath(2), 0))
	var actual []evidence.Record
	require.ErrorIs(t, log.Load(func(record *evidence.Record) { actual = append(actual, *record) }), syscall.EIO)
	require.Equal(t, records[2:], actual)
	require.NoFileExists(t, log.unexpected.buildPath(2))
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

func TestFailedSyncIsRepeatedWithItsWrite(t *testing.T) {
	directory, expected := t.TempDir(), buildRecords(evidence.ClassTimely, 1, 3)
	log := OpenStatements(directory)
	require.NoError(t, errors.Join(log.Append(expected[:1]), log.Sync()))
	syncedSize := log.unexpected.size
	require.NoError(t, log.Append(expected[1:2]))
	// The sync of a closed file fails, and the truncation stands for the pages that it has lost.
	require.NoError(t, errors.Join(log.unexpected.file.Truncate(syncedSize), log.unexpected.file.Close()))
	require.Error(t, log.Sync())
	for range 3 {
		require.NoError(t, errors.Join(log.Append(nil), log.unexpected.file.Close()))
		require.Error(t, log.Sync())
	}
	require.NoError(t, errors.Join(log.Append(expected[2:]), log.Close()))
	require.Equal(t, expected, loadRecords(t, directory))
}

func TestLoadSyncsLastSegmentOrRewritesIt(t *testing.T) {
	directory, expected := t.TempDir(), buildRecords(evidence.ClassTimely, 1, 3)
	appendRecords(t, directory, expected[:2])
	log := OpenStatements(directory)
	path := log.unexpected.buildPath(1)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	// A pipe returns the entries and a torn one once, and fails each sync.
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	_, err = writer.Write(append(data, data[:5]...))
	require.NoError(t, errors.Join(err, writer.Close(), os.Remove(path), os.Symlink(fmt.Sprintf("/proc/self/fd/%d", reader.Fd()), path)))
	require.NoError(t, log.Load(func(*evidence.Record) {}))
	require.NoError(t, errors.Join(log.Append(expected[2:]), log.Close(), reader.Close(), os.Remove(path)))
	require.Equal(t, expected, loadRecords(t, directory))
}
