package budget

import (
	"encoding/binary"
	"iter"
	"time"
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
	flagEndHeaders    = 4
	flagPadded        = 8
	flagPriority      = 32
)

type frameHeader struct {
	payloadSize      int
	frameType, flags byte
	streamID         uint32
}

// framePart is either the header of a frame, with an empty payload, or the bytes at offset of its payload.
type framePart struct {
	frameHeader
	offset  int
	payload []byte
}

// frameScanner finds the frames in one direction of a connection. It buffers no payload.
type frameScanner struct {
	header     [frameHeaderSize]byte
	headerSize int
	// offset is the number of bytes of the payload of frame that have passed.
	frame  frameHeader
	offset int
}

// scanFrames yields each header that data completes, and each part of a payload. The caller consumes all of them.
func (scanner *frameScanner) scanFrames(data []byte) iter.Seq[framePart] {
	return func(yield func(framePart) bool) {
		for len(data) > 0 {
			payload := data[:min(len(data), scanner.frame.payloadSize-scanner.offset)]
			if data = data[len(payload):]; len(payload) == 0 {
				copiedSize := copy(scanner.header[scanner.headerSize:], data)
				if scanner.headerSize += copiedSize; scanner.headerSize < frameHeaderSize {
					return
				}
				header := scanner.header[:]
				data, scanner.headerSize, scanner.offset = data[copiedSize:], 0, 0
				scanner.frame = frameHeader{int(binary.BigEndian.Uint32(header) >> 8), header[3], header[4], binary.BigEndian.Uint32(header[5:]) &^ (1 << 31)}
			}
			if !yield(framePart{scanner.frame, scanner.offset, payload}) {
				return
			}
			scanner.offset += len(payload)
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
	// resetSizes is for the streams that the client has reset, oldest first, whose requests may still be in a handler or wait for one.
	resetSizes []int64
	headers    headerDecoder
	// lastStreamID is the highest that net/http has received.
	lastStreamID uint32
	// idleDeadline is zero while net/http has an open stream.
	idleDeadline time.Time
}

// addInput returns the growth for the frames in input, and the size of HTTP/1 input that costs as much time as the requests in them.
func (usage *http2Usage) addInput(input []byte, handlerCount int) (growth int64, impliedSize int) {
	headers := &usage.headers
	growth = -headers.computeOwnSize()
	for frame := range usage.input.scanFrames(input) {
		var size int64
		if frame.frameType == frameHeaders || frame.frameType == frameContinuation {
			headers.decodePart(frame)
			size, impliedSize = headers.parsedSize, impliedSize+headers.trailerSize
			headers.parsedSize, headers.trailerSize = 0, 0
		}
		_, isOpen := usage.streamSizes[frame.streamID]
		switch {
		case frame.frameType == frameHeaders && len(frame.payload) == 0:
			usage.lastStreamID = max(usage.lastStreamID, frame.streamID)
			size += streamSize
			impliedSize += inputSizePerRequest
		case !isOpen:
			continue
		case frame.frameType == frameData:
			size = inputFactor * int64(len(frame.payload))
		case frame.frameType == frameResetStream:
			usage.resetSizes = append(usage.resetSizes, usage.closeStream(frame.streamID))
			// At its limit of handlers, net/http queues the requests of even those streams that the client has reset.
			if handlerCount < MaxStreamCount {
				growth -= usage.trimResetStreams(handlerCount)
			}
			continue
		}
		usage.streamSizes[frame.streamID] += size
		growth += size
		if len(usage.streamSizes) > usage.maxStreamCount {
			usage.maxStreamCount++
			growth += streamSlotSize
			if usage.maxStreamCount == minCoalescingStreamCount {
				growth += outputBufferSize
			}
		}
	}
	return growth + headers.computeOwnSize(), impliedSize
}

// endHandler assumes that the handler was that of the oldest reset stream, because a handler does not know its stream.
func (usage *http2Usage) endHandler(remainingHandlerCount int) (releasedSize int64) {
	return usage.trimResetStreams(min(remainingHandlerCount, max(0, len(usage.resetSizes)-1)))
}

func (usage *http2Usage) trimResetStreams(maxCount int) (releasedSize int64) {
	for ; len(usage.resetSizes) > maxCount; usage.resetSizes = usage.resetSizes[1:] {
		releasedSize += usage.resetSizes[0]
	}
	return releasedSize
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
