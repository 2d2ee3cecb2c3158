package atomicfile

import (
	"fmt"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// fatMountTypes are those of the kernel's and of FUSE's drivers for FAT and exFAT.
var fatMountTypes = []string{"msdos", "vfat", "exfat", "fuse.exfat", "fuse.fusefat"}

// LacksModes reports whether the file at path is on FAT or exFAT, where the mount options fix its mode.
func LacksModes(path string) bool {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return false
	}
	device := fmt.Sprintf("%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev))
	mounts, _ := procfs.GetMounts() // Without them, the mode counts.
	return slices.ContainsFunc(mounts, func(mount *procfs.MountInfo) bool {
		return mount.MajorMinorVer == device && isModeFixed(mount.FSType, status.Mode)
	})
}

func isModeFixed(mountType string, mode uint32) bool {
	// FUSE hides the format of a block device. Its FAT drivers show every file as executable, which no file of this program is.
	return slices.Contains(fatMountTypes, mountType) || mountType == "fuseblk" && mode&unix.S_IXUSR != 0
}
