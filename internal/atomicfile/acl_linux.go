package atomicfile

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// copyAccessList copies the POSIX ACL, if any. The group bits of such a file's mode are the ACL's
// mask, so the mode alone would lock the listed users out and admit the whole group.
func copyAccessList(file *os.File, previousPath string) error {
	const attributeName, maxAttributeSize = "system.posix_acl_access", 64 << 10
	value := make([]byte, maxAttributeSize)
	size, err := unix.Getxattr(previousPath, attributeName, value)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) {
		return nil
	} else if err != nil {
		return os.NewSyscallError("getxattr", err)
	}
	return os.NewSyscallError("fsetxattr", unix.Fsetxattr(int(file.Fd()), attributeName, value[:size], 0))
}
