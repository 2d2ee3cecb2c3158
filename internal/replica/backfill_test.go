package replica

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/replica/archive"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

// fakePeers passes each message, encoded and decoded, to send.
type fakePeers struct {
	linked []protocol.MemberID
	send   func(to protocol.MemberID, body wire.Body)
}

func (peers *fakePeers) SendMessage(message *wire.Message, recipients ...protocol.MemberID) {
	for _, id := range recipients {
		if decoded, err := wire.Decode(codec.Encode(message)); err == nil && peers.send != nil {
			peers.send(id, decoded.Body)
		}
	}
}

func (peers *fakePeers) SamplePeers(count int) []protocol.MemberID {
	return slices.Clone(peers.linked[:min(count, len(peers.linked))])
}

// getBackfillChain returns a network with a long period, so that no fetch times out, and 601 of its batches.
var getBackfillChain = sync.OnceValues(func() (*testnet.Network, []*protocol.LeaderCertificate) {
	parameters := protocol.GetDefaultParameters()
	parameters.PeriodMillis = 60_000
	network := testnet.New(4, 1, parameters)
	return network, network.BuildChain(601, nil)
})

func newArchiveConfig(t testing.TB, certificates []*protocol.LeaderCertificate) Config {
	network, _ := getBackfillChain()
	stored, err := archive.Open(t.TempDir(), archive.Options{NetworkID: network.Verifier.NetworkID})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	for _, certificate := range certificates {
		require.NoError(t, stored.PutCertificate(certificate))
	}
	return Config{Trust: network.Trust, Archive: stored, Peers: new(fakePeers), IsAccused: func(protocol.MemberID) bool { return false }, NotifyArchiveChanged: func() {}}
}

// newGapBackfill returns the service of a node that holds only batch 601. Every peer answers from the archive of source.
func newGapBackfill(t testing.TB, source Config) *Backfill {
	_, chain := getBackfillChain()
	service := NewBackfill(newArchiveConfig(t, chain[600:]))
	service.config.Peers = &fakePeers{send: func(peer protocol.MemberID, body wire.Body) {
		service.HandleMessage(peer, NewHistoryServer(source).readHistory(body.(*wire.HistoryRequest), func() bool { return true }))
	}}
	return service
}

func TestBackfillAdmitsOneResponsePerRequest(t *testing.T) {
	service := NewBackfill(newArchiveConfig(t, nil))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	service.fetchRange(ctx, []protocol.MemberID{1, 2}, 1, 1)

	for _, from := range []protocol.MemberID{3, 1, 1, 1, 1, 2} {
		service.HandleMessage(from, new(wire.HistoryResponse))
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
		service := newGapBackfill(t, newArchiveConfig(t, served))
		require.True(t, service.fetchRange(t.Context(), []protocol.MemberID{1}, 1, 600))
		_, newestMissingBatch, _ := service.config.Archive.FindNewestGap()
		require.Equal(t, invalidBatch, newestMissingBatch)
	}

	t.Run("fork", func(t *testing.T) {
		header := chain[594].Header
		header.TimeUnixMillis++
		var response []protocol.LeaderCertificate
		for _, certificate := range slices.Backward(chain[595:600]) {
			response = append(response, *certificate)
		}
		service, forkCount := newGapBackfill(t, Config{}), 0
		service.config.ReportFork = func(_, _ *protocol.LeaderCertificate) { forkCount++ }
		require.True(t, service.storeCertificates(t.Context(), append(response, *network.CertifyHeader(&header, 0, 1, 2)), 1, 600))
		_, newestMissingBatch, _ := service.config.Archive.FindNewestGap()
		require.EqualValues(t, 595, newestMissingBatch)
		require.Equal(t, 1, forkCount)
	})
}

func TestBackfillPrefersSignersOfNextBatch(t *testing.T) {
	network, chain := getBackfillChain()
	service := NewBackfill(newArchiveConfig(t, []*protocol.LeaderCertificate{network.CertifyHeader(&chain[600].Header, 0, 2, 3)}))
	service.config.Peers = &fakePeers{linked: []protocol.MemberID{1}}
	require.Equal(t, []protocol.MemberID{1}, service.choosePeers(1, 600, true))
	service.config.Peers = &fakePeers{linked: []protocol.MemberID{1, 2}}
	for range 30 {
		require.Equal(t, []protocol.MemberID{2}, service.choosePeers(1, 600, true))
	}
}

func TestHistoryServerBoundsTotalOfAllPeers(t *testing.T) {
	const peerCount = 99
	_, chain := getBackfillChain()
	source, responseSizes := newArchiveConfig(t, chain), make(chan int, peerCount)
	source.Peers = &fakePeers{send: func(_ protocol.MemberID, body wire.Body) {
		responseSizes <- len(body.(*wire.HistoryResponse).Certificates)
	}}
	server := NewHistoryServer(source)
	for peer := range protocol.MemberID(peerCount) {
		server.HandleMessage(peer, &wire.HistoryRequest{From: 1, To: 600})
	}
	startTime, totalCount := time.Now(), 0
	go server.ServeRequests(t.Context())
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
	source := newArchiveConfig(b, chain)
	for b.Loop() {
		b.StopTimer()
		service := newGapBackfill(b, source)
		b.StartTimer()
		require.True(b, service.fetchRange(b.Context(), []protocol.MemberID{1}, 1, 600))
	}
}
