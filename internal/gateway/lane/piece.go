package lane

import (
	"crypto/sha256"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// PieceSize is the unit of repair, in bytes. The last piece of a chunk may be shorter.
const PieceSize = 16 << 10

// CountPieces returns the number of pieces of the chunk.
func (header *Header) CountPieces() int { return (int(header.Size) + PieceSize - 1) / PieceSize }

// hashPiece is protocol.HashLeaf without a copy of data.
func hashPiece(data []byte) (hash protocol.Hash) {
	hasher := sha256.New()
	hasher.Write([]byte{0})
	hasher.Write(data)
	hasher.Sum(hash[:0])
	return hash
}

func buildPieceTree(content []byte) *protocol.Tree {
	leafHashes := make([]protocol.Hash, 0, len(content)/PieceSize+1)
	for data := range slices.Chunk(content, PieceSize) {
		leafHashes = append(leafHashes, hashPiece(data))
	}
	return protocol.NewTree(leafHashes)
}

// Piece answers a [GetPiece]. Decoding verifies that Data is the piece of Header at Path.LeafIndex.
type Piece struct {
	Header Header
	Data   []byte
	Path   protocol.Path
}

// Transcode implements [codec.Value].
func (piece *Piece) Transcode(c *codec.Codec) {
	piece.Header.Transcode(c)
	c.Bytes(&piece.Data)
	piece.Path.Transcode(c)
	if !c.IsDecoding() {
		return
	}
	header, path := &piece.Header, &piece.Path
	root, err := path.ComputeRoot(hashPiece(piece.Data))
	if err != nil || root != header.Root || path.TreeSize != uint64(header.CountPieces()) {
		c.Fail("piece has root=%s treeSize=%d, expected %s and %d", root, path.TreeSize, header.Root, header.CountPieces())
	} else if expected := min(PieceSize, int(header.Size)-int(path.LeafIndex)*PieceSize); len(piece.Data) != expected {
		c.Fail("piece %d has %d bytes, expected %d", path.LeafIndex, len(piece.Data), expected)
	}
}

// BuildAnswer returns the requested [Piece] of chunk, or [NotFound] if chunk is nil or has fewer pieces.
func (request *GetPiece) BuildAnswer(chunk *Chunk) Message {
	if chunk == nil || int(request.Index) >= chunk.Header.CountPieces() {
		return &NotFound{ID: request.ID, Index: request.Index}
	}
	data := chunk.Content[int(request.Index)*PieceSize:]
	return &Piece{Header: *chunk.Header, Data: data[:min(len(data), PieceSize)], Path: chunk.tree.BuildPath(int(request.Index))}
}

// Assembly holds the verified pieces of a whole chunk, in order.
type Assembly struct {
	Header *Header
	Pieces [][]byte
}

// BuildChunk returns the chunk. It fails only if more members lie than the protocol tolerates.
func (assembly *Assembly) BuildChunk() (*Chunk, error) {
	return NewChunk(assembly.Header, protocol.Signature{}, slices.Concat(assembly.Pieces...))
}
