package broadcast

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"laketon.example/laketon/internal/protocol"
)

const (
	// shardAlignment divides the size of every shard, as the Leopard codes require.
	shardAlignment = 64
	// shardHashSize resists a relay's second preimage. An owner's collision harms only its own message.
	shardHashSize = 16
	// maxMatrixShardCount is the largest code that inverts a matrix for each message, whose cost is cubic. Larger ones use Leopard.
	maxMatrixShardCount = 64
)

type shardHash [shardHashSize]byte

func hashShard(shard []byte) shardHash {
	hash := sha256.Sum256(shard)
	return shardHash(hash[:])
}

// code has one shard for each member, of which any dataCount rebuild the message.
type code struct{ shardCount, dataCount int }

func newCode(memberCount int) code {
	return code{memberCount, protocol.ComputeStorerThreshold(memberCount)}
}

// encoders maps a code to its reedsolomon.Encoder.
var encoders sync.Map

func (code code) getEncoder() reedsolomon.Encoder {
	if encoder, exists := encoders.Load(code); exists {
		return encoder.(reedsolomon.Encoder)
	}
	// The inversion cache would grow with every new subset of shards. Messages are coded concurrently, so each takes one goroutine.
	options := []reedsolomon.Option{reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1)}
	if code.shardCount > maxMatrixShardCount {
		options = append(options, reedsolomon.WithLeopardGF16(true))
	}
	encoder, err := reedsolomon.New(code.dataCount, code.shardCount-code.dataCount, options...)
	requireSuccess(err)
	encoders.Store(code, encoder)
	return encoder
}

func (code code) computeShardSize(messageSize int) int {
	stripeSize := code.dataCount * shardAlignment
	return max(1, (messageSize+stripeSize-1)/stripeSize) * shardAlignment
}

// encodeParts returns all shards of the concatenation of parts, and the size of that.
func (code code) encodeParts(parts [][]byte) (shards [][]byte, size int) {
	for _, part := range parts {
		size += len(part)
	}
	shardSize := code.computeShardSize(size)
	buffer := make([]byte, 0, code.shardCount*shardSize)
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	shards = slices.Collect(slices.Chunk(buffer[:cap(buffer)], shardSize))
	requireSuccess(code.getEncoder().Encode(shards))
	return shards, size
}

// decodeShards returns the message of size bytes. shards has an element for each index, of which dataCount are not nil. It is modified.
func (code code) decodeShards(shards [][]byte, size int) []byte {
	shardSize := code.computeShardSize(size)
	message := make([]byte, code.dataCount*shardSize)
	for index, shard := range shards[:code.dataCount] {
		// The library decodes into the capacity of an empty shard.
		shards[index] = append(message[index*shardSize:index*shardSize:(index+1)*shardSize], shard...)
	}
	requireSuccess(code.getEncoder().ReconstructData(shards))
	return message[:size]
}

// requireSuccess panics on an error that only a wrong count or size of shards can cause.
func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}
