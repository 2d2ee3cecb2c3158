package proofs

import (
	"math"
	"slices"
	"sync"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// maxLaterJoinerCount bounds the receivers that later handovers add, because leaked retired keys can forge any number of those.
// Beyond it, each member of the node's last set can still introduce an equal share of as many again.
const maxLaterJoinerCount = protocol.MaxMemberCount

// firstLaterReceiverID and the ids after it stand for the elements of rotatedAddressBook.receivers. Forged branches reuse the ids of members.
const firstLaterReceiverID protocol.MemberID = math.MaxUint32 - 2*maxLaterJoinerCount - 1

// rotatedAddressBook holds the addresses under keys that took office after this node's member left. It follows the handovers of each
// source separately, so one honest source reveals the real ones, whatever branches the others forge.
type rotatedAddressBook struct {
	// trust is the node's own store. It gets no later handover, which would remove receivers of the uploads.
	trust *protocol.TrustStore
	// getKnownAddress returns the address under a member's key in trust.
	getKnownAddress func(protocol.MemberID) string
	// branches holds the handovers of each source that has any later one. Sources share equal stores, so none is modified.
	// It and introducedCounts belong to the caller of adoptDirectory.
	branches         map[protocol.MemberID]*protocol.TrustStore
	introducedCounts map[protocol.MemberID]int

	mutex sync.Mutex
	// receivers only grows, so that a forged handover removes none.
	receivers []laterReceiver
}

// laterReceiver is a joiner, or a member that has moved under a new key.
type laterReceiver struct {
	wire.MemberAddress
	// introducer is the member of the node's last set through which it became known.
	introducer protocol.MemberID
}

func newRotatedAddressBook(trust *protocol.TrustStore, getKnownAddress func(protocol.MemberID) string) *rotatedAddressBook {
	return &rotatedAddressBook{
		trust: trust, getKnownAddress: getKnownAddress, branches: make(map[protocol.MemberID]*protocol.TrustStore), introducedCounts: make(map[protocol.MemberID]int),
	}
}

// getBranch returns the member sets that source has shown to the node.
func (book *rotatedAddressBook) getBranch(source protocol.MemberID) *protocol.TrustStore {
	if branch := book.branches[source]; branch != nil && branch.GetLatestVerifier().MemberSet.Number > book.trust.GetLatestVerifier().MemberSet.Number {
		return branch
	}
	return book.trust
}

// getSetNumber returns the number of the latest member set in the branch of source.
func (book *rotatedAddressBook) getSetNumber(source protocol.MemberID) uint32 {
	return book.getBranch(source).GetLatestVerifier().MemberSet.Number
}

// extendBranch verifies and keeps the new handovers of source, up to the first invalid one.
func (book *rotatedAddressBook) extendBranch(source protocol.MemberID, handovers []protocol.Handover) error {
	var added []*protocol.Handover
	for index := range handovers {
		if handovers[index].Update.Number > book.getSetNumber(source) {
			added = append(added, &handovers[index])
		}
	}
	if len(added) == 0 {
		return nil
	}
	for _, other := range book.branches {
		if other.GetLatestVerifier().MemberSetHash == added[len(added)-1].Certificate.Header.NextMemberSetHash {
			book.branches[source] = other
			return nil
		}
	}
	extended, err := protocol.RestoreTrustStore(book.trust.GetGenesis(), book.getBranch(source).ListHandovers())
	if err != nil {
		return err
	}
	validCount, err := extended.AddHandovers(added)
	if validCount > 0 {
		book.branches[source] = extended
	}
	return err
}

// adoptDirectory verifies and keeps the new handovers and address records that source has sent, up to the first invalid one.
func (book *rotatedAddressBook) adoptDirectory(source protocol.MemberID, directory *wire.Directory) error {
	if err := book.extendBranch(source, directory.Handovers); err != nil {
		return err
	}
	set := book.getBranch(source).GetLatestVerifier().MemberSet
	book.mutex.Lock()
	defer book.mutex.Unlock()
	for _, address := range directory.Addresses {
		if member := set.FindMember(address.Member); member == nil || member.IdentityKey != address.Record.IdentityKey || book.isKnown(&address) {
			continue
		}
		index := slices.IndexFunc(book.receivers, func(held laterReceiver) bool {
			return held.Member == address.Member && held.Record.IdentityKey == address.Record.IdentityKey
		})
		if index >= 0 && book.receivers[index].Record.Sequence >= address.Record.Sequence {
			continue
		}
		if err := address.Record.Validate(); err != nil {
			return err
		}
		if index >= 0 {
			book.receivers[index].Record = address.Record
		} else {
			book.addReceiver(source, address)
		}
	}
	return nil
}

// isKnown reports whether the node reaches address as that of a member of its own last set.
func (book *rotatedAddressBook) isKnown(address *wire.MemberAddress) bool {
	member := book.trust.GetLatestVerifier().MemberSet.FindMember(address.Member)
	return member != nil && (member.IdentityKey == address.Record.IdentityKey || book.getKnownAddress(member.ID) == address.Record.Address)
}

// addReceiver requires mutex.
func (book *rotatedAddressBook) addReceiver(source protocol.MemberID, address wire.MemberAddress) {
	introducer, count := source, len(book.receivers)
	if source >= firstLaterReceiverID {
		introducer = book.receivers[source-firstLaterReceiverID].introducer
	}
	hasShare := book.introducedCounts[introducer] < maxLaterJoinerCount/book.trust.GetLatestVerifier().GetMemberCount()
	if count < maxLaterJoinerCount || hasShare && count < 2*maxLaterJoinerCount {
		book.introducedCounts[introducer]++
		book.receivers = append(book.receivers, laterReceiver{address, introducer})
		book.branches[firstLaterReceiverID+protocol.MemberID(count)] = book.getBranch(source)
	}
}

// listLaterReceivers includes those that have left since.
func (book *rotatedAddressBook) listLaterReceivers() (ids []protocol.MemberID) {
	book.mutex.Lock()
	defer book.mutex.Unlock()
	for index := range book.receivers {
		if !book.isKnown(&book.receivers[index].MemberAddress) {
			ids = append(ids, firstLaterReceiverID+protocol.MemberID(index))
		}
	}
	return ids
}

// findAddress takes the id of a member, or one from listLaterReceivers.
func (book *rotatedAddressBook) findAddress(id protocol.MemberID) string {
	if id < firstLaterReceiverID {
		return book.getKnownAddress(id)
	}
	book.mutex.Lock()
	defer book.mutex.Unlock()
	return book.receivers[id-firstLaterReceiverID].Record.Address
}
