package atomicfile

import (
	"encoding/binary"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// setAccessList lets one more user read, in the format of linux/posix_acl_xattr.h.
func setAccessList(t *testing.T, path, attributeName string) []byte {
	const version, undefinedID = 2, 1<<32 - 1
	const tagOwner, tagUser, tagGroup, tagMask, tagOther = 1, 2, 4, 16, 32
	encoded, err := binary.Append([]byte{version, 0, 0, 0}, binary.LittleEndian, []struct {
		Tag, Permissions uint16
		ID               uint32
	}{{tagOwner, 6, undefinedID}, {tagUser, 4, 65534}, {tagGroup, 0, undefinedID}, {tagMask, 4, undefinedID}, {tagOther, 0, undefinedID}})
	require.NoError(t, err)
	if err := unix.Setxattr(path, attributeName, encoded, 0); err != nil {
		t.Skipf("the file system has no POSIX ACLs: %v", err)
	}
	return encoded
}

func TestWriteFileKeepsAccessListOrItsAbsence(t *testing.T) {
	path, actual := filepath.Join(t.TempDir(), "file"), make([]byte, 1024)
	require.NoError(t, CreateFile(path, nil, 0o640))
	setAccessList(t, filepath.Dir(path), "system.posix_acl_default")
	require.NoError(t, WriteFile(path, []byte("keys"), 0o600))
	_, err := unix.Getxattr(path, "system.posix_acl_access", actual)
	require.ErrorIs(t, err, unix.ENODATA, "the file has inherited the default ACL of its directory")

	path = filepath.Join(t.TempDir(), "file")
	require.NoError(t, CreateFile(path, nil, 0o600))
	expected := setAccessList(t, path, "system.posix_acl_access")
	require.NoError(t, WriteFile(path, []byte("keys"), 0o600))
	size, err := unix.Getxattr(path, "system.posix_acl_access", actual)
	require.NoError(t, err)
	require.Equal(t, expected, actual[:size])
}
