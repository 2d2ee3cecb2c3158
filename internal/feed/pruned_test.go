package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/archive"
)

func TestFindByTimeIgnoresPrunedRecordInMemory(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	chain := network.BuildChain(3, nil)
	chain[1].Header.Batch, chain[2].Header.Batch = 1<<16+1, 1<<16+2
	stored, err := archive.Open(t.TempDir(), archive.Options{NetworkID: network.Verifier.NetworkID, RetainedBatchCount: 2})
	require.NoError(t, err)
	defer func() { require.NoError(t, stored.Close()) }()
	for _, certificate := range chain[1:] {
		require.NoError(t, stored.PutEncodedRun(certificate.Header.Batch, [][]byte{codec.Encode(certificate)}))
	}
	f := New(network.Trust, stored)
	f.PublishCertificate(chain[0])
	f.PublishCertificate(chain[2])
	found, err := f.FindByTime(chain[1].Header.TimeUnixMillis)
	require.NoError(t, err)
	require.Equal(t, chain[1].Header.Batch, found.Header.Batch)
}
