package atomicfile

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireOnlyFile(t *testing.T, path, expected string, expectedMode fs.FileMode) {
	t.Helper()
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
	info, err := entries[0].Info()
	require.NoError(t, err)
	require.Equal(t, expectedMode, info.Mode())
}

func TestWriteFileReplacesAndCreateFileRefuses(t *testing.T) {
	path := filepath.Join(t.TempDir(), "parent", "child", "file")
	require.ErrorIs(t, WriteFile(path, nil, 0o600), fs.ErrNotExist)
	require.NoError(t, MakeDirectory(filepath.Dir(path), 0o700))

	require.NoError(t, CreateFile(path, []byte("first"), 0o600))
	require.ErrorIs(t, CreateFile(path, []byte("second"), 0o644), fs.ErrExist)
	requireOnlyFile(t, path, "first", 0o600)

	require.NoError(t, WriteFile(path, []byte("third"), 0o644))
	requireOnlyFile(t, path, "third", 0o600)
	require.Error(t, MakeDirectory(path, 0o700))
}

func TestWriteFileFollowsSymbolicLinks(t *testing.T) {
	directory := t.TempDir()
	link, target := filepath.Join(directory, "link"), filepath.Join(directory, "volume", "keys", "file")
	require.NoError(t, MakeDirectory(filepath.Dir(target), 0o700))
	require.NoError(t, os.Symlink("volume/keys", filepath.Join(directory, "mount")))
	require.NoError(t, os.Symlink("mount/../keys/file", link))
	for _, content := range []string{"created", "replaced"} {
		require.NoError(t, WriteFile(link, []byte(content), 0o600))
		requireOnlyFile(t, target, content, 0o600)
	}
	for name, target := range map[string]string{"loop": "loop", "indirect": "missing/../indirect"} {
		require.NoError(t, os.Symlink(target, filepath.Join(directory, name)))
		require.Error(t, WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
}

func TestWriteFileWritesToPipe(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	require.NoError(t, err)
	defer func() { _ = reader.Close() }()
	require.NoError(t, WriteFile(path, []byte("bundle"), 0o644))
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, "bundle", string(actual))
}

func TestWriteFileKeepsOwner(t *testing.T) {
	const serviceID = 65534
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, CreateFile(path, nil, 0o440))
	if err := os.Chown(path, serviceID, serviceID); err != nil {
		t.Skipf("changing an owner needs root: %v", err)
	}
	require.NoError(t, WriteFile(path, []byte("keys"), 0o600))
	requireOnlyFile(t, path, "keys", 0o440)
	var actual syscall.Stat_t
	require.NoError(t, syscall.Stat(path, &actual))
	require.Equal(t, [2]uint32{serviceID, serviceID}, [2]uint32{actual.Uid, actual.Gid})
}
