package document

import (
	"fmt"

	"laketon.example/laketon/internal/protocol"
)

// TypeMember is the type of a [Member].
const TypeMember Type = "member"

// Member is a firm's self-signed member.json.
type Member struct {
	Type    Type `json:"type"`
	Version int  `json:"version"`
	protocol.MemberRecord
	AddressRecord protocol.AddressRecord `json:"address_record"`
}

// NewMember returns the document for record and address. It validates neither.
func NewMember(record protocol.MemberRecord, address protocol.AddressRecord) *Member {
	return &Member{Type: TypeMember, Version: protocol.Version, MemberRecord: record, AddressRecord: address}
}

// ParseMember decodes and validates a member document.
func ParseMember(data []byte) (*Member, error) {
	var member Member
	if err := decodeStrictly(data, TypeMember, &member); err != nil {
		return nil, err
	}
	if err := member.Validate(); err != nil {
		return nil, err
	}
	return &member, nil
}

// Validate returns nil if the record is valid and its identity key signed the address.
func (member *Member) Validate() error {
	if err := member.MemberRecord.Validate(); err != nil {
		return fmt.Errorf("%w; expected the file as its firm created it", err)
	}
	return validateAddressRecord(&member.MemberRecord, &member.AddressRecord)
}

func validateAddressRecord(record *protocol.MemberRecord, address *protocol.AddressRecord) error {
	if address.IdentityKey != record.IdentityKey {
		return fmt.Errorf("member %q: %w: address_record.identity_key=%x, expected %x",
			record.Name, ErrFieldMismatch, address.IdentityKey[:], record.IdentityKey[:])
	}
	if err := address.Validate(); err != nil {
		return fmt.Errorf("member %q: %w", record.Name, err)
	}
	return nil
}
