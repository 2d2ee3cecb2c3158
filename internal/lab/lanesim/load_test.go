package lanesim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

const (
	loadBatchMiB  = 4
	loadRoundTrip = 80 * time.Millisecond
	// maxIdleLatency is a period until the slot ends, two round trips until the cut, and the period from there to the seal's header.
	maxIdleLatency = 2*period + 2*loadRoundTrip
	// batchCapacity is what max_batch_mib allows, in bytes a second.
	batchCapacity = loadBatchMiB << 20 * int(time.Second/period)
)

// loadResult describes the 30 s after a warm-up.
type loadResult struct {
	// finalRates has the final bytes a second of each member with a client.
	finalRates []int
	totalRate  int
	maxLatency time.Duration
}

// runLoad lets the first members post offeredRates, in bytes a second.
func runLoad(t *testing.T, s scenario, offeredRates ...int) (result loadResult) {
	const duration = 30 * time.Second
	s.sealLag, s.batchMiB, s.roundTrip = 2, loadBatchMiB, loadRoundTrip
	w := newWorld(s)
	for index, rate := range offeredRates {
		w.addClient(protocol.MemberID(index), entry.MaxSize).postSteadily(rate)
	}
	w.runUntil(20*time.Second, nil)
	countsBefore := maps.Clone(w.finalCounts)
	w.latencies = nil
	w.runUntil(duration, nil)
	require.NoError(t, w.violation)
	for _, c := range w.clients {
		rate := (w.finalCounts[c.member] - countsBefore[c.member]) * c.entryWeight / int(duration.Seconds())
		result.finalRates, result.totalRate = append(result.finalRates, rate), result.totalRate+rate
	}
	result.maxLatency = slices.Max(w.latencies)
	t.Logf("offered=%v final=%v total=%d repaired_chunks=%d fetched_batches=%d",
		offeredRates, result.finalRates, result.totalRate, w.repairedCount, w.fetchCount)
	return result
}

func TestEntryWaitsForOneSlotEndOnly(t *testing.T) {
	result := runLoad(t, scenario{memberCount: 4}, batchCapacity/20, batchCapacity/100)
	require.Less(t, result.maxLatency, maxIdleLatency)
}

func TestOneFirmAloneUsesMostOfBatch(t *testing.T) {
	slowtest.SkipIfShort(t)
	require.Greater(t, runLoad(t, scenario{memberCount: 13}, 2*batchCapacity).totalRate, batchCapacity*9/10)
	require.Less(t, runLoad(t, scenario{memberCount: 13}, batchCapacity*8/10).maxLatency, maxIdleLatency)
}

func TestOverloadOfBatchesKeepsThroughputAndSmallFirms(t *testing.T) {
	slowtest.SkipIfShort(t)
	result := runLoad(t, scenario{memberCount: 7}, batchCapacity, batchCapacity/2, batchCapacity/2, batchCapacity/20)
	require.Greater(t, result.totalRate, batchCapacity*9/10)
	require.InEpsilon(t, batchCapacity/20, result.finalRates[3], 0.05)
	require.InEpsilon(t, result.finalRates[0], result.finalRates[1], 0.2)
}

func TestOverloadOfLinksKeepsThroughput(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, linkRate := range []int{batchCapacity / 4, batchCapacity / 8} {
		for _, factor := range []int{2, 8} {
			offeredRates := slices.Repeat([]int{factor * linkRate / 5}, 5)
			result := runLoad(t, scenario{memberCount: 13, downlinkBytesPerSecond: linkRate}, offeredRates...)
			require.Greater(t, result.totalRate, linkRate*9/10)
			require.Greater(t, slices.Min(result.finalRates), linkRate/10)
		}
	}
}

func TestLiarsLeaveHonestFirmsTheirShares(t *testing.T) {
	slowtest.SkipIfShort(t)
	const rate = batchCapacity / 14
	for seed := range uint64(3) {
		result := runLoad(t, scenario{seed: seed, memberCount: 13, liarCount: 4, lastLieBatch: 1000}, slices.Repeat([]int{rate}, 9)...)
		require.Greater(t, slices.Min(result.finalRates), rate*9/10)
	}
}

// A slot costs each of the 25 gateways about 100 frames, so their processors are saturated from 5 ms a frame on.
func TestOverloadOfProcessorsCostsLatencyOnly(t *testing.T) {
	slowtest.SkipIfShort(t)
	const memberCount, entriesPerSecond, entryWeight = 25, 10, 300
	maxLatencies := map[time.Duration]time.Duration{time.Millisecond: 2 * time.Second, 7 * time.Millisecond: 10 * time.Second}
	for frameTime, maxLatency := range maxLatencies {
		w := newWorld(scenario{memberCount: memberCount, sealLag: 3, batchMiB: 20, roundTrip: 265 * time.Millisecond, frameTime: frameTime})
		for member := range protocol.MemberID(memberCount) {
			w.addClient(member, entryWeight).postSteadily(entriesPerSecond * entryWeight)
		}
		w.runUntil(30*time.Second, nil)
		w.latencies = nil
		w.runUntil(60*time.Second, nil)
		require.NoError(t, w.violation)
		require.Greater(t, len(w.latencies), 60*memberCount*entriesPerSecond*9/10, "frameTime=%s", frameTime)
		require.Less(t, slices.Max(w.latencies), maxLatency, "frameTime=%s", frameTime)
	}
}

func TestLargeLanesNearLimitOfProcessorsKeepTheirRate(t *testing.T) {
	slowtest.SkipIfShort(t)
	const memberCount, processorRate = 13, 10_000_000
	const rate = processorRate * 8 / 10 / memberCount
	s := scenario{memberCount: memberCount, frameTime: 100 * time.Microsecond, bytesPerFrameTime: processorRate / 10_000}
	require.Greater(t, runLoad(t, s, slices.Repeat([]int{rate}, memberCount)...).totalRate, memberCount*rate*9/10)
	// The processors just carry batchCapacity, so that bounds a higher load.
	require.Greater(t, runLoad(t, s, slices.Repeat([]int{4 * rate}, memberCount)...).totalRate, batchCapacity*9/10)
}
