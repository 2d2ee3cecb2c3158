package stream

import (
	"encoding/binary"
	"errors"
	"fmt"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// ErrMissingChunks reports the content of a cut that lacks a chunk or a header that the cut needs.
var ErrMissingChunks = errors.New("content lacks chunks of its cut")

var descriptorSize = len(codec.Encode(new(entry.Descriptor)))

// ComputeMaxRecordSize bounds the record of a cut in bytes, apart from its body. A header takes less than the least weight of its chunk.
func ComputeMaxRecordSize(parameters protocol.Parameters) int {
	return 4 + 2*int(lane.ComputeCutBound(parameters))
}

// EncodeRecord returns the parts of what a gateway stores and serves of a sealed batch. They share the memory of content.
//
//	Record = Body, and for a cut that has either: fork_header_count u32 || the fork headers || the delivered chunks
func (content *Content) EncodeRecord() [][]byte {
	parts := [][]byte{content.Body.Encode()}
	if len(content.Chunks)+len(content.ForkHeaders) == 0 {
		return parts
	}
	headers := binary.BigEndian.AppendUint32(nil, uint32(len(content.ForkHeaders)))
	for _, header := range content.ForkHeaders {
		headers = codec.Append(headers, header)
	}
	parts = append(parts, headers)
	for _, chunk := range content.Chunks {
		parts = append(parts, chunk.EncodeParts()...)
	}
	return parts
}

// DecodeRecord returns the Body, the Chunks and the ForkHeaders of a record.
// It retains encoded, and checks only that each chunk has its header.
func DecodeRecord(encoded []byte) (*Content, error) {
	content, bodySize := &Content{Body: new(erasure.Body)}, len(encoded)
	var descriptor entry.Descriptor
	if err := codec.Decode(encoded[:min(len(encoded), descriptorSize)], &descriptor); err != nil {
		return nil, err
	} else if descriptor.IsCut {
		bodySize = min(bodySize, descriptorSize+4+int(descriptor.ContentSize)+2)
	}
	if err := codec.Decode(encoded[:bodySize], content.Body); err != nil || bodySize == len(encoded) {
		return content, err
	}
	rest := encoded[bodySize:]
	if len(rest) < 4 || int64(binary.BigEndian.Uint32(rest))*lane.HeaderSize > int64(len(rest)-4) {
		return nil, fmt.Errorf("%w: the fork headers exceed the record's last %d bytes", protocol.ErrMalformed, len(rest))
	}
	forkCount := int(binary.BigEndian.Uint32(rest))
	for rest = rest[4:]; len(rest) > 0; {
		header := new(lane.Header)
		if err := codec.Decode(rest[:min(len(rest), lane.HeaderSize)], header); err != nil {
			return nil, err
		} else if len(content.ForkHeaders) < forkCount {
			content.ForkHeaders, rest = append(content.ForkHeaders, header), rest[lane.HeaderSize:]
			continue
		}
		size := min(len(rest), lane.ChunkOverhead+int(header.Size))
		chunk, err := lane.DecodeChunk(rest[:size])
		if err != nil {
			return nil, err
		}
		content.Chunks, rest = append(content.Chunks, chunk), rest[size:]
	}
	return content, nil
}

// ResolveCut returns the effect on the lanes of the batch after state, which has set. content is nil if that is void.
// The error wraps ErrMissingChunks unless content has exactly the chunks and fork headers of that effect.
func (state *State) ResolveCut(set *protocol.MemberSet, content *Content) (*lane.Outcome, error) {
	if content == nil {
		content = new(Content)
	}
	headers := make(map[protocol.Hash]*lane.Header, len(content.Chunks))
	for _, header := range content.ForkHeaders {
		headers[header.ID] = header
	}
	for _, chunk := range content.Chunks {
		headers[chunk.Header.ID] = chunk.Header
	}
	findHeader := func(id protocol.Hash) *lane.Header { return headers[id] }
	applied, isComplete := lane.ApplyCut(state.Lanes, set, state.Batch+1, content.Cut, findHeader)
	isComplete = isComplete && len(applied.Delivered) == len(content.Chunks) && len(applied.ForkHeaders) == len(content.ForkHeaders)
	for index := 0; isComplete && index < len(content.Chunks); index++ {
		isComplete = applied.Delivered[index].ID == content.Chunks[index].Header.ID
	}
	if !isComplete {
		return nil, fmt.Errorf("%w: batch=%d has chunkCount=%d forkHeaderCount=%d",
			ErrMissingChunks, state.Batch+1, len(content.Chunks), len(content.ForkHeaders))
	}
	return applied, nil
}

// ApplyContent is ApplyCut or ApplyBatch, by the kind of content. applied is the result of ResolveCut.
func (state *State) ApplyContent(
	set *protocol.MemberSet, header *protocol.Header, content *Content, applied *lane.Outcome,
) (*Outcome, []entry.Delivery) {
	if content == nil || content.Cut == nil {
		return state.ApplyBatch(set, header, content)
	}
	return state.ApplyCut(set, header, &content.Body.Descriptor, applied, content.Chunks)
}
