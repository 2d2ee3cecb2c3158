package lanesim

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/fnv"
	"math/rand/v2"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

// modelCrypto implements lane.Crypto with integers: a BLS signature is the key times the message's hash, modulo 2^64.
// Sums therefore behave as on the curve, also for a rogue key. Any key can be used by anyone, so the liars use only their own.
type modelCrypto struct {
	storageKey uint64
	random     *rand.Rand
}

func hashMessage(suite string, message []byte) uint64 {
	hasher := fnv.New64a()
	hasher.Write([]byte(suite))
	hasher.Write(message)
	return hasher.Sum64() | 1
}

func encodeScalar(value uint64) (encoded [96]byte) {
	binary.BigEndian.PutUint64(encoded[:], value)
	return encoded
}

func encodeSignature(value uint64) (signature protocol.VoteSignature) {
	binary.BigEndian.PutUint64(signature[:], value)
	return signature
}

func decodeKey(key protocol.VoteKey) uint64 { return binary.BigEndian.Uint64(key[:]) }

func (crypto modelCrypto) GetStorageKey() protocol.VoteKey { return encodeScalar(crypto.storageKey) }

func (crypto modelCrypto) ProvePossession(message []byte) protocol.VoteSignature {
	return encodeSignature(crypto.storageKey * hashMessage("possession", message))
}

func (crypto modelCrypto) SignStorage(message []byte) protocol.VoteShare {
	return encodeScalar(crypto.storageKey * hashMessage("vote", message))
}

func (crypto modelCrypto) GenerateChunkKey() lane.ChunkKey { return generateKey(crypto.random) }

func (modelCrypto) VerifySignature(key protocol.PublicKey, message []byte, signature protocol.Signature) bool {
	return modelKey(key).SignMessage(message) == signature
}

func (modelCrypto) VerifyPossession(key protocol.VoteKey, message []byte, possession protocol.VoteSignature) bool {
	return modelCrypto{storageKey: decodeKey(key)}.ProvePossession(message) == possession
}

func (modelCrypto) NewKeySet(keys []protocol.VoteKey) lane.KeySet { return modelKeySet(keys) }

// modelKey stands for an Ed25519 key pair.
type modelKey protocol.PublicKey

func generateKey(random *rand.Rand) (key modelKey) {
	binary.BigEndian.PutUint64(key[:], random.Uint64())
	return key
}

func (key modelKey) GetPublicKey() protocol.PublicKey { return protocol.PublicKey(key) }

func (key modelKey) SignMessage(message []byte) (signature protocol.Signature) {
	hash := sha256.Sum256(append(key[:], message...))
	copy(signature[:], hash[:])
	return signature
}

type modelKeySet []protocol.VoteKey

func (modelKeySet) AggregateShares(shares []protocol.VoteShare) (protocol.VoteSignature, bool) {
	var sum uint64
	for _, share := range shares {
		sum += binary.BigEndian.Uint64(share[:])
	}
	return encodeSignature(sum), len(shares) > 0
}

func (keys modelKeySet) VerifyAggregates(aggregates []protocol.Aggregate) bool {
	for _, aggregate := range aggregates {
		var sum uint64
		for index := range aggregate.Signers.IterateIndexes() {
			if index >= len(keys) || keys[index] == (protocol.VoteKey{}) {
				return false
			}
			sum += decodeKey(keys[index])
		}
		if aggregate.Signature != encodeSignature(sum*hashMessage("vote", aggregate.Message)) {
			return false
		}
	}
	return true
}
