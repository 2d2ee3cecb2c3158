package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

// A frame is a sequence of chunks of one lane, and chunks of different lanes interleave. A chunk is a big-endian
// 16-bit header (2 bits lane, 1 bit final flag, 13 bits length) and its data. Every chunk but the final one is full,
// and only an empty frame has an empty chunk.
const (
	chunkHeaderSize = 2
	// maxChunkSize includes the header. A chunk is one TLS record, so this also bounds the TLS input buffer.
	maxChunkSize     = 4096
	maxChunkDataSize = maxChunkSize - chunkHeaderSize
	chunkLaneShift   = 14
	chunkFinalFlag   = 1 << 13
	chunkLengthMask  = chunkFinalFlag - 1

	// laneControl carries the probes of a link: an empty frame is a request, and one byte is the response.
	laneControl = LaneCount

	// maxReassemblySize bounds the total size of the incomplete frames of all links.
	maxReassemblySize = 32 << 20
)

var (
	maxFrameSizes = [...]int{MaxVotingFrameSize, MaxSyncFrameSize, MaxEvidenceFrameSize, laneControl: 1}

	errInvalidChunk = errors.New("invalid chunk")
)

// encodeFrame returns the chunks of payload, concatenated. Chunk i starts at offset i*maxChunkSize.
func encodeFrame(lane Lane, payload []byte) []byte {
	encoded := make([]byte, 0, len(payload)+chunkHeaderSize*(1+len(payload)/maxChunkDataSize))
	laneBits := uint16(lane) << chunkLaneShift
	for len(payload) > maxChunkDataSize {
		encoded = binary.BigEndian.AppendUint16(encoded, laneBits|maxChunkDataSize)
		encoded = append(encoded, payload[:maxChunkDataSize]...)
		payload = payload[maxChunkDataSize:]
	}
	encoded = binary.BigEndian.AppendUint16(encoded, laneBits|chunkFinalFlag|uint16(len(payload)))
	return append(encoded, payload...)
}

// frameDecoder reads the frames of one link. It allocates at most one chunk ahead of the bytes received.
type frameDecoder struct {
	reader      io.Reader
	reassembler *reassembler
	// admitChunk, if set, is called for each chunk that has been read. It may block, and its error ends decoding.
	admitChunk func(lane Lane, byteCount int, isFinal bool) error
	header     [chunkHeaderSize]byte
	partials   [len(maxFrameSizes)]*partialFrame
}

// readFrame returns the next complete frame, skipping those that the reassembler evicted.
func (d *frameDecoder) readFrame() (Lane, []byte, error) {
	for {
		lane, data, isFinal, err := d.readChunk()
		if err == nil && d.admitChunk != nil {
			err = d.admitChunk(lane, len(data), isFinal)
		}
		if err != nil {
			return 0, nil, err
		}
		partial := d.partials[lane]
		if partial == nil {
			if isFinal {
				return lane, data, nil
			}
			partial = d.reassembler.startFrame()
			d.partials[lane] = partial
		}
		d.reassembler.appendChunk(partial, data)
		if isFinal {
			d.partials[lane] = nil
			if chunks := d.reassembler.removeFrame(partial); chunks != nil {
				return lane, bytes.Join(chunks, nil), nil
			}
		}
	}
}

func (d *frameDecoder) readChunk() (lane Lane, data []byte, isFinal bool, err error) {
	if _, err = io.ReadFull(d.reader, d.header[:]); err != nil {
		return 0, nil, false, err
	}
	header := binary.BigEndian.Uint16(d.header[:])
	lane, isFinal = Lane(header>>chunkLaneShift), header&chunkFinalFlag != 0
	length := int(header & chunkLengthMask)
	if length > maxChunkDataSize || (!isFinal && length != maxChunkDataSize) {
		return 0, nil, false, fmt.Errorf("%w: length=%d final=%t, expected %d, or less in a final chunk",
			errInvalidChunk, length, isFinal, maxChunkDataSize)
	}
	frameSize := length
	if partial := d.partials[lane]; partial != nil {
		if length == 0 {
			return 0, nil, false, fmt.Errorf("%w: length=0 after a full chunk, expected at least 1", errInvalidChunk)
		}
		frameSize += partial.size
	}
	if frameSize > maxFrameSizes[lane] {
		return 0, nil, false, fmt.Errorf("%w: lane=%d frameSize=%d, expected at most %d",
			errInvalidChunk, lane, frameSize, maxFrameSizes[lane])
	}
	data = make([]byte, length)
	_, err = io.ReadFull(d.reader, data)
	return lane, data, isFinal, err
}

// releasePartialFrames returns the decoder's share of the reassembly limit.
func (d *frameDecoder) releasePartialFrames() {
	for _, partial := range d.partials {
		if partial != nil {
			d.reassembler.removeFrame(partial)
		}
	}
}

// partialFrame is an incomplete frame. Only its decoder writes size, and reassembler.mutex guards chunks.
type partialFrame struct {
	chunks    [][]byte
	size      int
	startTime time.Time
}

// reassembler holds the incomplete frames of all links. Above sizeLimit it evicts the frame with the largest product
// of size and age, so peers that never complete their frames cannot exclude the frames of the others.
type reassembler struct {
	mutex     sync.Mutex
	frames    map[*partialFrame]bool
	totalSize int
	sizeLimit int
}

func newReassembler(sizeLimit int) *reassembler {
	return &reassembler{frames: map[*partialFrame]bool{}, sizeLimit: sizeLimit}
}

func (r *reassembler) startFrame() *partialFrame {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	frame := &partialFrame{startTime: time.Now()}
	r.frames[frame] = true
	return frame
}

func (r *reassembler) appendChunk(frame *partialFrame, data []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	frame.size += len(data)
	if !r.frames[frame] {
		return
	}
	frame.chunks = append(frame.chunks, data)
	r.totalSize += len(data)
	for r.totalSize > r.sizeLimit {
		evicted, highestCost, now := frame, 0.0, time.Now()
		for candidate := range r.frames {
			if cost := float64(candidate.size) * now.Sub(candidate.startTime).Seconds(); cost > highestCost {
				evicted, highestCost = candidate, cost
			}
		}
		r.removeFrameLocked(evicted)
	}
}

// removeFrame returns the chunks of frame, or nil if it was evicted.
func (r *reassembler) removeFrame(frame *partialFrame) [][]byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.removeFrameLocked(frame)
}

func (r *reassembler) removeFrameLocked(frame *partialFrame) [][]byte {
	chunks := frame.chunks
	if r.frames[frame] {
		r.totalSize -= frame.size
	}
	delete(r.frames, frame)
	frame.chunks = nil
	return chunks
}
