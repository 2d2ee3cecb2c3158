package sim

import (
	"slices"
	"sort"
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

// measureMedianError runs s until batch is committed. It returns the least distance of the median clock from the certified time since the proposal.
func measureMedianError(t *testing.T, s *Simulation, batch uint64) time.Duration {
	require.True(t, s.runUntil(5*time.Second, func() bool { return s.oracle.getCommittedCount() >= batch }))
	requireNoViolation(t, s)
	header, minError := s.oracle.chain[batch].header, time.Hour
	for instant := s.oracle.proposals[header.ComputeHash()].proposedAt; instant <= s.now; instant += 100 * time.Microsecond {
		var readings []time.Duration
		for _, m := range s.members {
			index := sort.Search(len(m.clockHistory), func(index int) bool { return m.clockHistory[index].since > instant })
			readings = append(readings, instant+m.clockHistory[index-1].offset)
		}
		slices.Sort(readings)
		minError = min(minError, (readings[len(readings)/2] - s.oracle.convertTime(header.TimeUnixMillis)).Abs())
	}
	return minError
}

// At most one of four clocks is within the bound at any instant, and the others are slow. The monotonic clock shows each member its steps.
func TestClocksThatEnterTimeBoundInTurnDoNotWidenIt(t *testing.T) {
	runWithAndWithoutLead(t, func(t *testing.T, leadMillis uint32) {
		s, earlyOffset := startWithAnchorsInTransit(leadMillis)
		batch, slowOffset := s.oracle.getCommittedCount()+1, s.getLead()-500*time.Millisecond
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
		require.LessOrEqual(t, measureMedianError(t, s, batch), defaultTimeBound)
	})
}

// Expected failure: each clock is right whenever it is read, so all inputs equal those of a run with right clocks. The excess is at most the step.
func TestKnownIssueClocksAreWrongBetweenReadings(t *testing.T) {
	const step = time.Second
	runWithAndWithoutLead(t, func(t *testing.T, leadMillis uint32) {
		s, _ := startWithAnchorsInTransit(leadMillis)
		for _, m := range s.members {
			p := m.processes[0]
			p.wake = func() {
				m.setClockOffset(0)
				p.handleWake()
				m.setClockOffset(-step)
			}
		}
		minError := measureMedianError(t, s, s.oracle.getCommittedCount()+2)
		require.LessOrEqual(t, minError, defaultTimeBound+step)
		knownissue.RequireReproduced(t, minError > defaultTimeBound)
	})
}
