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
	isAbsent := func(err error) bool { return errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) }
	if isAbsent(err) {
		// A new file inherits the default ACL of its directory.
		if err := unix.Fremovexattr(int(file.Fd()), attributeName); !isAbsent(err) {
			return os.NewSyscallError("fremovexattr", err)
		}
		return nil
	} else if err != nil {
		return os.NewSyscallError("getxattr", err)
	}
	return os.NewSyscallError("fsetxattr", unix.Fsetxattr(int(file.Fd()), attributeName, value[:size], 0))
}
