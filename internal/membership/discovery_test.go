package membership

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

func TestFindNetworkThroughFewReachableAddresses(t *testing.T) {
	slowtest.SkipIfShort(t)
	const memberCount, handoverCount, maxDuration = 300, 5, 30 * time.Second
	network := testnet.New(memberCount, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	for index := range protocol.MemberID(handoverCount) {
		_, network = network.HandOver(testnet.Edit{Rotating: idList{index}}, nil)
	}
	addresses := make([]protocol.AddressRecord, memberCount)
	for index := range addresses {
		addresses[index].Address = strconv.Itoa(index)
	}
	createManager := func(trust *protocol.TrustStore, self protocol.MemberID, seed uint64) *Manager {
		return New(Config{
			Trust: trust, Self: self, GenesisAddresses: addresses, AdvertisedAddress: strconv.Itoa(int(self)),
			Random: rand.New(rand.NewPCG(seed, 1)), SaveState: func([]byte) error { return nil },
		}, consensus.Instant{}, nil)
	}
	responder := createManager(network.Trust, NoMember, 0)
	// The node is an applicant, or a member that has been down.
	for _, self := range []protocol.MemberID{NoMember, memberCount - 1} {
		for seed, reachableCount := range []int{1, 1, 4, 4, 30} {
			trust := protocol.NewTrustStoreWithVerifier(network.Genesis, network.Trust.GetVerifier(0))
			searching, answerableCount := createManager(trust, self, uint64(seed)), 0
			for elapsed := time.Duration(0); elapsed < maxDuration && len(trust.ListHandovers()) < handoverCount; elapsed += 50 * time.Millisecond {
				searching.SetHead(consensus.Instant{Monotonic: elapsed}, nil)
				for _, query := range searching.AdvanceState().Queries {
					if index, _ := strconv.Atoi(query.Address); index >= reachableCount {
						continue
					}
					// The responder's rate limit declines the third query, and each page has one handover.
					if answerableCount++; answerableCount != 3 {
						page := responder.BuildDirectory(query.Request)
						page.Handovers, page.HasMore = page.Handovers[:1], len(page.Handovers) > 1
						searching.HandleQueryResponse(query.Address, page)
					}
				}
			}
			require.Len(t, trust.ListHandovers(), handoverCount, "self=%d seed=%d reachableCount=%d", self, seed, reachableCount)
		}
	}
}
