package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

func restartMembers(members ...*member) {
	for _, m := range members {
		m.killProcesses(false)
	}
	for _, m := range members {
		m.ensureProcess()
	}
}

func setClockOffsets(members []*member, offset time.Duration) {
	for _, m := range members {
		m.setClockOffset(offset)
	}
}

// startInRegions returns a cluster with f liars that behave honestly so far, after ten seconds.
func startInRegions(t *testing.T, seed uint64, edit func(*Scenario), roundTripMillis ...int) *Simulation {
	scenario := newLyingScenario(seed, getClusterSize())
	setRoundTrips(&scenario, roundTripMillis...)
	if scenario.CoreCount = 4; edit != nil {
		edit(&scenario)
	}
	s := startCluster(t, scenario)
	s.runFor(10*time.Second - s.now)
	requireNoViolation(t, s)
	return s
}

func TestBatchesResumeAfterQuorumOfClocksWasAYearAhead(t *testing.T) {
	t.Parallel()
	s := startWithLyingCoordinators(t, getClusterSize(), 1, localArea)
	stepped := append(s.listMembers(func(m *member) bool { return m.isLiar }), s.listMembers((*member).isHonest)[:s.verifier.QuorumSize-s.scenario.LiarCount]...)
	setClockOffsets(stepped, 365*24*time.Hour)
	// A liar's new process has seen no step, so it proposes and votes for the future time.
	restartMembers(stepped[:s.scenario.LiarCount]...)
	s.runFor(5 * time.Second)
	setClockOffsets(s.members, 365*24*time.Hour)
	s.runFor(5 * time.Second)
	setClockOffsets(s.members, 0)
	s.runFor(5 * time.Second)
	restartMembers(s.members...)
	startBatch := s.oracle.getCommittedCount()
	s.runFor(10 * time.Second)
	requireNoViolation(t, s)
	require.Greater(t, s.oracle.getCommittedCount(), startBatch+10)
}

// The clocks are three hours behind as the proposal arrives, and correct again once its votes are lost.
func TestRoundEndsAfterClocksSteppedBackDuringIt(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 4)
	round, hasStepped := s.getHead().Round+1, false
	s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		if getMessageKind(message) == "Proposal" && !hasStepped {
			hasStepped = true
			setClockOffsets(s.members, -3*time.Hour)
			s.schedule(s.getPeriod(), func() { setClockOffsets(s.members, 0) })
		}
		return getMessageKind(message) == "prepare vote" && message.Progress.Round == round
	}})
	s.runFor(2 * s.getPeriod())
	requireCurrentWithin(t, s, 3*time.Second)
}

// No proposal arrives, so no repeat shortens the run of skip certificates.
func TestBatchesResumeAfterRestartInLongStall(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startHealthyCluster(t, 1, 4)
	s.members[3].killProcesses(false)
	removeFilter := s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool { return getMessageKind(message) == "Proposal" }})
	// A resignation ends each round at once.
	s.network.onSend = func(sender *process, _ *wire.Message, _, _ int) {
		progress := wire.Progress{Round: sender.status.Round, Batch: sender.status.Batch}
		sender.scheduleDelivery(sender.status.Coordinator, &wire.Message{Progress: progress, Body: new(wire.Resignation)})
	}
	require.True(t, s.runUntil(24*time.Hour, func() bool { return s.counts["skip quorum"] > wire.MaxChainCertificateCount+64 }), s.violation)
	s.network.onSend = nil
	s.runFor(2 * checkpointInterval)
	restartMembers(s.members...)
	removeFilter()
	s.checkProgress()
	requireNoViolation(t, s)
}

// listStallReasons returns the reasons that honest members give for a stall during the next ten seconds.
func listStallReasons(s *Simulation) (reasons []consensus.Reason) {
	for range 100 {
		s.runFor(100 * time.Millisecond)
		for _, m := range s.members {
			if status := m.processes[0].status; status.State == consensus.StateStalled && !slices.Contains(reasons, status.Reason) {
				reasons = append(reasons, status.Reason)
			}
		}
	}
	return reasons
}

func TestStallNamesItsTrueReason(t *testing.T) {
	t.Run("before_start_time", func(t *testing.T) {
		s := New(NewHealthyScenario(1, 7))
		setClockOffsets(s.members, -time.Hour)
		s.runFor(5 * time.Second)
		require.Equal(t, []consensus.Reason{"not_started"}, listStallReasons(s))
	})
	t.Run("delay", func(t *testing.T) {
		s := startHealthyCluster(t, 1, 7)
		// The measured round trips do not show this delay, so the allowance does not cover it.
		s.network.getExtraDelay = func(protocol.MemberID, *wire.Message) time.Duration { return 200 * time.Millisecond }
		reasons := listStallReasons(s)
		require.Contains(t, reasons, consensus.Reason("network_delay"))
		require.Subset(t, []consensus.Reason{"network_delay", consensus.ReasonTimeout}, reasons)
	})
	t.Run("clocks", func(t *testing.T) {
		s := startHealthyCluster(t, 1, 7)
		setClockOffsets(s.members[:3], -time.Minute)
		s.runFor(5 * time.Second)
		reasons := listStallReasons(s)
		require.Contains(t, reasons, consensus.ReasonClockDisagreement)
		require.NotContains(t, reasons, consensus.Reason("network_delay"))
	})
}

func TestSilentThirdCostsNoSlot(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, restartCount := range map[string]int{"after_restarts": 4, "without_restarts": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				// Until the liars fall silent, the two near regions are a quorum.
				s := startInRegions(t, seed, func(scenario *Scenario) { scenario.LyingCoordinatorCount = new(0) }, 16, 90, 90)
				restarted := s.listMembers(func(m *member) bool { return m.isHonest() && m.id != s.getHead().Coordinator })[:restartCount]
				for _, m := range restarted {
					m.killProcesses(false)
					s.schedule(4*time.Second, m.ensureProcess)
				}
				s.runFor(12 * time.Second)
				setBehaviours(t, s, "silence")
				s.runFor(3 * time.Second)
				report := measurePace(s, 40, isAnyMember)
				requireNoViolation(t, s)
				require.Empty(t, report.lateSlots, "%s", report)
				require.Zero(t, report.failedRoundCount, "%s", report)
			}
		})
	}
}

func TestLiarsThatServeFewMembersCauseNoLongWait(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := uint64(4); seed < selectScale[uint64](6, 12); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { requireNoLongWait(t, seed) })
	}
}

// measureEntrySpread keeps, in the result, the longest time from the first of members entering a round until the last has.
func measureEntrySpread(s *Simulation, members []*member) *time.Duration {
	var maxSpread time.Duration
	var entryTimes []time.Duration
	var sampleRounds func()
	sampleRounds = func() {
		for _, m := range members {
			round := int(m.processes[0].status.Round)
			for len(entryTimes) <= round {
				entryTimes = append(entryTimes, s.now)
			}
			if round+1 < len(entryTimes) {
				maxSpread = max(maxSpread, s.now-entryTimes[round+1])
			}
		}
		s.schedule(5*time.Millisecond, sampleRounds)
	}
	sampleRounds()
	return &maxSpread
}

func requireNoLongWait(t *testing.T, seed uint64) {
	t.Parallel()
	s := startInRegions(t, seed, func(scenario *Scenario) {
		scenario.Network.MinDelay, scenario.Parameters.EpochLength = 30*time.Millisecond, 8
	})
	honest := s.listMembers((*member).isHonest)
	lastServed := honest[len(honest)/4].id
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
		return s.members[from].isLiar && s.members[to].isHonest() && to > lastServed
	}})
	if seed%2 == 0 {
		setBehaviours(t, s, "prepare_and_skip_certificates", "selective_skip_certificate", "quorum_only", "selective_collector")
	}
	firstBatch, maxSpread := s.getHead().Batch+1, measureEntrySpread(s, honest)
	report := measurePace(s, 80, isAnyMember)
	requireNoViolation(t, s)
	maxLyingCount := 0
	for _, committed := range s.oracle.chain[firstBatch:] {
		header, lyingCount := committed.header, 0
		for round := header.ParentRound + 1; round < header.Round; round++ {
			coordinator := s.verifier.ComputeCoordinatorOrder(header).GetCoordinator(header.Batch, round)
			require.True(t, s.members[coordinator].isLiar, "round=%d of an honest coordinator failed", round)
			lyingCount++
		}
		maxLyingCount = max(maxLyingCount, lyingCount)
	}
	require.Less(t, *maxSpread, s.scenario.Network.MinDelay*5/2, "the time for all honest members to enter a round")
	require.Less(t, report.computeWait(1), time.Duration(max(2, maxLyingCount))*time.Second, "%s", report)
}

func TestMembersAreCurrentSoonAfterClocksReturn(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(4) {
		s := startInRegions(t, seed, func(scenario *Scenario) { scenario.Behaviours = []string{"silence"} }, 1, 110, 110)
		stepped := s.listMembers((*member).isHonest)[:3]
		setClockOffsets(stepped, 900*time.Millisecond)
		s.runFor(20 * time.Second)
		setClockOffsets(stepped, 0)
		report := measurePace(s, 12, isAnyMember)
		requireNoViolation(t, s)
		require.Less(t, report.computeWait(1), 3*time.Second, "seed=%d: %s", seed, report)
	}
}

// The time bound is sized as docs/concepts/how-it-works.md says.
func TestEverySlotGetsBatchAtLongRoundTrip(t *testing.T) {
	slowtest.SkipIfShort(t)
	for roundTripMillis, maxErrorMillis := range map[int]uint32{160: 320, 220: 440} {
		t.Run(fmt.Sprint(roundTripMillis), func(t *testing.T) {
			t.Parallel()
			s := startInRegions(t, 1, func(scenario *Scenario) { scenario.Parameters.MaxTimeErrorMillis = maxErrorMillis }, roundTripMillis, roundTripMillis, roundTripMillis)
			report := measurePace(s, 40, isAnyMember)
			requireNoViolation(t, s)
			require.Equal(t, report.slotCount, report.batchCount, "%s", report)
		})
	}
}

func TestParameterChangePassesWhileDelayExceedsTimeBound(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, delay := range []time.Duration{130 * time.Millisecond, 400 * time.Millisecond, time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			s := startChangingCluster(t, 1, 0)
			s.setConditions(Conditions{MinDelay: delay, Jitter: 4 * time.Millisecond})
			s.runFor(30 * time.Second)
			expected := s.scenario.Parameters
			expected.PeriodMillis, expected.MaxTimeErrorMillis = 5000, 4000
			requests := s.approveChange(func(change *protocol.Change) {
				change.Parameters, change.ExpiryUnixMillis = &expected, s.verifier.StartTimeUnixMillis+time.Hour.Milliseconds()
			})
			s.members[0].submitRequests(requests)
			isChanged := s.runUntil(20*time.Minute, func() bool { return s.oracle.getCurrentVerifier().MemberSet.Parameters == expected })
			requireNoViolation(t, s)
			require.True(t, isChanged, s.describeMembers())
			t.Logf("changedAfter=%s batchCount=%d", s.now, s.oracle.getCommittedCount())
		})
	}
}
