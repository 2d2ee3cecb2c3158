package consensus_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

// Expected failure: the member follows a forged handover to the genuine member set 1, and then that set's batches (journal/bug-forged-history-kept.md).
func TestKnownIssueRestoredNodeKeepsForgedHistory(t *testing.T) {
	buildEpoch := func(timeOffsetMillis int64) (first, next *testnet.Network, epoch []*protocol.LeaderCertificate) {
		first = testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
		epoch, next = first.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1, 2, 3}}, func(header *protocol.Header) { header.TimeUnixMillis += timeOffsetMillis })
		return first, next, epoch
	}
	forger, _, forged := buildEpoch(1)
	_, next, genuine := buildEpoch(0)
	genuine = slices.Concat(genuine, next.BuildChain(8, nil))
	m := startWithLostLog(t, forger)
	m.minSetNumber = 1
	m.restartProcess()
	m.learnHandover()
	m.deliverChain(buildChain(forged, 1, 4))
	require.EqualValues(t, 4, m.engine.GetStatus().Batch)

	m.deliverChain(buildChain(genuine, 9, 12))
	status, isForgeryKept := m.engine.GetStatus(), m.trust.ListHandovers()[0].Certificate.Header.ComputeHash() != genuine[3].Header.ComputeHash()
	knownissue.RequireReproduced(t, isForgeryKept && status.Batch == 12 && status.Reason != consensus.ReasonFork)
}
