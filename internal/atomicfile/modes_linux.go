package atomicfile

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// fatMountTypes are those of the kernel's and of FUSE's drivers for FAT and exFAT.
var fatMountTypes = []string{"msdos", "vfat", "exfat", "fuse.exfat", "fuse.fusefat"}

// LacksModes reports whether the file at path is on FAT or exFAT, where the mount options fix its mode.
func LacksModes(path string) bool { return len(listModelessMounts(path)) > 0 }

// IsOnPrivateDrive reports whether the file at path lacks modes, and other users can reach it through none of its mounts.
func IsOnPrivateDrive(path string) bool {
	mounts := listModelessMounts(path)
	return len(mounts) > 0 && !slices.ContainsFunc(mounts, isMountShared)
}

func listModelessMounts(path string) []*procfs.MountInfo {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return nil
	}
	device := fmt.Sprintf("%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev))
	mounts, _ := procfs.GetMounts() // Without them, the mode counts.
	return slices.DeleteFunc(mounts, func(mount *procfs.MountInfo) bool {
		return mount.MajorMinorVer != device || !isModeFixed(mount.FSType, status.Mode)
	})
}

// isMountShared is false if FUSE admits only the mounting user, or a directory above the mount excludes the others.
// A desktop's /media/USER belongs to the group root, and admits its user by an access control list.
func isMountShared(mount *procfs.MountInfo) bool {
	if _, allowsOthers := mount.SuperOptions["allow_other"]; strings.HasPrefix(mount.FSType, "fuse") && !allowsOthers {
		return false
	}
	for directory := mount.MountPoint; directory != filepath.Dir(directory); {
		directory = filepath.Dir(directory)
		var status unix.Stat_t
		if unix.Stat(directory, &status) == nil && status.Mode&unix.S_IXOTH == 0 && (status.Mode&unix.S_IXGRP == 0 || status.Gid == 0) {
			return false
		}
	}
	return true
}

func isModeFixed(mountType string, mode uint32) bool {
	// FUSE hides the format of a block device. Its FAT drivers show every file as executable, which no file of this program is.
	return slices.Contains(fatMountTypes, mountType) || mountType == "fuseblk" && mode&unix.S_IXUSR != 0
}
