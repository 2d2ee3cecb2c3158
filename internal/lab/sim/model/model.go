// Package model replaces curve arithmetic with integer arithmetic, for
// simulations and tests. It offers no security: a public key is the secret key.
//
// A vote share is key*hash(message) modulo 2^64. Shares therefore add up like BLS
// signatures, and two invalid shares can have a valid sum. As with the real
// schemes, a change to any byte makes a share, signature or proof invalid.
package model

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"laketon.example/laketon/internal/protocol"
)

// Keys implements signer.Keys.
type Keys struct {
	vote, identity, ticket uint64
}

// GenerateKeys draws a member's keys from random.
func GenerateKeys(random *rand.Rand) Keys {
	return Keys{vote: random.Uint64() | 1, identity: random.Uint64() | 1, ticket: random.Uint64()}
}

// BuildRecord returns a member record from which NewScheme recovers keys.
func (keys Keys) BuildRecord(name string) protocol.MemberRecord {
	record := protocol.MemberRecord{Name: name, OwnerKey: sha256.Sum256([]byte(name))}
	binary.BigEndian.PutUint64(record.VoteKey[:], keys.vote)
	binary.BigEndian.PutUint64(record.IdentityKey[:], keys.identity)
	binary.BigEndian.PutUint64(record.TicketKey[:], keys.ticket)
	return record
}

// hashMessage returns an odd integer, which is invertible modulo 2^64.
func hashMessage(message []byte) uint64 {
	hash := sha256.Sum256(message)
	return binary.BigEndian.Uint64(hash[:]) | 1
}

// SignVote implements signer.Keys.
func (keys Keys) SignVote(message []byte) protocol.VoteShare {
	return encodeShare(keys.vote * hashMessage(message))
}

// SignIdentity implements signer.Keys.
func (keys Keys) SignIdentity(message []byte) (signature protocol.Signature) {
	binary.BigEndian.PutUint64(signature[:], keys.identity*hashMessage(message))
	return signature
}

// ProveTicket implements signer.Keys.
func (keys Keys) ProveTicket(input []byte) (proof protocol.TicketProof) {
	hash := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, keys.ticket), input...))
	copy(proof[:], hash[:])
	return proof
}

func encodeShare(value uint64) (share protocol.VoteShare) {
	binary.BigEndian.PutUint64(share[:], value)
	return share
}

func encodeAggregate(value uint64) (signature protocol.VoteSignature) {
	binary.BigEndian.PutUint64(signature[:], value)
	return signature
}

// Scheme implements protocol.Scheme. It is indexed like its member set.
type Scheme []Keys

// NewScheme returns the scheme of set, whose records come from Keys.BuildRecord.
func NewScheme(set *protocol.MemberSet) Scheme {
	scheme := make(Scheme, len(set.Members))
	for index := range set.Members {
		member := &set.Members[index]
		scheme[index] = Keys{
			vote:     binary.BigEndian.Uint64(member.VoteKey[:]),
			identity: binary.BigEndian.Uint64(member.IdentityKey[:]),
			ticket:   binary.BigEndian.Uint64(member.TicketKey[:]),
		}
	}
	return scheme
}

// NewNetwork returns a genesis of memberCount members, its verifier, and the keys by member index.
func NewNetwork(random *rand.Rand, memberCount int, startTimeUnixMillis int64, parameters protocol.Parameters) (*protocol.Genesis, *protocol.Verifier, []Keys) {
	records := make([]protocol.MemberRecord, memberCount)
	for index := range records {
		records[index] = GenerateKeys(random).BuildRecord(fmt.Sprintf("member-%04d", index))
	}
	genesis := protocol.NewGenesis(startTimeUnixMillis, parameters, records)
	scheme := NewScheme(&genesis.MemberSet)
	return genesis, protocol.NewVerifierWithScheme(genesis, &genesis.MemberSet, scheme), scheme
}

// AggregateShares implements protocol.Scheme.
func (Scheme) AggregateShares(shares []protocol.VoteShare) (protocol.VoteSignature, bool) {
	var sum uint64
	for _, share := range shares {
		value := binary.BigEndian.Uint64(share[:])
		if value == 0 || share != encodeShare(value) {
			return protocol.VoteSignature{}, false
		}
		sum += value
	}
	return encodeAggregate(sum), len(shares) > 0
}

// ExpandSignature implements protocol.Scheme.
func (Scheme) ExpandSignature(signature protocol.VoteSignature) (protocol.VoteShare, bool) {
	value := binary.BigEndian.Uint64(signature[:])
	return encodeShare(value), value != 0 && signature == encodeAggregate(value)
}

// VerifyAggregate implements protocol.Scheme.
func (scheme Scheme) VerifyAggregate(message []byte, signers protocol.Bitmap, signature protocol.VoteSignature) bool {
	var key uint64
	for index := range signers.IterateIndexes() {
		key += scheme[index].vote
	}
	return key != 0 && signature == encodeAggregate(key*hashMessage(message))
}

// VerifySignatures implements protocol.Scheme.
func (scheme Scheme) VerifySignatures(checks []protocol.SignatureCheck) []bool {
	results := make([]bool, len(checks))
	for position, check := range checks {
		results[position] = check.Signature == scheme[check.SignerIndex].SignIdentity(check.Message)
	}
	return results
}

// VerifyTicket implements protocol.Scheme.
func (scheme Scheme) VerifyTicket(memberIndex int, input []byte, proof protocol.TicketProof) (protocol.Ticket, bool) {
	if proof != scheme[memberIndex].ProveTicket(input) {
		return protocol.Ticket{}, false
	}
	return scheme.ReadTicket(proof)
}

// ReadTicket implements protocol.Scheme.
func (Scheme) ReadTicket(proof protocol.TicketProof) (protocol.Ticket, bool) {
	return sha512.Sum512(proof[:]), true
}

// NewSuccessor implements protocol.Scheme.
func (Scheme) NewSuccessor(members []protocol.Member, _ []*protocol.ValidatedRecord) (protocol.Scheme, error) {
	return NewScheme(&protocol.MemberSet{Members: members}), nil
}
