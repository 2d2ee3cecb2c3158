// Package erasure splits the content of a batch into Reed-Solomon shards under a Merkle root, and rebuilds it.
//
// A faulty leader can commit to shards that are no codeword, so that different subsets decode to different content.
// [Code.DecodeShards] therefore encodes its result again and compares the root: all subsets give the same content, or all fail.
package erasure

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
	"github.com/transparency-dev/merkle/rfc6962"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// shardAlignment divides the size of every shard, as the code for more than 256 shards requires.
const shardAlignment = 64

// Shard is the part of a batch that the member with the index Path.LeafIndex stores.
type Shard struct {
	Data []byte
	Path protocol.Path
}

// Transcode implements [codec.Value].
func (shard *Shard) Transcode(c *codec.Codec) {
	c.Bytes(&shard.Data)
	shard.Path.Transcode(c)
}

// Code has one shard for each member, of which any DataCount rebuild the content.
type Code struct{ ShardCount, DataCount int }

// NewCode returns the code of a member set of memberCount.
func NewCode(memberCount int) Code {
	return Code{ShardCount: memberCount, DataCount: protocol.ComputeDataShardCount(memberCount)}
}

// encoders maps a Code to its encoder, whose construction inverts a matrix.
var encoders sync.Map

func (code Code) getEncoder() reedsolomon.Encoder {
	if encoder, exists := encoders.Load(code); exists {
		return encoder.(reedsolomon.Encoder)
	}
	// The inversion cache would grow with every new subset of shards.
	encoder, err := reedsolomon.New(code.DataCount, code.ShardCount-code.DataCount, reedsolomon.WithInversionCache(false), reedsolomon.WithWorkAllocator(workBuffers))
	requireSuccess(err)
	encoders.Store(code, encoder)
	return encoder
}

// ComputeShardSize returns the size of each shard of contentSize bytes.
func (code Code) ComputeShardSize(contentSize int) int {
	stripeSize := code.DataCount * shardAlignment
	return max(1, (contentSize+stripeSize-1)/stripeSize) * shardAlignment
}

// Encoding holds all shards of a batch.
type Encoding struct {
	shards [][]byte
	tree   *protocol.Tree
}

// NewEncoding commits to shards, without checking that they are a codeword.
func NewEncoding(shards [][]byte) *Encoding {
	leafHashes := make([]protocol.Hash, len(shards))
	for index, shard := range shards {
		leafHashes[index] = hashShard(shard)
	}
	return &Encoding{shards: shards, tree: protocol.NewTree(leafHashes)}
}

// hashShard is protocol.HashLeaf without its copy of the input.
func hashShard(data []byte) protocol.Hash {
	hasher := sha256.New()
	hasher.Write([]byte{rfc6962.RFC6962LeafHashPrefix})
	hasher.Write(data)
	return protocol.Hash(hasher.Sum(nil))
}

// GetRoot returns the ShardRoot of the batch's descriptor.
func (encoding *Encoding) GetRoot() protocol.Hash { return encoding.tree.GetRoot() }

// GetShard returns the shard of the member with the given index.
func (encoding *Encoding) GetShard(index int) Shard {
	return Shard{Data: encoding.shards[index], Path: encoding.tree.BuildPath(index)}
}

// EncodeContent pads content with zeros to DataCount shards and adds the parity shards.
func (code Code) EncodeContent(content []byte) *Encoding {
	return code.encodeInBuffer(content, make([]byte, code.ShardCount*code.ComputeShardSize(len(content))))
}

func (code Code) computeRoot(content []byte) protocol.Hash {
	buffer := rootBuffers.getBuffer(code.ShardCount * code.ComputeShardSize(len(content)))
	defer rootBuffers.putBuffer(buffer)
	return code.encodeInBuffer(content, buffer).GetRoot()
}

func (code Code) encodeInBuffer(content, buffer []byte) *Encoding {
	shardSize := code.ComputeShardSize(len(content))
	clear(buffer[copy(buffer, content) : code.DataCount*shardSize])
	shards := slices.Collect(slices.Chunk(buffer, shardSize))
	requireSuccess(code.getEncoder().Encode(shards))
	return NewEncoding(shards)
}

// VerifyShard returns nil if shard is the one that descriptor commits to at index.
func (code Code) VerifyShard(descriptor *entry.Descriptor, shard *Shard, index int) error {
	shardSize := code.ComputeShardSize(int(descriptor.ContentSize))
	if len(shard.Data) != shardSize || shard.Path.LeafIndex != uint64(index) || shard.Path.TreeSize != uint64(code.ShardCount) {
		return fmt.Errorf("%w: shardSize=%d index=%d shardCount=%d, expected %d, %d and %d", protocol.ErrMalformed,
			len(shard.Data), shard.Path.LeafIndex, shard.Path.TreeSize, shardSize, index, code.ShardCount)
	}
	root, err := shard.Path.ComputeRoot(hashShard(shard.Data))
	if err == nil && root != descriptor.ShardRoot {
		return fmt.Errorf("%w: shardRoot=%s, expected %s", protocol.ErrInvalidPath, root, descriptor.ShardRoot)
	}
	return err
}

// DecodeShards returns the content of descriptor, or false if no content has its root.
// shards holds DataCount shards with distinct indexes, each of which has passed VerifyShard.
func (code Code) DecodeShards(descriptor *entry.Descriptor, shards []Shard) (content []byte, isCodeword bool) {
	indexed := make([][]byte, code.ShardCount)
	shardSize := len(shards[0].Data)
	content = make([]byte, code.DataCount*shardSize)
	// The library decodes into the capacity of an empty shard.
	for index := range code.DataCount {
		indexed[index] = content[index*shardSize : index*shardSize : (index+1)*shardSize]
	}
	for _, shard := range shards {
		indexed[shard.Path.LeafIndex] = shard.Data
	}
	requireSuccess(code.getEncoder().ReconstructData(indexed))
	for index, data := range indexed[:code.DataCount] {
		copy(content[index*shardSize:], data)
	}
	content = content[:descriptor.ContentSize]
	if code.computeRoot(content) != descriptor.ShardRoot {
		return nil, false
	}
	return content, true
}

// requireSuccess panics on an error that only a wrong count or size of shards can cause.
func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}
