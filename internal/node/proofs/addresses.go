package proofs

import (
	"slices"
	"sync"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// maxLaterJoinerCount bounds the receivers that later handovers add, because leaked retired keys can forge any number of those.
const maxLaterJoinerCount = protocol.MaxMemberCount

// rotatedAddressBook holds the joiners, and the address records under keys, that took office after this node's member left.
type rotatedAddressBook struct {
	// trust is the node's own store. It gets no later handover, which would remove receivers of the uploads.
	trust *protocol.TrustStore
	// extendedTrust is nil until a directory has a later handover. It and updatedMembers belong to the caller of adoptDirectory.
	extendedTrust *protocol.TrustStore
	// updatedMembers holds the latest record of each member that a later handover has updated.
	updatedMembers map[protocol.MemberID]protocol.Member

	mutex     sync.Mutex
	addresses map[protocol.MemberID]rotatedAddress
	// joinerIDs only grows, so that a forged handover removes no receiver.
	joinerIDs []protocol.MemberID
}

type rotatedAddress struct {
	record      protocol.AddressRecord
	keySequence uint32
}

func newRotatedAddressBook(trust *protocol.TrustStore) *rotatedAddressBook {
	return &rotatedAddressBook{trust: trust, updatedMembers: make(map[protocol.MemberID]protocol.Member), addresses: make(map[protocol.MemberID]rotatedAddress)}
}

// getSetNumber returns the number of the latest member set that the book has verified.
func (book *rotatedAddressBook) getSetNumber() uint32 {
	if book.extendedTrust == nil {
		return book.trust.GetLatestVerifier().MemberSet.Number
	}
	return book.extendedTrust.GetLatestVerifier().MemberSet.Number
}

// adoptDirectory verifies and keeps the new handovers and address records of directory, up to the first invalid one.
func (book *rotatedAddressBook) adoptDirectory(directory *wire.Directory) (err error) {
	for _, handover := range directory.Handovers {
		if book.extendedTrust == nil {
			if book.extendedTrust, err = protocol.RestoreTrustStore(book.trust.GetGenesis(), book.trust.ListHandovers()); err != nil {
				return err
			}
		}
		if handover.Update.Number != book.getSetNumber()+1 {
			continue
		}
		firstJoinerID := book.extendedTrust.GetLatestVerifier().MemberSet.NextMemberID
		if _, err := book.extendedTrust.AddHandover(&handover); err != nil {
			return err
		}
		book.mutex.Lock()
		for _, member := range handover.Update.Updated {
			book.updatedMembers[member.ID] = member
			if member.ID >= firstJoinerID && len(book.joinerIDs) < maxLaterJoinerCount {
				book.joinerIDs = append(book.joinerIDs, member.ID)
			}
		}
		book.mutex.Unlock()
	}
	book.mutex.Lock()
	defer book.mutex.Unlock()
	for _, address := range directory.Addresses {
		member, isUpdated := book.updatedMembers[address.Member]
		held, isHeld := book.addresses[address.Member]
		if !isUpdated || member.IdentityKey != address.Record.IdentityKey || isHeld && held.keySequence == member.KeySequence && held.record.Sequence >= address.Record.Sequence {
			continue
		}
		if err := address.Record.Validate(); err != nil {
			return err
		}
		book.addresses[address.Member] = rotatedAddress{address.Record, member.KeySequence}
	}
	return nil
}

// listLaterJoiners returns the members that the verified handovers after set have admitted, including those that have left since.
func (book *rotatedAddressBook) listLaterJoiners(set *protocol.MemberSet) []protocol.MemberID {
	book.mutex.Lock()
	defer book.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(book.joinerIDs), func(id protocol.MemberID) bool { return id < set.NextMemberID })
}

// findAddress returns "" unless member id has signed an address with a later key than the one in book.trust.
func (book *rotatedAddressBook) findAddress(id protocol.MemberID) string {
	book.mutex.Lock()
	defer book.mutex.Unlock()
	held := book.addresses[id]
	if member := book.trust.GetLatestVerifier().MemberSet.FindMember(id); member != nil && member.KeySequence >= held.keySequence {
		return ""
	}
	return held.record.Address
}
