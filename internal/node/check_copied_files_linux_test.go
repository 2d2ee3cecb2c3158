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
)

func TestCheckRefusesCopiedFileThatNodeCannotWrite(t *testing.T) {
	const nobodyUserID, unchangedID = 65534, ^uintptr(0)
	t.Chdir(t.TempDir())
	require.NoError(t, os.Chmod(".", 0o777))
	// access(2) uses the real user id, which the raw setresuid(2) changes only for this thread of root. It does nothing for other users.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	previousUserID := uintptr(os.Getuid())
	_, _, _ = syscall.RawSyscall(syscall.SYS_SETRESUID, nobodyUserID, unchangedID, unchangedID)
	defer func() { _, _, _ = syscall.RawSyscall(syscall.SYS_SETRESUID, previousUserID, unchangedID, unchangedID) }()
	getResult := func() CheckResult {
		results := checkMemberFiles(&config.Config{DataDirectory: "."}).results
		return results[slices.IndexFunc(results, func(result CheckResult) bool { return result.Subject == "data_dir" })]
	}

	require.NoError(t, os.WriteFile("notes.txt", nil, 0o444))
	require.NotEqual(t, VerdictFailed, getResult().Verdict)
	for _, name := range []string{"handovers.log", "approved-changes", "observations", "archive", "evidence"} {
		if filepath.Ext(name) == "" {
			require.NoError(t, os.Mkdir(name, 0o555))
		} else {
			require.NoError(t, os.WriteFile(name, nil, 0o444))
		}
		result := getResult()
		require.Equal(t, VerdictFailed, result.Verdict, name)
		require.Contains(t, result.Detail, name+" is not writable")
		require.NoError(t, os.Chmod(name, 0o777))
		require.NotEqual(t, VerdictFailed, getResult().Verdict, name)
	}
	require.NoError(t, os.WriteFile("approved-changes/0-a.json", nil, 0))
	require.Contains(t, getResult().Detail, "0-a.json in approved-changes is not readable")
	// ELOOP stands for the errors other than EACCES, such as EROFS.
	require.NoError(t, os.Remove("archive"))
	require.NoError(t, os.Symlink("archive", "archive"))
	require.Equal(t, VerdictFailed, getResult().Verdict)
}
