package signing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/health"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestSignerLagInRetiredSetCausesNoReconnection(t *testing.T) {
	t.Parallel()
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	signing, snapshot, reported := &Remote{trust: network.Trust, status: new(health.Board)}, new(health.Snapshot), &wire.Progress{Batch: 1}
	signing.status.StoreSnapshot(snapshot)
	signing.reportedProgress.Store(reported)
	require.Same(t, reported, signing.GetRepairableLag())
	network.HandOver(testnet.Edit{JoinCount: 1}, nil)
	require.Nil(t, signing.GetRepairableLag())
	snapshot.SetNumber = 1
	require.Same(t, reported, signing.GetRepairableLag())
}
