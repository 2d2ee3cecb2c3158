package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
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

// The leader loses power after the sync of its vote log, and before it has sent the seal or stored it in its seal log.
func TestKnownIssueLoggedSealWithoutAvailabilityEndsVoid(t *testing.T) {
	t.Parallel()
	isVoid := func(scenario Scenario) bool {
		scenario.Parameters.SealLag, scenario.SealDelay = protocol.MaxSealLag, 10*time.Millisecond
		s := startCluster(t, scenario)
		removeFilter := dropMessages(s, "Seal")
		requireNewBatches(t, s, 1, time.Second)
		sealed := s.getHead()
		leader := s.members[sealed.Leader]
		require.True(t, s.runUntil(time.Second, func() bool { return leader.isVotingAt(sealed.Batch) }))
		s.runFor(100 * time.Millisecond)
		leader.killProcesses(true)
		leader.disk.seals = nil
		removeFilter()
		leader.ensureProcess()
		require.True(t, s.runUntil(time.Minute, func() bool { return s.getHead().Batch == sealed.Batch+protocol.MaxSealLag }))
		requireNoViolation(t, s)
		return s.getHead().SealDigest == nil
	}
	require.False(t, isVoid(NewHealthyScenario(1, 7)), "control: no gateways")
	knownissue.RequireReproduced(t, isVoid(enableGateways(NewHealthyScenario(1, 7))))
}
