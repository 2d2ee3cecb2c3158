package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestEarlySealIsFinalAtOnceAndMustBeRepeated(t *testing.T) {
	network, digest := testnet.New(4, 1, protocol.GetDefaultParameters().UpgradeFormat(80)), &protocol.Hash{1}
	chain := network.BuildChain(3, func(header *protocol.Header) {
		header.SealDigest = nil // Batch 3 contradicts its parent.
		if header.Batch == 2 {
			header.EarlySeals[0] = digest
		}
	})
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(chain[:2]...)
	client, err := New(network.Trust, node.URL)
	require.NoError(t, err)
	seal, err := client.GetSeal(t.Context(), 1)
	require.NoError(t, err)
	require.True(t, seal.IsFinal)
	require.Equal(t, digest, seal.Digest)

	node.PublishCertificates(chain[2])
	var watched []document.HexBytes
	require.ErrorIs(t, client.Watch(t.Context(), WatchOptions{FromBatch: 1}, func(event Event) error {
		require.Less(t, event.Certificate.Batch, uint64(3))
		if event.EarlySeal != nil {
			watched = append(watched, event.EarlySeal.Encoded)
		}
		return nil
	}), ErrInconsistentHistory)
	require.Equal(t, []document.HexBytes{seal.Encoded}, watched)
}

func TestWinEndsOneLeadBeforeRecordingSlot(t *testing.T) {
	parameters := protocol.Parameters{PeriodMillis: 3_600_000, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}.UpgradeFormat(80)
	parameters.RoundLeadMillis = 1_800_000
	network := testnet.New(4, 1, parameters)
	win, err := document.NewCertificate(network.Trust, network.BuildChain(1, nil)[0])
	require.NoError(t, err)
	nodeURL := apitest.StartNode(t, network, api.Limits{}).URL
	for elapsed, expected := range map[time.Duration]bool{80 * time.Minute: true, 91 * time.Minute: false} {
		client, err := New(network.Trust, nodeURL)
		require.NoError(t, err)
		receipt := &document.Receipt{Batch: 2, TimeUnixMillis: win.SlotStartUnixMillis + elapsed.Milliseconds()}
		client.recordTime(&TimeAnswer{Receipt: receipt, RequestedAt: time.Now(), ReceivedAt: time.Now()})
		isCurrent, err := client.ConfirmCurrent(t.Context(), win)
		require.NoError(t, err)
		require.Equal(t, expected, isCurrent, elapsed)
	}
}
