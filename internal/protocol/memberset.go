package protocol

import (
	"cmp"
	"encoding"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/protocol/codec"
)

// Member is a record with its permanent id.
type Member struct {
	ID MemberID `json:"id"`
	MemberRecord
	// Site is a label that nearby members share, or empty. Only a quorum changes it. It is empty in FormatV1.
	Site string `json:"site,omitempty"`
}

// Transcode implements [codec.Value]. It omits Site, which follows the list of members.
func (member *Member) Transcode(c *codec.Codec) {
	member.ID.Transcode(c)
	member.MemberRecord.Transcode(c)
}

// MemberSet lists the members that vote in a run of epochs.
type MemberSet struct {
	// Number is 0 at genesis and grows by one with each handover.
	Number       uint32
	PreviousHash Hash
	// ChangeCounter counts the changes that a quorum approved. Key rotations do
	// not advance it, so a rotation cannot void approvals.
	ChangeCounter uint32
	// NextMemberID is higher than every id ever assigned.
	NextMemberID MemberID
	Parameters   Parameters
	// Members is in ascending order of ID. A position in it is a member index.
	Members []Member
	// Reinstated lists the members whose convictions end with this set.
	Reinstated []MemberID
}

// Transcode implements [codec.Value].
func (set *MemberSet) Transcode(c *codec.Codec) {
	format := set.Parameters.Format
	format.Transcode(c)
	c.Uint32(&set.Number)
	set.PreviousHash.Transcode(c)
	c.Uint32(&set.ChangeCounter)
	set.NextMemberID.Transcode(c)
	set.Parameters.Transcode(c)
	if format != set.Parameters.Format {
		c.Fail("parameters have version=%s, expected the member set's version %s", set.Parameters.Format, format)
	}
	transcodeMembers(c, &set.Members, format)
	codec.Slice(c, &set.Reinstated, MaxMemberCount)
}

// ComputeHash returns the hash by which headers and statements name set.
func (set *MemberSet) ComputeHash() Hash { return DomainMemberSet.ComputeHash(set) }

// FindIndex returns the index of the member with the given id.
func (set *MemberSet) FindIndex(id MemberID) (index int, isMember bool) {
	if int64(id) < int64(len(set.Members)) && set.Members[id].ID == id {
		return int(id), true
	}
	return slices.BinarySearchFunc(set.Members, id, func(member Member, id MemberID) int {
		return cmp.Compare(member.ID, id)
	})
}

// ListIDs returns the ids of the members in bitmap, in ascending order.
func (set *MemberSet) ListIDs(bitmap Bitmap) []MemberID {
	ids := make([]MemberID, 0, bitmap.CountMembers())
	for index := range bitmap.IterateIndexes() {
		ids = append(ids, set.Members[index].ID)
	}
	return ids
}

// ComputeFaultLimit returns how many of memberCount members may be faulty.
func ComputeFaultLimit(memberCount int) int { return (memberCount - 1) / 3 }

// ComputeQuorumSize returns the smallest size at which any two quorums share an
// honest member. At 300 members it is 200; 2f+1 = 199 would be unsafe.
func ComputeQuorumSize(memberCount int) int {
	return (memberCount+ComputeFaultLimit(memberCount))/2 + 1
}

// validateStructure checks everything about set that needs no curve arithmetic.
func (set *MemberSet) validateStructure() error {
	if count := len(set.Members); count < MinMemberCount || count > MaxMemberCount {
		return fmt.Errorf("memberCount=%d, expected %d to %d", count, MinMemberCount, MaxMemberCount)
	}
	if err := set.Parameters.Validate(); err != nil {
		return err
	}
	names := make(map[string]bool, len(set.Members))
	edwardsHolders, voteHolders := make(map[PublicKey]uint16, 3*len(set.Members)), make(map[VoteKey]uint16, len(set.Members))
	for index := range set.Members {
		member := &set.Members[index]
		if member.ID >= set.NextMemberID || index > 0 && member.ID <= set.Members[index-1].ID {
			return fmt.Errorf("member %q has id=%d, expected ascending ids below %d", member.Name, member.ID, set.NextMemberID)
		}
		if names[member.Name] {
			return fmt.Errorf("name %q is duplicated", member.Name)
		}
		names[member.Name] = true
		if err := cmp.Or(
			member.validateSite(set.Parameters.Format),
			claimKey(set, edwardsHolders, member.OwnerKey, index), claimKey(set, edwardsHolders, member.IdentityKey, index),
			claimKey(set, edwardsHolders, member.TicketKey, index), claimKey(set, voteHolders, member.VoteKey, index),
		); err != nil {
			return err
		}
	}
	return nil
}

// claimKey records in holders that the member at index uses key, unless one already does.
func claimKey[Key interface {
	PublicKey | VoteKey
	encoding.TextMarshaler
}](set *MemberSet, holders map[Key]uint16, key Key, index int) error {
	if holder, isUsed := holders[key]; isUsed {
		text, _ := key.MarshalText()
		return fmt.Errorf("key %s of member %q is duplicated: member %q already uses it", text, set.Members[index].Name, set.Members[holder].Name)
	}
	holders[key] = uint16(index)
	return nil
}

// Genesis is a network's first member set and the origin of its slot grid.
type Genesis struct {
	StartTimeUnixMillis int64
	MemberSet           MemberSet
}

// NewGenesis numbers records from 0 in name order, so the result does not
// depend on their order. It does not validate them; [NewTrustStore] does.
func NewGenesis(startTimeUnixMillis int64, parameters Parameters, records []MemberRecord) *Genesis {
	set := MemberSet{NextMemberID: MemberID(len(records)), Parameters: parameters}
	compareNames := func(a, b MemberRecord) int { return cmp.Compare(a.Name, b.Name) }
	for index, record := range slices.SortedFunc(slices.Values(records), compareNames) {
		set.Members = append(set.Members, Member{ID: MemberID(index), MemberRecord: record})
	}
	return &Genesis{StartTimeUnixMillis: startTimeUnixMillis, MemberSet: set}
}

// Transcode implements [codec.Value].
func (genesis *Genesis) Transcode(c *codec.Codec) {
	c.Int64(&genesis.StartTimeUnixMillis)
	genesis.MemberSet.Transcode(c)
}

// ComputeNetworkID returns the genesis fingerprint, to which all signatures are bound.
func (genesis *Genesis) ComputeNetworkID() Hash { return DomainGenesis.ComputeHash(genesis) }
