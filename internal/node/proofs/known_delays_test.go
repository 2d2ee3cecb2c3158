package proofs

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
)

// promisedProofDelay is the time within which each honest node must hold a proof.
const promisedProofDelay = 10 * time.Second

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

// Expected failure: a claim that appears just after a leaver's query waits for the next one.
func TestKnownIssueLeaverReadsClaimsAfterProofDeadline(t *testing.T) {
	t.Run("many_leavers", func(t *testing.T) {
		require.Equal(t, baseClaimsInterval, measureClaimsInterval(t, 6), "control: leaverCount=6")
		knownissue.RequireReproduced(t, measureClaimsInterval(t, 21) > promisedProofDelay)
	})
	t.Run("refused_queries", func(t *testing.T) {
		computeInterval := func(err error) time.Duration {
			return computeClaimsBackoff(computeClaimsBackoff(baseClaimsInterval, baseClaimsInterval, err), baseClaimsInterval, err)
		}
		require.Equal(t, baseClaimsInterval, computeInterval(nil), "control: two answered queries")
		knownissue.RequireReproduced(t, computeInterval(errClaimsQueryRefused) > promisedProofDelay)
	})
}
