package lane

import "laketon.example/laketon/internal/protocol"

// Crypto holds a gateway's storage key and performs the curve arithmetic of lanes. A simulator substitutes a cheaper model.
// Implementations, and the values that they return, are safe for concurrent use.
type Crypto interface {
	GetStorageKey() protocol.VoteKey
	// ProvePossession and SignStorage sign message with the storage key, under the ciphersuites of possession proofs and of votes.
	ProvePossession(message []byte) protocol.VoteSignature
	SignStorage(message []byte) protocol.VoteShare
	// GenerateChunkKey returns a new random key.
	GenerateChunkKey() ChunkKey

	// VerifySignature reports whether signature is the Ed25519 signature of message by key.
	VerifySignature(key protocol.PublicKey, message []byte, signature protocol.Signature) bool
	// VerifyPossession reports whether key is in the prime-order subgroup and possession is its proof for message.
	VerifyPossession(key protocol.VoteKey, message []byte, possession protocol.VoteSignature) bool
	// NewKeySet prepares the storage keys of a member set, which have passed VerifyPossession. A member without one has the zero key.
	NewKeySet(keys []protocol.VoteKey) KeySet
}

// ChunkKey signs the chunks and heartbeats of one generation. It is never stored.
type ChunkKey interface {
	GetPublicKey() protocol.PublicKey
	SignMessage(message []byte) protocol.Signature
}

// KeySet verifies acknowledgements under the storage keys of one member set.
type KeySet interface {
	// AggregateShares is [protocol.Scheme.AggregateShares].
	AggregateShares(shares []protocol.VoteShare) (protocol.VoteSignature, bool)
	// VerifyAggregates reports whether every one of one or more aggregates is valid. A signer without a key makes its aggregate invalid.
	VerifyAggregates(aggregates []protocol.Aggregate) bool
}
