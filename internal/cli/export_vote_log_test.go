//go:build cgo && unix

package cli

import (
	"encoding/json"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/node/nodetest"
)

func TestExportIncludesBatchesThatOnlyVoteLogHolds(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	member := cluster.Members[0]
	var isFull atomic.Bool
	member.InjectFullDisk(&isFull)
	cluster.StartAll()
	// Every further batch needs a vote of member 0.
	cluster.StopMember(3)
	cluster.WaitForProgress(0, 2)
	isFull.Store(true)
	delivered := cluster.WaitForProgress(0, 5)
	cluster.StopMember(0)
	var exported audit.Manifest
	require.NoError(t, json.Unmarshal([]byte(runShell(t, t.TempDir(),
		"laketon export --out a.bundle --data-dir "+member.DataDirectory+" >/dev/null\nlaketon audit --json a.bundle --genesis "+cluster.GenesisFile)), &exported))
	require.GreaterOrEqual(t, exported.LastBatch, delivered.Batch)
}
