package audit

import (
	"errors"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// ErrMissingProof reports a bundle that lacks the proof of a conviction.
var ErrMissingProof = errors.New("a conviction has no proof")

// MissingProof is a conviction for which a bundle has no proof.
type MissingProof struct {
	MemberID protocol.MemberID `json:"member_id"`
	// MemberSetNumber is the set that convicted the member.
	MemberSetNumber uint32 `json:"member_set_number"`
}

// proofInventory finds the convictions without a proof in unverified records. It needs no genesis, whose ids are its indexes.
type proofInventory struct {
	handovers []*protocol.Handover
	// accusedBySet holds the members that each proof accuses, by the hash of its member set.
	accusedBySet map[protocol.Hash][]protocol.Bitmap
}

func (inventory *proofInventory) addHandover(payload []byte) error {
	handover := new(protocol.Handover)
	err := codec.Decode(payload, handover)
	handover.Update.Updated = nil // NextMemberID gives the ids of the joiners.
	inventory.handovers = append(inventory.handovers, handover)
	return err
}

func (inventory *proofInventory) addEvidence(payload []byte) error {
	var evidence protocol.Evidence
	if err := codec.Decode(payload, &evidence); err != nil {
		return err
	}
	hash := evidence.First.MemberSetHash
	inventory.accusedBySet[hash] = append(inventory.accusedBySet[hash], evidence.ComputeAccused())
	return nil
}

// listMissingProofs returns the convictions up to lastHeader that have no proof between the member's previous reinstatement and the convicting set.
// A conviction lasts at least until the end of that set, so the last header of each set shows all of them.
func (inventory *proofInventory) listMissingProofs(lastHeader *protocol.Header) (missing []MissingProof) {
	setEnds := slices.Concat(inventory.handovers, []*protocol.Handover{{Certificate: protocol.LeaderCertificate{Header: *lastHeader}}})
	if count := len(inventory.handovers); count > 0 && inventory.handovers[count-1].Certificate.Header.Batch >= lastHeader.Batch {
		setEnds = inventory.handovers
	}
	var ids []protocol.MemberID
	nextID, endID := protocol.MemberID(0), protocol.MemberID(setEnds[0].Certificate.Header.Convicted.GetSize())
	isProvedOrListed := map[protocol.MemberID]bool{}
	for setNumber, end := range setEnds {
		for ; nextID < endID && len(ids) < protocol.MaxMemberCount; nextID++ {
			ids = append(ids, nextID)
		}
		header := &end.Certificate.Header
		accusations := inventory.accusedBySet[header.MemberSetHash]
		for index, id := range ids {
			if slices.ContainsFunc(accusations, func(accused protocol.Bitmap) bool { return accused.Contains(index) }) {
				isProvedOrListed[id] = true
			} else if header.Convicted.Contains(index) && !isProvedOrListed[id] {
				isProvedOrListed[id], missing = true, append(missing, MissingProof{id, uint32(setNumber)})
			}
		}
		for _, id := range end.Update.Reinstated {
			delete(isProvedOrListed, id)
		}
		ids = slices.DeleteFunc(ids, func(id protocol.MemberID) bool { return slices.Contains(end.Update.Removed, id) })
		endID = end.Update.NextMemberID
	}
	return missing
}

// CheckProofs returns [ErrMissingProof] unless extent.MissingProofs is empty.
func (extent *Extent) CheckProofs() error {
	if len(extent.MissingProofs) == 0 {
		return nil
	}
	first := extent.MissingProofs[0]
	return fmt.Errorf("%w: missingProofCount=%d, expected 0; the first is against member %d, whom member set %d convicted",
		ErrMissingProof, len(extent.MissingProofs), first.MemberID, first.MemberSetNumber)
}
