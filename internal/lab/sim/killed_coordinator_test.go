package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestKilledCoordinatorCostsNoSlotAtLongRoundTrip(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < 500*time.Millisecond; offset += 10 * time.Millisecond {
		scenario := NewHealthyScenario(1, 4)
		scenario.Parameters.MaxTimeErrorMillis, scenario.Network.MinDelay = 400, 110*time.Millisecond
		scenario.MaxSyncDelay = 25 * time.Millisecond
		s := New(scenario)
		s.runFor(10*time.Second + offset)
		first := s.getHead()
		// The simulator reports a closed link without the path's delay, so the process stops one trip earlier.
		coordinator := s.getCoordinator()
		coordinator.processes[0].pausedUntil = s.now + time.Hour
		s.recordDisturbance(time.Second)
		s.runFor(scenario.Network.MinDelay)
		coordinator.killProcesses(false)
		s.runFor(5 * time.Second)
		requireNoViolation(t, s)
		last := s.getHead()
		slotCount := (s.verifier.ComputeSlotStart(last.TimeUnixMillis) - s.verifier.ComputeSlotStart(first.TimeUnixMillis)) / s.getPeriod().Milliseconds()
		assert.EqualValues(t, slotCount, last.Batch-first.Batch, "offset=%s", offset)
	}
}
