package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/lab/knownissue"
)

// countMissedSlots runs four members at a round trip of 220 ms. If isKilled, their coordinator is killed at offset in a slot.
func countMissedSlots(t *testing.T, maxSyncDelay, offset time.Duration, isKilled bool) uint64 {
	scenario := NewHealthyScenario(1, 4)
	scenario.Parameters.MaxTimeErrorMillis, scenario.Network.MinDelay, scenario.MaxSyncDelay = 400, 110*time.Millisecond, maxSyncDelay
	s := New(scenario)
	s.runFor(10*time.Second + offset)
	first := s.getHead()
	if coordinator := s.getCoordinator(); isKilled {
		// The simulator reports a closed link without the path's delay, so the process stops one trip earlier.
		coordinator.processes[0].pausedUntil = s.now + time.Hour
		s.recordDisturbance(time.Second)
		s.runFor(scenario.Network.MinDelay)
		coordinator.killProcesses(false)
	}
	s.runFor(5 * time.Second)
	requireNoViolation(t, s)
	last := s.getHead()
	slotCount := (s.verifier.ComputeSlotStart(last.TimeUnixMillis) - s.verifier.ComputeSlotStart(first.TimeUnixMillis)) / s.getPeriod().Milliseconds()
	return uint64(slotCount) - (last.Batch - first.Batch)
}

func TestKilledCoordinatorCostsNoSlotAtLongRoundTrip(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < 500*time.Millisecond; offset += 10 * time.Millisecond {
		assert.Zero(t, countMissedSlots(t, 25*time.Millisecond, offset, true), "offset=%s", offset)
	}
}

func TestKnownIssueKilledCoordinatorCostsSlotWithSlowSyncs(t *testing.T) {
	t.Parallel()
	const maxSyncDelay, offset = 40 * time.Millisecond, 150 * time.Millisecond
	assert.Zero(t, countMissedSlots(t, maxSyncDelay, offset, false))
	knownissue.RequireReproduced(t, countMissedSlots(t, maxSyncDelay, offset, true) > 0)
}
