package erasure_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/protocol/codec"
)

func buildContent(size int) []byte {
	content := make([]byte, size)
	for index := range content {
		content[index] = byte(index%251 + 1)
	}
	return content
}

func describeEncoding(encoding *erasure.Encoding, contentSize int) *entry.Descriptor {
	return &entry.Descriptor{ContentSize: uint32(contentSize), ShardRoot: encoding.GetRoot()}
}

func selectShards(code erasure.Code, encoding *erasure.Encoding, seed uint64) (shards []erasure.Shard) {
	for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(code.ShardCount)[:code.DataCount] {
		shards = append(shards, encoding.GetShard(index))
	}
	return shards
}

// A library upgrade that changes these roots makes gateways of different releases disagree on which batches are valid.
func TestShardRootsMatchPinnedVectors(t *testing.T) {
	for memberCount, expected := range map[int]string{
		4:   "f86b28edf81b800a3a558c0510b202f28ca4bf6baecc3f545774e99cc432f9d1",
		31:  "817b38843ff0ea506c047d93d064543e18f17883179659156fe28e126ae30f33",
		256: "37f97c9ea2922a78fe8694af4dedafb6a892b2907a085e550bf602f583b7a13b",
		300: "ec5ce4c0a9b6c33be88ca9b2e75acb277032c0f7b5276ccfd073fee615768958",
	} {
		assert.Equal(t, expected, erasure.NewCode(memberCount).EncodeContent(buildContent(10_000)).GetRoot().String())
	}
}

func TestEverySubsetDecodesToContent(t *testing.T) {
	for _, memberCount := range []int{4, 7, 31, 257, 300, 1000} {
		for seed, size := range []int{0, 1, 64, 65, 4352, 50_001} {
			code, expected := erasure.NewCode(memberCount), buildContent(size)
			encoding := code.EncodeContent(expected)
			descriptor := describeEncoding(encoding, size)
			body := code.BuildBody(descriptor, selectShards(code, encoding, uint64(seed)))
			require.Equal(t, expected, body.Content, "memberCount=%d size=%d", memberCount, size)
			require.NoError(t, code.VerifyBody(body, descriptor.ComputeDigest()))
		}
	}
}

func TestEverySubsetDetectsWrongParityOrPadding(t *testing.T) {
	code := erasure.NewCode(31)
	valid := code.EncodeContent(buildContent(1000))
	var shards [][]byte
	for index := range code.ShardCount {
		shards = append(shards, valid.GetShard(index).Data)
	}
	shards[30] = shards[0]
	for encoding, contentSize := range map[*erasure.Encoding]int{erasure.NewEncoding(shards): 1000, valid: 999} {
		descriptor := describeEncoding(encoding, contentSize)
		for seed := range uint64(50) {
			body := code.BuildBody(descriptor, selectShards(code, encoding, seed))
			require.Len(t, body.InvalidShards, code.DataCount)
			require.NoError(t, code.VerifyBody(body, descriptor.ComputeDigest()))
		}
		require.Error(t, code.VerifyBody(&erasure.Body{Descriptor: *descriptor, Content: buildContent(contentSize)}, descriptor.ComputeDigest()))
	}
}

// FuzzVerifyBody checks that no answer of a peer gives a valid batch other content, or makes it invalid.
func FuzzVerifyBody(f *testing.F) {
	code, expected := erasure.Code{ShardCount: 10, DataCount: 2}, buildContent(100)
	encoding := code.EncodeContent(expected)
	descriptor := describeEncoding(encoding, len(expected))
	first, second := encoding.GetShard(0), encoding.GetShard(5)
	for _, shards := range [][]erasure.Shard{
		{first}, {first, second}, {second, first}, {first, first}, {first, {Data: first.Data, Path: second.Path}}, {first, {Data: second.Data[1:], Path: second.Path}},
	} {
		f.Add(codec.Encode(&erasure.Body{Descriptor: *descriptor, InvalidShards: shards}))
	}
	for _, content := range [][]byte{expected, nil, make([]byte, 100), append(buildContent(100), 0)} {
		f.Add(codec.Encode(&erasure.Body{Descriptor: *descriptor, Content: content}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var body erasure.Body
		if codec.Decode(encoded, &body) == nil && code.VerifyBody(&body, descriptor.ComputeDigest()) == nil {
			require.Equal(t, erasure.Body{Descriptor: *descriptor, Content: expected}, body)
		}
	})
}
