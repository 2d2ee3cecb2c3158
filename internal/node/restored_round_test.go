package node_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
)

// Expected failure: the node has the inputs of an intact one without a quorum (journal/bugs/restored-node-reports-delivered-round.md).
func TestKnownIssueRestoredNodeReportsDeliveredRoundLeaderless(t *testing.T) {
	t.Parallel()
	// The first round after the backup can really fail on a busy host, and the steps are then repeated.
	isReproduced := false
	for attempt := 0; attempt < 10 && !isReproduced; attempt++ {
		isReproduced = reportsDeliveredRoundLeaderless(t)
	}
	knownissue.RequireReproduced(t, isReproduced)
}

func reportsDeliveredRoundLeaderless(t *testing.T) bool {
	cluster, backup := nodetest.StartCluster(t, 4, nodetest.GetParameters()), t.TempDir()
	restored := cluster.Members[3]
	cluster.WaitForBatch(3, 2)
	cluster.StopMember(3)
	require.NoError(t, os.CopyFS(backup, os.DirFS(restored.Config.DataDirectory)))
	cluster.StartMember(3)
	isDelivered := make(map[uint64]bool)
	for batch := cluster.WaitForProgress(3, 3).GetDecoded().Header.Batch; batch > 0; batch-- {
		isDelivered[cluster.WaitForBatch(3, batch).GetDecoded().Header.Round] = true
	}
	for index := range cluster.Members {
		cluster.StopMember(index)
	}
	require.NoError(t, os.RemoveAll(restored.Config.DataDirectory))
	require.NoError(t, os.Remove(restored.Config.VoteLogFile))
	require.NoError(t, os.CopyFS(restored.Config.DataDirectory, os.DirFS(backup)))
	cluster.StartMember(3)
	defer cluster.StopMember(3)
	var reportedRound uint64
	require.Eventually(t, func() bool {
		status, err := restored.Client.GetStatus(t.Context())
		if err != nil {
			return false
		}
		reportedRound = status.Round
		round, err := restored.Client.GetRound(t.Context(), status.Round)
		return err == nil && round.Status == document.RoundLeaderless && !round.IsFinal
	}, nodetest.Timeout, 20*time.Millisecond)
	return isDelivered[reportedRound]
}
