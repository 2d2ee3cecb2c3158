package atomicfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
)

func TestOnlyFATMountsLackModes(t *testing.T) {
	for mountType, expected := range map[string]bool{"vfat": true, "exfat": true, "fuseblk": true, "fuse.fusefat": true, "fuse": false, "fuse.sshfs": false, "ext4": false} {
		assert.Equal(t, expected, isModeFixed(mountType, 0o755), mountType)
	}
	assert.False(t, isModeFixed("fuseblk", 0o644))
	assert.False(t, LacksModes(t.TempDir()))
}

func TestMountIsSharedUnlessFUSEOrParentExcludesOthers(t *testing.T) {
	private := t.TempDir()
	assert.NoError(t, os.Chmod(private, 0o700))
	assert.True(t, isMountShared(&procfs.MountInfo{FSType: "vfat", MountPoint: "/mnt"}))
	assert.False(t, isMountShared(&procfs.MountInfo{FSType: "vfat", MountPoint: filepath.Join(private, "media", "drive")}))
	assert.False(t, isMountShared(&procfs.MountInfo{FSType: "fuseblk", MountPoint: "/mnt"}))
	assert.True(t, isMountShared(&procfs.MountInfo{FSType: "fuseblk", MountPoint: "/mnt", SuperOptions: map[string]string{"allow_other": ""}}))
	assert.False(t, IsOnPrivateDrive(private))
}
