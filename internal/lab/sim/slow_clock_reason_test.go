package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
)

// listReasonsOfSlowVoter returns the reasons that a member of a bare quorum reports while packets take at least delay, and its clock is behind by lag.
func listReasonsOfSlowVoter(t *testing.T, delay, lag time.Duration) map[consensus.Reason]bool {
	t.Helper()
	s, reasons := startHealthyCluster(t, 1, 4), make(map[consensus.Reason]bool)
	s.network.conditions.MinDelay = delay
	s.runFor(10 * time.Second)
	s.members[3].killProcesses(false)
	s.members[0].setClockOffset(-lag)
	for end := s.now + 30*time.Second; s.now < end; s.runFor(10 * time.Millisecond) {
		reasons[s.members[0].processes[0].status.Reason] = true
	}
	return reasons
}

// Expected failure: to this voter, its own lag looks like a coordinator's postdating of a late header (journal/bugs/slow-clock-reports-network-delay.md).
func TestKnownIssueSlowClockReportsNetworkDelay(t *testing.T) {
	t.Parallel()
	isReproduced := false
	for _, delay := range []time.Duration{50 * time.Millisecond, 100 * time.Millisecond} {
		require.NotContains(t, listReasonsOfSlowVoter(t, delay, 0), consensus.ReasonNetworkDelay, "delay=%s", delay)
		isReproduced = isReproduced || listReasonsOfSlowVoter(t, delay, 400*time.Millisecond)[consensus.ReasonNetworkDelay]
	}
	knownissue.RequireReproduced(t, isReproduced)
}
