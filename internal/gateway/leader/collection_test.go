package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestFloodOfLargeRunsLeavesEqualShare(t *testing.T) {
	const memberCount, maxBatchSize = 8, 1 << 20
	parameters := protocol.GetDefaultParameters().UpgradeFormat(80)
	parameters.MaxBatchMiB = 1
	runs := newCollection(&chain.Batch{Verifier: testnet.New(memberCount, 1, parameters).Verifier, Parameters: parameters}, maxBatchSize, nil)
	require.ErrorContains(t, runs.admitRun(0, maxBatchSize/4+1), "expected at most 262144")
	for member := range protocol.MemberID(4) {
		require.NoError(t, runs.admitRun(member, maxBatchSize/4))
	}
	require.ErrorContains(t, runs.admitRun(0, 100), "earlier run")
	require.ErrorContains(t, runs.admitRun(memberCount, 100), "expected a member")
	require.ErrorContains(t, runs.admitRun(4, maxBatchSize/4), "expected at most 131072")
	require.NoError(t, runs.admitRun(4, maxBatchSize/memberCount))
	runs.buildContent(maxBatchSize)
	require.ErrorIs(t, runs.admitRun(5, 100), peer.ErrLateRun)
}

// Each liar sends the largest run that the leader admits.
func TestLiarsMakeLeaderReadAtMostTwoBatchesAndLeaveRoomForSmallerRun(t *testing.T) {
	const maxBatchSize = 8 << 20
	parameters := protocol.GetDefaultParameters().UpgradeFormat(80)
	parameters.MaxBatchMiB = 8
	for memberCount, honestSize := range map[int]int{13: maxBatchSize / 16, 40: maxBatchSize / 16, 300: 1<<16 - 1} {
		runs := newCollection(&chain.Batch{Verifier: testnet.New(memberCount, 1, parameters).Verifier, Parameters: parameters}, maxBatchSize, nil)
		liarCount, readSize := protocol.MemberID(protocol.ComputeFaultLimit(memberCount)), 0
		for member := range liarCount {
			size := maxBatchSize / 4
			for runs.admitRun(member, size) != nil {
				size -= 1024
			}
			readSize += size
		}
		require.LessOrEqual(t, readSize, 2*maxBatchSize, "memberCount=%d", memberCount)
		require.NoError(t, runs.admitRun(liarCount, honestSize), "memberCount=%d", memberCount)
	}
}

func TestFloodOfLargeRunsAdmitsSmallerRunAboveEqualShare(t *testing.T) {
	const memberCount, maxBatchSize = 40, 1 << 20
	parameters := protocol.GetDefaultParameters().UpgradeFormat(80)
	parameters.MaxBatchMiB = 1
	runs := newCollection(&chain.Batch{Verifier: testnet.New(memberCount, 1, parameters).Verifier, Parameters: parameters}, maxBatchSize, nil)
	for member := range protocol.MemberID(2) {
		require.NoError(t, runs.admitRun(member, maxBatchSize/4))
	}
	require.Error(t, runs.admitRun(2, maxBatchSize/4))
	for member := range protocol.MemberID(8) {
		require.NoError(t, runs.admitRun(2+member, maxBatchSize/8))
	}
	require.Error(t, runs.admitRun(10, maxBatchSize/8))
	require.NoError(t, runs.admitRun(10, maxBatchSize/16))
}
