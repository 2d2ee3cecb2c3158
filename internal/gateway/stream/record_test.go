package stream_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/lanekeys"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// buildForkedContent returns a cut that delivers two chunks of member 0, and finds a fork of member 1, with the state before it.
func buildForkedContent() (*stream.State, *protocol.MemberSet, *stream.Content) {
	set, key := &protocol.MemberSet{Members: []protocol.Member{{ID: 0}, {ID: 1}}}, lanekeys.New([32]byte{}).GenerateChunkKey()
	state := &stream.State{Batch: 4, Lanes: lane.Lanes{{Member: 0, Generation: 1, IsOpen: true}, {Member: 1, Generation: 1, IsOpen: true}}}
	entries := []entry.Entry{entry.New([entry.SaltSize]byte{}, "key", []byte("data"))}
	first := lane.BuildChunk(lane.Tip{Generation: 1}, entries, key)
	second := lane.BuildChunk(first.Header.BuildTip(0), entries, key)
	fork := lane.BuildChunk(lane.Tip{Member: 1, Generation: 1, ID: protocol.Hash{1}}, entries, key)
	cut := &lane.Cut{Tips: []lane.Certified{{Tip: second.Header.BuildTip(5)}, {Tip: fork.Header.BuildTip(5)}}}
	body := &erasure.Body{Content: codec.Encode(cut)}
	body.Descriptor = entry.Descriptor{Batch: 5, IsCut: true, ContentSize: uint32(len(body.Content))}
	return state, set, &stream.Content{Body: body, Cut: cut, Chunks: []*lane.Chunk{first, second}, ForkHeaders: []*lane.Header{fork.Header}}
}

func TestRecordNeedsExactlyTheChunksAndForkHeadersOfItsCut(t *testing.T) {
	state, set, complete := buildForkedContent()
	first, second, fork := complete.Chunks[0], complete.Chunks[1], complete.ForkHeaders[0]
	resolveRecord := func(chunks []*lane.Chunk, forkHeaders ...*lane.Header) (*lane.Outcome, error) {
		content := &stream.Content{Body: complete.Body, Chunks: chunks, ForkHeaders: forkHeaders}
		decoded, err := stream.DecodeRecord(slices.Concat(content.EncodeRecord()...))
		require.NoError(t, err)
		decoded.Cut = complete.Cut
		return state.ResolveCut(set, decoded)
	}
	applied, err := resolveRecord(complete.Chunks, fork)
	require.NoError(t, err)
	require.Equal(t, []*lane.Header{first.Header, second.Header}, applied.Delivered)
	require.False(t, applied.Lanes.GetLane(1).IsOpen)

	for _, chunks := range [][]*lane.Chunk{nil, {second}, {second, first}, {first, first}, {first, second, second}} {
		_, err := resolveRecord(chunks, fork)
		require.ErrorIs(t, err, stream.ErrMissingChunks)
	}
	for _, forkHeaders := range [][]*lane.Header{nil, {first.Header}, {fork, fork}} {
		_, err := resolveRecord(complete.Chunks, forkHeaders...)
		require.ErrorIs(t, err, stream.ErrMissingChunks)
	}
	_, err = resolveRecord([]*lane.Chunk{second}, fork, first.Header)
	require.ErrorIs(t, err, stream.ErrMissingChunks, "a header does not replace its chunk")
}

func FuzzDecodeRecord(f *testing.F) {
	_, _, content := buildForkedContent()
	f.Add(slices.Concat(content.EncodeRecord()...))
	f.Add(content.Body.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := stream.DecodeRecord(encoded); err == nil {
			require.True(t, bytes.HasPrefix(encoded, slices.Concat(decoded.EncodeRecord()...)))
		}
	})
}
