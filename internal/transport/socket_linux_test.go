package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Without TCP timestamps, a connection whose segments were all retransmitted has no sample either.
func TestRoundTripWithoutSampleIsUnknown(t *testing.T) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer func() { _ = unix.Close(descriptor) }()
	require.Zero(t, readPlatformTCPState(descriptor).minRoundTrip)
}
