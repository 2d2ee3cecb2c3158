package transport

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzFrameDecoder(f *testing.F) {
	syncFrame := encodeFrame(LaneSync, createPayload(maxChunkSize))
	f.Add(slices.Concat(syncFrame[:maxChunkSize], encodeFrame(LaneVoting, []byte("vote")), syncFrame[maxChunkSize:]))
	f.Add(slices.Concat(probeRequest.chunks, probeResponse.chunks, []byte{0xff, 0xff}))
	f.Fuzz(func(t *testing.T, input []byte) {
		decoder := frameDecoder{reader: bytes.NewReader(input), reassembler: newReassembler(3 * maxChunkSize)}
		for {
			lane, payload, err := decoder.readFrame()
			if err != nil {
				break
			}
			require.LessOrEqual(t, len(payload), maxFrameSizes[lane])
			for chunk := range slices.Chunk(encodeFrame(lane, payload), maxChunkSize) {
				require.True(t, bytes.Contains(input, chunk), "decoded a chunk that is not in the input")
			}
		}
		decoder.releasePartialFrames()
		require.Zero(t, decoder.reassembler.totalSize)
		require.Empty(t, decoder.reassembler.frames)
	})
}

func TestRejectInvalidChunkFromHeaderAlone(t *testing.T) {
	oversized := encodeFrame(LaneEvidence, make([]byte, MaxEvidenceFrameSize+1))
	for name, input := range map[string][]byte{
		"long chunk":            {0x3f, 0xff},
		"short non-final chunk": {0x00, 0x01},
		"empty second chunk":    slices.Concat(oversized[:maxChunkSize], encodeFrame(LaneEvidence, nil)),
		"long control frame":    {0xe0, 0x02},
		"oversized frame":       oversized[:len(oversized)/maxChunkSize*maxChunkSize+chunkHeaderSize],
	} {
		decoder := frameDecoder{reader: bytes.NewReader(input), reassembler: newReassembler(maxReassemblySize)}
		_, _, err := decoder.readFrame()
		require.ErrorIs(t, err, errInvalidChunk, name)
	}
}

func TestEvictStalledFrameAtReassemblyLimit(t *testing.T) {
	shared, payload := newReassembler(5*maxChunkSize), createPayload(4*maxChunkDataSize)
	encoded := encodeFrame(LaneSync, payload)
	stalled := frameDecoder{reader: bytes.NewReader(encoded[:2*maxChunkSize]), reassembler: shared}
	_, _, err := stalled.readFrame()
	require.ErrorIs(t, err, io.EOF)
	stalled.partials[LaneSync].startTime = time.Now().Add(-time.Hour)

	_, actual, err := (&frameDecoder{reader: bytes.NewReader(encoded), reassembler: shared}).readFrame()
	require.NoError(t, err)
	require.Equal(t, payload, actual)

	stalled.reader = bytes.NewReader(slices.Concat(encoded[2*maxChunkSize:], encodeFrame(LaneSync, []byte("next"))))
	_, actual, err = stalled.readFrame()
	require.NoError(t, err)
	require.Equal(t, "next", string(actual))
	require.Zero(t, shared.totalSize)
}
