package feed

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/archive"
)

// A restarted node holds batches 1 to 3, and writes 4 and 5 before its first sync ends. Batch n has round n.
func TestLatestBatchNeverDecreasesAfterRestart(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	chain := network.BuildChain(5, nil)
	stored, err := archive.Open(t.TempDir(), archive.Options{NetworkID: network.Verifier.NetworkID})
	require.NoError(t, err)
	defer func() { require.NoError(t, stored.Close()) }()
	f := New(network.Trust, stored)
	f.SetStoredHead(chain[2].Header)
	for _, certificate := range chain {
		require.NoError(t, stored.PutCertificate(certificate))
	}
	_, err = f.GetRecord(4)
	assert.ErrorIs(t, err, ErrNotCertified)
	for _, certificate := range chain {
		batch := certificate.Header.Batch
		f.PublishLeaderless(batch, "no_quorum")
		assert.Equal(t, batch > 3, len(f.GetSnapshot().Claims) == 1, "round=%d", batch)
		f.PublishCertificate(certificate)
		assert.Equal(t, max(3, batch), f.GetLatestBatch())
		assert.NotNil(t, f.GetRecentRecord(batch), "a restored seal needs the record of batch=%d", batch)
	}
}
