package members

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

func newFetchingService(trust *protocol.TrustStore, addresses []protocol.AddressRecord) *Service {
	return &Service{
		logger: slog.New(slog.DiscardHandler), trust: trust, identity: NewIdentity(new(config.Config), trust),
		clock: core.NewClock(time.Now, core.NewBootClockReader()), events: core.NewInbox(),
		manager: membership.New(membership.Config{
			Trust: trust, Self: membership.NoMember, GenesisAddresses: addresses, Random: rand.New(rand.NewPCG(1, 1)), SaveState: func([]byte) error { return nil },
		}, protocol.Instant{}, nil),
	}
}

// countedPort is a peer port that nobody calls.
type countedPort struct{ openCount, closeCount int }

func (port *countedPort) openPort(transport.QueryHandler) (closePort func(), err error) {
	port.openCount++
	return func() { port.closeCount++ }, nil
}

// servePasses returns a source that supplies the handovers up to lastNumbers[i] in pass i of a fetch. Its first pass lasts fetchTimeout.
func servePasses(t *testing.T, trust *protocol.TrustStore, lastNumbers []uint32) *handoverSource {
	var passIndex atomic.Int32
	return serveSource(t, trust, func(decoded codec.Value) []byte {
		if request, isHandoverRequest := decoded.(*wire.HandoverRequest); isHandoverRequest {
			// The comparison ends a pass. The delay refills the port's rate limit, which the first pass exhausts.
			passIndex.Add(1)
			time.Sleep(500 * time.Millisecond)
			return codec.Encode(membership.BuildHandoverResponse(trust, request.MaxNumber))
		}
		index := min(int(passIndex.Load()), len(lastNumbers)-1)
		page := &wire.Directory{HasMore: index < len(lastNumbers)-1}
		for number := decoded.(*wire.DirectoryRequest).SetNumber + 1; number <= lastNumbers[index]; number++ {
			page.Handovers = append(page.Handovers, *trust.GetHandover(number))
		}
		switch {
		case len(page.Handovers) > 0:
			return codec.Encode(page)
		case index == 0:
			return nil // A declined query is repeated until fetchTimeout.
		}
		return []byte{0xff} // A malformed page ends the pass at once.
	})
}

// The fetch never ends before the last handover. Only a full page defers the search for other sources.
func TestSingleHolderExtendsFetchOnlyWithFullPage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const pageSize = wire.MaxDirectoryHandoverCount
	held := buildHandovers(pageSize+2, 0).Trust
	var fetches sync.WaitGroup
	defer fetches.Wait()
	for name, test := range map[string]struct {
		lastNumbers       []uint32
		expectedOpenCount int
	}{
		"full page before the deadline": {[]uint32{pageSize, pageSize, pageSize + 2}, 0},
		"full page after the deadline":  {[]uint32{1, pageSize + 1, pageSize + 2}, 1},
		"single handovers":              {[]uint32{1, 2, 3}, 1},
	} {
		trust, addresses := held.CopyUpTo(0), make([]protocol.AddressRecord, 4)
		for index := range 3 {
			addresses[index].Address = serveSource(t, held, func(codec.Value) []byte { return codec.Encode(new(wire.Directory)) }).address
		}
		addresses[3].Address = servePasses(t, held, test.lastNumbers).address
		service := newFetchingService(trust, addresses)
		fetches.Go(func() {
			var port countedPort
			assert.NoError(t, service.FetchHandovers(t.Context(), port.openPort), name)
			assert.EqualValues(t, test.lastNumbers[2], len(trust.ListHandovers()), name)
			assert.Equal(t, countedPort{test.expectedOpenCount, test.expectedOpenCount}, port, name)
		})
	}
}

// With f=fetchSourceCount, all sampled holders could be liars. Every port declines its pages until one beyond the sample is asked.
func TestFetchAsksAllMembersBeforeItGivesUpHandover(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	parameters, addresses := protocol.GetDefaultParameters(), make([]protocol.AddressRecord, 3*fetchSourceCount+1)
	parameters.EpochLength = 8
	network := testnet.New(len(addresses), 1, parameters)
	network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	held := network.Trust
	var askedCount atomic.Int32
	for index := range addresses {
		countPort := sync.OnceFunc(func() { askedCount.Add(1) })
		addresses[index].Address = serveSource(t, held, func(decoded codec.Value) []byte {
			countPort()
			if request, isHandoverRequest := decoded.(*wire.HandoverRequest); isHandoverRequest {
				return codec.Encode(membership.BuildHandoverResponse(held, request.MaxNumber))
			} else if askedCount.Load() <= fetchSourceCount {
				return nil
			}
			return codec.Encode(&wire.Directory{Handovers: []protocol.Handover{*held.GetHandover(1)}})
		}).address
	}
	trust := held.CopyUpTo(0)
	require.NoError(t, newFetchingService(trust, addresses).FetchHandovers(t.Context(), new(countedPort).openPort))
	require.NotNil(t, trust.GetHandover(1))
}

// Handover 1 happens during the fetch, and a faulty port shows the certificate of the next one.
func TestHandoverDuringFetchEndsWait(t *testing.T) {
	t.Parallel()
	held, addresses := buildHandovers(2, 0).Trust, make([]protocol.AddressRecord, 4)
	var unixMillis atomic.Int64
	unixMillis.Store(held.GetHandover(1).Certificate.Header.TimeUnixMillis - 1)
	for index := range 3 {
		addresses[index].Address = serveSource(t, held, func(codec.Value) []byte {
			unixMillis.Store(held.GetHandover(2).Certificate.Header.TimeUnixMillis)
			return codec.Encode(&wire.Directory{Handovers: []protocol.Handover{*held.GetHandover(1)}})
		}).address
	}
	addresses[3].Address = serveCertificates(t, held)[0].address
	service := newFetchingService(held.CopyUpTo(0), addresses)
	service.clock.ReadWallClock = func() time.Time { return time.UnixMilli(unixMillis.Load()) }
	ctx, cancel := context.WithTimeout(t.Context(), 3*fetchTimeout)
	defer cancel()
	require.NoError(t, service.FetchHandovers(ctx, new(countedPort).openPort))
	require.Len(t, service.trust.ListHandovers(), 1)
}

func TestOnlyRecentHandoverDuringFetchIsCurrent(t *testing.T) {
	trust, maxAgeMillis := buildHandovers(1, 0).Trust, MaxTrustedHeadAge.Milliseconds()
	unixMillis := trust.GetHandover(1).Certificate.Header.TimeUnixMillis
	require.True(t, hasCurrentHandover(trust, unixMillis, unixMillis+maxAgeMillis))
	require.False(t, hasCurrentHandover(trust, unixMillis, unixMillis+maxAgeMillis+1), "it is too old")
	require.False(t, hasCurrentHandover(trust, unixMillis+1, unixMillis+1), "it precedes the fetch")
	require.False(t, hasCurrentHandover(trust, 0, unixMillis-1), "it is in the future")
	require.False(t, hasCurrentHandover(trust.CopyUpTo(0), unixMillis, unixMillis))
}

// Expected failure: the six queries of the search take over fetchTimeout in all (journal/bugs/slow-search-hides-handover.md).
func TestKnownIssueSlowSearchHidesHandover(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const heldCount = 62
	ahead := buildHandovers(heldCount+1, 0).Trust
	countHolders := func(delay time.Duration) int {
		trust, sources := ahead.CopyUpTo(heldCount), []*handoverSource{serveSource(t, ahead, func(decoded codec.Value) []byte {
			request, isHandoverRequest := decoded.(*wire.HandoverRequest)
			if !isHandoverRequest {
				return nil
			}
			time.Sleep(delay)
			return codec.Encode(membership.BuildHandoverResponse(ahead, request.MaxNumber))
		})}
		require.NoError(t, fetchAndCompare(t.Context(), trust, sources))
		return len(listMissingHandoverHolders(trust, sources))
	}
	require.Equal(t, 1, countHolders(0), "control")
	knownissue.RequireReproduced(t, countHolders(fetchTimeout/6+50*time.Millisecond) == 0)
}

// Member 1 has moved, which only the page of a member without the handover says. Member 3 withholds its page.
func TestFetchAsksAddressesInPages(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network, held, addresses := buildHandovers(0, 0), buildHandovers(1, 0).Trust, make([]protocol.AddressRecord, 4)
	moved := serveSource(t, held, func(codec.Value) []byte {
		return codec.Encode(&wire.Directory{Handovers: []protocol.Handover{*held.GetHandover(1)}})
	})
	page := codec.Encode(&wire.Directory{Addresses: []wire.MemberAddress{{Member: 1, Record: network.Keys[1].SignAddress(moved.address, 2)}}})
	addresses[2].Address = serveSource(t, held, func(codec.Value) []byte { return page }).address
	addresses[3].Address = serveCertificates(t, held)[0].address
	ctx, cancel := context.WithTimeout(t.Context(), 6*fetchTimeout)
	defer cancel()
	require.NoError(t, newFetchingService(network.Trust, addresses).FetchHandovers(ctx, new(countedPort).openPort))
	require.NotNil(t, network.Trust.GetHandover(1))
}

func TestListedSourcesKeepOneSignedAddressPerMember(t *testing.T) {
	network, listed := buildHandovers(0, 0), make(listedSources)
	addRecord := func(record protocol.AddressRecord) string {
		page := &wire.Directory{Addresses: []wire.MemberAddress{{Member: 1, Record: record}}}
		listed.addRecords([]*handoverSource{{page: page}}, network.Verifier.MemberSet, 0)
		sources := listed.appendSources(nil, nil)
		require.Len(t, sources, 1)
		return sources[0].address
	}
	require.Equal(t, "a:2", addRecord(network.Keys[1].SignAddress("a:2", 2)))
	require.Equal(t, "a:2", addRecord(network.Keys[1].SignAddress("a:1", 1)), "the sequence is lower")
	require.Equal(t, "a:2", addRecord(network.Keys[2].SignAddress("a:3", 3)), "the key is another member's")
	altered := network.Keys[1].SignAddress("a:3", 3)
	altered.Sequence++
	require.Equal(t, "a:2", addRecord(altered), "the signature is invalid")
	require.Equal(t, "a:3", addRecord(network.Keys[1].SignAddress("a:3", 3)))
	listed[1].source.certificate = new(protocol.LeaderCertificate)
	require.Equal(t, "a:3", addRecord(network.Keys[1].SignAddress("a:4", 4)), "the port has shown a certificate")
}
