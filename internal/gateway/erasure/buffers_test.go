package erasure

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/klauspost/reedsolomon"
	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/gateway/entry"
)

// The reference encoder shares no buffer. Above 256 shards the library uses another field, and the work buffers.
func TestReusedBuffersChangeNoShardOrContent(t *testing.T) {
	var workers sync.WaitGroup
	for seed, memberCount := range []int{4, 100, 300, 300, 1000} {
		workers.Go(func() {
			code, source := NewCode(memberCount), rand.NewChaCha8([32]byte{byte(seed)})
			random := rand.New(source)
			reference, err := reedsolomon.New(code.DataCount, code.ShardCount-code.DataCount)
			assert.NoError(t, err)
			for range 8 {
				content := make([]byte, random.IntN(1<<random.IntN(18)))
				_, _ = source.Read(content)
				shardSize := code.ComputeShardSize(len(content))
				expected := slices.Collect(slices.Chunk(append(slices.Clone(content), make([]byte, code.ShardCount*shardSize-len(content))...), shardSize))
				assert.NoError(t, reference.Encode(expected))
				encoding, descriptor := code.EncodeContent(content), entry.Descriptor{ContentSize: uint32(len(content)), ShardRoot: NewEncoding(expected).GetRoot()}
				assert.Equal(t, descriptor.ShardRoot, encoding.GetRoot(), "memberCount=%d", memberCount)
				var shards []Shard
				for _, index := range random.Perm(code.ShardCount)[:code.DataCount] {
					shards = append(shards, encoding.GetShard(index))
				}
				actual, isCodeword := code.DecodeShards(&descriptor, shards)
				assert.True(t, isCodeword && slices.Equal(content, actual), "memberCount=%d contentSize=%d", memberCount, len(content))
			}
		})
	}
	workers.Wait()
}
