package members

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// listedSource is the peer port of a member's latest address record in the pages of a fetch.
type listedSource struct {
	record protocol.AddressRecord
	source *handoverSource
}

// listedSources has one port for each member, because a faulty one can sign any number of addresses.
type listedSources map[protocol.MemberID]listedSource

// addRecords keeps the valid records in the pages of sources that are signed by a member of set. Their ports start at firstSetNumber.
func (listed listedSources) addRecords(sources []*handoverSource, set *protocol.MemberSet, firstSetNumber uint32) {
	for _, source := range sources {
		if source.page == nil {
			continue
		}
		for index, address := range source.page.Addresses {
			if index > 0 && address.Member <= source.page.Addresses[index-1].Member {
				break
			}
			member, record := set.FindMember(address.Member), address.Record
			if member == nil || member.IdentityKey != record.IdentityKey {
				continue
			}
			// A port that has shown a certificate stays, so that a leaked key cannot withdraw it.
			if held, isHeld := listed[member.ID]; isHeld && (held.source.certificate != nil || held.record.IdentityKey == record.IdentityKey && held.record.Sequence >= record.Sequence) {
				continue
			}
			if record.Validate() != nil {
				break
			}
			listed[member.ID] = listedSource{record, &handoverSource{address: record.Address, setNumber: firstSetNumber}}
		}
	}
}

// appendSources appends the ports that known lacks.
func (listed listedSources) appendSources(sources, known []*handoverSource) []*handoverSource {
	for _, held := range listed {
		if !slices.ContainsFunc(known, func(source *handoverSource) bool { return source.address == held.source.address }) {
			sources = append(sources, held.source)
		}
	}
	return sources
}
