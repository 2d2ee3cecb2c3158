package fairshare

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseCaller(t *testing.T) {
	groups := [][]string{
		{"192.0.2.1:1", "192.0.2.1:2", "[::ffff:192.0.2.1]:3"}, {"192.0.2.2:1"},
		{"[2001:db8::1]:1", "[2001:db8::2:3:4:5]:2"}, {"[2001:db8:0:1::1]:1"}, {"", "@", "pipe"},
	}
	callers := make(map[Caller]bool)
	for _, group := range groups {
		for _, address := range group {
			require.Equal(t, ParseCaller(group[0]), ParseCaller(address), address)
		}
		callers[ParseCaller(group[0])] = true
	}
	require.Len(t, callers, len(groups))
}

func TestRatesAreMaxMinFair(t *testing.T) {
	const warmUpSeconds, measuredSeconds, ticksPerSecond = 10, 20, 1000
	for name, test := range map[string]struct {
		perSecond, burst  int64
		offered, expected []float64
	}{
		"lone caller":              {5000, 2500, []float64{20000}, []float64{5000}},
		"lone caller at the limit": {5000, 2500, []float64{5000}, []float64{5000}},
		"smallest bucket":          {1, 1, []float64{100}, []float64{1}},
		"uneven":                   {5000, 2500, []float64{30000, 8000, 1000, 1}, []float64{2000, 2000, 1000, 1}},
		"low rate":                 {8, 8, []float64{1000, 1000, 1}, []float64{3.5, 3.5, 1}},
	} {
		synctest.Test(t, func(t *testing.T) {
			limiter := NewRateLimiter(test.perSecond, test.burst)
			due, actual := make([]float64, len(test.offered)), make([]float64, len(test.offered))
			for tick := range (warmUpSeconds + measuredSeconds) * ticksPerSecond {
				time.Sleep(time.Second / ticksPerSecond)
				for index := range due {
					for due[index] += test.offered[index]; due[index] >= ticksPerSecond; due[index] -= ticksPerSecond {
						if limiter.AdmitRequest(Caller{byte(index)}) && tick >= warmUpSeconds*ticksPerSecond {
							actual[index] += 1.0 / measuredSeconds
						}
					}
				}
			}
			require.InEpsilonSlice(t, test.expected, actual, 0.03, "%s: %v", name, actual)
		})
	}
}

func TestBurstLeavesTokensForOtherCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewRateLimiter(8, 8)
		var actual []int
		for index := range byte(4) {
			count := 0
			for limiter.AdmitRequest(Caller{index}) {
				count++
			}
			actual = append(actual, count)
		}
		require.Equal(t, []int{8, 3, 1, 0}, actual)
	})
}

func TestRevokeNewestLeasesOfLargestHolder(t *testing.T) {
	semaphore := NewSemaphore(12)
	acquireAll := func(caller Caller) (leases []*Lease) {
		for lease := semaphore.TryAcquire(t.Context(), caller, 1); lease != nil; lease = semaphore.TryAcquire(t.Context(), caller, 1) {
			leases = append(leases, lease)
		}
		return leases
	}
	first := acquireAll(Caller{1})
	require.Len(t, first, 12)
	require.Len(t, acquireAll(Caller{2}), 6)
	require.Len(t, acquireAll(Caller{3}), 4)
	for index, lease := range first {
		require.Equal(t, index >= 4, IsRevoked(lease.Context), index)
	}
	require.Empty(t, acquireAll(Caller{1}))
	require.Nil(t, NewSemaphore(12).TryAcquire(t.Context(), Caller{1}, 13))
}

func TestSemaphoreKeepsLimitAndForgetsCallers(t *testing.T) {
	const limit = 100
	random, semaphore := rand.New(rand.NewPCG(1, 2)), NewSemaphore(limit)
	var leases []*Lease
	for range 3000 {
		caller, unitCount := Caller{byte(random.IntN(1 + random.IntN(12)))}, 1+random.Int64N(1+random.Int64N(20))
		expected := semaphore.CanAcquire(caller, unitCount)
		lease := semaphore.TryAcquire(t.Context(), caller, unitCount)
		require.Equal(t, expected, lease != nil)
		if lease != nil {
			leases = append(leases, lease)
		}
		if random.IntN(3) == 0 {
			leases[max(0, len(leases)-1-random.IntN(30))].Release()
		}
		var heldCount int64
		for _, lease := range leases {
			if lease.Context.Err() == nil {
				heldCount += lease.unitCount
			}
		}
		require.LessOrEqual(t, heldCount, int64(limit))
		require.Equal(t, limit-heldCount, semaphore.freeCount)
	}
	for _, lease := range leases {
		lease.Release()
	}
	require.Empty(t, semaphore.holders)
	require.Empty(t, semaphore.byCount)
}

func BenchmarkRefusal(b *testing.B) {
	const address = "192.0.2.1:40000"
	limiter, semaphore := NewRateLimiter(1, 1), NewSemaphore(1)
	b.Run("rate", func(b *testing.B) {
		for b.Loop() {
			limiter.AdmitRequest(ParseCaller(address))
		}
	})
	b.Run("semaphore", func(b *testing.B) {
		for b.Loop() {
			semaphore.TryAcquire(b.Context(), ParseCaller(address), 1)
		}
	})
}

func TestLeaseGrowsOnlyAtTheExpenseOfLargerHolder(t *testing.T) {
	semaphore, large, small := NewSemaphore(100), Caller{1}, Caller{2}
	largeLease, smallLease := semaphore.TryAcquire(t.Context(), large, 1), semaphore.TryAcquire(t.Context(), small, 10)
	require.True(t, semaphore.HasHeadroom(large, 79, 10))
	require.False(t, semaphore.HasHeadroom(large, 80, 10))
	require.False(t, largeLease.TryResize(91))
	require.True(t, largeLease.TryResize(90))
	require.True(t, semaphore.HasHeadroom(small, 35, 10))
	require.False(t, semaphore.HasHeadroom(small, 36, 10))

	require.True(t, smallLease.TryResize(20))
	require.True(t, IsRevoked(largeLease.Context))
	require.False(t, largeLease.TryResize(1))
	require.True(t, smallLease.TryResize(5))
	require.True(t, semaphore.CanAcquire(large, 95))
	require.False(t, semaphore.CanAcquire(large, 96))
}
