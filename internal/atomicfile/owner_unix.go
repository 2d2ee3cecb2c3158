//go:build unix

package atomicfile

import (
	"io/fs"
	"syscall"
)

// GetOwner returns the owner of file.
func GetOwner(file fs.FileInfo) Owner {
	status := file.Sys().(*syscall.Stat_t)
	return Owner{status.Uid, status.Gid}
}
