package signer

import (
	"crypto"
	standard "crypto/ed25519"
	"fmt"
	"io"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"
	blst "github.com/supranational/blst/bindings/go"

	"laketon.example/laketon/protocol"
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

// OnlineKeys implements Keys with BLS12-381, Ed25519 and ECVRF.
type OnlineKeys struct {
	vote             *blst.SecretKey
	ticket, identity ed25519.PrivateKey
}

// NewOnlineKeys derives the keys from seeds.
func NewOnlineKeys(seeds OnlineSeeds) *OnlineKeys {
	return &OnlineKeys{
		vote:     blst.KeyGen(seeds.Vote[:]),
		ticket:   ed25519.NewKeyFromSeed(seeds.Ticket[:]),
		identity: ed25519.NewKeyFromSeed(seeds.Identity[:]),
	}
}

// SignVote implements Keys. blst multiplies and converts the result to affine
// coordinates in constant time. Its Sign would hash message again.
func (keys *OnlineKeys) SignVote(message []byte) protocol.VoteShare {
	return protocol.VoteShare(protocol.HashVote(message).MultAssign(keys.vote).Serialize())
}

// SignIdentity implements Keys.
func (keys *OnlineKeys) SignIdentity(message []byte) protocol.Signature {
	return protocol.Signature(ed25519.Sign(keys.identity, message))
}

// ProveTicket implements Keys.
func (keys *OnlineKeys) ProveTicket(input []byte) protocol.TicketProof {
	return protocol.TicketProof(ecvrf.Prove(keys.ticket, input))
}

// GetIdentityKey returns the public identity key.
func (keys *OnlineKeys) GetIdentityKey() protocol.PublicKey { return getPublicKey(keys.identity) }

// GetLinkSigner returns the identity key for TLS handshakes. TLS 1.3 prefixes
// what it signs with 64 spaces, which no domain tag starts with.
func (keys *OnlineKeys) GetLinkSigner() crypto.Signer { return standard.PrivateKey(keys.identity) }

// SignAddress returns the record that announces address.
func (keys *OnlineKeys) SignAddress(address string, sequence uint64) protocol.AddressRecord {
	record := protocol.AddressRecord{IdentityKey: keys.GetIdentityKey(), Sequence: sequence, Address: address}
	record.Signature = keys.SignIdentity(record.BuildMessage())
	return record
}

// OwnerKey is a firm's offline key. A running node never needs it.
type OwnerKey struct {
	key ed25519.PrivateKey
}

// NewOwnerKey derives the key from seed.
func NewOwnerKey(seed Seed) *OwnerKey { return &OwnerKey{key: ed25519.NewKeyFromSeed(seed[:])} }

// GetPublicKey returns the public owner key.
func (owner *OwnerKey) GetPublicKey() protocol.PublicKey { return getPublicKey(owner.key) }

// SignMessage signs message, which must start with a domain tag.
func (owner *OwnerKey) SignMessage(message []byte) protocol.Signature {
	return protocol.Signature(ed25519.Sign(owner.key, message))
}

// SignMemberRecord returns the record that binds name and keys to owner.
func (owner *OwnerKey) SignMemberRecord(name string, keySequence uint32, keys *OnlineKeys) protocol.MemberRecord {
	record := protocol.MemberRecord{
		Name:        name,
		OwnerKey:    owner.GetPublicKey(),
		KeySequence: keySequence,
		IdentityKey: keys.GetIdentityKey(),
		TicketKey:   getPublicKey(keys.ticket),
		VoteKey:     protocol.VoteKey(new(blst.P2Affine).From(keys.vote).Compress()),
	}
	possession := new(blst.P1Affine).Sign(keys.vote, record.BuildPossessionMessage(), []byte(protocol.PossessionCiphersuite))
	record.Possession = protocol.VoteSignature(possession.Compress())
	record.OwnerSignature = owner.SignMessage(record.BuildMessage())
	return record
}

func getPublicKey(key ed25519.PrivateKey) protocol.PublicKey {
	return protocol.PublicKey(key[ed25519.SeedSize:])
}
