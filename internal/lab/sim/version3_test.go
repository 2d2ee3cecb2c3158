package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

// These take the flags of TestSeeds, and run a fraction of its seeds. -format-version 3 applies their draw to every suite.

func TestVersion3Seeds(t *testing.T) {
	runSeeds(t, *firstSeed, (*seedCount+4)/5, selection{memberCount: *memberCount, behaviours: *behaviours, faults: *faults, isVersion3: true})
}

func TestVersion3UpgradeSeeds(t *testing.T) {
	selected := selection{memberCount: *memberCount, behaviours: *behaviours, faults: *faults, isVersion3: true, hasMemberChanges: true}
	runSeeds(t, *firstSeed, (*seedCount+9)/10, selected)
}

// runInBothRounds runs test with a scenario of version 3, with and without the pipelined round.
func runInBothRounds(t *testing.T, test func(*testing.T, Scenario)) {
	for _, isPipelined := range []bool{false, true} {
		t.Run(fmt.Sprintf("pipelined=%t", isPipelined), func(t *testing.T) {
			t.Parallel()
			scenario := NewHealthyScenario(1, 7)
			scenario.Parameters, scenario.IsPipelined = upgradeToVersion3(scenario.Parameters, 3), isPipelined
			test(t, scenario)
		})
	}
}

func TestEarlySealsOfVersion3AreAuthenticAndFinal(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, behaviour := range append(adversary.ListParentSealBehaviours(), "voided_seal", "conflicting_seals") {
		t.Run(behaviour, func(t *testing.T) {
			t.Parallel()
			lieCount := 0
			for seed, sealLag := range []uint32{3, 3, 4, 2} {
				scenario := NewHealthyScenario(uint64(seed), 7)
				scenario.Parameters, scenario.IsPipelined = upgradeToVersion3(scenario.Parameters, sealLag), seed%2 == 1
				scenario.Parameters.EpochLength, scenario.LiarCount, scenario.Behaviours = 6, 2, []string{behaviour}
				result, err := New(scenario).Run()
				require.NoError(t, err, "seed=%d", seed)
				require.NotZero(t, result.Counts["early seal"], "seed=%d", seed)
				lieCount += result.Counts["behaviour "+behaviour]
			}
			require.NotZero(t, lieCount)
		})
	}
}

// findFinalDistance returns how many batches after batch its outcome became final, and that outcome.
func findFinalDistance(t *testing.T, s *Simulation, batch uint64) (distance uint64, digest *protocol.Hash) {
	isDecided := s.runUntil(time.Minute, func() bool { return s.getHead().Batch >= batch+protocol.MaxSealLag })
	requireNoViolation(t, s)
	require.True(t, isDecided)
	for distance = 1; ; distance++ {
		if digest, isFinal := s.oracle.listOutcomes(s.oracle.chain[batch+distance].header)[batch]; isFinal {
			return distance, digest
		}
	}
}

func TestSealOfVersion3IsFinalInTheFirstHeaderAfterIt(t *testing.T) {
	runInBothRounds(t, func(t *testing.T, scenario Scenario) {
		for sealDelayMillis, expectedDistance := range map[int]uint64{50: 1, 550: 2, 1050: 3} {
			scenario.SealDelay = time.Duration(sealDelayMillis) * time.Millisecond
			s := startCluster(t, scenario)
			for batch := s.getHead().Batch + 4; batch < 16; batch++ {
				distance, digest := findFinalDistance(t, s, batch)
				require.NotNil(t, digest, "sealDelay=%s batch=%d", scenario.SealDelay, batch)
				require.Equal(t, expectedDistance, distance, "sealDelay=%s batch=%d", scenario.SealDelay, batch)
			}
			requireNoViolation(t, s)
		}
	})
}

// The power fails after each of the batches around the handover in turn, while seals of each distance are pending.
func TestUpgradeToVersion3KeepsEverySealAcrossPowerLoss(t *testing.T) {
	slowtest.SkipIfShort(t)
	runInBothRounds(t, func(t *testing.T, scenario Scenario) {
		upgraded := scenario.Parameters
		upgraded.EpochLength, scenario.HasMemberChanges = 8, true
		scenario.Parameters = healthyParameters
		scenario.Parameters.EpochLength = upgraded.EpochLength
		for seed := range uint64(15) {
			scenario.Seed, scenario.SealDelay = seed, []time.Duration{0, 50 * time.Millisecond, 550 * time.Millisecond}[seed%3]
			s := startCluster(t, scenario)
			s.members[1].submitRequests(s.approveChange(func(change *protocol.Change) { change.Parameters = &upgraded }))
			require.True(t, s.runUntil(time.Minute, func() bool { return s.getHead().NextMemberSetHash != s.getHead().MemberSetHash }))
			handoverBatch := s.getHead().EpochStart + uint64(upgraded.EpochLength) - 1
			require.True(t, s.runUntil(time.Minute, func() bool { return s.getHead().Batch >= handoverBatch-1+seed/3 }))
			for _, m := range s.members {
				m.killProcesses(true)
				s.schedule(s.getPeriod(), m.ensureProcess)
			}
			_, digest := findFinalDistance(t, s, handoverBatch+12)
			require.True(t, s.oracle.chain[handoverBatch+1].header.RaisesSealLag, "seed=%d", seed)
			require.True(t, scenario.SealDelay == 0 || digest != nil, "seed=%d", seed)
		}
	})
}

func TestLateCertificateDoesNotVoidPromptSealInVersion3(t *testing.T) {
	slowtest.SkipIfShort(t)
	runInBothRounds(t, func(t *testing.T, scenario Scenario) {
		scenario.SealDelay = newPromptSealScenario().SealDelay
		for delay := 500 * time.Millisecond; delay < 2*time.Second; delay += 110 * time.Millisecond {
			s := startCluster(t, scenario)
			s.runFor(3 * s.getPeriod())
			requireSealOfLateBatch(t, s, delay)
		}
	})
}

// TestKnownIssueUnsealedBatchesLowerCapacity is the same case in version 2.
func TestUnsealedBatchesDelayNoSlotInVersion3(t *testing.T) {
	slowtest.SkipIfShort(t)
	runInBothRounds(t, func(t *testing.T, scenario Scenario) {
		scenario.Parameters = protocol.GetDefaultParameters().UpgradeFormat(300).UpgradeToVersion3(3)
		scenario.Network, scenario.SealDelay = Conditions{MinDelay: 164 * time.Millisecond}, time.Hour
		s := New(scenario)
		s.runFor(time.Minute)
		report := measurePace(s, 120, isAnyMember)
		requireNoViolation(t, s)
		require.Equal(t, report.pairCount, report.servedCount, "%s", report)
	})
}

// The liars' skip votes and commit votes are each added up, so few proofs accuse them all.
func TestHeaderOfVersion3ConvictsTheAccusedOfAnAggregateProofAtOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	runInBothRounds(t, func(t *testing.T, scenario Scenario) {
		scenario.MemberCount, scenario.LiarCount = 61, 20
		scenario.Behaviours, scenario.AreProofsShared = []string{"commit_and_skip"}, true
		s := New(scenario)
		require.True(t, s.runUntil(time.Minute, func() bool { return s.getHead().Convicted.CountMembers() > 0 }))
		firstBatch := s.getHead().Batch
		require.True(t, s.runUntil(time.Minute, func() bool { return s.getHead().Convicted.CountMembers() == scenario.LiarCount }))
		requireNoViolation(t, s)
		// Two in each header would take 9 further batches.
		require.LessOrEqual(t, s.getHead().Batch-firstBatch, uint64(4))
	})
}
