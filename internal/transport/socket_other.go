//go:build unix && !linux

package transport

// setPlatformOptions sets nothing outside Linux, so recovery from a partition follows the system's TCP timeouts.
func setPlatformOptions(int) error { return nil }

func readPlatformTCPState(int) tcpState { return tcpState{} }
