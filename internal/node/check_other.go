//go:build !linux

package node

func checkClockSynchronization() (string, error) {
	return "", newWarning("the clock's synchronization is checked only on Linux")
}
