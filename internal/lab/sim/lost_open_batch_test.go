package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The other members must not continue from the batches before the gap, while the importer waits for its open batch.
func TestSingleImporterWithoutOpenBatchRestoresAllMembers(t *testing.T) {
	s := startHealthyCluster(t, 1, 4)
	s.runFor(40 * s.getPeriod())
	batch := s.oracle.getCommittedCount()
	imported := slices.Delete(slices.Clone(s.members[0].disk.commits[:batch]), int(batch-2), int(batch-1))
	for _, m := range s.members {
		m.killProcesses(false)
	}
	for _, m := range s.members {
		m.disk.archive, imported = archive{commits: imported}, nil
		recoverWithoutLogs(t, m)
		m.ensureProcess()
	}
	require.True(t, s.runUntil(time.Minute, func() bool { return s.members[3].isVotingAt(batch + 3) }), s.describeMembers())
	requireNoViolation(t, s)
}
