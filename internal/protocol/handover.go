package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/protocol/codec"
)

// Handover is the certificate of a member set's last header, with the set that it names.
type Handover struct {
	Certificate LeaderCertificate
	Update      SetUpdate
}

// Transcode implements [codec.Value].
func (handover *Handover) Transcode(c *codec.Codec) {
	KindHandover.TranscodePrefix(c)
	handover.Certificate.Transcode(c)
	handover.Update.Transcode(c)
}

// HasSameHeader reports whether two valid handovers have the same effect. Their certificates may have different signers.
func (handover *Handover) HasSameHeader(other *Handover) bool {
	return handover == other || handover.Certificate.Header.ComputeHash() == other.Certificate.Header.ComputeHash()
}

// SetUpdate is a member set, encoded as its difference from its predecessor. One
// rotation then takes about 400 bytes instead of 100 kB at 300 members.
type SetUpdate struct {
	// These fields are those of the new [MemberSet].
	Number        uint32
	ChangeCounter uint32
	NextMemberID  MemberID
	Parameters    Parameters
	// Removed lists the members that leave, in ascending order.
	Removed []MemberID
	// Updated lists the members that join or have a new record or site, in ascending order of id.
	Updated    []Member
	Reinstated []MemberID
}

// Transcode implements [codec.Value].
func (update *SetUpdate) Transcode(c *codec.Codec) {
	c.Uint32(&update.Number)
	c.Uint32(&update.ChangeCounter)
	update.NextMemberID.Transcode(c)
	update.Parameters.Transcode(c)
	codec.Slice(c, &update.Removed, MaxMemberCount)
	transcodeMembers(c, &update.Updated, update.Parameters.Format)
	codec.Slice(c, &update.Reinstated, MaxMemberCount)
}

// FindMember returns the member with the given id, or nil.
func (set *MemberSet) FindMember(id MemberID) *Member {
	if index, isMember := set.FindIndex(id); isMember {
		return &set.Members[index]
	}
	return nil
}

// ComputeUpdate returns the only valid encoding of next as a difference from set.
func (set *MemberSet) ComputeUpdate(next *MemberSet) SetUpdate {
	update := SetUpdate{
		Number: next.Number, ChangeCounter: next.ChangeCounter, NextMemberID: next.NextMemberID,
		Parameters: next.Parameters, Reinstated: next.Reinstated,
	}
	for _, member := range set.Members {
		if next.FindMember(member.ID) == nil {
			update.Removed = append(update.Removed, member.ID)
		}
	}
	for _, member := range next.Members {
		if previous := set.FindMember(member.ID); previous == nil || *previous != member {
			update.Updated = append(update.Updated, member)
		}
	}
	return update
}

// ApplyUpdate returns the successor of v's member set that update describes. It
// refuses an update that is not canonical, and leaves validation to NewSuccessor.
func (v *Verifier) ApplyUpdate(update *SetUpdate) (*MemberSet, error) {
	next := v.buildUpdatedSet(update)
	canonical := v.MemberSet.ComputeUpdate(next)
	if !slices.Equal(canonical.Removed, update.Removed) || !slices.Equal(canonical.Updated, update.Updated) {
		return nil, fmt.Errorf("%w: update of member set %d lists members out of order, twice or without changing them", ErrMalformed, update.Number)
	}
	return next, nil
}

func (v *Verifier) buildUpdatedSet(update *SetUpdate) *MemberSet {
	members := applyMemberEdits(slices.Clone(v.MemberSet.Members), update.Removed, update.Updated, func(member Member) MemberID { return member.ID })
	return update.buildSet(v.MemberSetHash, members)
}

func (update *SetUpdate) buildSet(previousHash Hash, members []Member) *MemberSet {
	return &MemberSet{
		Number: update.Number, PreviousHash: previousHash, ChangeCounter: update.ChangeCounter, NextMemberID: update.NextMemberID,
		Parameters: update.Parameters, Reinstated: update.Reinstated, Members: members,
	}
}

// applyMemberEdits modifies members, which is and stays in ascending order of id.
func applyMemberEdits[M any](members []M, removed []MemberID, updated []M, getID func(M) MemberID) []M {
	compareID := func(member M, id MemberID) int { return cmp.Compare(getID(member), id) }
	for _, id := range removed {
		if index, isMember := slices.BinarySearchFunc(members, id, compareID); isMember {
			members = slices.Delete(members, index, index+1)
		}
	}
	for _, member := range updated {
		if index, isMember := slices.BinarySearchFunc(members, getID(member), compareID); isMember {
			members[index] = member
		} else {
			members = slices.Insert(members, index, member)
		}
	}
	return members
}

// validateSuccessor checks the rules that relate the members and counters of next, whose structure is valid, to set.
func (set *MemberSet) validateSuccessor(next *MemberSet) error {
	nextID, hasSiteChange := set.NextMemberID, false
	for index := range next.Members {
		member := &next.Members[index]
		previous := set.FindMember(member.ID)
		hasSiteChange = hasSiteChange || previous != nil && previous.Site != member.Site
		switch {
		case previous == nil && member.ID != nextID:
			return fmt.Errorf("joining member %q has id=%d, expected %d: ids are consecutive and never reused", member.Name, member.ID, nextID)
		case previous == nil:
			nextID++
		case previous.MemberRecord != member.MemberRecord:
			if err := previous.validateReplacement(&member.MemberRecord); err != nil {
				return err
			}
		}
	}
	if next.NextMemberID != nextID {
		return fmt.Errorf("nextMemberID=%d, expected %d", next.NextMemberID, nextID)
	}
	for position, id := range next.Reinstated {
		if set.FindMember(id) == nil || next.FindMember(id) == nil || position > 0 && id <= next.Reinstated[position-1] {
			return fmt.Errorf("reinstated id=%d, expected ascending ids of members of both sets", id)
		}
	}
	expectedCounter := set.ChangeCounter
	if nextID != set.NextMemberID || len(next.Members) != len(set.Members) || len(next.Reinstated) > 0 || next.Parameters != set.Parameters || hasSiteChange {
		expectedCounter++
	} else if slices.Equal(next.Members, set.Members) {
		return errors.New("the set equals its predecessor, expected a change or a rotation")
	}
	if next.ChangeCounter != expectedCounter {
		return fmt.Errorf("changeCounter=%d, expected %d", next.ChangeCounter, expectedCounter)
	}
	return nil
}

// validateReplacement returns nil if record is a later record of member's firm.
func (member *Member) validateReplacement(record *MemberRecord) error {
	if record.Name != member.Name || record.OwnerKey != member.OwnerKey {
		return fmt.Errorf("new record of member %d has name=%q owner_key=%x, expected %q and %x", member.ID, record.Name, record.OwnerKey[:], member.Name, member.OwnerKey[:])
	}
	if record.KeySequence <= member.KeySequence {
		return fmt.Errorf("new record of member %d has key_sequence=%d, expected more than %d", member.ID, record.KeySequence, member.KeySequence)
	}
	return nil
}

// Term is the range of batches that one member set certifies.
type Term struct {
	FirstBatch uint64
	// Start is the handover that named the set, or nil for the genesis set.
	Start *Handover
	// End is the handover that retired the set, or nil if none is known.
	End *Handover
}

func newTerm(start, end *Handover) Term {
	if start == nil {
		return Term{FirstBatch: 1, End: end}
	}
	return Term{FirstBatch: start.Certificate.Header.Batch + 1, Start: start, End: end}
}

// GetRetirementTime returns the certified time of the set's last batch, if it is retired.
func (term Term) GetRetirementTime() (timeUnixMillis int64, isRetired bool) {
	if term.End == nil {
		return 0, false
	}
	return term.End.Certificate.Header.TimeUnixMillis, true
}

// CheckHeader returns nil if header can lie in term: its batch, round and time
// follow those of Start and precede those of End, or it is the header of End.
func (term Term) CheckHeader(header *Header) error {
	if header.Batch < term.FirstBatch {
		return fmt.Errorf("%w: batch=%d, expected at least %d", ErrOutsideTerm, header.Batch, term.FirstBatch)
	}
	if term.Start != nil && !isEarlier(&term.Start.Certificate.Header, header) {
		return fmt.Errorf("%w: round=%d time=%d precede the handover that named the set", ErrOutsideTerm, header.Round, header.TimeUnixMillis)
	}
	if term.End == nil {
		return nil
	}
	if last := &term.End.Certificate.Header; !isEarlier(header, last) && header.ComputeHash() != last.ComputeHash() {
		return fmt.Errorf("%w: batch=%d round=%d time=%d, but its keys were retired with batch=%d round=%d time=%d",
			ErrOutsideTerm, header.Batch, header.Round, header.TimeUnixMillis, last.Batch, last.Round, last.TimeUnixMillis)
	}
	return nil
}

func isEarlier(a, b *Header) bool {
	return a.Batch < b.Batch && a.Round < b.Round && a.TimeUnixMillis < b.TimeUnixMillis
}
