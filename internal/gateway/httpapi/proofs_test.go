package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/store"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

// The entries of a batch share one buffer, which a proof would otherwise retain while it waits for the node.
func TestProofRetainsNoContentOfItsBatch(t *testing.T) {
	batches, err := store.OpenBatches(store.Options{Directory: t.TempDir(), RetainedBatchCount: 100})
	require.NoError(t, err)
	defer func() { require.NoError(t, batches.Close()) }()
	require.NoError(t, batches.ResetState(stream.State{}))
	parameters := protocol.GetDefaultParameters().UpgradeFormat(80)
	parameters.MaxBatchMiB = 1
	stored := entry.New([entry.SaltSize]byte{}, "key", []byte{1})
	for number := range 1 + entry.ComputeStateLag(parameters) {
		outcome := &stream.Outcome{State: stream.State{Batch: number + 1}, Link: entry.Link{EntryCount: 1}, Descriptor: &entry.Descriptor{ContentSize: 1}}
		require.NoError(t, batches.AppendBatch(outcome, nil, []entry.Delivery{{Entry: stored}}))
	}
	followed := &chain.Chain{Node: oneBatchNode{network: testnet.New(4, 1, parameters)}}
	proof, err := NewServer(&core.Services{Batches: batches, Chain: followed, Lifetime: t.Context()}, "secret").buildInclusion(t.Context(), 1, 0)
	require.NoError(t, err)
	require.Equal(t, stored, proof.Entry)
	require.NotSame(t, &stored[0], &proof.Entry[0])
}
