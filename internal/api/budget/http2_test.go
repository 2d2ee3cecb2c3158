package budget

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2/hpack"

	"laketon.example/laketon/internal/fairshare"
)

func encodeFrame(frameType, flags byte, streamIndex int, payload ...byte) []byte {
	frame := binary.BigEndian.AppendUint32(nil, uint32(len(payload))<<8|uint32(frameType))
	return append(binary.BigEndian.AppendUint32(append(frame, flags), uint32(2*streamIndex+1)), payload...)
}

func TestCancellationAtStreamLimitReturnsItsMemory(t *testing.T) {
	const maxHeapSize = 1 << 40
	listener := &Listener{heap: fairshare.NewSemaphore(maxHeapSize), config: Config{MaxHeapSize: maxHeapSize}}
	c := &Connection{socket: &socket{listener: listener}, heapLease: listener.heap.TryAcquire(t.Context(), fairshare.Caller{}, 0)}
	defer func() { listener.addSize(-c.leasedSize) }()
	addInput := func(input []byte) { require.True(t, c.resizeLease(c.addInput(input))) }
	addInput([]byte(http2Preface))
	var expected int64
	for index := range 2 * MaxStreamCount {
		if index >= MaxStreamCount {
			addInput(encodeFrame(frameResetStream, 0, index-MaxStreamCount, 0, 0, 0, 8))
			require.Equal(t, expected, c.size, "the handler still holds the request")
			c.EndHandler(&http.Request{})
		}
		addInput(encodeFrame(frameHeaders, flagEndStream|flagEndHeaders, index, 0x82))
		require.True(t, c.BeginHandler())
		if index < MaxStreamCount {
			expected = c.size
		}
		require.Equal(t, expected, c.size)
	}
}

func TestTrailerNamesAreFoundInPaddedAndContinuedFrames(t *testing.T) {
	const nameCount = 1000
	var block bytes.Buffer
	require.NoError(t, hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: "trailer", Value: strings.Repeat("a,", nameCount)}))
	input := slices.Concat(
		encodeFrame(frameHeaders, flagPadded|flagPriority, 0, slices.Concat([]byte{2, 0, 0, 0, 0, 0}, block.Next(10), []byte{0, 0})...),
		encodeFrame(frameContinuation, 0, 0, block.Bytes()...),
		encodeFrame(frameContinuation, flagEndHeaders, 0),
		encodeFrame(frameHeaders, flagEndHeaders, 1, 0xbe),
	)
	for _, segmentSize := range []int{1, 7, len(input)} {
		usage := http2Usage{streamSizes: make(map[uint32]int64)}
		for segment := range slices.Chunk(input, segmentSize) {
			usage.addInput(segment, 0)
		}
		require.NoError(t, usage.headers.err)
		require.Greater(t, usage.streamSizes[1], int64(nameCount*headerLineSize))
		require.Equal(t, usage.streamSizes[1], usage.streamSizes[3])
	}
}
