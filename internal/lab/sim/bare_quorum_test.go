package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The target gets only q-1 replies, so a rule that needs q after a pause or a restart stalls the cluster (journal/bugs/stale-machine.md).
func TestBareQuorumResumesAfterPauseAndRestart(t *testing.T) {
	for memberCount := 4; memberCount <= 6; memberCount++ {
		s := startHealthyCluster(t, 1, memberCount)
		target := s.members[0]
		for _, m := range s.members[s.oracle.quorumSize:] {
			m.killProcesses(true)
		}
		requireProgress := func(fault string) {
			batch := s.oracle.getCommittedCount() + progressBatchCount
			require.True(t, s.runUntil(time.Minute, func() bool { return target.isVotingAt(batch) }), "memberCount=%d fault=%s", memberCount, fault)
		}
		paused := target.processes[0]
		paused.pausedAt, paused.pausedUntil = s.now, s.now+30*time.Second
		requireProgress("pause")
		target.killProcesses(false)
		target.ensureProcess()
		requireProgress("restart")
		moveBack := target.moveToNewMachine()
		s.runFor(3 * time.Second)
		moveBack()
		requireProgress("abandoned move")
		requireNoViolation(t, s)
	}
}
