package check_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

// addProbes gives each member a probe whose datagrams take 2 ms times the member's id plus one, and whose work takes 10 ms.
// All five honest members are needed for a quorum, so the floor is 20 ms, and half of the fixture's wait.
func (f *fixture) addProbes(edit func(*history.Probe)) {
	f.run.Probes = []int{0, 1, 2, 3, 4, 5, 6}
	for round := range 48 {
		for _, index := range f.run.Probes {
			sample := &history.Probe{Index: index, Round: round, TripMicros: []int64{2000, 4000, 6000, 8000, 10000, 100, 100}, WorkMicros: 10000}
			if edit != nil {
				edit(sample)
			}
			f.addRecord(getInstant(float64(round)/2), history.Record{Probe: sample})
		}
	}
}

// getFloor returns the floor of the slot that starts at seconds.
func getFloor(report *check.Report, seconds float64) check.Quantiles {
	return report.Timeline.Slots[int(2*seconds)].Floor
}

func TestJudgeFloorRatioAtItsLimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.addProbes(nil)
	f.delayEvents(4, 15, 15.1)
	report := f.judgeExpectations([]expectationCase{
		{`{"to": "5s", "max_floor_ratio": 2}`, check.StatusPassed},
		{`{"to": "5s", "max_floor_ratio": 1.99}`, check.StatusFailed},
		{`{"from": "14.5s", "max_floor_ratio": 5}`, check.StatusPassed},
		{`{"from": "14.5s", "max_floor_ratio": 4.99}`, check.StatusFailed},
		{`{"from": "14.5s", "members": [3, 0], "max_floor_ratio": 2}`, check.StatusPassed},
	})
	assert.Equal(t, check.Latency{SampleCount: report.Figures.PairCount, P50Millis: 20, P99Millis: 20}, report.Figures.Floor.Latency)
	assert.Contains(t, report.FormatText(), "the wait is 2.00 times its p50")
}

func TestFloorRatioNeedsSamplesForHalfOfThePairs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.addProbes(nil)
	f.removeRecords(func(record history.Record) bool { return record.Probe != nil && record.Probe.Index > 1 })
	f.judgeExpectations([]expectationCase{
		{`{"max_floor_ratio": 100}`, check.StatusNotExercised},
		{`{"members": [1, 2], "max_floor_ratio": 100}`, check.StatusPassed},
	})
}

func TestFloorSuffersStalls(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.addProbes(nil)
	f.addStall(0, 0.875, 1.125)
	f.addStall(0, 2.015625, 2.140625)
	f.addStall(0, 3.25, 3.375)
	report := f.checkHistory()
	assert.Equal(t, check.Quantiles{P50: 137, P90: 137, Max: 137}, getFloor(report, 1), "every quorum waits for a stalled sender")
	assert.Equal(t, check.Quantiles{P50: 20, P90: 145, Max: 145}, getFloor(report, 2), "a stall suspends only its member's work")
	assert.Equal(t, check.Quantiles{P50: 20, P90: 20, Max: 20}, getFloor(report, 3), "a later stall costs nothing")
}

func TestFloorLeavesOutMembersThatAreDownAndLostDatagrams(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.addProbes(func(sample *history.Probe) {
		if sample.Round == 8 {
			sample.TripMicros[3], sample.TripMicros[4] = history.LostTrip, history.LostTrip
		}
	})
	f.addFault(history.FaultDown, 1, 2, 4)
	report := f.checkHistory()
	assert.Equal(t, check.Quantiles{P50: 18, P90: 18, Max: 18}, getFloor(report, 1.5))
	assert.Equal(t, check.Quantiles{P50: 16, P90: 16, Max: 16}, getFloor(report, 4))
	assert.Zero(t, getFloor(report, 7), "no pair counts without a quorum")
	assert.Equal(t, report.Figures.PairCount, report.Figures.Floor.SampleCount)
}

func TestFloorWaitsOnlyForAQuorum(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.run.Byzantine = nil
	f.addRecord(getInstant(25), history.Record{Observed: &history.Observed{Members: []protocol.MemberID{5, 6}, Start: getInstant(-1)}})
	f.addProbes(nil)
	f.addStall(0, 0.875, 1.125)
	report := f.checkHistory()
	assert.InDelta(t, 16, getFloor(report, 0).P50, 0)
	assert.InDelta(t, 18, getFloor(report, 1).P50, 0, "a spare member replaces a stalled one")
}
