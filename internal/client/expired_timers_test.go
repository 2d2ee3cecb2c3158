package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

// requireUnexpiredTimer runs createTimer in a synctest bubble, where only an expired timer fires before the clock advances. See minTimerDelay.
func requireUnexpiredTimer(t *testing.T, createTimer func(ctx context.Context, client *Client, hasFired *atomic.Bool)) {
	client, err := New(testnet.New(4, 1, protocol.GetDefaultParameters()).Trust, "https://first.invalid", "https://second.invalid")
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		var hasFired atomic.Bool
		go createTimer(t.Context(), client, &hasFired)
		synctest.Wait()
		require.False(t, hasFired.Load(), "the timer was created expired")
		time.Sleep(time.Nanosecond)
		synctest.Wait()
		require.True(t, hasFired.Load(), "the timer has not fired after 1 ns")
	})
}

func TestElapsedTimeoutCreatesNoExpiredTimer(t *testing.T) {
	requireUnexpiredTimer(t, func(ctx context.Context, client *Client, hasFired *atomic.Bool) {
		client.startTimer(ctx, client.nodeURLs[0], timeoutRule{time.Second, computeRequestTimeout}, time.Now().Add(-time.Minute), func(time.Duration) { hasFired.Store(true) })
	})
}

func TestZeroHedgeDelayCreatesNoExpiredTimer(t *testing.T) {
	requireUnexpiredTimer(t, func(ctx context.Context, client *Client, hasFired *atomic.Bool) {
		_, _ = askNodesFrom(ctx, client, []int{0, 1}, func(int) time.Duration { return 0 }, func(ctx context.Context, nodeURL string) (*struct{}, error) {
			if nodeURL == client.nodeURLs[1] {
				hasFired.Store(true)
			}
			<-ctx.Done()
			return nil, ctx.Err()
		})
	})
}
