package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The oracle verifies every certificate that a member accepts.
func TestCancellingSharesLeaveCertificatesValid(t *testing.T) {
	t.Parallel()
	scenario := newLyingScenario(1, 7)
	scenario.IsRealCryptography = true
	s := startCluster(t, scenario)
	setBehaviours(t, s, "cancelling_shares")
	require.Zero(t, measureService(t, s, 8).missCount)
	require.Positive(t, s.listMembers(func(m *member) bool { return m.isLiar })[0].processes[0].liar.GetCounts()["cancelling_shares"])
}

// Invalid shares make collectors split their votes. A collector ignores a member
// that it blames, and every quorum needs all honest members.
func TestCancellingKeysGetNoMemberBlamed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		scenario := newLyingScenario(seed, 7)
		scenario.HasCancellingKeys, scenario.LyingCoordinatorCount = true, new(0)
		s := startCluster(t, scenario)
		coordinator := s.getCoordinator()
		setBehaviours(t, s, "invalid_shares")
		require.Zero(t, measureService(t, s, 8).missCount, "seed=%d", seed)
		require.Same(t, coordinator, s.getCoordinator())
	}
}

func startClusterWithConvictedLiars(t *testing.T) *Simulation {
	scenario := newLyingScenario(1, 10)
	scenario.LyingCoordinatorCount, scenario.AreProofsShared = new(0), true
	s := startCluster(t, scenario)
	setBehaviours(t, s, "conflicting_votes")
	require.True(t, s.runUntil(time.Minute, func() bool { return s.getHead().Convicted.CountMembers() == scenario.LiarCount }))
	return s
}

// A search would find the invalid shares, and expel their senders.
func TestSharesOfProvedMembersAreNotSearched(t *testing.T) {
	t.Parallel()
	s := startClusterWithConvictedLiars(t)
	setBehaviours(t, s, "invalid_shares")
	require.Zero(t, measureService(t, s, 8).missCount)
	require.Positive(t, s.listByzantine()[0].processes[0].liar.GetCounts()["invalid_shares"])
	require.Zero(t, s.counts["expulsion"])
}

// An operator's mistake can get a correct member convicted, and the cluster may need its votes.
func TestSharesOfProvedMembersCompleteAQuorum(t *testing.T) {
	t.Parallel()
	s := startClusterWithConvictedLiars(t)
	setBehaviours(t, s)
	require.NoError(t, s.listByzantine()[0].processes[0].liar.SetBehaviours([]string{"invalid_shares"}))
	stopped := s.listMembers(func(m *member) bool { return !m.isLiar && m != s.getCoordinator() })[0]
	stopped.killProcesses(false)
	require.Zero(t, measureService(t, s, 10, stopped).missCount)
	require.Positive(t, s.counts["expulsion"])
}
