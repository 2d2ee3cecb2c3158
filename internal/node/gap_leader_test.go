package node_test

import (
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/node/route"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/wire"
)

// An application that resumes its stream inside the gap gets no certificate of the batch that it should seal.
func TestKnownIssueNodeLeadsWhileItFetchesGap(t *testing.T) {
	t.Parallel()
	const index, maxBatchCount = 3, 200
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	cluster.StopMember(index)
	require.NoError(t, os.RemoveAll(cluster.Members[index].Config.DataDirectory))
	// The engine fetches a shorter gap itself.
	cluster.WaitForBatch(0, 2*wire.MaxChainCommitCount)
	var isHistoryDelayed atomic.Bool
	isHistoryDelayed.Store(true)
	setFrameFilter(cluster.Members[index], func(frame []byte) bool {
		message, err := wire.Decode(frame)
		return isHistoryDelayed.Load() && err == nil && route.ClassifyMessage(message.Body) == route.ServiceHistory
	})
	cluster.StartAll()
	hasLed := false
	for batchCount := 0; batchCount < maxBatchCount && !hasLed; batchCount++ {
		hasLed = cluster.WaitForProgress(0, 1).Leader == index
	}
	cluster.WaitForStatus(index, func(status *document.Status) bool { return status.MissingBatchCount > 0 })
	knownissue.RequireReproduced(t, hasLed)
	isHistoryDelayed.Store(false)
	cluster.WaitForBatch(index, 1)
}
