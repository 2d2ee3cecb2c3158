package measure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

var testWindow = Window{Start: time.UnixMilli(1000), Period: 500 * time.Millisecond, SlotCount: 4}

// buildHistory returns batches from 1 on. Each pair is a certified time and the time it was held, in Unix milliseconds.
func buildHistory(member protocol.MemberID, observedUntilMillis int64, times ...[2]int64) History {
	history := History{Member: member, ObservedUntil: time.UnixMilli(observedUntilMillis)}
	for index, pair := range times {
		history.Deliveries = append(history.Deliveries, Delivery{
			Batch: uint64(index + 1), HeaderHash: protocol.Hash{byte(index + 1)}, ParentHash: protocol.Hash{byte(index)},
			CertifiedTime: time.UnixMilli(pair[0]), HeldAt: time.UnixMilli(pair[1]),
		})
	}
	return history
}

func TestSlotWithoutCertificateWaitsForNext(t *testing.T) {
	// The slot at 1500 has no batch, and member 1 gets the batch of the slot at 2000 only at that slot's end.
	histories := []History{
		buildHistory(0, 3500, [2]int64{501, 520}, [2]int64{1002, 1030}, [2]int64{2001, 2040}, [2]int64{2500, 2510}, [2]int64{3000, 3400}),
		buildHistory(1, 3500, [2]int64{501, 1010}, [2]int64{1002, 1020}, [2]int64{2001, 2500}, [2]int64{2500, 2560}),
	}
	require.NoError(t, CheckHistories(histories))
	// The waits are 30, 540, 40, 10 and 20, 1000, 500, 60.
	assert.Equal(t, Statistics{
		SlotCount: 4, BatchCount: 3, PairCount: 8, ServedPairCount: 5, ServedShare: 0.625,
		WaitP50Millis: 40, WaitP99Millis: 1000, WaitMaxMillis: 1000, WorstMember: 1, WorstMemberP99Millis: 1000,
		LongestGapMillis: 1480, TimeErrorP50Millis: 18, TimeErrorMaxMillis: 39,
	}, ComputeStatistics(testWindow, histories))
}

func TestSilentMemberWaitsUntilRecordingEnds(t *testing.T) {
	assert.Equal(t, Statistics{
		SlotCount: 4, PairCount: 4, UnansweredPairCount: 4,
		WaitP50Millis: 6000, WaitP99Millis: 7000, WaitMaxMillis: 7000, WorstMember: 7, WorstMemberP99Millis: 7000, LongestGapMillis: 2000,
	}, ComputeStatistics(testWindow, []History{buildHistory(7, 8000)}))
}

func TestDeadMemberCountsUntilItsDeath(t *testing.T) {
	actual := ComputeStatistics(testWindow, []History{buildHistory(0, 1600, [2]int64{1000, 1025})})
	assert.Equal(t, 1, actual.PairCount)
	assert.Equal(t, 1, actual.ServedPairCount)
	assert.Equal(t, 575.0, actual.LongestGapMillis)
}

func TestPercentileUsesNearestRank(t *testing.T) {
	var durations []time.Duration
	for value := 200; value > 0; value-- {
		durations = append(durations, time.Duration(value)*time.Millisecond)
	}
	assert.Equal(t, 100.0, ComputePercentileMillis(durations, 50))
	assert.Equal(t, 198.0, ComputePercentileMillis(durations, 99))
}

func TestWindowStartsOnSlotGrid(t *testing.T) {
	genesis := protocol.NewGenesis(100, protocol.GetDefaultParameters(), nil)
	assert.Equal(t, Window{Start: time.UnixMilli(1100), Period: 500 * time.Millisecond, SlotCount: 3},
		NewWindow(genesis, time.UnixMilli(600), 1001*time.Millisecond))
}

func TestCheckHistoriesFindsEachViolation(t *testing.T) {
	for expected, corruptDeliveries := range map[string]func(first, second []Delivery){
		"member=1 delivered batch=3, expected 2": func(_, second []Delivery) { second[1].Batch = 3 },
		"member=1 delivered batch=1, expected 2": func(_, second []Delivery) { second[1] = second[0] },
		"batch=2 has headerHash=":                func(_, second []Delivery) { second[1].HeaderHash[5] = 1 },
		"batch=2 has timeUnixMillis=1000":        func(first, _ []Delivery) { first[1].CertifiedTime = first[0].CertifiedTime },
		"batch=2 has parentHash=":                func(first, _ []Delivery) { first[1].ParentHash[5] = 1 },
	} {
		times := [][2]int64{{1000, 1010}, {1500, 1510}}
		histories := []History{buildHistory(0, 2000, times...), buildHistory(1, 2000, times...)}
		corruptDeliveries(histories[0].Deliveries, histories[1].Deliveries)
		err := CheckHistories(histories)
		assert.ErrorIs(t, err, ErrViolation)
		assert.ErrorContains(t, err, expected)
	}
}

func TestUsageCoversProcessesThatRanThroughout(t *testing.T) {
	start := usageSample{processes: map[int]processUsage{1: {time.Second, 10e6}, 2: {0, 20e6}, 3: {0, 90e6}}, loopbackBytes: 100}
	end := usageSample{processes: map[int]processUsage{1: {1020 * time.Millisecond, 12e6}, 2: {60 * time.Millisecond, 24e6}},
		loopbackBytes: 1100, ownCPU: 10 * time.Millisecond}
	assert.Equal(t, Usage{
		ProcessCount: 2, CPUMillisPerSlot: Spread{4, 6}, LoopbackBytesPerSlot: 100, RecorderCPUMillisPerSlot: 1,
		StartResidentMegabytes: Spread{15, 20}, MiddleResidentMegabytes: Spread{15, 20}, EndResidentMegabytes: Spread{18, 24},
	}, computeUsage(start, start, end, 10))
}
