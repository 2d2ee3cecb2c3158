package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestFullDiskDeliversNoBatchBeyondOverflowLog(t *testing.T) {
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	gate := &durabilityGate{trust: network.Trust, writer: new(commitWriter)}
	gate.writer.isFailing.Store(true)
	gate.writer.isDiskFull.Store(true)
	gate.writer.overflowBatch.Store(3)
	for batch := range uint64(2 * maxUnsyncedCount) {
		gate.releaseActions(0, &consensus.Actions{Commits: []consensus.Commit{{Certificate: &protocol.LeaderCertificate{Header: protocol.Header{Batch: batch + 1}}}}})
	}
	require.EqualValues(t, 3, gate.deliveredBatch)
	require.Len(t, gate.withheld, maxUnsyncedCount)
}
