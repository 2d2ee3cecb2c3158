package proofs

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// measureClaimsInterval returns the longest interval between a leaver's queries to an unreachable member, after leaverCount members have left.
func measureClaimsInterval(t *testing.T, leaverCount int) (maxInterval time.Duration) {
	const memberCount = 70
	parameters := protocol.GetDefaultParameters()
	parameters.EpochLength = 4
	network, edit := testnet.New(memberCount, 1, parameters), testnet.Edit{}
	for index := range leaverCount {
		edit.Leaving = append(edit.Leaving, protocol.MemberID(index))
	}
	network.HandOver(edit, nil)
	service := &Service{config: Config{Trust: network.Trust, Clock: core.NewClock(func() time.Time { return time.UnixMilli(testnet.StartTimeUnixMillis).Add(time.Hour) }, func() time.Duration { return 0 })}}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		queriedAt := time.Now()
		sender := &uploader{service: service, getAddress: func(protocol.MemberID) string {
			maxInterval, queriedAt = max(maxInterval, time.Since(queriedAt)), time.Now()
			return ""
		}}
		sender.runClaimAnswers(ctx, memberCount-1)
	})
	return maxInterval
}

func TestManyLeaversEachReadClaimsEveryThreeSeconds(t *testing.T) {
	require.Equal(t, baseClaimsInterval, measureClaimsInterval(t, 21))
}

// 99 leavers and 299 standbys query at once.
func TestNodeAnswersTheClaimsQueriesOfAllLeaversAndStandbys(t *testing.T) {
	t.Parallel()
	const callerCount, claimCount = 398, 100
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	service := startService(t, buildConfig(t, network.Trust))
	for round := range uint64(claimCount) {
		sendVote(service, network, protocol.TypeSkip, 1000+round)
	}
	waitUntil(t, func() bool { return service.GetStatistics().claimsEnd.StatementsStart == claimCount })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go transport.ServeQueries(t.Context(), listener, callerCount, network.Verifier.NetworkID, func(callerHost string, encoded []byte) []byte {
		request, _ := wire.DecodeQuery(encoded)
		return service.AnswerClaimsRequest(callerHost, *request.(*wire.ClaimsRequest))
	})
	var callers errgroup.Group
	callers.SetLimit(32)
	for range callerCount {
		callers.Go(func() error {
			var response evidence.ClaimsResponse
			encoded, err := transport.SendQuery(t.Context(), listener.Addr().String(), network.Verifier.NetworkID, codec.Encode(new(wire.ClaimsRequest)))
			if err = cmp.Or(err, codec.Decode(encoded, &response)); err == nil && len(response.Claims) < shortPageLength {
				err = fmt.Errorf("claimCount=%d, expected at least %d", len(response.Claims), shortPageLength)
			}
			return err
		})
	}
	require.NoError(t, callers.Wait())
}
