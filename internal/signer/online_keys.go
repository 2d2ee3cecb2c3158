//go:build cgo

package signer

import (
	"crypto"
	standard "crypto/ed25519"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"
	blst "github.com/supranational/blst/bindings/go"

	"laketon.example/laketon/internal/curve"
	"laketon.example/laketon/internal/protocol"
)

// OnlineKeys implements Keys with BLS12-381, Ed25519 and ECVRF.
type OnlineKeys struct {
	vote             *blst.SecretKey
	ticket, identity ed25519.PrivateKey
	voteKey          protocol.VoteKey
}

// PublicKeys identifies one generation of online keys.
type PublicKeys struct {
	vote             protocol.VoteKey
	ticket, identity protocol.PublicKey
}

// NewOnlineKeys derives the keys from seeds.
func NewOnlineKeys(seeds OnlineSeeds) *OnlineKeys {
	keys := &OnlineKeys{
		vote:     blst.KeyGen(seeds.Vote[:]),
		ticket:   ed25519.NewKeyFromSeed(seeds.Ticket[:]),
		identity: ed25519.NewKeyFromSeed(seeds.Identity[:]),
	}
	keys.voteKey = protocol.VoteKey(new(blst.P2Affine).From(keys.vote).Compress())
	return keys
}

// GetPublicKeys returns all three public keys.
func (keys *OnlineKeys) GetPublicKeys() PublicKeys {
	return PublicKeys{keys.voteKey, getPublicKey(keys.ticket), keys.GetIdentityKey()}
}

// MatchesRecord reports whether record lists all three keys. A key file has no checksum, so one seed can be damaged alone.
func (keys *OnlineKeys) MatchesRecord(record *protocol.MemberRecord) bool {
	return keys.GetPublicKeys() == PublicKeys{record.VoteKey, record.TicketKey, record.IdentityKey}
}

// ComputeChecksum returns the field OnlineKeys of the [protocol.KeyChecksums] of a record that lists keys.
func (keys *OnlineKeys) ComputeChecksum() uint32 {
	record := protocol.MemberRecord{IdentityKey: keys.GetIdentityKey(), TicketKey: getPublicKey(keys.ticket), VoteKey: keys.voteKey}
	return record.ComputeKeyChecksums().OnlineKeys
}

// SignVote implements Keys. blst's Sign would hash message again.
func (keys *OnlineKeys) SignVote(message []byte) protocol.VoteShare {
	return curve.MultiplyBySecret(protocol.HashVote(message), keys.vote)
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

// SignMemberRecord returns the record that binds name and keys to owner.
func (owner *OwnerKey) SignMemberRecord(name string, keySequence uint32, keys *OnlineKeys) protocol.MemberRecord {
	record := protocol.MemberRecord{
		Name:        name,
		OwnerKey:    owner.GetPublicKey(),
		KeySequence: keySequence,
		IdentityKey: keys.GetIdentityKey(),
		TicketKey:   getPublicKey(keys.ticket),
		VoteKey:     keys.voteKey,
	}
	possession := new(blst.P1Affine).Sign(keys.vote, record.BuildPossessionMessage(), []byte(protocol.PossessionCiphersuite))
	record.Possession = protocol.VoteSignature(possession.Compress())
	record.OwnerSignature = owner.SignMessage(record.BuildMessage())
	return record
}
