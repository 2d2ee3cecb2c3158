package node

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/replica/archive"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

// funcNetwork passes each frame to send.
type funcNetwork struct {
	transport.Network
	send func(to protocol.MemberID, frame []byte)
}

func (network funcNetwork) Send(peers []transport.PeerID, _ transport.Lane, frame []byte) {
	for _, peer := range peers {
		network.send(protocol.MemberID(peer), frame)
	}
}

// getBackfillChain returns a network with a long period, so that no fetch times out, and 601 of its batches.
var getBackfillChain = sync.OnceValues(func() (*testnet.Network, []*protocol.LeaderCertificate) {
	parameters := protocol.GetDefaultParameters()
	parameters.PeriodMillis = 60_000
	network := testnet.New(4, 1, parameters)
	return network, network.BuildChain(601, nil)
})

func newArchiveNode(t testing.TB, certificates []*protocol.LeaderCertificate) *node {
	network, _ := getBackfillChain()
	stored, err := archive.Open(t.TempDir(), archive.Options{NetworkID: network.Verifier.NetworkID})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	for _, certificate := range certificates {
		require.NoError(t, stored.PutCertificate(certificate))
	}
	return &node{
		trust: network.Trust, archive: stored, links: newLinkTable(), inbox: newInbox(), logger: slog.New(slog.DiscardHandler),
		server: api.NewServer(api.Config{Trust: network.Trust, Archive: stored}), network: funcNetwork{send: func(protocol.MemberID, []byte) {}},
	}
}

// newGapBackfill returns the service of a node that holds only batch 601. Every peer answers from the archive of source.
func newGapBackfill(t testing.TB, source *node) *backfill {
	_, chain := getBackfillChain()
	service := newArchiveNode(t, chain[600:]).newBackfill()
	service.network = funcNetwork{send: func(peer protocol.MemberID, frame []byte) {
		request, err := wire.Decode(frame)
		require.NoError(t, err)
		response := source.readHistory(request.Body.(*wire.HistoryRequest), func() bool { return true })
		service.HandleFrame(transport.PeerID(peer), transport.LaneSync, codec.Encode(&wire.Message{Body: response}))
	}}
	return service
}

func TestBackfillAdmitsOneResponsePerRequest(t *testing.T) {
	service := newArchiveNode(t, nil).newBackfill()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	service.fetchRange(ctx, []protocol.MemberID{1, 2}, 1, 1)

	for _, from := range []protocol.MemberID{3, 1, 1, 1, 1, 2} {
		service.hooks.onMessage[0](from, &wire.Message{Body: new(wire.HistoryResponse)})
	}
	var senders []protocol.MemberID
	for len(service.responses) > 0 {
		senders = append(senders, (<-service.responses).from)
	}
	require.Equal(t, []protocol.MemberID{1, 2}, senders)
}

func TestBackfillStoresValidCertificatesInOneFetch(t *testing.T) {
	network, chain := getBackfillChain()
	// Batch 0 stands for no invalid certificate. 345 and 344 are in different responses.
	for _, invalidBatch := range []uint64{0, 1, 344, 345, 599} {
		served := slices.Clone(chain)
		if invalidBatch > 0 {
			served[invalidBatch-1] = new(*chain[invalidBatch-1])
			served[invalidBatch-1].Signature = chain[600].Signature
		}
		service := newGapBackfill(t, newArchiveNode(t, served))
		require.True(t, service.fetchRange(t.Context(), []protocol.MemberID{1}, 1, 600))
		_, newestMissingBatch, _ := service.archive.FindNewestGap()
		require.Equal(t, invalidBatch, newestMissingBatch)
	}

	t.Run("fork", func(t *testing.T) {
		header := chain[594].Header
		header.TimeUnixMillis++
		var response []protocol.LeaderCertificate
		for _, certificate := range slices.Backward(chain[595:600]) {
			response = append(response, *certificate)
		}
		service := newGapBackfill(t, nil)
		require.True(t, service.storeCertificates(t.Context(), append(response, *network.CertifyHeader(&header, 0, 1, 2)), 1, 600))
		_, newestMissingBatch, _ := service.archive.FindNewestGap()
		require.EqualValues(t, 595, newestMissingBatch)
		require.Len(t, service.inbox.takeEvents(nil), 1, "expected the report of the fork")
	})
}

func TestBackfillPrefersSignersOfNextBatch(t *testing.T) {
	network, chain := getBackfillChain()
	service := newArchiveNode(t, []*protocol.LeaderCertificate{network.CertifyHeader(&chain[600].Header, 0, 2, 3)}).newBackfill()
	service.links.setLinked(1, true)
	require.Equal(t, []protocol.MemberID{1}, service.choosePeers(1, 600, true))
	service.links.setLinked(2, true)
	for range 30 {
		require.Equal(t, []protocol.MemberID{2}, service.choosePeers(1, 600, true))
	}
}

func TestHistoryServerBoundsTotalOfAllPeers(t *testing.T) {
	const peerCount = 99
	_, chain := getBackfillChain()
	source, responseSizes := newArchiveNode(t, chain), make(chan int, peerCount)
	source.status.Store(new(statusSnapshot))
	source.network = funcNetwork{send: func(_ protocol.MemberID, frame []byte) {
		if message, err := wire.Decode(frame); assert.NoError(t, err) {
			responseSizes <- len(message.Body.(*wire.HistoryResponse).Certificates)
		}
	}}
	require.NoError(t, source.startHistoryServer())
	for peer := range protocol.MemberID(peerCount) {
		source.hooks.onMessage[0](peer, &wire.Message{Body: &wire.HistoryRequest{From: 1, To: 600}})
	}
	startTime, totalCount := time.Now(), 0
	go source.hooks.tasks[0](t.Context())
	for range peerCount {
		size := <-responseSizes
		require.GreaterOrEqual(t, size, urgentGapSize)
		totalCount += size - urgentGapSize
	}
	require.GreaterOrEqual(t, totalCount, totalBatchRate)
	require.LessOrEqual(t, float64(totalCount), totalBatchRate*(1+time.Since(startTime).Seconds()))
}

// BenchmarkBackfill serves, decodes, verifies and stores 600 certificates with equal signers.
func BenchmarkBackfill(b *testing.B) {
	_, chain := getBackfillChain()
	source := newArchiveNode(b, chain)
	for b.Loop() {
		b.StopTimer()
		service := newGapBackfill(b, source)
		b.StartTimer()
		require.True(b, service.fetchRange(b.Context(), []protocol.MemberID{1}, 1, 600))
	}
}
