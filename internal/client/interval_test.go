package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// newOfflineClient returns a client that sends no request. Its answers expire after 22.4 periods.
func newOfflineClient(t *testing.T, periodMillis uint32) *Client {
	t.Helper()
	parameters := protocol.GetDefaultParameters()
	parameters.PeriodMillis = periodMillis
	client, err := New(testnet.New(4, 1, parameters).Trust, "http://127.0.0.1:1")
	require.NoError(t, err)
	return client
}

func buildTimeAnswer(batch uint64, timeUnixMillis int64, age time.Duration) *TimeAnswer {
	receivedAt := time.Now().Add(-age)
	return &TimeAnswer{Receipt: &document.Receipt{Batch: batch, TimeUnixMillis: timeUnixMillis}, RequestedAt: receivedAt, ReceivedAt: receivedAt}
}

func TestEarliestNeverDecreases(t *testing.T) {
	client := newOfflineClient(t, 3_600_000)
	client.recordTime(buildTimeAnswer(1, 1_000_000, time.Hour))
	first, err := client.GetInterval()
	require.NoError(t, err)

	// By itself, this answer gives an interval that is an hour before the first.
	client.recordTime(buildTimeAnswer(2, 1_000_500, 0))
	second, err := client.GetInterval()
	require.NoError(t, err)
	require.False(t, second.Earliest.Before(first.Earliest), "first=%v second=%v", first, second)
	require.False(t, second.Latest.Before(second.Earliest), "second=%v", second)
}

func TestIntervalExpiresWithoutRecentAnswer(t *testing.T) {
	client := newOfflineClient(t, 500)
	client.recordTime(buildTimeAnswer(1, 1_000_000, 11_201*time.Millisecond))
	_, err := client.GetInterval()
	require.ErrorIs(t, err, ErrNoRecentTime)
}
