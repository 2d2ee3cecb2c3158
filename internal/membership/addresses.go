package membership

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// gracePeriodCount is how long after a handover the previous set's identity keys
// stay accepted. Its last leaders still seal, and a late member still renews its links.
const gracePeriodCount = 24

// leaverRetentionTime is how long a leaver's node exchanges evidence by query.
const leaverRetentionTime = 24 * time.Hour

// Peer is an identity key that is accepted for a member, and that member's address.
type Peer struct {
	ID          protocol.MemberID
	IdentityKey protocol.PublicKey
	Address     string
}

// rankedAddress is ordered by the signing key's sequence first, so that a retired
// key cannot override a record of its successor.
type rankedAddress struct {
	wire.MemberAddress
	keySequence uint32
}

func (address rankedAddress) isLater(other rankedAddress) bool {
	return cmp.Or(cmp.Compare(address.keySequence, other.keySequence), cmp.Compare(address.Record.Sequence, other.Record.Sequence)) > 0
}

// addressBook holds the records that replace or extend those of the genesis.
type addressBook struct {
	*sharedState
	records map[protocol.MemberID]rankedAddress
	// unmatched holds stored records whose keys are in no trusted set, as after damage to the handovers, until a quorum is linked.
	unmatched []wire.MemberAddress
	// leavers caches listRecentLeavers.
	leavers map[protocol.MemberID]*protocol.Member
	// digest is nil after a change.
	digest *protocol.Hash
	// graceEnd is 0 unless the previous member set's keys are accepted.
	graceEnd time.Duration
}

func (book *addressBook) listRecords() []wire.MemberAddress {
	records := make([]wire.MemberAddress, 0, len(book.records))
	for _, id := range slices.Sorted(maps.Keys(book.records)) {
		records = append(records, book.records[id].MemberAddress)
	}
	return records
}

func (book *addressBook) computeDigest() protocol.Hash {
	if book.digest == nil {
		book.digest = new(protocol.DomainAddress.ComputeHash(&wire.Directory{Addresses: book.listRecords()}))
	}
	return *book.digest
}

func (book *addressBook) findAddress(id protocol.MemberID) (rankedAddress, bool) {
	if held, isHeld := book.records[id]; isHeld || int64(id) >= int64(len(book.config.GenesisAddresses)) {
		return held, isHeld
	}
	keySequence := book.config.Trust.GetGenesis().MemberSet.Members[id].KeySequence
	return rankedAddress{wire.MemberAddress{Member: id, Record: book.config.GenesisAddresses[id]}, keySequence}, true
}

func (book *addressBook) getAddress(id protocol.MemberID) string {
	held, _ := book.findAddress(id)
	return held.Record.Address
}

// findAddressOwner is findMember, extended by the recent leavers. The new set may need their certificates, and a standby their claims.
func (book *addressBook) findAddressOwner(id protocol.MemberID) *protocol.Member {
	return cmp.Or(book.findMember(id), book.leavers[id])
}

// listRecentLeavers returns the members that the latest handover has removed, and those
// that left within leaverRetentionTime before it while a [wire.Directory] has room for them and for joiners.
func (book *addressBook) listRecentLeavers() map[protocol.MemberID]*protocol.Member {
	leavers, current := make(map[protocol.MemberID]*protocol.Member), book.verifier.MemberSet
	handovers := book.config.Trust.ListHandovers()[:current.Number]
	for number, handover := range slices.Backward(handovers) {
		latest := handovers[len(handovers)-1]
		ageMillis := latest.Certificate.Header.TimeUnixMillis - handover.Certificate.Header.TimeUnixMillis
		if ageMillis > leaverRetentionTime.Milliseconds() || handover != latest && 2*len(current.Members)+len(leavers)+len(handover.Update.Removed) > protocol.MaxMemberCount {
			break
		}
		for _, id := range handover.Update.Removed {
			leavers[id] = book.config.Trust.GetVerifier(uint32(number)).MemberSet.FindMember(id)
		}
	}
	return leavers
}

// isRetiredAtHead reports whether a handover up to the head has retired the keys of member. A node
// whose head is earlier cannot tell a record from before that handover from a later one.
func (book *addressBook) isRetiredAtHead(member *protocol.Member) bool {
	handovers := book.config.Trust.ListHandovers()
	number := sort.Search(len(handovers), func(index int) bool { return handovers[index].Certificate.Header.Batch > book.head.Header.Batch })
	set := book.config.Trust.GetVerifier(uint32(number)).MemberSet
	current := set.FindMember(member.ID)
	return member.ID < set.NextMemberID && (current == nil || current.KeySequence > member.KeySequence)
}

// rankAddress reports whether address is for a present or past key of a member, and may replace the record held.
func (book *addressBook) rankAddress(address *wire.MemberAddress) (ranked rankedAddress, isNew bool) {
	held, isHeld := book.findAddress(address.Member)
	member := book.findAddressOwner(address.Member)
	if member != nil && member.IdentityKey != address.Record.IdentityKey {
		member = book.findPastRecord(address.Member, address.Record.IdentityKey, held.keySequence)
	}
	if member == nil {
		return rankedAddress{}, false
	}
	ranked = rankedAddress{*address, member.KeySequence}
	return ranked, !isHeld || ranked.isLater(held) && !book.isRetiredAtHead(member)
}

// findPastRecord returns the latest record of member id that has identityKey, or nil. It searches back to minKeySequence.
func (book *addressBook) findPastRecord(id protocol.MemberID, identityKey protocol.PublicKey, minKeySequence uint32) *protocol.Member {
	for _, handover := range slices.Backward(book.config.Trust.ListHandovers()[:book.verifier.MemberSet.Number]) {
		for index := range handover.Update.Updated {
			switch member := &handover.Update.Updated[index]; {
			case member.ID != id:
			case member.IdentityKey == identityKey:
				return member
			case member.KeySequence <= minKeySequence:
				return nil
			}
		}
	}
	if member := book.config.Trust.GetVerifier(0).MemberSet.FindMember(id); member != nil && member.IdentityKey == identityKey {
		return member
	}
	return nil
}

// addAddress is storeAddress for a record that is not from the stored state. A key that a trusted handover has
// rotated replaces no known address, wherever the head is, because its member signs a new record with its new key.
func (book *addressBook) addAddress(address *wire.MemberAddress) error {
	_, isHeld := book.findAddress(address.Member)
	if owner := book.findAddressOwner(address.Member); isHeld && owner != nil && owner.IdentityKey != address.Record.IdentityKey {
		return nil
	}
	return book.storeAddress(address)
}

// storeAddress verifies and keeps address if it is new.
func (book *addressBook) storeAddress(address *wire.MemberAddress) error {
	ranked, isNew := book.rankAddress(address)
	if !isNew {
		return nil
	}
	if err := book.config.Checker.VerifyAddress(&address.Record); err != nil {
		return err
	}
	book.actions.ArePeersChanged = book.actions.ArePeersChanged || address.Record.Address != book.getAddress(address.Member)
	book.records[address.Member], book.digest, book.isStateDirty = ranked, nil, true
	return nil
}

// restoreAddresses adds the records of the stored state, and keeps those that lack their member set in book.unmatched.
func (book *addressBook) restoreAddresses(stored []wire.MemberAddress) {
	book.unmatched = slices.DeleteFunc(stored, func(address wire.MemberAddress) bool {
		ranked, _ := book.rankAddress(&address)
		_ = book.storeAddress(&address)
		return ranked != rankedAddress{} || book.config.Checker.VerifyAddress(&address.Record) != nil
	})
}

// listBootstrapAddresses returns the addresses that are queried in addition to the members'.
func (book *addressBook) listBootstrapAddresses() []string {
	addresses := slices.Clone(book.config.BootstrapAddresses)
	for _, address := range book.unmatched {
		addresses = append(addresses, address.Record.Address)
	}
	return addresses
}

// sendAddresses tells a new link this member's record, and its own, which it lacks after losing its disk.
func (book *addressBook) sendAddresses(receiver protocol.MemberID) {
	for _, id := range []protocol.MemberID{book.config.Self, receiver} {
		if held, isHeld := book.records[id]; isHeld {
			book.actions.sendMessage(&held.MemberAddress, receiver)
		}
	}
}

func (book *addressBook) refreshOwnAddress() {
	member := book.findMember(book.config.Self)
	held, _ := book.findAddress(book.config.Self)
	if member == nil || held.Record.Address == book.config.AdvertisedAddress && held.keySequence == member.KeySequence {
		return
	}
	// The clock keeps the sequence ahead of records that a lost disk held.
	record, hasKey := book.config.SignAddress(member.IdentityKey, max(held.Record.Sequence+1, uint64(max(0, book.now.GetUnixMillis()))))
	if address := (&wire.MemberAddress{Member: member.ID, Record: record}); hasKey && book.addAddress(address) == nil && book.records[member.ID].Record == record {
		book.actions.sendMessage(address, book.peers.listLinked(nil)...)
	}
}

// RestartRepair ends the backoff of the search for moved members. A standby that takes over needs the addresses of others that do so too.
func (m *Manager) RestartRepair() { m.directory.repairInterval = 0 }

// adoptNamedSet admits the keys and addresses of the named set ahead of its handover.
func (book *addressBook) adoptNamedSet() {
	named := book.getNamedCandidate()
	if named == nil {
		return
	}
	if change := named.requests.Change; change != nil {
		for index, applicant := range change.Joining {
			// The change's verification covered the record.
			_ = book.addAddress(&wire.MemberAddress{Member: book.verifier.MemberSet.NextMemberID + protocol.MemberID(index), Record: applicant.AddressRecord})
		}
	}
	book.actions.ArePeersChanged = true
}

func (book *addressBook) startGracePeriod() {
	book.graceEnd, book.digest, book.leavers = 0, nil, book.listRecentLeavers()
	maps.DeleteFunc(book.records, func(id protocol.MemberID, _ rankedAddress) bool { return book.findAddressOwner(id) == nil })
	if start := book.config.Trust.GetTerm(book.verifier).Start; start != nil {
		age := time.UnixMilli(book.now.GetUnixMillis()).Sub(time.UnixMilli(start.Certificate.Header.TimeUnixMillis))
		if remaining := book.scalePeriod(gracePeriodCount) - max(0, age); remaining > 0 {
			book.graceEnd = book.now.Monotonic + remaining
		}
	}
}

// listPeers returns the keys of the current member set, of the named one, and for
// a short time those of the previous one. A member that has left has peers only for that time.
func (book *addressBook) listPeers() (peers []Peer) {
	var verifiers []*protocol.Verifier
	if !book.HasLeft() {
		verifiers = append(verifiers, book.verifier, book.GetNamedSet())
	}
	if book.graceEnd != 0 {
		verifiers = append(verifiers, book.verifier, book.previous)
	}
	isListed := make(map[Peer]bool)
	for _, verifier := range slices.DeleteFunc(verifiers, func(verifier *protocol.Verifier) bool { return verifier == nil }) {
		for _, member := range verifier.MemberSet.Members {
			if entry := (Peer{member.ID, member.IdentityKey, book.getAddress(member.ID)}); !isListed[entry] {
				isListed[entry], peers = true, append(peers, entry)
			}
		}
	}
	return peers
}
