package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

func TestEveryEquivocationInAPartitionIsProvedAndConvicted(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, behaviour := range []string{
		"many_conflicting_votes", "single_conflict", "conflict_with_aggregate", "conflict_with_late_vote", "single_commit_and_skip", "single_double_proposal",
	} {
		t.Run(behaviour, func(t *testing.T) {
			t.Parallel()
			scenario := NewHealthyScenario(1, 13)
			// Two of the behaviours need an honest coordinator.
			scenario.LiarCount, scenario.LyingCoordinatorCount, scenario.AreProofsShared = 4, new(0), true
			s := startCluster(t, scenario)
			honest := s.listMembers((*member).isHonest)
			lastWest := honest[len(honest)/2].id
			s.addFilter(filter{isPartition: true, isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
				return s.members[from].isHonest() && s.members[to].isHonest() && from <= lastWest != (to <= lastWest)
			}})
			for _, m := range s.listMembers(func(m *member) bool { return m.isLiar }) {
				require.NoError(t, m.processes[0].liar.SetBehaviours([]string{behaviour, "consistent_votes"}))
			}
			s.runFor(20 * time.Second)
			for _, m := range honest {
				m.killProcesses(false)
				m.ensureProcess()
			}
			s.runFor(5 * time.Second)
			s.healCluster()
			s.checkEvidence()
			s.runFor(15 * time.Second)
			requireNoViolation(t, s)
			require.NotZero(t, s.counts["exposed liar"])
			require.GreaterOrEqual(t, s.counts["conviction"], s.counts["exposed liar"])
		})
	}
}

func TestProofsReturnToAProcessThatReplacesAnotherWithoutALinkOutage(t *testing.T) {
	scenario := NewHealthyScenario(1, 4)
	scenario.LiarCount, scenario.LyingCoordinatorCount, scenario.AreProofsShared = 1, new(0), true
	s := startCluster(t, scenario)
	liar, restarted := s.listMembers(func(m *member) bool { return m.isLiar })[0], s.listMembers((*member).isHonest)[0]
	require.NoError(t, liar.processes[0].liar.SetBehaviours([]string{"many_conflicting_votes"}))
	s.runFor(20 * time.Second)
	require.True(t, restarted.processes[0].evidence.accused[liar.id])

	require.NoError(t, liar.processes[0].liar.SetBehaviours(nil))
	s.runFor(5 * time.Second)
	restarted.killProcesses(true)
	restarted.disk.evidence = evidenceDisk{}
	restarted.ensureProcess()
	// The timeout is short, because the claim of a late seal would also carry the status.
	require.True(t, s.runUntil(s.getPeriod(), func() bool { return restarted.processes[0].evidence.accused[liar.id] }))
	requireNoViolation(t, s)
}

// measureEquivocatorLinks returns the number of honest members that keep a link to each of 12 proved equivocators, which must follow the chain.
func measureEquivocatorLinks(t *testing.T, seed uint64) (s *Simulation, linkCounts []int) {
	scenario := NewHealthyScenario(seed, 120)
	scenario.LiarCount, scenario.Behaviours, scenario.AreProofsShared = 12, []string{"many_conflicting_votes"}, true
	s = New(scenario)
	s.runFor(10 * time.Second)
	require.Nil(t, s.violation)
	expected := s.oracle.getCommittedCount() + 1
	s.runFor(4 * time.Second)
	for _, equivocator := range s.listMembers(func(m *member) bool { return m.isLiar }) {
		linkCounts = append(linkCounts, len(s.listMembers(func(m *member) bool { return !m.isLiar && !m.processes[0].hasExpelled(equivocator.id) })))
		require.GreaterOrEqual(t, equivocator.processes[0].status.Batch, expected)
	}
	return s, linkCounts
}

func TestProvedEquivocatorsLoseMostLinksAndStillFollowTheChain(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s, linkCounts := measureEquivocatorLinks(t, 1)
	scenario, totalLinkCount := s.scenario, 0
	for _, linkCount := range linkCounts {
		totalLinkCount += linkCount
		require.Less(t, linkCount, (scenario.MemberCount-scenario.LiarCount)/2)
	}
	require.Less(t, totalLinkCount, 50*scenario.LiarCount)
	// Only collectors keep one that they have not exempted.
	const unrestrictedLinkCount, maxCollectorCount = 32, 18
	exceeding := s.listMembers(func(m *member) bool {
		p := m.processes[0]
		return !m.isLiar && 0 < len(s.listMembers(func(peer *member) bool {
			return peer.isLiar && !p.hasExpelled(peer.id) && p.evidence.newExemptionRandom(peer.id).IntN(scenario.MemberCount) >= unrestrictedLinkCount
		}))
	})
	require.LessOrEqual(t, len(exceeding), maxCollectorCount)
}

// The other copy of the vote log restores the convicting header, so its proof must survive too.
func TestProofSurvivesRollbackOfEveryDataDirectory(t *testing.T) {
	scenario := NewHealthyScenario(1, 4)
	scenario.LiarCount, scenario.LyingCoordinatorCount, scenario.AreProofsShared = 1, new(0), true
	s := startCluster(t, scenario)
	liar, honest := s.listMembers(func(m *member) bool { return m.isLiar })[0], s.listMembers((*member).isHonest)
	for _, m := range honest {
		m.backup = m.disk.cloneContent()
	}
	require.NoError(t, liar.processes[0].liar.SetBehaviours([]string{"single_conflict"}))
	require.True(t, s.runUntil(convictionTimeout, func() bool { return len(s.oracle.convictions) > 0 }))
	for _, m := range honest {
		m.killProcesses(true)
	}
	for _, m := range honest {
		m.backup.keepKeyDirectory(m.disk)
		m.disk = m.backup
		m.ensureProcess()
	}
	s.runFor(proofTimeout)
	s.checkRetention()
	requireNoViolation(t, s)
}
