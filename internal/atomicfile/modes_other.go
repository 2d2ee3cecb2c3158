//go:build !linux && !darwin

package atomicfile

// LacksModes reports whether the file at path is on FAT or exFAT, which this platform does not detect.
func LacksModes(string) bool { return false }

// IsOnPrivateDrive reports whether other users cannot reach a file that lacks modes, which this platform does not detect.
func IsOnPrivateDrive(string) bool { return false }
