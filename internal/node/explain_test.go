package node_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/explain"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
)

func TestStallIsExplainedWhileItLastsAndAfterRestart(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	cluster.WaitForProgress(0, 2)
	nodeClient, err := client.New(cluster.Trust, cluster.Members[3].APIURL, cluster.Members[0].APIURL)
	require.NoError(t, err)
	namesStoppedMembers := func(explanation *explain.Explanation) bool {
		return len(slices.DeleteFunc(slices.Clone(explanation.Missing), func(entry explain.MissingEntry) bool { return !entry.IsConfirmed || entry.Member < 2 })) == 2
	}
	cluster.StopMember(2)
	cluster.StopMember(3)
	var stalled *explain.Explanation
	var failures []client.NodeFailure
	cluster.WaitForStatus(0, func(status *document.Status) bool {
		stalled, failures, err = nodeClient.ExplainBatch(t.Context(), status.Batch+1, nodetest.Timeout)
		return err == nil && !stalled.IsCertified && namesStoppedMembers(stalled)
	})
	require.Len(t, failures, 1)

	cluster.StopMember(0)
	cluster.StartAll()
	certificate := cluster.WaitForBatch(0, stalled.Batch).GetDecoded()
	actual, _, err := cluster.Members[0].Client.ExplainBatch(t.Context(), stalled.Batch, nodetest.Timeout)
	require.NoError(t, err)
	require.True(t, actual.IsCertified && actual.IsLate && namesStoppedMembers(actual), "%v", actual.ListLines())
	index := slices.IndexFunc(actual.Rounds, func(round *explain.Round) bool { return round.Round == certificate.Header.Round })
	require.Equal(t, certificate.Header.Coordinator, actual.Rounds[index].Coordinator)
}
