package sim

import (
	"testing"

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
