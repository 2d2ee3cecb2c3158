package check_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

type expectationCase struct {
	expectation string
	expected    check.Status
}

func (f *fixture) judgeExpectations(tests []expectationCase) *check.Report {
	f.run.Expectations = make([]history.Expectation, len(tests))
	for index, test := range tests {
		require.NoError(f.t, json.Unmarshal([]byte(test.expectation), &f.run.Expectations[index]))
	}
	report := f.checkHistory()
	require.Len(f.t, report.Expectations, len(tests))
	for index, test := range tests {
		assert.Equal(f.t, test.expected, report.Expectations[index].Status, "%s: %s", test.expectation, report.Expectations[index].Note)
	}
	return report
}

func TestJudgeEachExpectationAtItsLimit(t *testing.T) {
	t.Parallel()
	// Member 1 gets the batches of 15 s and 15.5 s at 16 s, and the last slot has none.
	f := newFixture(t, nil)
	f.delayEvents(1, 15, 16)
	f.delayEvents(2, 12, 12.3)
	f.run.Duration = convertSeconds(24.5)
	f.addTally(1, history.OutcomeOK, 300*time.Millisecond, 98)
	f.addTally(2, history.OutcomeOK, 700*time.Millisecond, 2)
	f.addTally(2, history.OutcomeOverloaded, 5*time.Millisecond, 25)
	f.addRecord(getInstant(11), history.Record{Refusals: &history.Refusals{Member: 3, Start: getInstant(3), Count: 9, Outcome: "no-quorum"}})
	f.addAnswer(getInstant(18), history.Answer{Kind: history.RequestStatus, Member: 4, State: "halted", Reason: "fork"})
	f.addRecord(getInstant(2), history.Record{Usage: &history.Usage{Start: getInstant(0), Members: []protocol.MemberID{0, 1}, CPUMillis: []int64{100, 400}, ResidentMegabytes: []int{150, 90}}})
	tests := []expectationCase{
		{`{"from": "14s", "to": "24s", "min_served_share": 0.98}`, check.StatusPassed},
		{`{"from": "14s", "to": "24s", "min_served_share": 0.981}`, check.StatusFailed},
		{`{"from": "14s", "to": "24s", "members": [0], "min_served_share": 1}`, check.StatusPassed},
		{`{"from": "6s", "to": "11s", "min_served_share": 0.5}`, check.StatusNotExercised},
		{`{"to": "24s", "max_missed_slots": 0}`, check.StatusPassed},
		{`{"max_missed_slots": 0}`, check.StatusFailed},
		{`{"max_missed_slots": 1}`, check.StatusPassed},
		{`{"from": "14s", "to": "24s", "max_wait_p99": "500ms"}`, check.StatusPassed},
		{`{"from": "14s", "to": "24s", "max_wait_p99": "499ms"}`, check.StatusFailed},
		{`{"to": "24s", "max_wait": "1s"}`, check.StatusPassed},
		{`{"to": "24s", "max_wait": "999ms"}`, check.StatusFailed},
		{`{"from": "14s", "to": "24s", "max_wait_p99_ratio": 12.5, "quiet_to": "5s"}`, check.StatusPassed},
		{`{"from": "14s", "to": "24s", "max_wait_p99_ratio": 12.4, "quiet_to": "5s"}`, check.StatusFailed},
		{`{"max_catch_up": "300ms"}`, check.StatusPassed},
		{`{"max_catch_up": "299ms"}`, check.StatusFailed},
		{`{"to": "4s", "max_catch_up": "3s"}`, check.StatusNotExercised},
		{`{"from": "5s", "to": "12s", "leaderless_reason": "no_quorum"}`, check.StatusPassed},
		{`{"from": "5s", "to": "12s", "leaderless_reason": "clock_disagreement"}`, check.StatusFailed},
		{`{"from": "13s", "leaderless_reason": "no_quorum"}`, check.StatusFailed},
		{`{"from": "20s", "members": [4], "halted_reason": "fork"}`, check.StatusPassed},
		{`{"members": [4], "halted_reason": "second_process"}`, check.StatusFailed},
		{`{"halted_reason": "fork"}`, check.StatusFailed},
		{`{"max_request_p99": "700ms"}`, check.StatusPassed},
		{`{"max_request_p99": "699ms"}`, check.StatusFailed},
		{`{"from": "3s", "max_request_p99": "700ms"}`, check.StatusNotExercised},
		{`{"min_receipt_share": 0.8}`, check.StatusPassed},
		{`{"min_receipt_share": 0.801}`, check.StatusFailed},
		{`{"max_overload_p99": "5ms"}`, check.StatusPassed},
		{`{"max_overload_p99": "4ms"}`, check.StatusFailed},
		{`{"max_refusal_run": "2s"}`, check.StatusPassed},
		{`{"max_refusal_run": "1999ms"}`, check.StatusFailed},
		{`{"max_refusal_count": 9}`, check.StatusPassed},
		{`{"max_refusal_count": 8}`, check.StatusFailed},
		{`{"members": [4], "max_refusal_count": 0}`, check.StatusPassed},
		{`{"to": "2900ms", "max_refusal_count": 0}`, check.StatusPassed},
		{`{"from": "14.5s", "min_batch_share": 0.95}`, check.StatusPassed},
		{`{"from": "14.5s", "min_batch_share": 0.951}`, check.StatusFailed},
		{`{"max_gap": "1460ms"}`, check.StatusPassed},
		{`{"max_gap": "1459ms"}`, check.StatusFailed},
		{`{"max_refusal_p99": "5ms"}`, check.StatusPassed},
		{`{"max_refusal_p99": "4ms"}`, check.StatusFailed},
		{`{"max_core_share": 0.2}`, check.StatusPassed},
		{`{"max_core_share": 0.19}`, check.StatusFailed},
		{`{"from": "2s", "max_core_share": 0.2}`, check.StatusNotExercised},
		{`{"max_rss_mb": 150}`, check.StatusPassed},
		{`{"max_rss_mb": 149}`, check.StatusFailed},
		{`{"min_convicted_count": 1}`, check.StatusPassed},
		{`{"to": "16s", "min_convicted_count": 1}`, check.StatusFailed},
		{`{"min_accused_count": 1}`, check.StatusPassed},
		{`{"min_accused_count": 2}`, check.StatusFailed},
		{`{"to": "13s", "min_accused_count": 1}`, check.StatusFailed},
	}
	report := f.judgeExpectations(tests)
	assert.Empty(t, listNames(report.Promises, check.StatusFailed))
	assert.True(t, report.HasViolation())
}

func TestExpectationWithoutDataIsAViolation(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.run.Expectations = []history.Expectation{{MaxRequestP99: convertSeconds(1)}}
	report := f.checkHistory()
	assert.True(t, report.HasViolation())
	assert.Contains(t, report.FormatText(), "NOT EXERCISED  max_request_p99")
}

func TestLeaveOutOnlyOutagesAndBoundedRecovery(t *testing.T) {
	t.Parallel()
	// Member 1 is paused for 4 slots and needs 8 more to catch up, of which 6 are excused.
	f := newFixture(t, nil)
	f.addFault(history.FaultPaused, 14, 16, 1)
	f.delayEvents(1, 14, 20)
	figures := f.checkHistory().Figures
	assert.Equal(t, 48, figures.SlotCount)
	assert.Equal(t, batchCount, figures.BatchCount)
	assert.Equal(t, 5*14+4, figures.OutagePairCount)
	assert.Equal(t, 5+6, figures.RecoveryPairCount)
	assert.Equal(t, 5*48, figures.PairCount+figures.OutagePairCount+figures.RecoveryPairCount)
	assert.Equal(t, figures.PairCount-2, figures.ServedPairCount)
	assert.Equal(t, 15, figures.LeftOutSlotCount)
	assert.Zero(t, figures.MissedSlotCount)
	assert.Equal(t, []float64{40, 1000, 1000, 4000, 39, 1500}, []float64{
		figures.WaitP50Millis, figures.WaitMaxMillis, figures.LongestGapMillis, figures.CatchUpMaxMillis, figures.TimeErrorMaxMillis, figures.ProofDelayMaxMillis,
	})
}

func TestMeasureWaitsOnTheHonestMedianClock(t *testing.T) {
	t.Parallel()
	// The real clock is 1 h and 130 ms behind the members' clocks.
	const offset = time.Hour + 130*time.Millisecond
	f := newFixture(t, nil)
	f.removeRecords(func(record history.Record) bool { return record.Receipts != nil || record.Answer != nil })
	f.addClockStep(-2, offset, honestMembers...)
	f.editRecords(func(history.Record) bool { return true }, func(record *history.Record) {
		if record.At = record.At.Add(-offset); record.Observed != nil {
			record.Observed.Start = record.Observed.Start.Add(-offset)
		}
	})
	f.run.Start, f.run.Duration = getInstant(13).Add(-offset), convertSeconds(10)
	report := f.checkHistory()
	assert.Empty(t, listNames(report.Promises, check.StatusFailed))
	assert.Equal(t, []float64{40, 1}, []float64{report.Figures.WaitMaxMillis, report.Figures.ServedShare})
}

func TestCountRolesOfLiars(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	// The first coordinator has rounds 1 to 11, and the second the 24 rounds after the failure.
	order := f.network.Verifier.ComputeCoordinatorOrder(&f.certificates[1].GetDecoded().Header)
	f.run.Byzantine = []protocol.MemberID{order[0]}
	roles := f.checkHistory().Figures.Roles
	expectedLeaderCount := 0
	for batch := range uint64(batchCount) {
		if getLeader(batch+1) == order[0] {
			expectedLeaderCount++
		}
	}
	assert.Equal(t, check.Roles{
		BatchCount: batchCount, LiarLeaderCount: expectedLeaderCount, LiarLeaderShare: float64(expectedLeaderCount) / batchCount,
		RoundCount: batchCount + 1, LeaderlessRoundCount: 1, LiarCoordinatorRoundCount: 11,
	}, roles)
}

func TestAttributeLateSlotsToTheirCoordinators(t *testing.T) {
	t.Parallel()
	// The first coordinator lies. One member is late in two of its slots, and in one of its successor's.
	f := newFixture(t, nil)
	order := f.network.Verifier.ComputeCoordinatorOrder(&f.certificates[1].GetDecoded().Header)
	f.run.Byzantine = []protocol.MemberID{order[0]}
	late := (order[0] + 1) % 5
	f.delayEvents(late, 1, 2)
	f.delayEvents(late, 15, 15.5)
	f.run.Expectations = []history.Expectation{
		{MaxCoordinatorCost: convertSeconds(1)},
		{MaxCoordinatorCost: convertSeconds(0.999)},
		{Members: []protocol.MemberID{late}, MinHonestServedShare: 22.0 / 23},
		{Members: []protocol.MemberID{late}, MinHonestServedShare: 0.96},
	}
	report := f.checkHistory()
	for index, expected := range []check.Status{check.StatusPassed, check.StatusFailed, check.StatusPassed, check.StatusFailed} {
		assert.Equal(t, expected, report.Expectations[index].Status, report.Expectations[index])
	}
	slots := report.Figures.LateSlots
	require.Len(t, slots, 3)
	assert.Equal(t, []check.Round{{Round: 3, Coordinator: order[0], IsByzantine: true}}, slots[0].Rounds)
	assert.Equal(t, []check.Round{{Round: 18, Coordinator: order[1]}}, slots[2].Rounds)
}

func TestDefaultLimitsApplyWhereNoExpectationDoes(t *testing.T) {
	t.Parallel()
	listViolations := func(isLimping bool, expectations ...history.Expectation) []string {
		f := newFixture(t, nil)
		f.run.HasDefaultLimits, f.run.Expectations = true, expectations
		for _, member := range honestMembers {
			if isLimping {
				f.delayEvents(member, 19, 21.5)
			}
		}
		return f.checkHistory().ListViolations()
	}
	assert.Empty(t, listViolations(false))
	assert.Contains(t, listViolations(true), "default_served_share")
	assert.Empty(t, listViolations(true, history.Expectation{From: convertSeconds(19), To: convertSeconds(22), MaxMissedSlots: new(0)}))
}

func TestUnexercisedPromiseOfAScenarioIsAViolation(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.run.Exercises = []string{"one_leader", "saved_before_sent"}
	f.removeRecords(func(record history.Record) bool { return record.LogCheck != nil })
	report := f.checkHistory()
	assert.Equal(t, []string{"exercises"}, report.ListViolations())
	assert.Contains(t, report.FormatText(), "NOT EXERCISED  exercises saved_before_sent")
}
