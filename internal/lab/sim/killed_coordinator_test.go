package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

// startDistantCluster returns four members at a round trip of 220 ms.
func startDistantCluster(maxSyncDelay time.Duration) *Simulation {
	scenario := NewHealthyScenario(1, 4)
	scenario.Parameters.MaxTimeErrorMillis, scenario.Network.MinDelay, scenario.MaxSyncDelay = 400, 110*time.Millisecond, maxSyncDelay
	return New(scenario)
}

// countMissedSlots runs a distant cluster. If isKilled, its coordinator is killed at offset in a slot.
func countMissedSlots(t *testing.T, maxSyncDelay, offset time.Duration, isKilled bool) uint64 {
	s := startDistantCluster(maxSyncDelay)
	s.runFor(10*time.Second + offset)
	first := s.getHead()
	if coordinator := s.getCoordinator(); isKilled {
		// The simulator reports a closed link without the path's delay, so the process stops one trip earlier.
		coordinator.processes[0].pausedUntil = s.now + time.Hour
		s.recordDisturbance(time.Second)
		s.runFor(s.scenario.Network.MinDelay)
		coordinator.killProcesses(false)
	}
	return countMissedSlotsSince(t, s, first)
}

// countMissedSlotsSince runs s for 5 s, and counts the slots after that of first that have no batch.
func countMissedSlotsSince(t *testing.T, s *Simulation, first *protocol.Header) uint64 {
	s.runFor(5 * time.Second)
	requireNoViolation(t, s)
	last := s.getHead()
	slotCount := (s.verifier.ComputeSlotStart(last.TimeUnixMillis) - s.verifier.ComputeSlotStart(first.TimeUnixMillis)) / s.getPeriod().Milliseconds()
	return uint64(slotCount) - (last.Batch - first.Batch)
}

func TestKilledCoordinatorCostsNoSlotAtLongRoundTrip(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for offset := time.Duration(0); offset < 500*time.Millisecond; offset += 10 * time.Millisecond {
		for _, maxSyncDelay := range []time.Duration{25 * time.Millisecond, 40 * time.Millisecond} {
			assert.Zero(t, countMissedSlots(t, maxSyncDelay, offset, true), "maxSyncDelay=%s offset=%s", maxSyncDelay, offset)
		}
	}
}

// A sync and a trip make the early anchors older than half the time bound.
func TestRetryUsesEarlyAnchorsAtLongRoundTrip(t *testing.T) {
	t.Parallel()
	const syncDelay = 40 * time.Millisecond
	s := New(newDistantScenario(1, 4, 220))
	for _, m := range s.members {
		m.minSyncDelay = syncDelay
	}
	s.runFor(10*time.Second - s.getLead() + 20*time.Millisecond)
	s.getCoordinator().processes[0].pausedUntil = s.now + time.Hour
	s.recordDisturbance(time.Hour)
	runUntilSent(t, s, "skip certificate")
	skippedAt := s.now
	runUntilSent(t, s, "Proposal")
	assert.Less(t, s.now-skippedAt, 2*syncDelay)
}

// The members in earlyMask lose the coordinator's link just before their round starts, and the others just after.
func TestLinksLostOnBothSidesOfRoundStartCostNoSlot(t *testing.T) {
	t.Parallel()
	for earlyMask := range 1 << 3 {
		s := startDistantCluster(time.Millisecond)
		s.runFor(10*time.Second + 490*time.Millisecond - s.getLead())
		first, coordinator := s.getHead(), s.getCoordinator()
		others := s.listMembers(func(m *member) bool { return m != coordinator })
		for index, m := range others {
			if earlyMask>>index&1 == 0 {
				continue
			}
			p := m.processes[0]
			p.linkStates[coordinator.id] = linkState{}
			p.postEvent(func(now consensus.Instant) { p.engine.HandleLinkState(now, coordinator.id, 0) })
		}
		s.runFor(90 * time.Millisecond)
		coordinator.killProcesses(false)
		assert.Zero(t, countMissedSlotsSince(t, s, first), "earlyMask=%03b", earlyMask)
	}
}

func TestKnownIssueKilledCoordinatorCostsSlotWithSlowSyncs(t *testing.T) {
	t.Parallel()
	const maxSyncDelay = 100 * time.Millisecond
	isMissed := false
	for offset := time.Duration(0); offset < 500*time.Millisecond && !isMissed; offset += 10 * time.Millisecond {
		assert.Zero(t, countMissedSlots(t, maxSyncDelay, offset, false))
		isMissed = countMissedSlots(t, maxSyncDelay, offset, true) > 0
	}
	knownissue.RequireReproduced(t, isMissed)
}
