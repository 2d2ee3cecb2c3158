package proofs

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/transport"
)

func TestDepartedMemberRetriesClaimsQueryWithinThreeSeconds(t *testing.T) {
	service, _ := newIdleService(t)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 301*time.Second)
		defer cancel()
		queryCount := 0
		sender := &uploader{service: service, getAddress: func(protocol.MemberID) string {
			queryCount++
			return ""
		}}
		sender.runClaimAnswers(ctx, 1)
		require.Equal(t, 101, queryCount)
	})
}

func TestStandbyQueriesAllClaimsAfterAGap(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const lastSequence = 2
	service, network := newIdleService(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var hasRefused, hasReachedEnd atomic.Bool
	go transport.ServeQueries(t.Context(), listener, 16, network.Verifier.NetworkID, func(_ string, encoded []byte) []byte {
		var request evidence.ClaimsRequest
		if codec.Decode(encoded, &request) != nil || !hasRefused.Swap(true) {
			return nil
		}
		hasReachedEnd.Store(request.Start == lastSequence)
		return codec.Encode(&evidence.ClaimsResponse{Next: evidence.ClaimsRequest{Start: min(request.Start+1, lastSequence)}})
	})
	standby := newStandbyClaims(&uploader{service: service, getAddress: func(protocol.MemberID) string { return listener.Addr().String() }}, new(atomic.Bool))
	t.Cleanup(standby.workers.Wait)
	standby.adoptClaims(t.Context(), "", &evidence.RecentClaims{Claimant: 1, TotalCount: 2, Claims: []evidence.Claim{{Type: protocol.TypeSkip, Number: 1}}})
	require.Eventually(t, hasReachedEnd.Load, 30*time.Second, 20*time.Millisecond)
}

func TestStandbyQueriesClaimsOfDepartedMember(t *testing.T) {
	service, _ := newIdleService(t)
	parameters := protocol.GetDefaultParameters()
	parameters.EpochLength = 4
	network := testnet.New(30, 1, parameters)
	network.HandOver(testnet.Edit{Leaving: []protocol.MemberID{6}}, nil)
	service.config.Trust = network.Trust
	for handoverAge, expectedCount := range map[time.Duration]int{time.Hour: 10, 2 * protocol.RetentionTime: 0} {
		service.config.Clock = core.NewClock(func() time.Time { return time.UnixMilli(testnet.StartTimeUnixMillis).Add(handoverAge) }, core.NewBootClockReader())
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			queryCounts := make([]int, 7)
			standby := newStandbyClaims(&uploader{service: service, getAddress: func(id protocol.MemberID) string {
				queryCounts[id]++
				return ""
			}}, new(atomic.Bool))
			standby.startLeaverQueries(ctx)
			standby.startLeaverQueries(ctx)
			standby.workers.Wait()
			require.Equal(t, []int{6: expectedCount}, queryCounts)
		})
	}
}
