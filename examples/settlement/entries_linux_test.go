package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadEntriesInUnreadableDirectory(t *testing.T) {
	const nobodyUserID = 65534
	ledger, entriesPath := createLedger(t, "a\n")
	t.Chdir(ledger.directory)
	require.NoError(t, os.Chmod(entriesPath, 0o644))
	require.NoError(t, os.Chmod(ledger.directory, 0o311))
	defer func() { require.NoError(t, os.Chmod(ledger.directory, 0o700)) }()
	// The raw setfsuid(2) subjects only this thread of root to permissions. It does nothing for other users.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	previousUserID, _, _ := syscall.RawSyscall(syscall.SYS_SETFSUID, nobodyUserID, 0, 0)
	defer func() { _, _, _ = syscall.RawSyscall(syscall.SYS_SETFSUID, previousUserID, 0, 0) }()
	_, err := os.ReadDir(".")
	require.ErrorIs(t, err, fs.ErrPermission)

	entries, err := ledger.readEntries(filepath.Base(entriesPath))
	require.NoError(t, err)
	require.Equal(t, []entry{{1, "a"}}, entries)
}
