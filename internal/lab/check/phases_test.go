package check_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

// addTraces makes the members end the step "proposal" 600 ms before the due time of batch 3, and so before batch 2 is due.
// Members 3 and 4 end it later by delayMillis.
func (f *fixture) addTraces(delayMillis [2]int64) {
	for member, delay := range []int64{0, 0, 0, delayMillis[0], delayMillis[1]} {
		f.addRecord(getSlotStart(3), history.Record{Trace: &history.Trace{
			Member: protocol.MemberID(member), Batch: 3, DueUnixMillis: int64(getSlotStart(3)) / 1000,
			StepMillis: map[string]int64{"proposal": -600 + delay},
		}})
	}
}

func (f *fixture) addMachine(host int, sample history.Machine) {
	f.run.HostCount, sample.Host, sample.Start = 2, host, getInstant(0)
	f.addRecord(getInstant(1), history.Record{Machine: &sample})
}

func TestPhasesBelongToTheirBatch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.addTraces([2]int64{10, 130})
	f.addClockStep(-1, 30*time.Millisecond, 4)
	report := f.checkHistory()
	phases := report.Figures.Phases
	require.Len(t, phases.Steps, 2)
	assert.Equal(t, "proposal", phases.Steps[0].Step)
	assert.Equal(t, check.Quantiles{P50: -600, P90: -500, Max: -500}, phases.Steps[0].Median, "times are by the real clock")
	assert.Equal(t, check.Quantiles{P50: 40, P90: 40, Max: 40}, phases.Steps[1].Median)
	assert.Equal(t, 5, phases.Steps[0].MemberCount)
	assert.Equal(t, 1, phases.RetriedBatchCount)
	assert.Equal(t, map[string]float64{"proposal": -600, check.StepClient: 40}, report.Timeline.Batches[1].StepMillis)
	assert.Contains(t, report.FormatText(), "-600/-500/-500")
}

func TestExplainWhyTheLastMemberWasLast(t *testing.T) {
	t.Parallel()
	for expected, plant := range map[string]func(*fixture){
		"waiting":      func(f *fixture) { f.addStall(4, 0.1, 0.3) },
		"stall":        func(f *fixture) { f.addStall(4, 0.3, 0.5) },
		"distance":     func(f *fixture) { f.run.Sites = []string{"near", "near", "near", "far", "far"} },
		"slow_disk":    func(f *fixture) { f.addFault(history.FaultSlowDisk, 0, 1, 4) },
		"steal":        func(f *fixture) { f.addMachine(0, history.Machine{UserMillis: 10, IdleMillis: 60, StealMillis: 30}) },
		"busy_machine": func(f *fixture) { f.addMachine(0, history.Machine{UserMillis: 95, IdleMillis: 5}) },
		"wrong_clock":  func(f *fixture) { f.addClockStep(-1, -200*time.Millisecond, 4) },
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			f.addTraces([2]int64{90, 100})
			plant(f)
			phases := f.checkHistory().Figures.Phases
			assert.Equal(t, map[string]int{expected: 1}, phases.Steps[0].LastCauses)
			require.Len(t, phases.Stragglers, 1)
			assert.EqualValues(t, 4, phases.Stragglers[0].Member)
		})
	}
}

func TestPhasesLeaveOutPausedMember(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.addTraces([2]int64{10, 900})
	f.addFault(history.FaultPaused, 0.2, 1.2, 4)
	assert.InDelta(t, -590, f.checkHistory().Figures.Phases.Steps[0].Median.Max, 0)
}

func TestTimeIsDividedAmongActivities(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.addRecord(getInstant(5), history.Record{Activity: &history.Activity{
		Member: 1, Start: getInstant(0), UserMicros: 200_000, KernelMicros: 50_000, RunQueueMicros: 300_000,
	}})
	f.addRecord(getInstant(25), history.Record{SyncTime: &history.SyncTime{
		Member: 1, BatchCount: 40, VoteLogMicros: 400_000, ArchiveMicros: 80_000,
	}})
	f.addStall(1, 20, 20.75)
	f.addMachine(0, history.Machine{UserMillis: 400, KernelMillis: 200, IdleMillis: 3400})
	f.addMachine(1, history.Machine{UserMillis: 400, IOWaitMillis: 400, IdleMillis: 1200, StealMillis: 2000})
	report := f.checkHistory()
	member := report.Figures.MemberTime
	assert.Equal(t, []float64{20, 5, 30, 10, 2, 15.625, 419.375}, []float64{
		member.User.Max, member.Kernel.Max, member.RunQueue.Max, member.VoteLogSync.Max, member.ArchiveSync.Max,
		member.Stalled.Max, member.Waiting.Max,
	})
	assert.Contains(t, report.FormatText(), "2 machines: user 10/10/10, kernel 0/5/5, I/O wait 0/10/10, idle 30/85/85, steal 0/50/50")
}

func TestTimelineJoinsOverlappingFaults(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.addFault(history.FaultPaused, 1, 3, 0)
	f.addFault(history.FaultPaused, 2, 4, 1)
	f.addFault(history.FaultPaused, 23, 30, 1)
	assert.Subset(t, f.checkHistory().Timeline.Faults, []check.FaultSpan{
		{Kind: "partition", BeginSeconds: 5, EndSeconds: 12, MemberCount: 7},
		{Kind: "paused", BeginSeconds: 1, EndSeconds: 4, MemberCount: 2},
		{Kind: "paused", BeginSeconds: 23, EndSeconds: 24, MemberCount: 1},
	})
}

func TestReportShowsCompanionsThatAreZero(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(header *protocol.Header) { header.SealDigest = nil })
	f.addTally(1, history.OutcomeOverloaded, time.Millisecond, 10)
	text := f.checkHistory().FormatText()
	assert.Contains(t, text, "for 0.000% of the time and stamp requests")
	assert.Contains(t, text, "0.0% of the honest leaders' batches sealed")
}
