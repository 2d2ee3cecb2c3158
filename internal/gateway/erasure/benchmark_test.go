package erasure

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"laketon.example/laketon/internal/gateway/entry"
)

// BenchmarkDecodeShards decodes at 300 members. As in a gateway, each batch has another size and goroutine.
func BenchmarkDecodeShards(b *testing.B) {
	const batchCount = 8
	code, random := NewCode(300), rand.New(rand.NewPCG(1, 2))
	for _, meanSize := range []int{260_000, 1_800_000} {
		descriptors, shards := make([]entry.Descriptor, batchCount), make([][]Shard, batchCount)
		for index := range batchCount {
			content := make([]byte, meanSize*3/4+random.IntN(meanSize/2))
			encoding := code.EncodeContent(content)
			descriptors[index] = entry.Descriptor{ContentSize: uint32(len(content)), ShardRoot: encoding.GetRoot()}
			for _, storer := range random.Perm(code.ShardCount)[:code.DataCount] {
				shards[index] = append(shards[index], encoding.GetShard(storer))
			}
		}
		b.Run(fmt.Sprint(meanSize), func(b *testing.B) {
			b.ReportAllocs()
			results := make(chan bool)
			for index := 0; b.Loop(); index = (index + 1) % batchCount {
				go func() {
					_, isCodeword := code.DecodeShards(&descriptors[index], shards[index])
					results <- isCodeword
				}()
				if !<-results {
					b.Fatalf("batch %d is no codeword", index)
				}
			}
		})
	}
}
