package lane

import (
	"fmt"
	"slices"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Sizes and weights in bytes.
const (
	// MinEntryWeight bounds the number of entries in a batch, whose cost does not depend on their size.
	MinEntryWeight = 256
	// MaxChunkWeight is below the least [ComputeCutBound], so a cut can deliver any chunk whatever a handover changes.
	MaxChunkWeight = 2 << 20
	// HeaderSize is the size of an encoded [Header].
	HeaderSize = 4 + 8 + 8 + 32 + 8 + 4 + 4 + 32 + 32
	// ChunkOverhead is the size of an encoded [Chunk] without its content.
	ChunkOverhead = HeaderSize + len(protocol.Signature{})
)

// ComputeWeight returns what an entry counts in offsets, allowances and bounds.
func ComputeWeight(encoded entry.Entry) int { return max(len(encoded), MinEntryWeight) }

// Header commits to a chunk and to all earlier ones of its generation. It is immutable once it has its ID.
type Header struct {
	Member             protocol.MemberID
	Generation, Height uint64
	// Previous is the ID of the chunk at Height-1, or the digest of the generation's Open.
	Previous protocol.Hash
	// EndOffset is the sum of Weight over the generation's chunks up to this one.
	EndOffset uint64
	// Size is the length of the content, and Weight the sum of [ComputeWeight] over its entries.
	Size, Weight uint32
	// Root is the Merkle root over the content's pieces.
	Root     protocol.Hash
	ChunkKey protocol.PublicKey

	// ID is the hash of the other fields. It is not encoded: decoding and [BuildChunk] derive it.
	ID protocol.Hash
}

// Transcode implements [codec.Value].
func (header *Header) Transcode(c *codec.Codec) {
	header.Member.Transcode(c)
	c.Uint64(&header.Generation)
	c.Uint64(&header.Height)
	header.Previous.Transcode(c)
	c.Uint64(&header.EndOffset)
	c.Uint32(&header.Size)
	c.Uint32(&header.Weight)
	header.Root.Transcode(c)
	header.ChunkKey.Transcode(c)
	if !c.IsDecoding() {
		return
	}
	if header.Size == 0 || header.Size > header.Weight || header.Weight > MaxChunkWeight {
		c.Fail("chunk has size=%d weight=%d, expected 1 <= size <= weight <= %d", header.Size, header.Weight, MaxChunkWeight)
	}
	if header.Generation == 0 || header.Height == 0 || header.EndOffset < uint64(header.Weight) {
		c.Fail("chunk has generation=%d height=%d endOffset=%d, expected at least 1, 1 and %d",
			header.Generation, header.Height, header.EndOffset, header.Weight)
	}
	header.ID = header.ComputeID()
}

// ComputeID returns the value of ID.
func (header *Header) ComputeID() protocol.Hash { return domainChunk.ComputeHash(header) }

// BuildMessage returns the bytes that ChunkKey signs.
func (header *Header) BuildMessage() []byte { return domainChunk.BuildMessage(&header.ID) }

// BuildTip returns the tip of the chain that ends with header, for a certificate under the storage keys of batch.
func (header *Header) BuildTip(batch uint64) Tip {
	return Tip{
		Member: header.Member, Generation: header.Generation, Height: header.Height, Batch: batch, EndOffset: header.EndOffset, ID: header.ID,
	}
}

// BuildParentTip returns what header states about its parent, with a Batch of 0.
func (header *Header) BuildParentTip() Tip {
	return Tip{
		Member: header.Member, Generation: header.Generation, Height: header.Height - 1,
		EndOffset: header.EndOffset - uint64(header.Weight), ID: header.Previous,
	}
}

// Chunk is a header with the content that it commits to. It is immutable.
type Chunk struct {
	Header *Header
	// Signature is zero in a chunk that was assembled from pieces, which a certificate authenticates.
	Signature protocol.Signature
	Content   []byte
	// Entries share the memory of Content.
	Entries []entry.Entry

	tree *protocol.Tree
}

// BuildChunk returns the signed chunk of one or more entries, of at most MaxChunkWeight in all, after the chunk of parent.
func BuildChunk(parent Tip, entries []entry.Entry, key ChunkKey) *Chunk {
	header := &Header{
		Member: parent.Member, Generation: parent.Generation, Height: parent.Height + 1, Previous: parent.ID, ChunkKey: key.GetPublicKey(),
	}
	for _, encoded := range entries {
		header.Size += uint32(len(encoded))
		header.Weight += uint32(ComputeWeight(encoded))
	}
	chunk := &Chunk{Header: header, Content: make([]byte, 0, header.Size), Entries: make([]entry.Entry, len(entries))}
	for index, encoded := range entries {
		start := len(chunk.Content)
		chunk.Content = append(chunk.Content, encoded...)
		chunk.Entries[index] = chunk.Content[start:len(chunk.Content):len(chunk.Content)]
	}
	chunk.tree = buildPieceTree(chunk.Content)
	header.EndOffset, header.Root = parent.EndOffset+uint64(header.Weight), chunk.tree.GetRoot()
	header.ID = header.ComputeID()
	chunk.Signature = key.SignMessage(header.BuildMessage())
	return chunk
}

// NewChunk returns a chunk if content consists of entries and has the size, weight and root of header.
// It retains content, and does not verify signature.
func NewChunk(header *Header, signature protocol.Signature, content []byte) (*Chunk, error) {
	if len(content) != int(header.Size) {
		return nil, fmt.Errorf("%w: chunk has contentSize=%d, expected %d", protocol.ErrMalformed, len(content), header.Size)
	}
	chunk := &Chunk{Header: header, Signature: signature, Content: content, tree: buildPieceTree(content)}
	if root := chunk.tree.GetRoot(); root != header.Root {
		return nil, fmt.Errorf("%w: chunk has root=%s, expected %s", protocol.ErrMalformed, root, header.Root)
	}
	weight := 0
	chunk.Entries = make([]entry.Entry, 0, header.Weight/MinEntryWeight)
	for len(content) > 0 && weight < int(header.Weight) {
		encoded, rest, err := entry.CutEntry(content)
		if err != nil {
			return nil, fmt.Errorf("parse entry %d of a chunk: %w", len(chunk.Entries), err)
		}
		chunk.Entries, content, weight = append(chunk.Entries, encoded), rest, weight+ComputeWeight(encoded)
	}
	if len(content) > 0 || weight != int(header.Weight) {
		return nil, fmt.Errorf("%w: chunk has weight=%d before its last %d bytes, expected %d and 0",
			protocol.ErrMalformed, weight, len(content), header.Weight)
	}
	return chunk, nil
}

// DecodeChunkHeader returns the header of the result of [Chunk.Encode], without reading its content.
func DecodeChunkHeader(encoded []byte) (*Header, error) {
	if len(encoded) < ChunkOverhead {
		return nil, fmt.Errorf("%w: chunk has %d bytes, expected at least %d", protocol.ErrMalformed, len(encoded), ChunkOverhead)
	}
	header := new(Header)
	return header, codec.Decode(encoded[:HeaderSize], header)
}

// DecodeChunk is [NewChunk] for the result of [Chunk.Encode]. It retains encoded.
func DecodeChunk(encoded []byte) (*Chunk, error) {
	header, err := DecodeChunkHeader(encoded)
	if err != nil {
		return nil, err
	}
	return NewChunk(header, protocol.Signature(encoded[HeaderSize:]), encoded[ChunkOverhead:])
}

// Encode returns the header, the signature and the content.
func (chunk *Chunk) Encode() []byte { return slices.Concat(chunk.EncodeParts()...) }

// EncodeParts returns slices whose concatenation is the result of Encode, without a copy of Content.
func (chunk *Chunk) EncodeParts() [][]byte {
	return [][]byte{append(codec.Append(make([]byte, 0, ChunkOverhead), chunk.Header), chunk.Signature[:]...), chunk.Content}
}

// VerifySignature returns nil if the header's own ChunkKey has signed chunk. Only the lane's state shows whether that key is valid.
func (chunk *Chunk) VerifySignature(crypto Crypto) error {
	header := chunk.Header
	if !crypto.VerifySignature(header.ChunkKey, header.BuildMessage(), chunk.Signature) {
		return fmt.Errorf("%w: chunk of member=%d at height=%d", protocol.ErrInvalidSignature, header.Member, header.Height)
	}
	return nil
}
