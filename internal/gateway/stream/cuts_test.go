package stream_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

func TestStateWithoutLanesKeepsReleasedBytes(t *testing.T) {
	state := stream.State{Batch: 3, StreamHash: protocol.Hash{4}, Cursors: entry.Cursors{{Member: 1, NextSequence: 5}}}
	require.Equal(t, slices.Concat([]byte{7: 3}, state.StreamHash[:], codec.Encode(&state.Cursors)), codec.Encode(&state))
	require.Equal(t, state.Cursors.ComputeHash(), state.ComputeCursorsHash())

	state.Lanes = lane.Lanes{{Member: 1, Generation: 1}}
	require.NotEqual(t, state.Cursors.ComputeHash(), state.ComputeCursorsHash())
	var decoded stream.State
	require.NoError(t, codec.Decode(codec.Encode(&state), &decoded))
	require.Equal(t, state, decoded)
}

func TestDescriptorOfCutExceedsEverySizeOfRuns(t *testing.T) {
	cut := entry.Descriptor{ContentSize: 4, IsCut: true}
	encoded := codec.Encode(&cut)
	require.Len(t, encoded, 140)
	require.Equal(t, []byte{0x80, 0, 0, 4}, encoded[40:44])
	require.Less(t, stream.ComputeMaxContentSize(protocol.BatchLimitMiB<<20, protocol.MaxMemberCount), 1<<31)
	var decoded entry.Descriptor
	require.NoError(t, codec.Decode(encoded, &decoded))
	require.Equal(t, cut, decoded)
}

func TestCutAndRunsGiveSameStream(t *testing.T) {
	set, header := &protocol.MemberSet{Members: []protocol.Member{{ID: 1}, {ID: 2}}}, &protocol.Header{Batch: 9, TimeUnixMillis: 7}
	state := stream.State{Batch: 8, Cursors: entry.Cursors{{Member: 1, NextSequence: 5}, {Member: 2}}}
	runs := []*entry.Run{entry.NewRun(1, 5, 0, buildEntries(3)), entry.NewRun(2, 0, 0, buildEntries(1))}
	expected, expectedDeliveries := state.ApplyBatch(set, header, &stream.Content{Body: new(erasure.Body), Runs: runs})

	first, second := &lane.Header{Member: 1}, &lane.Header{Member: 2}
	chunks := []*lane.Chunk{
		{Header: first, Entries: buildEntries(2)}, {Header: first, Entries: buildEntries(1)}, {Header: second, Entries: buildEntries(1)},
	}
	actual, actualDeliveries := state.ApplyCut(set, header, new(entry.Descriptor), new(lane.Outcome), chunks)
	require.Len(t, actualDeliveries, 4)
	require.Equal(t, expectedDeliveries, actualDeliveries)
	require.Equal(t, expected, actual)

	state.Lanes = lane.Lanes{{Member: 1, Generation: 1}}
	require.Equal(t, expectedDeliveries[3:], state.SelectDeliveries(runs), "a run after an Open")
}
