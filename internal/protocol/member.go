package protocol

import (
	"fmt"
	"net"
	"strconv"
	"strings"
	"unicode/utf8"

	"laketon.example/laketon/internal/protocol/codec"
)

// Limits on the text fields of a member, in bytes.
const (
	MaxNameLength    = 128
	MaxAddressLength = 260
)

// MemberRecord binds a firm's name and online keys to its offline owner key.
type MemberRecord struct {
	Name     string    `json:"name"`
	OwnerKey PublicKey `json:"owner_key"`
	// KeySequence is 0 for the first online keys and grows with each rotation.
	KeySequence uint32    `json:"key_sequence"`
	IdentityKey PublicKey `json:"identity_key"`
	TicketKey   PublicKey `json:"ticket_key"`
	VoteKey     VoteKey   `json:"vote_key"`
	// Possession is the vote key's signature of BuildPossessionMessage.
	Possession VoteSignature `json:"possession"`
	// OwnerSignature is the owner key's signature of BuildMessage.
	OwnerSignature Signature `json:"owner_signature"`
}

type unsignedMemberRecord MemberRecord

func (record *unsignedMemberRecord) Transcode(c *codec.Codec) {
	c.String(&record.Name, MaxNameLength)
	record.OwnerKey.Transcode(c)
	c.Uint32(&record.KeySequence)
	record.IdentityKey.Transcode(c)
	record.TicketKey.Transcode(c)
	record.VoteKey.Transcode(c)
	record.Possession.Transcode(c)
}

// Transcode implements [codec.Value].
func (record *MemberRecord) Transcode(c *codec.Codec) {
	(*unsignedMemberRecord)(record).Transcode(c)
	record.OwnerSignature.Transcode(c)
}

// BuildMessage returns the bytes that the owner key signs.
func (record *MemberRecord) BuildMessage() []byte {
	return DomainMember.BuildMessage((*unsignedMemberRecord)(record))
}

// BuildPossessionMessage returns the bytes that the vote key signs to prove
// possession. They name the owner key, so no other member can reuse the proof.
func (record *MemberRecord) BuildPossessionMessage() []byte {
	return DomainPossession.BuildMessage(&record.OwnerKey, &record.VoteKey)
}

// Validate returns nil if the name is acceptable, every key is a canonical
// non-identity point of the prime-order subgroup, and both signatures verify.
func (record *MemberRecord) Validate() error {
	_, err := decodeMemberKeys(record)
	return err
}

// ValidateName returns nil if name is 1 to MaxNameLength bytes of printable
// UTF-8 (as of Unicode 15.0) without surrounding spaces.
func ValidateName(name string) error {
	if len(name) == 0 || len(name) > MaxNameLength {
		return fmt.Errorf("nameLength=%d, expected 1 to %d bytes", len(name), MaxNameLength)
	}
	isUnprintable := func(character rune) bool { return !isNameCharacter(character) }
	if !utf8.ValidString(name) || strings.ContainsFunc(name, isUnprintable) || strings.Trim(name, " ") != name {
		return fmt.Errorf("name=%q, expected printable UTF-8 without leading or trailing spaces", name)
	}
	return nil
}

// AddressRecord tells peers where a member listens. It is outside the member
// set's hash, so a firm moves its node by signing a higher Sequence.
type AddressRecord struct {
	IdentityKey PublicKey `json:"identity_key"`
	Sequence    uint64    `json:"sequence"`
	Address     string    `json:"address"`
	Signature   Signature `json:"signature"`
}

type unsignedAddressRecord AddressRecord

func (record *unsignedAddressRecord) Transcode(c *codec.Codec) {
	record.IdentityKey.Transcode(c)
	c.Uint64(&record.Sequence)
	c.String(&record.Address, MaxAddressLength)
}

// Transcode implements [codec.Value].
func (record *AddressRecord) Transcode(c *codec.Codec) {
	(*unsignedAddressRecord)(record).Transcode(c)
	record.Signature.Transcode(c)
}

// BuildMessage returns the bytes that the identity key signs.
func (record *AddressRecord) BuildMessage() []byte {
	return DomainAddress.BuildMessage((*unsignedAddressRecord)(record))
}

// Validate returns nil if the address is well-formed and signed by IdentityKey.
func (record *AddressRecord) Validate() error {
	if err := ValidateAddress(record.Address); err != nil {
		return err
	}
	if !VerifySignature(record.IdentityKey, record.BuildMessage(), record.Signature) {
		return fmt.Errorf("verify address %q: %w", record.Address, ErrInvalidSignature)
	}
	return nil
}

// ValidateAddress returns nil if address is HOST:PORT with a port from 1 to 65535.
func ValidateAddress(address string) error {
	if len(address) > MaxAddressLength {
		return fmt.Errorf("addressLength=%d, expected at most %d bytes", len(address), MaxAddressLength)
	}
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	isInvalid := func(character rune) bool { return character <= ' ' || character > '~' }
	if splitErr != nil || portErr != nil || port == 0 || host == "" || strings.ContainsFunc(host, isInvalid) {
		return fmt.Errorf("address=%q, expected HOST:PORT with an ASCII host and a port from 1 to 65535", address)
	}
	return nil
}
