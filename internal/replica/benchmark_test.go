package replica

import (
	"context"
	"flag"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/wire"
)

var oldNetworkDirectory = flag.String("old-network", "", "absolute `path` of a directory from laketon-lab age, with at least 40,000 signed batches")

// BenchmarkRefetch runs a back-fill and a history server with their real pauses, rate limits and files, but without sockets.
func BenchmarkRefetch(b *testing.B) {
	const batchCount = 30_000 // The server sends these as one burst, so the result is the rate of the requester.
	if *oldNetworkDirectory == "" {
		b.Skip("-old-network is not set")
	}
	_, trust, err := config.LoadTrustStore(filepath.Join(*oldNetworkDirectory, "genesis.json"))
	require.NoError(b, err)
	dataDirectory := filepath.Join(*oldNetworkDirectory, "member-000", "data")
	handovers, err := handoverlog.ReadHandovers(dataDirectory)
	require.NoError(b, err)
	trust, err = protocol.RestoreTrustStore(trust.GetGenesis(), handovers)
	require.NoError(b, err)
	source := newTestConfig(b, trust, nil)
	source.HasSpareCapacity = func() bool { return true }
	source.Archive, err = archive.Open(filepath.Join(dataDirectory, "archive"), archive.Options{ReadOnly: true})
	require.NoError(b, err)
	defer func() { require.NoError(b, source.Archive.Close()) }()
	head, err := source.Archive.ReadCertificate(source.Archive.GetLatestBatch())
	require.NoError(b, err)

	for b.Loop() {
		ctx, cancel := context.WithCancel(b.Context())
		var server *HistoryServer
		requester := Config{Trust: trust, Archive: openVerifyingArchive(b, b.TempDir(), trust)}
		require.NoError(b, requester.Archive.PutCertificate(head))
		requester.Peers = &fakePeers{linked: []protocol.MemberID{1}, send: func(_ protocol.MemberID, body wire.Body) { server.HandleMessage(0, body) }}
		requester.NotifyArchiveChanged = func() {
			if requester.Archive.CountMissingBatches()+batchCount < head.Header.Batch {
				cancel()
			}
		}
		service := NewBackfill(requester)
		source.Peers = &fakePeers{send: func(_ protocol.MemberID, body wire.Body) { service.HandleMessage(1, body) }}
		server = NewHistoryServer(source)
		var serving sync.WaitGroup
		serving.Go(func() { server.ServeRequests(ctx) })
		service.RepairGaps(ctx)
		serving.Wait()
	}
	b.ReportMetric(float64(batchCount*b.N)/b.Elapsed().Seconds(), "batches/s")
}
