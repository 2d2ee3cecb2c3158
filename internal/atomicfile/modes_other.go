//go:build !linux && !darwin

package atomicfile

// LacksModes reports whether the file at path is on FAT or exFAT, which this platform does not detect.
func LacksModes(string) bool { return false }
