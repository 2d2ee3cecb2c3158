package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// The commit votes of one batch arrive late, as under a run of lying coordinators, so the next two batches are due at once.
// The leader, which seals sealDelay after its certificate, must not get a void batch.
func TestLateCertificateDoesNotVoidPromptSeal(t *testing.T) {
	slowtest.SkipIfShort(t)
	for delay := 500 * time.Millisecond; delay < 1500*time.Millisecond; delay += 60 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			s := startCluster(t, newPromptSealScenario())
			s.runFor(3 * s.getPeriod())
			requireSealOfLateBatch(t, s, delay)
		})
	}
}

// The seal hold needs an open election, which a handover can postpone.
func TestLateCertificateAroundHandoverDoesNotVoidPromptSeal(t *testing.T) {
	t.Parallel()
	const epochLength = 8
	for distance := range uint64(4) {
		for _, delay := range []time.Duration{600 * time.Millisecond, 1000 * time.Millisecond, 1400 * time.Millisecond} {
			scenario := newPromptSealScenario()
			scenario.HasMemberChanges, scenario.Parameters.EpochLength = true, epochLength
			s := startCluster(t, scenario)
			s.members[1].submitRequests(s.signRotation(s.members[1]))
			require.True(t, s.runUntil(time.Minute, func() bool { return s.getHead().NextMemberSetHash != s.getHead().MemberSetHash }))
			lateBatch := s.getHead().EpochStart + epochLength - distance
			require.True(t, s.runUntil(time.Minute, func() bool { return s.getHead().Batch+2 == lateBatch }))
			requireSealOfLateBatch(t, s, delay)
		}
	}
}

func newPromptSealScenario() Scenario {
	scenario := NewHealthyScenario(1, 7)
	scenario.SealDelay = 250 * time.Millisecond
	return scenario
}

// requireSealOfLateBatch holds the commit votes of the second slot from now for delay.
func requireSealOfLateBatch(t *testing.T, s *Simulation, delay time.Duration) {
	s.runFor(s.getPeriod() - s.now%s.getPeriod() + s.getPeriod()/4)
	lateBatch, deliveryTime := s.getHead().Batch+1, s.now.Truncate(s.getPeriod())+s.getPeriod()+delay
	holdMessages(s, deliveryTime, "commit vote")
	recordingBatch := lateBatch + uint64(s.scenario.Parameters.SealLag)
	require.True(t, s.runUntil(10*time.Second, func() bool { return s.getHead().Batch == recordingBatch }))
	requireNoViolation(t, s)
	require.Greater(t, s.now, deliveryTime)
	require.NotNil(t, s.getHead().SealDigest, "batch=%d is void %s after its commit votes arrived", lateBatch, s.now-deliveryTime)
}

// holdMessages delivers the messages of kinds that are sent before deliveryTime at that time.
func holdMessages(s *Simulation, deliveryTime time.Duration, kinds ...string) {
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		isHeld := s.now < deliveryTime && slices.Contains(kinds, getMessageKind(message))
		if isHeld {
			holdMessage(s, deliveryTime, from, to, message)
		}
		return isHeld
	}})
}

// measurePaceNearCapacity runs a cluster in which three trips fit in a period, but the seal hold and four trips do not fit in two.
func measurePaceNearCapacity(t *testing.T, sealDelay time.Duration) *paceReport {
	const slotCount = 120
	scenario := NewHealthyScenario(1, 7)
	scenario.Parameters = protocol.GetDefaultParameters().UpgradeFormat(300)
	scenario.Network, scenario.SealDelay = Conditions{MinDelay: 164 * time.Millisecond}, sealDelay
	s := New(scenario)
	// The delay of the genesis shrinks by only 4 ms in each slot.
	s.runFor(time.Minute)
	report := measurePace(s, slotCount, isAnyMember)
	requireNoViolation(t, s)
	return report
}

func TestSealHoldDelaysNoAnchorThatCitesTheSeal(t *testing.T) {
	t.Parallel()
	report := measurePaceNearCapacity(t, 10*time.Millisecond)
	require.Equal(t, report.slotCount, report.batchCount, "%s", report)
	require.Equal(t, report.pairCount, report.servedCount, "%s", report)
}

func TestKnownIssueUnsealedBatchesLowerCapacity(t *testing.T) {
	t.Parallel()
	report := measurePaceNearCapacity(t, time.Hour)
	knownissue.RequireReproduced(t, report.servedCount < report.pairCount)
}
