package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
)

// The leader has lost both vote logs, so its signer cannot refuse a second digest.
func TestRestartedLeaderDoesNotSealEarlierBatch(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 7)
	header := s.oracle.chain[s.oracle.getCommittedCount()].header
	leader := s.members[header.Leader]
	// Without a quorum the batch stays open.
	for _, m := range s.listMembers(func(m *member) bool { return m != leader })[:2] {
		m.killProcesses(false)
	}
	leader.killProcesses(true)
	leader.disk = newEmptyDisk()
	s.oracle.recordLogLoss(leader, false)
	leader.ensureProcess()
	restarted := leader.processes[0]
	require.True(t, s.runUntil(5*time.Second, func() bool { return restarted.status.Batch == header.Batch }), s.describeMembers())
	require.ErrorIs(t, restarted.engine.RequestSeal(restarted.readClocks(), header.Batch, protocol.Hash{1}, nil), consensus.ErrCannotSign)
}
