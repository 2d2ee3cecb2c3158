package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/wire"
)

const defaultTimeBound = 250 * time.Millisecond

// startWithAnchorsInTransit returns a cluster whose batch has just opened, and the clock offset at which its header will arrive over the time bound early.
func startWithAnchorsInTransit(leadMillis uint32) (s *Simulation, earlyOffset time.Duration) {
	scenario := NewHealthyScenario(1, 4)
	scenario.Network.MinDelay, scenario.Parameters.RoundLeadMillis = 10*time.Millisecond, leadMillis
	s = New(scenario)
	s.runFor(10*time.Second - s.getLead() + 5*time.Millisecond)
	return s, s.getLead() - 350*time.Millisecond
}

func TestClockThatStepsAcrossTimeBoundPreparesNothing(t *testing.T) {
	runWithAndWithoutLead(t, requireNoVoteAcrossTimeBound)
}

func requireNoVoteAcrossTimeBound(t *testing.T, leadMillis uint32) {
	// measureMinError returns the least distance of any clock from the certified time, from the proposal to the commit.
	measureMinError := func(finalOffset time.Duration) time.Duration {
		s, earlyOffset := startWithAnchorsInTransit(leadMillis)
		batch, steppedAt, readings := s.oracle.getCommittedCount()+1, s.now, []time.Duration(nil)
		runWithOffset := func(offset, timeout time.Duration) (isCommitted bool) {
			for _, m := range s.members {
				m.setClockOffset(offset)
			}
			return s.runUntil(timeout, func() bool {
				readings = append(readings, s.now+offset)
				return s.oracle.getCommittedCount() == batch
			})
		}
		require.False(t, runWithOffset(earlyOffset, 35*time.Millisecond))
		require.True(t, runWithOffset(finalOffset, time.Second))
		requireNoViolation(t, s)
		header, minError := s.oracle.chain[batch].header, time.Hour
		require.Greater(t, s.oracle.proposals[header.ComputeHash()].proposedAt, steppedAt)
		for _, reading := range readings {
			minError = min(minError, (reading - s.oracle.convertTime(header.TimeUnixMillis)).Abs())
		}
		t.Logf("finalOffset=%s minError=%s", finalOffset, minError)
		return minError
	}
	require.LessOrEqual(t, measureMinError(0), defaultTimeBound, "control: the second step restores the clocks")
	require.LessOrEqual(t, measureMinError(time.Second), defaultTimeBound)
}

// From the proposal to the commit, at most one of four clocks is within the bound at any instant, and the others are slow.
// Each is right when it is read, so the median's error exceeds the time bound, but by no more than one clock's steps.
func TestClockStepsDuringVoteWidenTimeBoundByTheirSum(t *testing.T) {
	runWithAndWithoutLead(t, func(t *testing.T, leadMillis uint32) {
		minError, maxStepSum := measureTimeErrorAfterSteps(t, leadMillis)
		require.LessOrEqual(t, minError, defaultTimeBound+maxStepSum)
	})
}

func TestKnownIssueClocksEnterTimeBoundInTurnDuringVote(t *testing.T) {
	runWithAndWithoutLead(t, func(t *testing.T, leadMillis uint32) {
		minError, _ := measureTimeErrorAfterSteps(t, leadMillis)
		knownissue.RequireReproduced(t, minError > defaultTimeBound)
	})
}

func measureTimeErrorAfterSteps(t *testing.T, leadMillis uint32) (minError, maxStepSum time.Duration) {
	s, earlyOffset := startWithAnchorsInTransit(leadMillis)
	slowOffset := s.getLead() - 500*time.Millisecond
	batch, steppedAt := s.oracle.getCommittedCount()+1, s.now
	for _, m := range s.members {
		m.setClockOffset(earlyOffset)
	}
	s.runFor(35 * time.Millisecond)
	for _, m := range s.members {
		m.setClockOffset(slowOffset)
	}
	for _, m := range s.members[1:] {
		m.setClockOffset(s.getLead())
		m.processes[0].scheduleDelivery(0, &wire.Message{Body: new(wire.Status)})
		s.runFor(20 * time.Millisecond)
		m.setClockOffset(slowOffset)
	}
	s.runFor(100 * time.Millisecond)
	requireNoViolation(t, s)
	require.Equal(t, batch, s.oracle.getCommittedCount())
	header := s.oracle.chain[batch].header
	require.Greater(t, s.oracle.proposals[header.ComputeHash()].proposedAt, steppedAt)
	maxMedianReading := max(steppedAt+35*time.Millisecond+earlyOffset, s.now+slowOffset)
	for _, m := range s.members {
		var stepSum time.Duration
		for index, change := range m.clockHistory[1:] {
			if change.since > s.oracle.proposals[header.ComputeHash()].proposedAt {
				stepSum += (change.offset - m.clockHistory[index].offset).Abs()
			}
		}
		maxStepSum = max(maxStepSum, stepSum)
	}
	return s.oracle.convertTime(header.TimeUnixMillis) - maxMedianReading, maxStepSum
}
