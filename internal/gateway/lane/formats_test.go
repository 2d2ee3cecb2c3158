package lane_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/lanekeys"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

var (
	testKeys     = lanekeys.New([32]byte{1})
	testChunkKey = testKeys.GenerateChunkKey()
	firstTip     = lane.Tip{Member: 2, Generation: 1, ID: protocol.Hash{7}}
)

// buildChunk returns a chunk after parent, with one entry for each of dataSizes.
func buildChunk(parent lane.Tip, dataSizes ...int) *lane.Chunk {
	var entries []entry.Entry
	for index, size := range dataSizes {
		entries = append(entries, entry.New([entry.SaltSize]byte{}, fmt.Sprint(index), bytes.Repeat([]byte{byte(index)}, size)))
	}
	return lane.BuildChunk(parent, entries, testChunkKey)
}

func buildCut(memberCount int) *lane.Cut {
	cut := new(lane.Cut)
	for index := range memberCount {
		member := protocol.MemberID(index)
		cut.Tips = append(cut.Tips, lane.Certified{Tip: lane.Tip{Member: member}, Signers: protocol.NewBitmap(memberCount, index)})
		if index < lane.MaxOpenCount {
			cut.Opens = append(cut.Opens, lane.Open{Member: member})
		}
	}
	return cut
}

func listMessages() []lane.Message {
	first := buildChunk(firstTip, 16384, 16384, 5)
	second := buildChunk(first.Header.BuildTip(0), 1)
	tip := second.Header.BuildTip(9)
	heartbeat := &lane.Heartbeat{ChunkKey: protocol.PublicKey{1}, Batch: 2, Signature: protocol.Signature{3}}
	return []lane.Message{
		&lane.AckRequest{Tip: tip}, &lane.Ack{Tip: tip, Share: protocol.VoteShare{1}},
		&lane.Certified{Tip: tip, Signers: protocol.NewBitmap(9, 8), Signature: protocol.VoteSignature{2}},
		&lane.Open{Member: 1, Generation: 2, Batch: 3, ChunkKey: protocol.PublicKey{4}, Signature: protocol.Signature{5}},
		&lane.GetHeaders{ID: tip.ID, BaseHeight: 1}, &lane.Headers{Chain: []lane.Header{*second.Header, *first.Header}},
		&lane.GetPiece{ID: tip.ID, Index: 2}, (&lane.GetPiece{Index: 2}).BuildAnswer(first), &lane.NotFound{ID: tip.ID, Index: 3},
		heartbeat, &lane.GetHeartbeat{ChunkKey: protocol.PublicKey{1}, Batch: 3}, &lane.HeartbeatReport{Heartbeat: heartbeat},
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	for index, expected := range listMessages() {
		encoded := lane.EncodeMessage(expected)
		require.EqualValues(t, index+1, encoded[0])
		actual, err := lane.DecodeMessage(encoded)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestLargestValuesHaveTheirStatedSizes(t *testing.T) {
	for _, memberCount := range []int{4, 300} {
		require.Len(t, codec.Encode(buildCut(memberCount)), lane.ComputeMaxCutSize(memberCount))
	}
	require.Len(t, lane.EncodeMessage(&lane.Headers{Chain: make([]lane.Header, lane.MaxHeaderCount)}), lane.MaxMessageSize)
	chunk := buildChunk(firstTip, slices.Repeat([]int{16000}, 130)...)
	require.Less(t, len(lane.EncodeMessage(new(lane.GetPiece).BuildAnswer(chunk))), lane.MaxMessageSize)
}

func TestCutRefusesRepeatedMember(t *testing.T) {
	tips, opens := buildCut(2), buildCut(2)
	tips.Tips[1].Member, opens.Opens[1].Member = 0, 0
	for _, cut := range []*lane.Cut{tips, opens} {
		require.ErrorIs(t, codec.Decode(codec.Encode(cut), new(lane.Cut)), protocol.ErrMalformed)
	}
}

func TestChunkRefusesEveryAlteredByte(t *testing.T) {
	expected := buildChunk(firstTip, 0, 300)
	require.EqualValues(t, lane.MinEntryWeight+321, expected.Header.Weight)
	encoded := expected.Encode()
	actual, err := lane.DecodeChunk(encoded)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.NoError(t, actual.VerifySignature(testKeys))
	for index := range encoded {
		altered := slices.Clone(encoded)
		altered[index] ^= 1
		chunk, err := lane.DecodeChunk(altered)
		if err == nil {
			err = chunk.VerifySignature(testKeys)
		}
		require.Error(t, err, "index=%d", index)
	}
}

func TestChunkRefusesFalseWeight(t *testing.T) {
	chunk := buildChunk(firstTip, 0, 0)
	for _, weight := range []uint32{chunk.Header.Size, lane.MinEntryWeight, chunk.Header.Weight - 1, chunk.Header.Weight + 1} {
		header := *chunk.Header
		header.Weight = weight
		_, err := lane.NewChunk(&header, chunk.Signature, chunk.Content)
		require.ErrorIs(t, err, protocol.ErrMalformed, "weight=%d", weight)
	}
}

func TestPiecesRebuildChunk(t *testing.T) {
	chunk := buildChunk(firstTip, 16384, 16384, 5)
	assembly := lane.Assembly{Header: chunk.Header}
	for index := range uint16(3) {
		piece := (&lane.GetPiece{Index: index}).BuildAnswer(chunk).(*lane.Piece)
		assembly.Pieces = append(assembly.Pieces, piece.Data)
		encoded := lane.EncodeMessage(piece)
		encoded[1+lane.HeaderSize+4] ^= 1
		_, err := lane.DecodeMessage(encoded)
		require.ErrorIs(t, err, protocol.ErrMalformed)
	}
	rebuilt, err := assembly.BuildChunk()
	require.NoError(t, err)
	require.Equal(t, chunk.Entries, rebuilt.Entries)
	require.Equal(t, &lane.NotFound{Index: 3}, (&lane.GetPiece{Index: 3}).BuildAnswer(chunk))
	require.Equal(t, &lane.NotFound{}, new(lane.GetPiece).BuildAnswer(nil))
}

func FuzzDecodeMessage(f *testing.F) {
	for _, message := range listMessages() {
		f.Add(lane.EncodeMessage(message))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if message, err := lane.DecodeMessage(encoded); err == nil {
			require.Equal(t, encoded, lane.EncodeMessage(message))
		}
	})
}

func FuzzDecodeChunk(f *testing.F) {
	f.Add(buildChunk(firstTip, 0, 300).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if chunk, err := lane.DecodeChunk(encoded); err == nil {
			require.Equal(t, encoded, chunk.Encode())
		}
	})
}

// FuzzChunkContent gives arbitrary content its correct root, so that the parser of entries is reached.
func FuzzChunkContent(f *testing.F) {
	f.Add(buildChunk(firstTip, 0, 300).Content, uint16(577))
	f.Fuzz(func(t *testing.T, content []byte, weight uint16) {
		header := lane.BuildChunk(firstTip, []entry.Entry{content}, testChunkKey).Header
		header.Weight = uint32(weight)
		if chunk, err := lane.NewChunk(header, protocol.Signature{}, content); err == nil && len(content) > 0 {
			rebuilt := lane.BuildChunk(firstTip, chunk.Entries, testChunkKey)
			require.Equal(t, content, rebuilt.Content)
			require.EqualValues(t, weight, rebuilt.Header.Weight)
		}
	})
}

func FuzzDecodeCutAndLanes(f *testing.F) {
	f.Add(codec.Encode(buildCut(2)))
	f.Add(codec.Encode(&lane.Lanes{{Member: 1}, {Member: 2, IsOpen: true}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, value := range []codec.Value{new(lane.Cut), new(lane.Lanes)} {
			if codec.Decode(encoded, value) == nil {
				require.Equal(t, encoded, codec.Encode(value))
			}
		}
	})
}
