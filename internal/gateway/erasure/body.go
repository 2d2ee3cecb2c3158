package erasure

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// MaxShardOverhead exceeds the encoded size of a descriptor and a path, in bytes.
const MaxShardOverhead = 1024

// DescribedShard is what a leader sends to a storer, and a storer to a reader.
type DescribedShard struct {
	Descriptor entry.Descriptor
	Shard      Shard
}

// Transcode implements [codec.Value].
func (described *DescribedShard) Transcode(c *codec.Codec) {
	described.Descriptor.Transcode(c)
	described.Shard.Transcode(c)
}

// Encode is codec.Encode with one allocation.
func (described *DescribedShard) Encode() []byte {
	return codec.Append(make([]byte, 0, len(described.Shard.Data)+MaxShardOverhead), described)
}

// Body is what a gateway keeps of a sealed batch. It verifies against the sealed digest, so any one peer can supply it.
type Body struct {
	Descriptor entry.Descriptor
	Content    []byte
	// InvalidShards replaces Content if the leader committed to no codeword, which these DataCount shards prove. Their indexes ascend.
	InvalidShards []Shard
}

// Transcode implements [codec.Value].
func (body *Body) Transcode(c *codec.Codec) {
	body.Descriptor.Transcode(c)
	c.Bytes(&body.Content)
	codec.Slice(c, &body.InvalidShards, protocol.MaxMemberCount)
}

// Encode is codec.Encode with one allocation for a valid batch.
func (body *Body) Encode() []byte {
	return codec.Append(make([]byte, 0, len(body.Content)+MaxShardOverhead), body)
}

// BuildBody decodes shards, which are as for [Code.DecodeShards].
func (code Code) BuildBody(descriptor *entry.Descriptor, shards []Shard) *Body {
	if content, isCodeword := code.DecodeShards(descriptor, shards); isCodeword {
		return &Body{Descriptor: *descriptor, Content: content}
	}
	compareIndexes := func(a, b Shard) int { return cmp.Compare(a.Path.LeafIndex, b.Path.LeafIndex) }
	return &Body{Descriptor: *descriptor, InvalidShards: slices.SortedFunc(slices.Values(shards), compareIndexes)}
}

// VerifyBody returns nil if body has the outcome that BuildBody gives for the descriptor with the given digest.
func (code Code) VerifyBody(body *Body, digest protocol.Hash) error {
	descriptor := &body.Descriptor
	if actual := descriptor.ComputeDigest(); actual != digest {
		return fmt.Errorf("descriptor has digest=%s, expected %s", actual, digest)
	}
	if len(body.InvalidShards) == 0 {
		if len(body.Content) != int(descriptor.ContentSize) || code.computeRoot(body.Content) != descriptor.ShardRoot {
			return fmt.Errorf("content of %d bytes does not match contentSize=%d shardRoot=%s", len(body.Content), descriptor.ContentSize, descriptor.ShardRoot)
		}
		return nil
	}
	if len(body.InvalidShards) != code.DataCount || len(body.Content) > 0 {
		return fmt.Errorf("shardCount=%d contentSize=%d, expected %d and 0", len(body.InvalidShards), len(body.Content), code.DataCount)
	}
	previousIndex := -1
	for _, shard := range body.InvalidShards {
		index := max(int(shard.Path.LeafIndex), previousIndex+1)
		if err := code.VerifyShard(descriptor, &shard, index); err != nil {
			return err
		}
		previousIndex = index
	}
	if _, isCodeword := code.DecodeShards(descriptor, body.InvalidShards); isCodeword {
		return errors.New("shards are a codeword, expected their content")
	}
	return nil
}
