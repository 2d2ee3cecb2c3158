package atomicfile

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyFATMountsLackModes(t *testing.T) {
	for mountType, expected := range map[string]bool{"vfat": true, "exfat": true, "fuseblk": true, "fuse.fusefat": true, "fuse": false, "fuse.sshfs": false, "ext4": false} {
		assert.Equal(t, expected, isModeFixed(mountType, 0o755), mountType)
	}
	assert.False(t, isModeFixed("fuseblk", 0o644))
	assert.False(t, LacksModes(t.TempDir()))
}
