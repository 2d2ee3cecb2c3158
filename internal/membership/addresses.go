package membership

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// gracePeriodCount is how long after a handover the previous set's identity keys
// stay accepted. Its last leaders still seal, and a late member still renews its links.
const gracePeriodCount = 24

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
	records map[protocol.MemberID]rankedAddress
	// digest is nil after a change.
	digest *protocol.Hash
	// graceEnd is 0 unless the previous member set's keys are accepted.
	graceEnd time.Duration
}

func newAddressBook() addressBook {
	return addressBook{records: make(map[protocol.MemberID]rankedAddress)}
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

func (m *Manager) findAddress(id protocol.MemberID) (rankedAddress, bool) {
	if held, isHeld := m.addresses.records[id]; isHeld || int64(id) >= int64(len(m.config.GenesisAddresses)) {
		return held, isHeld
	}
	keySequence := m.config.Trust.GetGenesis().MemberSet.Members[id].KeySequence
	return rankedAddress{wire.MemberAddress{Member: id, Record: m.config.GenesisAddresses[id]}, keySequence}, true
}

// GetAddress returns the latest known address of member id, or "".
func (m *Manager) GetAddress(id protocol.MemberID) string {
	held, _ := m.findAddress(id)
	return held.Record.Address
}

// findMember returns member id of the current set or, if it is about to join, of the named one.
func (m *Manager) findMember(id protocol.MemberID) *protocol.Member {
	member := m.verifier.MemberSet.FindMember(id)
	if named := m.GetNamedSet(); member == nil && named != nil {
		return named.MemberSet.FindMember(id)
	}
	return member
}

// rankAddress reports whether address is for a present or past key of a member, and later than the record held.
func (m *Manager) rankAddress(address *wire.MemberAddress) (ranked rankedAddress, isNew bool) {
	held, isHeld := m.findAddress(address.Member)
	member := m.findMember(address.Member)
	if member != nil && member.IdentityKey != address.Record.IdentityKey {
		member = m.findPastRecord(address.Member, address.Record.IdentityKey, held.keySequence)
	}
	if member == nil {
		return rankedAddress{}, false
	}
	ranked = rankedAddress{*address, member.KeySequence}
	return ranked, !isHeld || ranked.isLater(held)
}

// findPastRecord returns the latest record of member id that has identityKey, or nil. It searches back to minKeySequence.
func (m *Manager) findPastRecord(id protocol.MemberID, identityKey protocol.PublicKey, minKeySequence uint32) *protocol.Member {
	for _, handover := range slices.Backward(m.config.Trust.ListHandovers()[:m.verifier.MemberSet.Number]) {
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
	if member := m.config.Trust.GetVerifier(0).MemberSet.FindMember(id); member != nil && member.IdentityKey == identityKey {
		return member
	}
	return nil
}

// addAddress verifies and keeps address if it is new.
func (m *Manager) addAddress(address *wire.MemberAddress) error {
	ranked, isNew := m.rankAddress(address)
	if !isNew {
		return nil
	}
	if err := m.config.Checker.VerifyAddress(&address.Record); err != nil {
		return err
	}
	m.actions.ArePeersChanged = m.actions.ArePeersChanged || address.Record.Address != m.GetAddress(address.Member)
	m.addresses.records[address.Member], m.addresses.digest, m.isStateDirty = ranked, nil, true
	return nil
}

// sendAddresses tells a new link this member's record, and its own, which it lacks after losing its disk.
func (m *Manager) sendAddresses(receiver protocol.MemberID) {
	for _, id := range []protocol.MemberID{m.config.Self, receiver} {
		if held, isHeld := m.addresses.records[id]; isHeld {
			m.actions.sendMessage(&held.MemberAddress, receiver)
		}
	}
}

// RefreshOwnAddress signs a record if the latest has another address or a retired key.
func (m *Manager) RefreshOwnAddress() {
	member := m.findMember(m.config.Self)
	held, _ := m.findAddress(m.config.Self)
	if member == nil || held.Record.Address == m.config.AdvertisedAddress && held.keySequence == member.KeySequence {
		return
	}
	// The clock keeps the sequence ahead of records that a lost disk held.
	record, hasKey := m.config.SignAddress(member.IdentityKey, max(held.Record.Sequence+1, uint64(max(0, m.now.GetUnixMillis()))))
	if address := (&wire.MemberAddress{Member: member.ID, Record: record}); hasKey && m.addAddress(address) == nil && m.addresses.records[member.ID].Record == record {
		m.actions.sendMessage(address, m.peers.listLinked(nil)...)
	}
}

// RestartRepair ends the backoff of the search for moved members. A standby that takes over needs the addresses of others that do so too.
func (m *Manager) RestartRepair() { m.directory.repairInterval = 0 }

// adoptNamedSet admits the keys and addresses of the named set ahead of its handover.
func (m *Manager) adoptNamedSet() {
	named := m.getNamedCandidate()
	if named == nil {
		return
	}
	if change := named.requests.Change; change != nil {
		for index, applicant := range change.Joining {
			// The change's verification covered the record.
			_ = m.addAddress(&wire.MemberAddress{Member: m.verifier.MemberSet.NextMemberID + protocol.MemberID(index), Record: applicant.AddressRecord})
		}
	}
	m.actions.ArePeersChanged = true
}

func (m *Manager) startGracePeriod() {
	m.addresses.graceEnd, m.addresses.digest = 0, nil
	maps.DeleteFunc(m.addresses.records, func(id protocol.MemberID, _ rankedAddress) bool { return m.findMember(id) == nil })
	if start := m.config.Trust.GetTerm(m.verifier).Start; start != nil {
		age := time.UnixMilli(m.now.GetUnixMillis()).Sub(time.UnixMilli(start.Certificate.Header.TimeUnixMillis))
		if remaining := m.scalePeriod(gracePeriodCount) - max(0, age); remaining > 0 {
			m.addresses.graceEnd = m.now.Monotonic + remaining
		}
	}
}

// ListPeers returns the keys of the current member set, of the named one, and for
// a short time those of the previous one. A member that has left gets only the last.
func (m *Manager) ListPeers() (peers []Peer) {
	var verifiers []*protocol.Verifier
	if !m.HasLeft() {
		verifiers = append(verifiers, m.verifier, m.GetNamedSet())
	}
	if m.addresses.graceEnd != 0 {
		verifiers = append(verifiers, m.config.Trust.GetVerifier(m.verifier.MemberSet.Number-1))
	}
	isListed := make(map[Peer]bool)
	for _, verifier := range slices.DeleteFunc(verifiers, func(verifier *protocol.Verifier) bool { return verifier == nil }) {
		for _, member := range verifier.MemberSet.Members {
			if entry := (Peer{member.ID, member.IdentityKey, m.GetAddress(member.ID)}); !isListed[entry] {
				isListed[entry], peers = true, append(peers, entry)
			}
		}
	}
	return peers
}
