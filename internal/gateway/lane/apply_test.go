package lane_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

func TestCutDeliversOneChainOfEachGeneration(t *testing.T) {
	set := &protocol.MemberSet{Members: []protocol.Member{{ID: 1}, {ID: 2}}}
	var lanes lane.Lanes
	headers := map[protocol.Hash]*lane.Header{}
	findHeader := func(id protocol.Hash) *lane.Header { return headers[id] }
	extendChain := func(parent lane.Tip, dataSize int) lane.Tip {
		header := buildChunk(parent, dataSize).Header
		headers[header.ID] = header
		return header.BuildTip(0)
	}
	applyCut := func(cut *lane.Cut) *lane.Outcome {
		outcome, isComplete := lane.ApplyCut(lanes, set, 5, cut, findHeader)
		require.True(t, isComplete)
		lanes = outcome.Lanes
		return outcome
	}
	buildTipCut := func(tip lane.Tip) *lane.Cut { return &lane.Cut{Tips: []lane.Certified{{Tip: tip}}} }

	open := lane.Open{Member: 2, Generation: 1}
	first := extendChain(lane.Tip{Member: 2, Generation: 1, ID: open.ComputeDigest()}, 0)
	second, fork := extendChain(first, 1), extendChain(extendChain(first, 2), 3)
	require.Empty(t, applyCut(&lane.Cut{Opens: []lane.Open{{Member: 2, Generation: 2}}}).Lanes, "an Open skips no generation")
	require.Empty(t, applyCut(&lane.Cut{Tips: []lane.Certified{{Tip: first}}, Opens: []lane.Open{open}}).Delivered, "tips precede Opens")

	_, isComplete := lane.ApplyCut(lanes, set, 5, buildTipCut(second), func(protocol.Hash) *lane.Header { return nil })
	require.False(t, isComplete)
	require.Equal(t, []*lane.Header{headers[first.ID], headers[second.ID]}, applyCut(buildTipCut(second)).Delivered)
	require.Empty(t, applyCut(buildTipCut(second)).Delivered)

	before := slices.Clone(lanes)
	set.Members[1].IdentityKey[0]++
	require.Empty(t, applyCut(buildTipCut(extendChain(second, 0))).Delivered, "a replaced identity key closes the lane")
	set.Members[1].IdentityKey[0]--
	lanes = before

	forked := applyCut(buildTipCut(fork))
	require.Empty(t, forked.Delivered)
	require.Equal(t, []*lane.Header{headers[fork.ID]}, forked.ForkHeaders)
	require.Empty(t, applyCut(buildTipCut(extendChain(second, 0))).Delivered, "a fork closes the lane")
	require.True(t, applyCut(&lane.Cut{Opens: []lane.Open{{Member: 2, Generation: 2}}}).Lanes.GetLane(2).IsOpen)

	set.Members = set.Members[:1]
	require.Empty(t, applyCut(nil).Lanes)
}
