//go:build !linux

package priority

// LowerProcess does nothing outside Linux.
func LowerProcess(Level) error { return nil }
