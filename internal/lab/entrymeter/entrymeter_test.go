package entrymeter_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/entrymeter"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

const second = history.Duration(time.Second)

var recordDay = history.EntryLoad{
	EntriesPerSecond: 25000, BusiestShare: 0.27,
	Phases: []history.EntryPhase{{From: 60 * second, To: 120 * second, Factor: 2}, {From: 140 * second, To: 141 * second}},
	Bursts: &history.EntryBursts{Interval: 15 * second, Duration: 2 * second, BusiestShare: 0.45},
}

func TestSchedulesHaveTheRatesAndSharesOfTheLoad(t *testing.T) {
	schedules := entrymeter.BuildSchedules(&recordDay, 300, 180*time.Second)
	for _, test := range []struct {
		startSeconds                int
		expectedRate, expectedShare float64
	}{{1, 25000, 0.27}, {13, 25000 * 0.73 / 0.55, 0.45}, {61, 50000, 0.27}, {74, 50000 * 0.73 / 0.55, 0.45}, {140, 0, 0}, {180, 0, 0}} {
		countEntries := func(schedule *entrymeter.Schedule) int {
			start := time.Duration(test.startSeconds) * time.Second
			return schedule.CountDueEntries(start+time.Second) - schedule.CountDueEntries(start)
		}
		total := 0
		for _, schedule := range schedules {
			total += countEntries(schedule)
		}
		require.InDelta(t, test.expectedRate, total, 30, test.startSeconds)
		require.InDelta(t, test.expectedShare*test.expectedRate, countEntries(schedules[0]), 2, test.startSeconds)
	}
}

func TestDueOffsetsInvertTheCounts(t *testing.T) {
	schedules := entrymeter.BuildSchedules(&recordDay, 300, 180*time.Second)
	for _, schedule := range []*entrymeter.Schedule{schedules[0], schedules[7], schedules[299]} {
		for number := 0; number < schedule.CountEntries(); number += 1 + number/1000 {
			offset := schedule.GetDueOffset(number)
			require.Equal(t, number, schedule.CountDueEntries(offset-time.Microsecond))
			require.Equal(t, number+1, schedule.CountDueEntries(offset+time.Microsecond))
		}
	}
}

func TestOneSenderCanHaveTheWholeLoad(t *testing.T) {
	schedules := entrymeter.BuildSchedules(&history.EntryLoad{EntriesPerSecond: 1000, BusiestShare: 1}, 4, time.Second)
	require.Equal(t, []int{1000, 0}, []int{schedules[0].CountEntries(), schedules[1].CountEntries()})
}

func getInstant(offset time.Duration) history.Instant { return history.Instant(1e15).Add(offset) }

// buildFirms returns firms that post each second's entries at its end. Firm i shows them (i+1) * 100 ms later, and has its answer then.
func buildFirms(firmCount int, rate float64, duration time.Duration) (firms []entrymeter.Firm) {
	for index, schedule := range entrymeter.BuildSchedules(&history.EntryLoad{EntriesPerSecond: rate}, firmCount, duration) {
		firm := entrymeter.Firm{Member: protocol.MemberID(index), Schedule: schedule}
		for end := time.Second; end <= duration; end += time.Second {
			first, count := schedule.CountDueEntries(end-time.Second), schedule.CountDueEntries(end)
			shownAt := getInstant(end + time.Duration(index+1)*100*time.Millisecond)
			batch := &history.EntryBatch{Batch: uint64(end / time.Second), CertifiedTime: getInstant(end)}
			batch.Own = []history.EntryRange{{First: first, Count: count - first}}
			firm.Records = append(firm.Records, history.Record{At: getInstant(end), Entries: &history.Entries{PostedCount: count}},
				history.Record{At: shownAt, Entries: &history.Entries{Streamed: batch}},
				history.Record{At: shownAt, Entries: &history.Entries{AcknowledgedCount: count}})
		}
		firms = append(firms, firm)
	}
	return firms
}

func computeFigures(firms []entrymeter.Firm) *entrymeter.Figures {
	observation := entrymeter.Period{Start: getInstant(0), End: getInstant(20 * time.Second)}
	return entrymeter.NewMeter(observation, firms).ComputeFigures(0, 10*time.Second)
}

// requireMillis allows for the rounding of a [entrymeter.Latency].
func requireMillis(t *testing.T, expected, actual float64) {
	t.Helper()
	require.GreaterOrEqual(t, actual, expected-2)
	require.LessOrEqual(t, actual, expected*33/32+10)
}

func TestLatencyRunsFromDueInstantToLastStream(t *testing.T) {
	figures := computeFigures(buildFirms(10, 10000, 10*time.Second))
	require.InDelta(t, 100000, figures.EntryCount, 10)
	require.Zero(t, figures.NotFinalCount)
	requireMillis(t, 1500, figures.P50Millis)
	requireMillis(t, 1990, figures.P99Millis)
	requireMillis(t, 1000, figures.DrainMillis)
	require.InDelta(t, 8000, figures.DeliveredRate, 10)
	require.Equal(t, []entrymeter.LastReader{{Member: 9, BatchCount: 9}}, figures.LastReaders)
	for index, expected := range []float64{500, 500, 600, 1000, 1400, 1500} {
		requireMillis(t, expected, figures.Steps[index].P50Millis)
	}
	require.Len(t, figures.Windows, 2)
	require.InDelta(t, 6000, figures.Windows[0].DeliveredRate, 10)
	require.InDelta(t, 10000, figures.Windows[1].DeliveredRate, 10)
}

func TestRefusedEntriesAreLate(t *testing.T) {
	firms := buildFirms(10, 10000, 10*time.Second)
	for _, record := range firms[3].Records[15:] {
		if batch := record.Entries.Streamed; batch != nil {
			batch.Own = nil
		}
	}
	figures := computeFigures(firms)
	require.InDelta(t, firms[3].Schedule.CountEntries()/2, figures.NotFinalCount, 1)
	require.Equal(t, protocol.MemberID(3), figures.WorstFirm)
	requireMillis(t, 14900, figures.WorstFirmP99Millis)
	require.Greater(t, figures.P99Millis, 10000.0)
}

func TestAbsentFirmCountsOnlyUntilItsFault(t *testing.T) {
	firms := buildFirms(10, 10000, 10*time.Second)
	firms[3].Records = firms[3].Records[:15]
	require.InDelta(t, 50000, computeFigures(firms).NotFinalCount, 10)

	firms[3].Exclusions = []entrymeter.Period{{Start: getInstant(9 * time.Second), End: getInstant(time.Hour)}}
	figures := computeFigures(firms)
	require.Zero(t, figures.NotFinalCount)
	require.InDelta(t, firms[3].Schedule.CountEntries()/2, figures.LeftOutCount, 1)
	requireMillis(t, 4000, figures.MaxMillis)
}

func BenchmarkCeilingOfOneMinute(b *testing.B) {
	firms := buildFirms(300, 100000, time.Minute)
	for b.Loop() {
		entrymeter.NewMeter(entrymeter.Period{Start: getInstant(0), End: getInstant(time.Hour)}, firms).ComputeFigures(0, time.Minute)
	}
}
