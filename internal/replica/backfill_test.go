package replica

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/wire"
)

// The tests of this file run on the fake clock of package synctest.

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

func (*fakePeers) GetRoundTrip(protocol.MemberID) time.Duration { return testRoundTrip }

const testRoundTrip = 10 * time.Millisecond

// getTestChain returns a network and 601 of its batches.
var getTestChain = sync.OnceValues(func() (*testnet.Network, []*protocol.LeaderCertificate) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	return network, network.BuildChain(601, nil)
})

// newTestConfig returns a replica that holds certificates, except those of missingBatches.
func newTestConfig(t testing.TB, trust *protocol.TrustStore, certificates []*protocol.LeaderCertificate, missingBatches ...uint64) Config {
	stored, err := archive.Open(t.TempDir(), archive.Options{NetworkID: trust.GetVerifier(0).NetworkID})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	for _, certificate := range certificates {
		if !slices.Contains(missingBatches, certificate.Header.Batch) {
			require.NoError(t, stored.PutCertificate(certificate))
		}
	}
	return Config{Trust: trust, Archive: stored, Peers: new(fakePeers), IsAccused: func(protocol.MemberID) bool { return false }, NotifyArchiveChanged: func() {}}
}

// downlink is the requester's link. A bitRate of 0 is unlimited.
type downlink struct {
	bitRate int

	mutex        sync.Mutex
	idleAt       time.Time
	byteCount    int
	longestQueue time.Duration
}

// reserveTransfer returns the time until byteCount further bytes have arrived.
func (link *downlink) reserveTransfer(byteCount int) time.Duration {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	delay := max(0, time.Until(link.idleAt))
	if link.bitRate > 0 {
		delay += time.Duration(8*byteCount) * time.Second / time.Duration(link.bitRate)
	}
	link.idleAt, link.byteCount, link.longestQueue = time.Now().Add(delay), link.byteCount+byteCount, max(link.longestQueue, delay)
	return delay
}

// repairGaps runs the back-fill of requester for duration, and returns the remaining gaps. Peer i+1 serves sources[i], or is silent if that is empty.
func repairGaps(t *testing.T, requester Config, link *downlink, duration time.Duration, sources ...Config) []archive.Gap {
	synctest.Test(t, func(t *testing.T) {
		servers := make(map[protocol.MemberID]*HistoryServer)
		peers := &fakePeers{send: func(to protocol.MemberID, body wire.Body) {
			if server := servers[to]; server != nil {
				server.HandleMessage(0, body)
			}
		}}
		requester.Peers = peers
		service := NewBackfill(requester)
		for index, source := range sources {
			id := protocol.MemberID(index + 1)
			if peers.linked = append(peers.linked, id); source.Archive == nil {
				continue
			}
			source.Peers = &fakePeers{send: func(_ protocol.MemberID, body wire.Body) {
				time.AfterFunc(testRoundTrip+link.reserveTransfer(len(codec.Encode(body))), func() { service.HandleMessage(id, body) })
			}}
			servers[id] = NewHistoryServer(source)
			go servers[id].ServeRequests(t.Context())
		}
		go service.RepairGaps(t.Context())
		time.Sleep(duration)
	})
	return requester.Archive.ListGaps()
}

func TestBackfillAdmitsOneResponsePerRequest(t *testing.T) {
	network, chain := getTestChain()
	config := newTestConfig(t, network.Trust, chain[1:2])
	config.Peers = &fakePeers{linked: []protocol.MemberID{1, 2}}
	service := NewBackfill(config)
	service.refreshGaps()
	service.advanceRepair(service.selectNextGap())
	for _, from := range []protocol.MemberID{3, 1, 1, 1, 1, 2} {
		service.HandleMessage(from, new(wire.HistoryResponse))
	}
	var senders []protocol.MemberID
	for _, response := range service.takeAnswered() {
		senders = append(senders, response.peer)
	}
	require.Equal(t, []protocol.MemberID{1, 2}, senders)
}

func TestBackfillStoresNoInvalidCertificate(t *testing.T) {
	network, chain := getTestChain()
	// The first response holds batches 60 to 45.
	for _, invalidBatch := range []uint64{1, 44, 45, 59, 60} {
		served := slices.Clone(chain[:60])
		served[invalidBatch-1] = new(*chain[invalidBatch-1])
		served[invalidBatch-1].Signature = chain[600].Signature
		requester, forger := newTestConfig(t, network.Trust, chain[60:61]), newTestConfig(t, network.Trust, served)
		require.Equal(t, []archive.Gap{{From: 1, To: invalidBatch}}, repairGaps(t, requester, new(downlink), time.Second, forger))
		require.Empty(t, repairGaps(t, requester, new(downlink), time.Second, forger, Config{}, newTestConfig(t, network.Trust, chain[:60])))
	}
}

func TestBackfillReportsFork(t *testing.T) {
	network, chain := getTestChain()
	header := chain[594].Header
	header.TimeUnixMillis++
	var response []protocol.LeaderCertificate
	for _, certificate := range slices.Backward(chain[595:600]) {
		response = append(response, *certificate)
	}
	config, forkCount := newTestConfig(t, network.Trust, chain[600:]), 0
	config.ReportFork = func(_, _ *protocol.LeaderCertificate) { forkCount++ }
	require.True(t, NewBackfill(config).storeChain(append(response, *network.CertifyHeader(&header, 0, 1, 2))))
	require.Equal(t, []archive.Gap{{From: 1, To: 595}}, config.Archive.ListGaps())
	require.Equal(t, 1, forkCount)
}

func TestBackfillPrefersSignersOfNextBatch(t *testing.T) {
	network, chain := getTestChain()
	config := newTestConfig(t, network.Trust, []*protocol.LeaderCertificate{network.CertifyHeader(&chain[600].Header, 0, 2, 3)})
	for expected, linked := range map[protocol.MemberID][]protocol.MemberID{1: {1}, 2: {1, 2}} {
		config.Peers = &fakePeers{linked: linked}
		require.Equal(t, []protocol.MemberID{expected}, NewBackfill(config).selectPeers(&gapRepair{Gap: archive.Gap{From: 1, To: 600}}))
	}
}

func TestBatchThatIsLostEverywhereBlocksNoOtherRepair(t *testing.T) {
	network, chain := getTestChain()
	source := newTestConfig(t, network.Trust, slices.Concat(chain[:300], chain[400:]), 500)
	expected := []archive.Gap{{From: 500, To: 500}, {From: 301, To: 400}}
	for name, requester := range map[string]Config{
		"older gap":     newTestConfig(t, network.Trust, slices.Concat(chain[:300], chain[400:]), 100, 500),
		"empty archive": newTestConfig(t, network.Trust, chain[600:]),
	} {
		require.Equal(t, expected, repairGaps(t, requester, new(downlink), 3*time.Second, Config{}, source), name)
	}
}

func TestRetiredSetNeedsHandoverOrEnoughWitnessesBelowLostBatch(t *testing.T) {
	network := testnet.New(7, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 8, SealLag: 2})
	var chain, epoch []*protocol.LeaderCertificate
	// The handovers follow batches 8, 16 and 24.
	for range 3 {
		epoch, network = network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
		chain = append(chain, epoch...)
	}
	faultLimit := protocol.ComputeFaultLimit(network.Trust.GetLatestVerifier().GetMemberCount())
	requester := newTestConfig(t, network.Trust, chain[23:])
	sources := slices.Repeat([]Config{newTestConfig(t, network.Trust, chain, 13)}, faultLimit+1)
	require.Equal(t, []archive.Gap{{From: 9, To: 13}}, repairGaps(t, requester, new(downlink), 3*time.Second, sources[:faultLimit]...))
	require.Equal(t, []archive.Gap{{From: 13, To: 13}}, repairGaps(t, requester, new(downlink), 3*time.Second, sources...))
}

func TestBackfillLeavesSlowLinkFreeForRounds(t *testing.T) {
	network, chain := getTestChain()
	source, historySize := newTestConfig(t, network.Trust, chain), 600*len(codec.Encode(chain[0]))
	for _, bitRate := range []int{1e6, 10e6} {
		link, lineTime := &downlink{bitRate: bitRate}, time.Duration(8*historySize)*time.Second/time.Duration(bitRate)
		require.Empty(t, repairGaps(t, newTestConfig(t, network.Trust, chain[600:]), link, lineTime*3/2, source, source, source))
		t.Logf("bitRate=%d historySize=%d byteCount=%d longestQueue=%s", bitRate, historySize, link.byteCount, link.longestQueue)
		require.Less(t, link.byteCount, historySize*21/20)
		require.Less(t, link.longestQueue, source.getPeriod()/5)
	}
}

// countServedBatches returns what each of requesterCount peers gets in duration, if each repeats the largest request every 10 ms.
func countServedBatches(t *testing.T, source Config, requesterCount int, duration time.Duration) []int {
	counts := make([]int, requesterCount)
	source.Peers = &fakePeers{send: func(to protocol.MemberID, body wire.Body) {
		counts[to] += len(body.(*wire.HistoryResponse).Certificates)
	}}
	synctest.Test(t, func(t *testing.T) {
		server := NewHistoryServer(source)
		go server.ServeRequests(t.Context())
		for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(10 * time.Millisecond) {
			for peer := range protocol.MemberID(requesterCount) {
				server.HandleMessage(peer, &wire.HistoryRequest{From: 1, To: 600})
			}
		}
	})
	return counts
}

func TestHistoryServerGivesIdleBudgetToLoneRequester(t *testing.T) {
	_, chain := getTestChain()
	source := newTestConfig(t, testnet.New(300, 1, protocol.GetDefaultParameters()).Trust, chain)
	require.GreaterOrEqual(t, countServedBatches(t, source, 1, 4*time.Second)[0], 5*sharedBatchRate)
	source.IsAccused = func(protocol.MemberID) bool { return true }
	require.Equal(t, urgentRequestBurst*urgentBatchCount, countServedBatches(t, source, 1, 4*time.Second)[0])
}

func TestHistoryServerBoundsRateOfEmptyResponses(t *testing.T) {
	const seconds = 10
	source, responseCount := newTestConfig(t, testnet.New(4, 1, protocol.GetDefaultParameters()).Trust, nil), 0
	source.Peers = &fakePeers{send: func(protocol.MemberID, wire.Body) { responseCount++ }}
	synctest.Test(t, func(t *testing.T) {
		server := NewHistoryServer(source)
		go server.ServeRequests(t.Context())
		for range 1000 * seconds {
			server.HandleMessage(1, &wire.HistoryRequest{From: 1, To: 1})
			time.Sleep(time.Millisecond)
		}
	})
	require.InDelta(t, 300, responseCount/seconds, 20)
}

func TestHistoryServerWithSpareCapacityServesRefetchRate(t *testing.T) {
	slowtest.SkipIfShort(t)
	network, chain := getTestChain()
	source := newTestConfig(t, network.Trust, chain)
	source.HasSpareCapacity = func() bool { return true }
	require.Less(t, countServedBatches(t, source, 1, 10*time.Second)[0], 13*sharedBatchRate, "repeated requests for a small archive")
	later := *chain[0]
	later.Header.Batch = 1_000_000
	require.NoError(t, source.Archive.PutCertificate(&later))
	require.GreaterOrEqual(t, countServedBatches(t, source, 1, 10*time.Second)[0], 10*25_000)
}

func TestHistoryServerBoundsTotalOfAllPeers(t *testing.T) {
	slowtest.SkipIfShort(t)
	_, chain := getTestChain()
	source, sharedCount := newTestConfig(t, testnet.New(300, 1, protocol.GetDefaultParameters()).Trust, chain), 0
	for _, count := range countServedBatches(t, source, 99, time.Second) {
		require.GreaterOrEqual(t, count, urgentRequestBurst*urgentBatchCount)
		sharedCount += count - urgentRequestBurst*urgentBatchCount
	}
	require.InDelta(t, 2*sharedBatchRate, sharedCount, wire.MaxHistoryBatchCount)
}

// BenchmarkBackfill verifies and stores one full response with equal signers.
func BenchmarkBackfill(b *testing.B) {
	network, chain := getTestChain()
	var response []protocol.LeaderCertificate
	for _, certificate := range slices.Backward(chain[600-wire.MaxHistoryBatchCount : 600]) {
		response = append(response, *certificate)
	}
	for b.Loop() {
		b.StopTimer()
		service := NewBackfill(newTestConfig(b, network.Trust, chain[600:]))
		b.StartTimer()
		require.True(b, service.storeChain(response))
	}
}

// Each response has a round trip of 200 ms, and up to 40 ms of jitter each way.
func TestJitterDoesNotShrinkWindow(t *testing.T) {
	const period, roundTrip, maxJitter, responseCount = 500 * time.Millisecond, 200 * time.Millisecond, 40 * time.Millisecond, 100
	window, random, batchCount := transferWindow{size: urgentBatchCount}, rand.New(rand.NewPCG(1, 1)), 0
	for range responseCount {
		batchCount += window.size
		window.recordResponse(period, roundTrip, time.Duration(random.Int64N(int64(maxJitter))+random.Int64N(int64(maxJitter))), window.size)
	}
	require.GreaterOrEqual(t, batchCount, 2*responseCount*urgentBatchCount)
}

func TestGapThatAppearsWithoutCommitIsRepaired(t *testing.T) {
	network, chain := getTestChain()
	requester, source := newTestConfig(t, network.Trust, chain[:2]), newTestConfig(t, network.Trust, chain[:5])
	synctest.Test(t, func(t *testing.T) {
		var server *HistoryServer
		requester.Peers = &fakePeers{linked: []protocol.MemberID{1}, send: func(_ protocol.MemberID, body wire.Body) { server.HandleMessage(0, body) }}
		service := NewBackfill(requester)
		source.Peers = &fakePeers{send: func(_ protocol.MemberID, body wire.Body) { service.HandleMessage(1, body) }}
		server = NewHistoryServer(source)
		go server.ServeRequests(t.Context())
		go service.RepairGaps(t.Context())
		synctest.Wait()
		require.NoError(t, requester.Archive.PutCertificate(chain[4]))
		require.NotEmpty(t, requester.Archive.ListGaps())
		time.Sleep(5 * time.Second)
		require.Empty(t, requester.Archive.ListGaps())
	})
}
