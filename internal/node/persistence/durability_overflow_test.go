package persistence

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/storage/overflowlog"
)

func TestFullDiskDeliversNoBatchBeyondOverflowLog(t *testing.T) {
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	gate := &durabilityGate{trust: network.Trust, writer: new(commitWriter)}
	gate.writer.isFailing.Store(true)
	gate.writer.overflowBatch.Store(3)
	for batch := range uint64(2 * maxUnsyncedCount) {
		gate.releaseActions(0, &consensus.Actions{Commits: []consensus.Commit{{Certificate: &protocol.LeaderCertificate{Header: protocol.Header{Batch: batch + 1}}}}})
	}
	require.EqualValues(t, 3, gate.deliveredBatch)
	require.Len(t, gate.withheld, maxUnsyncedCount)
}

// openFailingWriter returns a writer with its logs in directory, in the state after a failed sync of the archive.
func openFailingWriter(t *testing.T, network *testnet.Network, directory string) *commitWriter {
	handovers, err := handoverlog.Open(directory, network.Trust)
	require.NoError(t, err)
	overflow, err := overflowlog.Open(directory, network.Verifier.NetworkID, nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = overflow.Close() })
	writer := &commitWriter{logger: slog.New(slog.DiscardHandler), handovers: handovers, overflow: overflow, wakeLoop: func() {}}
	writer.isFailing.Store(true)
	return writer
}

func TestOverflowLogHasNoGapAfterCommitBursts(t *testing.T) {
	const burstSize = 100
	network, directory := testnet.New(4, 1, protocol.GetDefaultParameters()), t.TempDir()
	writer := openFailingWriter(t, network, directory)
	template := network.BuildChain(1, nil)[0]
	for batch := uint64(1); batch <= maxQueuedCommitCount+2*burstSize; batch++ {
		certificate := *template
		certificate.Header.Batch = batch
		writer.followActions(&consensus.Actions{Commits: []consensus.Commit{{Certificate: &certificate}}})
		if batch%burstSize == 0 {
			writer.storeOverflow()
		}
	}
	records, err := overflowlog.ReadRecords(directory, network.Verifier.NetworkID)
	require.NoError(t, err)
	require.EqualValues(t, writer.overflowBatch.Load(), len(records.Certificates))
	require.Greater(t, len(records.Certificates), 2*maxUnsyncedCount)
	require.True(t, writer.isOverflowFailing.Load())
}

func TestBlockedDiskDeliversNoUnsyncedBatch(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	gate := &durabilityGate{trust: network.Trust, writer: new(commitWriter)}
	gate.writer.syncedBatch.Store(2)
	for index, certificate := range network.BuildChain(8, nil) {
		gate.releaseActions(time.Duration(index)*time.Second, &consensus.Actions{Commits: []consensus.Commit{{Certificate: certificate}}})
	}
	require.EqualValues(t, 2, gate.deliveredBatch)
	require.True(t, gate.describeDelivery(8*time.Second, consensus.Status{Batch: 8}).IsStuck)
}

func TestOverflowLogReceivesUnsyncedHandover(t *testing.T) {
	network, directory := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}), t.TempDir()
	writer := openFailingWriter(t, network, directory)
	network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	writer.storeOverflow()
	records, err := overflowlog.ReadRecords(directory, network.Verifier.NetworkID)
	require.NoError(t, err)
	require.Len(t, records.Handovers, 1)
}
