//go:build !linux

package hosttuning

// ResetTimerSlack does nothing outside Linux.
func ResetTimerSlack() {}
