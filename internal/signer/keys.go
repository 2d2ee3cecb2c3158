package signer

import (
	"fmt"
	"io"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"laketon.example/laketon/internal/protocol"
)

// Keys signs with a member's three online keys and applies no rule. A simulator
// substitutes a cheaper model. Implementations are comparable and safe for concurrent use.
type Keys interface {
	SignVote(message []byte) protocol.VoteShare
	SignIdentity(message []byte) protocol.Signature
	ProveTicket(input []byte) protocol.TicketProof
}

// Seed is the secret from which one key is derived.
type Seed [32]byte

// GenerateSeed reads a seed from random.
func GenerateSeed(random io.Reader) (Seed, error) {
	var seed Seed
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return Seed{}, fmt.Errorf("generate key seed: %w", err)
	}
	return seed, nil
}

// OnlineSeeds are independent, because Ed25519 and ECVRF derive nonces alike
// and a shared seed would let one disclose the other's key.
type OnlineSeeds struct {
	Vote, Ticket, Identity Seed
}

// GenerateOnlineSeeds reads three seeds from random.
func GenerateOnlineSeeds(random io.Reader) (seeds OnlineSeeds, err error) {
	for _, seed := range []*Seed{&seeds.Vote, &seeds.Ticket, &seeds.Identity} {
		if *seed, err = GenerateSeed(random); err != nil {
			return OnlineSeeds{}, err
		}
	}
	return seeds, nil
}

// OwnerKey is a firm's offline key. A running node never needs it.
type OwnerKey struct {
	publicKey protocol.PublicKey
	sign      func(message []byte) ([]byte, error)
	err       error
}

// NewOwnerKey derives the key from seed.
func NewOwnerKey(seed Seed) *OwnerKey {
	key := ed25519.NewKeyFromSeed(seed[:])
	return &OwnerKey{publicKey: getPublicKey(key), sign: func(message []byte) ([]byte, error) { return ed25519.Sign(key, message), nil }}
}

// NewExternalOwnerKey returns a key that a device holds. Its user must call [OwnerKey.GetError] before it uses a signature.
func NewExternalOwnerKey(publicKey protocol.PublicKey, sign func(message []byte) ([]byte, error)) *OwnerKey {
	return &OwnerKey{publicKey: publicKey, sign: func(message []byte) ([]byte, error) {
		signature, err := sign(message)
		if err == nil && !ed25519.Verify(publicKey[:], message, signature) {
			err = fmt.Errorf("the device's signature is invalid under publicKey=%x", publicKey[:])
		}
		return signature, err
	}}
}

// GetError returns the first failure to sign, after which every signature is zero. A key from a seed has none.
func (owner *OwnerKey) GetError() error { return owner.err }

// GetPublicKey returns the public owner key.
func (owner *OwnerKey) GetPublicKey() protocol.PublicKey { return owner.publicKey }

// SignMessage signs message, which must start with a domain tag.
func (owner *OwnerKey) SignMessage(message []byte) protocol.Signature {
	if owner.err == nil {
		signature, err := owner.sign(message)
		if err == nil {
			return protocol.Signature(signature)
		}
		owner.err = fmt.Errorf("sign with the owner key: %w", err)
	}
	return protocol.Signature{}
}

// SignApproval returns the owner's approval of change.
func (owner *OwnerKey) SignApproval(change *protocol.Change) protocol.Approval {
	return protocol.Approval{OwnerKey: owner.GetPublicKey(), Signature: owner.SignMessage(change.BuildApprovalMessage())}
}

func getPublicKey(key ed25519.PrivateKey) protocol.PublicKey {
	return protocol.PublicKey(key[ed25519.SeedSize:])
}
