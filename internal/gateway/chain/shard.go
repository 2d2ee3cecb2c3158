package chain

import (
	"fmt"

	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// GetMaxContentSize is [stream.ComputeMaxContentSize] for batch.
func (batch *Batch) GetMaxContentSize() int {
	return stream.ComputeMaxContentSize(batch.Parameters.GetMaxBatchBytes(), batch.Verifier.GetMemberCount())
}

// GetMaxShardMessageSize bounds the encoding of an erasure.DescribedShard of batch.
func (batch *Batch) GetMaxShardMessageSize() int {
	return batch.Code.ComputeShardSize(batch.GetMaxContentSize()) + erasure.MaxShardOverhead
}

// GetMaxBodySize bounds the encoding of an erasure.Body of batch.
func (batch *Batch) GetMaxBodySize() int {
	return batch.Code.DataCount * batch.GetMaxShardMessageSize()
}

// DecodeShard returns the shard in encoded if its descriptor is well-formed for batch, and assigns that shard to storer.
func (batch *Batch) DecodeShard(encoded []byte, storer protocol.MemberID) (*erasure.DescribedShard, error) {
	described := new(erasure.DescribedShard)
	if err := codec.Decode(encoded, described); err != nil {
		return nil, err
	}
	descriptor, headerHash, maxSize := &described.Descriptor, batch.Header.ComputeHash(), batch.GetMaxContentSize()
	if descriptor.Batch != batch.Number || descriptor.HeaderHash != headerHash || descriptor.ContentSize > uint32(maxSize) {
		return nil, fmt.Errorf("descriptor has batch=%d headerHash=%s contentSize=%d, expected %d, %s and at most %d",
			descriptor.Batch, descriptor.HeaderHash, descriptor.ContentSize, batch.Number, headerHash, maxSize)
	}
	index, isMember := batch.Verifier.MemberSet.FindIndex(storer)
	if !isMember {
		return nil, fmt.Errorf("member=%d is not in the member set of batch %d", storer, batch.Number)
	}
	return described, batch.Code.VerifyShard(descriptor, &described.Shard, index)
}
