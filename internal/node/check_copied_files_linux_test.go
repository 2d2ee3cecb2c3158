package node

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/knownissue"
)

// enterUnprivilegedDirectory changes to an empty directory, and makes access(2) apply file modes until the test ends.
func enterUnprivilegedDirectory(t *testing.T) {
	const nobodyUserID, unchangedID = 65534, ^uintptr(0)
	t.Chdir(t.TempDir())
	require.NoError(t, os.Chmod(".", 0o777))
	// access(2) uses the real user id, which the raw setresuid(2) changes only for this thread of root. It does nothing for other users.
	runtime.LockOSThread()
	previousUserID := uintptr(os.Getuid())
	_, _, _ = syscall.RawSyscall(syscall.SYS_SETRESUID, nobodyUserID, unchangedID, unchangedID)
	t.Cleanup(func() {
		_, _, _ = syscall.RawSyscall(syscall.SYS_SETRESUID, previousUserID, unchangedID, unchangedID)
		runtime.UnlockOSThread()
	})
}

func getDataDirectoryResult() CheckResult {
	results := checkMemberFiles(&config.Config{DataDirectory: "."}).results
	return results[slices.IndexFunc(results, func(result CheckResult) bool { return result.Subject == "data_dir" })]
}

func TestCheckRefusesCopiedFileThatNodeCannotWrite(t *testing.T) {
	enterUnprivilegedDirectory(t)
	require.NoError(t, os.WriteFile("notes.txt", nil, 0o444))
	require.NotEqual(t, VerdictFailed, getDataDirectoryResult().Verdict)
	for _, name := range []string{"handovers.log", "approved-changes", "observations", "archive", "evidence"} {
		if filepath.Ext(name) == "" {
			require.NoError(t, os.Mkdir(name, 0o555))
		} else {
			require.NoError(t, os.WriteFile(name, nil, 0o444))
		}
		result := getDataDirectoryResult()
		require.Equal(t, VerdictFailed, result.Verdict, name)
		require.Contains(t, result.Detail, name+" is not writable")
		require.NoError(t, os.Chmod(name, 0o777))
		require.NotEqual(t, VerdictFailed, getDataDirectoryResult().Verdict, name)
	}
	require.NoError(t, os.WriteFile("approved-changes/0-a.json", nil, 0))
	require.Contains(t, getDataDirectoryResult().Detail, "0-a.json in approved-changes is not readable")
	// ELOOP stands for the errors other than EACCES, such as EROFS.
	require.NoError(t, os.Remove("archive"))
	require.NoError(t, os.Symlink("archive", "archive"))
	require.Equal(t, VerdictFailed, getDataDirectoryResult().Verdict)
}

func TestUnreadableApprovalHidesNoFailureOfCheck(t *testing.T) {
	enterUnprivilegedDirectory(t)
	require.NoError(t, os.Mkdir("approved-changes", 0o777))
	require.NoError(t, os.Chmod("approved-changes", 0o777))
	require.NoError(t, os.WriteFile("approved-changes/0-a.json", nil, 0))
	require.Equal(t, VerdictWarning, getDataDirectoryResult().Verdict)
	require.NoError(t, os.Chmod(".", 0o555))
	defer func() { require.NoError(t, os.Chmod(".", 0o777)) }()
	require.Equal(t, VerdictFailed, getDataDirectoryResult().Verdict)
}

func TestCheckReportsNoForkForUnreadableEvidence(t *testing.T) {
	enterUnprivilegedDirectory(t)
	require.NoError(t, os.Mkdir("evidence", 0))
	_, err := (&setupChecker{node: &node{config: &config.Config{DataDirectory: "."}}}).checkHistory()
	require.EqualError(t, err, "evidence is not readable: permission denied")
}

func TestKnownIssueCheckPassesUnwritableNestedFiles(t *testing.T) {
	enterUnprivilegedDirectory(t)
	for _, directory := range []string{"archive", "archive/batches", "evidence"} {
		require.NoError(t, os.Mkdir(directory, 0o777))
		require.NoError(t, os.Chmod(directory, 0o777))
	}
	for _, path := range []string{"archive/batches/segment", "evidence/table"} {
		require.NoError(t, os.WriteFile(path, nil, 0o444))
		require.Error(t, checkWritable(path))
		knownissue.RequireReproduced(t, getDataDirectoryResult().Verdict != VerdictFailed)
	}
}
