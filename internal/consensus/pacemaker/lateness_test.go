package pacemaker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

const (
	typicalPhaseSampleCount = 8
	shortPhase              = 10 * time.Millisecond
)

// newPipelinedFixture returns a fixture on a wide-area network whose latest commit phases took commitPhase.
func newPipelinedFixture(commitPhase time.Duration) *fixture {
	f := newFixtureWithChain(80)
	f.member.IsPipelined = true
	f.commitBatches(typicalPhaseSampleCount, commitPhase)
	return f
}

// commitLateBatch certifies a batch 100 ms after the end of its slot, which is within four phase timeouts of half a period.
// It reports whether the member then complains of the coordinator.
func (f *fixture) commitLateBatch(commitPhase time.Duration) (isSlow bool) {
	m, round := f.member, f.member.Round
	for range 3 {
		m.Latencies.Quorum.AddSample(m.ScalePeriod(0.5))
	}
	f.runFor(f.Slot.StartsAt + m.ScalePeriod(1.2) - commitPhase - m.Now.Monotonic)
	vote := m.BuildStatement(protocol.TypeCommit, protocol.Hash{})
	f.applyCertificate(protocol.TypePrepare, round)
	f.NoteSent(&vote)
	f.runFor(commitPhase)
	f.applyCertificate(protocol.TypeCommit, round)
	isSlow = f.MeasureHead()
	f.StartBatch(0)
	return isSlow
}

func TestSecondLateBatchEndsTerm(t *testing.T) {
	const lateBatchWindow = 64
	for name, test := range map[string]struct {
		commitPhase      time.Duration
		timelyBatchCount int
		expected         bool
	}{
		"soon after the first":   {shortPhase, 2, true},
		"end of the window":      {shortPhase, lateBatchWindow - 1, true},
		"after the window":       {shortPhase, lateBatchWindow, false},
		"slow commit phases too": {200 * time.Millisecond, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPipelinedFixture(test.commitPhase)
			require.False(t, f.commitLateBatch(test.commitPhase))
			f.commitBatches(test.timelyBatchCount, test.commitPhase)
			require.Equal(t, test.expected, f.commitLateBatch(test.commitPhase))
		})
	}
}

func TestLateBatchLetsLateTimersDelayComplaintsOnlyInOverload(t *testing.T) {
	for commitPhase, isExtended := range map[time.Duration]bool{shortPhase: false, 400 * time.Millisecond: true} {
		measureComplaint := func(hasLateTimers bool) time.Duration {
			f := newPipelinedFixture(commitPhase)
			f.commitLateBatch(commitPhase)
			for range 2 {
				if hasLateTimers {
					f.member.Latencies.Timer.DueAt = f.member.Now.Monotonic - 200*time.Millisecond
					f.member.SampleLateness()
				}
			}
			return f.runFor(5 * time.Second).complaint
		}
		require.Equal(t, isExtended, measureComplaint(true) > measureComplaint(false), "commitPhase=%s", commitPhase)
	}
}
