package document

import (
	"cmp"
	"fmt"

	"laketon.example/laketon/internal/protocol"
)

// TypeGenesis is the type of a [Genesis].
const TypeGenesis Type = "genesis"

// Genesis is a network's root of trust, with the members' initial addresses.
type Genesis struct {
	Type    Type `json:"type"`
	Version int  `json:"version"`
	// NetworkID is the fingerprint of the other fields, except the address records.
	NetworkID  protocol.Hash       `json:"network_id"`
	StartTime  string              `json:"start_time"`
	Parameters protocol.Parameters `json:"parameters"`
	// Members is in ascending order of name and id.
	Members []GenesisMember `json:"members"`

	decoded *protocol.Genesis
}

// GenesisMember is a member with its permanent id and initial address.
type GenesisMember struct {
	protocol.Member
	AddressRecord protocol.AddressRecord `json:"address_record"`
}

// NewGenesis returns the same document for every order of members. It validates
// nothing; [Genesis.NewTrustStore] does.
func NewGenesis(startTimeUnixMillis int64, parameters protocol.Parameters, members []*Member) *Genesis {
	return NewGenesisWithSites(startTimeUnixMillis, parameters, members, nil)
}

// NewGenesisWithSites is [NewGenesis] with the site of each member whose name is a key of sitesByName.
func NewGenesisWithSites(startTimeUnixMillis int64, parameters protocol.Parameters, members []*Member, sitesByName map[string]string) *Genesis {
	records := make([]protocol.MemberRecord, len(members))
	addresses := make(map[protocol.MemberRecord]protocol.AddressRecord, len(members))
	for index, member := range members {
		records[index], addresses[member.MemberRecord] = member.MemberRecord, member.AddressRecord
	}
	decoded := protocol.NewGenesis(startTimeUnixMillis, parameters, records)
	for index, member := range decoded.MemberSet.Members {
		decoded.MemberSet.Members[index].Site = sitesByName[member.Name]
	}
	genesis := &Genesis{
		Type:       TypeGenesis,
		Version:    parameters.Format.GetVersion(),
		NetworkID:  decoded.ComputeNetworkID(),
		StartTime:  FormatTime(startTimeUnixMillis),
		Parameters: parameters,
		decoded:    decoded,
	}
	for _, member := range decoded.MemberSet.Members {
		genesis.Members = append(genesis.Members, GenesisMember{Member: member, AddressRecord: addresses[member.MemberRecord]})
	}
	return genesis
}

// ParseGenesis decodes a genesis document and checks its member ids and its
// network id. It verifies no key or signature; [Genesis.NewTrustStore] does.
func ParseGenesis(data []byte) (*Genesis, error) {
	var actual Genesis
	if err := decodeStrictly(data, TypeGenesis, &actual); err != nil {
		return nil, err
	}
	startTimeUnixMillis, err := ParseTime(actual.StartTime)
	if err != nil {
		return nil, fmt.Errorf("%w: genesis: start_%w", ErrInvalidDocument, err)
	}
	members, sitesByName := make([]*Member, len(actual.Members)), make(map[string]string)
	for index, member := range actual.Members {
		if err := cmp.Or(protocol.ValidateName(member.Name), protocol.ValidateSite(member.Site)); err != nil {
			return nil, fmt.Errorf("%w: genesis: members[%d]: %w", ErrInvalidDocument, index, err)
		}
		members[index], sitesByName[member.Name] = NewMember(member.MemberRecord, member.AddressRecord), member.Site
	}
	if actual.Parameters.Format == protocol.FormatV1 {
		sitesByName = nil // The network id does not cover them, so the comparison must refuse them.
	}
	expected := NewGenesisWithSites(startTimeUnixMillis, actual.Parameters, members, sitesByName)
	actual.StartTime = expected.StartTime // Any RFC 3339 form of the instant is equivalent.
	if err := compareFields(&actual, expected); err != nil {
		return nil, fmt.Errorf("genesis is altered: %w", err)
	}
	return expected, nil
}

// GetDecoded returns the hashed structure. genesis must come from [NewGenesis] or [ParseGenesis].
func (genesis *Genesis) GetDecoded() *protocol.Genesis { return genesis.decoded }

// ListAddresses returns the address records, indexed by member id.
func (genesis *Genesis) ListAddresses() []protocol.AddressRecord {
	addresses := make([]protocol.AddressRecord, len(genesis.Members))
	for index, member := range genesis.Members {
		addresses[index] = member.AddressRecord
	}
	return addresses
}

// NewTrustStore validates the parameters and every key, signature and address
// record, and returns a store that trusts the member set.
func (genesis *Genesis) NewTrustStore() (*protocol.TrustStore, error) {
	trust, err := protocol.NewTrustStore(genesis.decoded)
	if err != nil {
		return nil, err
	}
	checks := make([]protocol.SignatureCheck, len(genesis.Members))
	for index, member := range genesis.Members {
		checks[index] = protocol.SignatureCheck{SignerIndex: index, Message: member.AddressRecord.BuildMessage(), Signature: member.AddressRecord.Signature}
	}
	for index, isSigned := range trust.GetLatestVerifier().Scheme.VerifySignatures(checks) {
		member := &genesis.Members[index]
		if isSigned && member.AddressRecord.IdentityKey == member.IdentityKey && protocol.ValidateAddress(member.AddressRecord.Address) == nil {
			continue
		}
		if err := validateAddressRecord(&member.MemberRecord, &member.AddressRecord); err != nil {
			return nil, err
		}
	}
	return trust, nil
}
