package protocol

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// BuildGenesisHeader returns the parent of batch 1. v must be the verifier of
// the genesis member set. The header is in no history tree and has no certificate.
func (v *Verifier) BuildGenesisHeader() *Header {
	return &Header{
		Format:            v.MemberSet.Parameters.Format,
		SealLag:           v.MemberSet.Parameters.getHeaderSealLag(),
		ParentHash:        v.NetworkID,
		TimeUnixMillis:    v.StartTimeUnixMillis - 1,
		EpochStart:        1,
		Seed:              v.NetworkID,
		MemberSetHash:     v.MemberSetHash,
		NextMemberSetHash: v.MemberSetHash,
		Convicted:         NewBitmap(v.GetMemberCount()),
		Excluded:          NewBitmap(v.GetMemberCount()),
	}
}

// IsEpochEnd reports whether h, a header of v's member set, is the last of its epoch.
func (v *Verifier) IsEpochEnd(h *Header) bool {
	return h.Batch+1 == h.EpochStart+uint64(v.MemberSet.Parameters.EpochLength)
}

// IsHandover reports whether h, a header of v's member set, is that set's last.
func (v *Verifier) IsHandover(h *Header) bool {
	return v.IsEpochEnd(h) && h.NextMemberSetHash != h.MemberSetHash
}

// CanNameNextSet reports whether h may be the header that names a new member
// set. That is limited to the first quarter of an epoch, before the next seed
// is known, so nobody can choose a key for that seed.
func (v *Verifier) CanNameNextSet(h *Header) bool {
	return h.Batch-h.EpochStart < uint64(v.MemberSet.Parameters.EpochLength/4)
}

// DeriveChild returns the fields of the next header that parent determines.
// previous is the verifier of parent's member set and v that of the child's;
// they differ only after a handover. SeedMix is the value before the child's ticket.
// Its seals are those that parent has made final. The caller sets HistoryRoot, which needs the history tree.
func (v *Verifier) DeriveChild(parent *Header, previous *Verifier) *Header {
	child := &Header{
		Format:            v.MemberSet.Parameters.Format,
		Batch:             parent.Batch + 1,
		ParentRound:       parent.Round,
		ParentHash:        parent.ComputeHash(),
		EpochStart:        parent.EpochStart,
		Seed:              parent.Seed,
		SeedMix:           parent.SeedMix,
		MemberSetHash:     v.MemberSetHash,
		NextMemberSetHash: parent.NextMemberSetHash,
		Convicted:         parent.Convicted.Clone(),
		Excluded:          parent.Excluded.Clone(),
		SealLag:           v.MemberSet.Parameters.getHeaderSealLag(),
		RaisesSealLag:     v.MemberSet.Parameters.SealLag > previous.MemberSet.Parameters.SealLag,
	}
	child.inheritSeals(parent)
	if !previous.IsEpochEnd(parent) {
		return child
	}
	if previous.IsHandover(parent) {
		child.Convicted = NewBitmap(v.GetMemberCount())
		for _, id := range previous.MemberSet.ListIDs(parent.Convicted) {
			if index, isMember := v.MemberSet.FindIndex(id); isMember && !slices.Contains(v.MemberSet.Reinstated, id) {
				child.Convicted.Add(index)
			}
		}
	}
	child.EpochStart = child.Batch
	child.Seed = DomainEpochSeed.ComputeHash(&parent.Seed, &parent.SeedMix)
	child.SeedMix = Hash{}
	child.Excluded = child.Convicted.Clone()
	return child
}

// ComputeSeedMix returns the SeedMix of the header that child, a result of
// DeriveChild, becomes when ticket wins. Only the first half of an epoch
// contributes, so the next seed is fixed long before it is used.
func (v *Verifier) ComputeSeedMix(child *Header, ticket Ticket) Hash {
	if child.Batch-child.EpochStart >= uint64(v.MemberSet.Parameters.EpochLength/2) {
		return child.SeedMix
	}
	return DomainSeedMix.ComputeHash(&child.SeedMix, &ticket)
}

// BuildTicketInput returns the VRF input for batch. It does not depend on the
// round, so failing a round does not redraw the tickets.
func (v *Verifier) BuildTicketInput(seed Hash, batch uint64) []byte {
	return BuildTicketInput(v.NetworkID, seed, batch)
}

// BuildTicketInput is [Verifier.BuildTicketInput] for a signer, which has no verifier.
func BuildTicketInput(networkID, seed Hash, batch uint64) []byte {
	return DomainRoundSeed.BuildMessage(&networkID, &seed, (*counter)(&batch))
}

// CoordinatorOrder lists member ids in the order in which they coordinate during one epoch.
type CoordinatorOrder []MemberID

// ComputeCoordinatorOrder sorts the members outside h.Excluded by a hash of h.Seed and their id.
func (v *Verifier) ComputeCoordinatorOrder(h *Header) CoordinatorOrder {
	isEveryoneExcluded := h.Excluded.CountMembers() == v.GetMemberCount()
	ranks := make(map[MemberID]uint64, v.GetMemberCount())
	var order CoordinatorOrder
	for index, member := range v.MemberSet.Members {
		if isEveryoneExcluded || !h.Excluded.Contains(index) {
			hash := DomainOrder.ComputeHash(&h.Seed, &member.ID)
			ranks[member.ID] = binary.BigEndian.Uint64(hash[:])
			order = append(order, member.ID)
		}
	}
	slices.SortStableFunc(order, func(a, b MemberID) int { return cmp.Compare(ranks[a], ranks[b]) })
	return order
}

// GetCoordinator returns the coordinator of batch in round. round-batch counts
// the failed rounds, so the role moves only on a failure or a new epoch.
func (order CoordinatorOrder) GetCoordinator(batch, round uint64) MemberID {
	return order[(round-batch)%uint64(len(order))]
}

// ComputeSlotStart returns the start of the slot that contains timeUnixMillis.
func (v *Verifier) ComputeSlotStart(timeUnixMillis int64) int64 {
	period := int64(v.MemberSet.Parameters.PeriodMillis)
	return timeUnixMillis - ((timeUnixMillis-v.StartTimeUnixMillis)%period+period)%period
}

// ComputeNextSlotStart returns the earliest time that a child of parent may have.
func (v *Verifier) ComputeNextSlotStart(parent *Header) int64 {
	return v.ComputeSlotStart(parent.TimeUnixMillis) + int64(v.MemberSet.Parameters.PeriodMillis)
}
