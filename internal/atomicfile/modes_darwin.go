package atomicfile

import (
	"slices"

	"golang.org/x/sys/unix"
)

// LacksModes reports whether the file at path is on FAT or exFAT, where the mount options fix its mode.
func LacksModes(path string) bool {
	var fileSystem unix.Statfs_t
	return unix.Statfs(path, &fileSystem) == nil && slices.Contains([]string{"msdos", "exfat"}, unix.ByteSliceToString(fileSystem.Fstypename[:]))
}

// IsOnPrivateDrive takes every drive without modes for private, because this platform mounts them without owners.
func IsOnPrivateDrive(path string) bool { return LacksModes(path) }
