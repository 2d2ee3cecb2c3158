//go:build cgo

package lanekeys

import (
	"crypto/ed25519"
	"sync"

	blst "github.com/supranational/blst/bindings/go"

	"laketon.example/laketon/internal/curve"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

// Keys implements [lane.Crypto].
type Keys struct {
	secret     *blst.SecretKey
	storageKey protocol.VoteKey

	mutex sync.Mutex
	// points holds the decoded keys of the latest key set, most of which the next one shares.
	points map[protocol.VoteKey]*curve.G2
}

// New derives the storage key from storageSeed, which must be random and secret.
func New(storageSeed [32]byte) *Keys {
	secret := blst.KeyGen(storageSeed[:])
	return &Keys{secret: secret, storageKey: protocol.VoteKey(new(blst.P2Affine).From(secret).Compress())}
}

// GetStorageKey implements [lane.Crypto].
func (keys *Keys) GetStorageKey() protocol.VoteKey { return keys.storageKey }

// ProvePossession implements [lane.Crypto].
func (keys *Keys) ProvePossession(message []byte) protocol.VoteSignature {
	return protocol.VoteSignature(new(blst.P1Affine).Sign(keys.secret, message, []byte(protocol.PossessionCiphersuite)).Compress())
}

// SignStorage implements [lane.Crypto].
func (keys *Keys) SignStorage(message []byte) protocol.VoteShare {
	return curve.MultiplyBySecret(protocol.HashVote(message), keys.secret)
}

// GenerateChunkKey implements [lane.Crypto].
func (*Keys) GenerateChunkKey() lane.ChunkKey {
	_, key, _ := ed25519.GenerateKey(nil) // crypto/rand never returns an error.
	return chunkKey(key)
}

// VerifySignature implements [lane.Crypto].
func (*Keys) VerifySignature(key protocol.PublicKey, message []byte, signature protocol.Signature) bool {
	return protocol.VerifySignature(key, message, signature)
}

// VerifyPossession implements [lane.Crypto].
func (*Keys) VerifyPossession(key protocol.VoteKey, message []byte, possession protocol.VoteSignature) bool {
	return protocol.VerifyKeyPossession(key, message, possession)
}

// NewKeySet implements [lane.Crypto].
func (keys *Keys) NewKeySet(storageKeys []protocol.VoteKey) lane.KeySet {
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	points, pointsByKey := make([]*curve.G2, len(storageKeys)), make(map[protocol.VoteKey]*curve.G2, len(storageKeys))
	for index, key := range storageKeys {
		if key == (protocol.VoteKey{}) {
			continue
		}
		points[index] = keys.points[key]
		if points[index] == nil {
			points[index] = curve.DecodeTrustedKey(key)
		}
		pointsByKey[key] = points[index]
	}
	keys.points = pointsByKey
	return protocol.NewStorageKeys(points)
}

type chunkKey ed25519.PrivateKey

func (key chunkKey) GetPublicKey() protocol.PublicKey {
	return protocol.PublicKey(key[ed25519.SeedSize:])
}

func (key chunkKey) SignMessage(message []byte) protocol.Signature {
	return protocol.Signature(ed25519.Sign(ed25519.PrivateKey(key), message))
}
