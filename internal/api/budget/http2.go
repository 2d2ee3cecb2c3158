package budget

import (
	"encoding/binary"
	"iter"
)

// RFC 9113, sections 3.4, 4.1 and 6.
const (
	http2Preface    = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderSize = 9

	frameData         = 0
	frameHeaders      = 1
	frameResetStream  = 3
	frameContinuation = 9
	flagEndStream     = 1
)

type frameHeader struct {
	payloadSize      int
	frameType, flags byte
	streamID         uint32
}

// frameScanner finds the frame headers in one direction of a connection. It neither buffers nor interprets payloads.
type frameScanner struct {
	header      [frameHeaderSize]byte
	headerSize  int
	payloadSize int
}

// scanFrames yields each header that data completes. The caller consumes all of them.
func (scanner *frameScanner) scanFrames(data []byte) iter.Seq[frameHeader] {
	return func(yield func(frameHeader) bool) {
		for len(data) > 0 {
			skippedSize := min(len(data), scanner.payloadSize)
			copiedSize := copy(scanner.header[scanner.headerSize:], data[skippedSize:])
			data, scanner.payloadSize = data[skippedSize+copiedSize:], scanner.payloadSize-skippedSize
			if scanner.headerSize += copiedSize; scanner.headerSize < frameHeaderSize {
				return
			}
			header := scanner.header[:]
			scanner.headerSize, scanner.payloadSize = 0, int(binary.BigEndian.Uint32(header)>>8)
			if !yield(frameHeader{scanner.payloadSize, header[3], header[4], binary.BigEndian.Uint32(header[5:]) &^ (1 << 31)}) {
				return
			}
		}
	}
}

// http2Usage follows the streams of a connection. A handler could not: net/http answers
// malformed requests without one, and blocks on a client's flow control after one has returned.
type http2Usage struct {
	input, output frameScanner
	streamSizes   map[uint32]int64
	// maxStreamCount is the highest length that streamSizes has had.
	maxStreamCount int
}

// addInput returns the growth for the frames in input, and how many streams they open. While isSaturated,
// net/http queues the requests of even those streams that the client has reset.
func (usage *http2Usage) addInput(input []byte, isSaturated bool) (growth int64, streamCount int) {
	for frame := range usage.input.scanFrames(input) {
		var size int64
		_, isOpen := usage.streamSizes[frame.streamID]
		switch {
		case frame.frameType == frameHeaders:
			size = streamSize + computeHeaderBlockSize(frame)
			streamCount++
		case frame.frameType == frameContinuation && isOpen:
			size = computeHeaderBlockSize(frame)
		case frame.frameType == frameData && isOpen:
			size = inputFactor * int64(frame.payloadSize)
		case frame.frameType == frameResetStream && !isSaturated:
			growth -= usage.closeStream(frame.streamID)
		}
		if size > 0 {
			usage.streamSizes[frame.streamID] += size
			growth += size
		}
		if len(usage.streamSizes) > usage.maxStreamCount {
			usage.maxStreamCount++
			growth += streamSlotSize
			if usage.maxStreamCount == minCoalescingStreamCount {
				growth += outputBufferSize
			}
		}
	}
	return growth, streamCount
}

// computeHeaderBlockSize assumes that each byte is the HPACK index of a field, which net/http holds twice.
func computeHeaderBlockSize(frame frameHeader) int64 {
	return min(2*headerFieldSize*int64(frame.payloadSize), maxHeaderBlockSize)
}

// addOutput returns the growth, at most 0, for the frames in output.
func (usage *http2Usage) addOutput(output []byte) (growth int64) {
	for frame := range usage.output.scanFrames(output) {
		isLast := (frame.frameType == frameData || frame.frameType == frameHeaders) && frame.flags&flagEndStream != 0
		if isLast || frame.frameType == frameResetStream {
			growth -= usage.closeStream(frame.streamID)
		}
	}
	return growth
}

func (usage *http2Usage) closeStream(streamID uint32) (releasedSize int64) {
	releasedSize = usage.streamSizes[streamID]
	delete(usage.streamSizes, streamID)
	return releasedSize
}
