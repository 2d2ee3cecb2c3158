package atomicfile

import "golang.org/x/sys/unix"

// LacksModes reports whether the file at path is on FAT or exFAT, where the mount options fix its mode.
func LacksModes(path string) bool {
	var fileSystem unix.Statfs_t
	var status unix.Stat_t
	if unix.Statfs(path, &fileSystem) != nil || unix.Stat(path, &status) != nil {
		return false
	}
	// FUSE hides the format. Its FAT drivers show every file as executable, which no file of this program is.
	return fileSystem.Type == unix.MSDOS_SUPER_MAGIC || fileSystem.Type == unix.EXFAT_SUPER_MAGIC || fileSystem.Type == unix.FUSE_SUPER_MAGIC && status.Mode&unix.S_IXUSR != 0
}
