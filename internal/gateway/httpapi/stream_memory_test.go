package httpapi

import (
	"cmp"
	"context"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/store"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestStreamsShareBatchesWithinMemoryLimit(t *testing.T) {
	const contentSize, fittingCount = 8 << 20, maxStreamMemory/(2*8<<20) - 1
	var memory streamMemory
	acquireBatch := func(number uint64, isLatest bool) (*sharedBatch, error) {
		outcome := &stream.Outcome{State: stream.State{Batch: number}, Link: entry.Link{EntryCount: 1}, Descriptor: &entry.Descriptor{ContentSize: contentSize}}
		return memory.acquireBatch(outcome, isLatest, nil)
	}
	for number := range uint64(10 * fittingCount) {
		for range 2 {
			_, err := acquireBatch(number, false)
			require.Equal(t, number < fittingCount, err == nil, "batch=%d", number)
		}
	}
	latest, err := acquireBatch(1000, true)
	require.NoError(t, err)
	require.True(t, latest.isExcess)
	for _, number := range []uint64{1000, 0, 0} {
		_, err = acquireBatch(999, false)
		require.ErrorIs(t, err, errStreamMemory)
		memory.releaseBatch(number)
	}
	_, err = acquireBatch(999, false)
	require.NoError(t, err)
}

// oneBatchNode reports the first certificate of network.
type oneBatchNode struct {
	chain.Node
	network *testnet.Network
}

func (node oneBatchNode) GetTrustStore() *protocol.TrustStore { return node.network.Trust }

func (node oneBatchNode) WatchCertificates(_ context.Context, handleCertificate func(*protocol.LeaderCertificate)) error {
	handleCertificate(&protocol.LeaderCertificate{Header: protocol.Header{Batch: 1}})
	return nil
}

// deadlineRecorder holds the last write deadline other than zero.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (recorder *deadlineRecorder) SetWriteDeadline(deadline time.Time) error {
	recorder.deadline = cmp.Or(deadline, recorder.deadline)
	return nil
}

func TestReplayBeyondMemoryLimitIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batches, err := store.OpenBatches(store.Options{Directory: t.TempDir(), RetainedBatchCount: 100})
		require.NoError(t, err)
		defer func() { require.NoError(t, batches.Close()) }()
		require.NoError(t, batches.ResetState(stream.State{}))
		for number := range uint64(latestBatchCount + 1) {
			outcome := &stream.Outcome{State: stream.State{Batch: number + 1}, Link: entry.Link{EntryCount: 1}, Descriptor: &entry.Descriptor{ContentSize: 1}}
			require.NoError(t, batches.AppendBatch(outcome, nil, nil))
		}
		parameters := protocol.GetDefaultParameters()
		followed := &chain.Chain{Node: oneBatchNode{network: testnet.New(4, 1, parameters)}}
		require.NoError(t, followed.FollowNode(t.Context()))
		server := &Server{Services: &core.Services{Batches: batches, Chain: followed}, streamMemory: streamMemory{size: maxStreamMemory}}
		require.ErrorIs(t, server.streamBatch(new(lineWriter), 1, 0), errStreamMemory)

		recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
		require.NoError(t, server.streamBatch(&lineWriter{response: recorder}, latestBatchCount+1, 0), "a stream of the latest batch continues")
		require.Equal(t, latestBatchCount*parameters.GetPeriod(), time.Until(recorder.deadline))
		require.Equal(t, maxStreamMemory, server.streamMemory.size, "the written batch is released")
	})
}
