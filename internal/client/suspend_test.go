package client

import (
	"context"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// readClockBeforeSuspend returns a reading that is older by duration on the wall clock only. Package time has no function for that.
func readClockBeforeSuspend(t *testing.T, duration time.Duration) time.Time {
	now := time.Now()
	reading := now.Add(-duration)
	(*struct{ wall, monotonic int64 })(unsafe.Pointer(&reading)).monotonic += int64(duration)
	require.Equal(t, []time.Duration{0, duration}, []time.Duration{now.Sub(reading), now.Round(0).Sub(reading.Round(0))})
	return reading
}

func TestTimeAnswerFromBeforeSuspendConfirmsNoExpiredWin(t *testing.T) {
	// The seal's deadline is 2 minutes after the win, and an answer expires after 20.
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 60_000, MaxTimeErrorMillis: 250, EpochLength: 8, SealLag: 2})
	win, err := document.NewCertificate(network.Trust, network.BuildChain(1, nil)[0])
	require.NoError(t, err)
	node := apitest.StartNode(t, network, api.Limits{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // No further time answer arrives.
	for duration, expectedErr := range map[time.Duration]error{0: nil, 3 * time.Minute: context.Canceled} {
		client, err := New(network.Trust, node.URL)
		require.NoError(t, err)
		reading := readClockBeforeSuspend(t, duration)
		client.recordTime(&TimeAnswer{Receipt: &document.Receipt{Batch: 1, TimeUnixMillis: win.TimeUnixMillis}, RequestedAt: reading, ReceivedAt: reading})
		_, err = client.GetInterval()
		require.NoError(t, err)
		actual, err := client.ConfirmCurrent(ctx, win)
		require.ErrorIs(t, err, expectedErr, "duration=%s", duration)
		require.Equal(t, duration == 0, actual)
	}
}
