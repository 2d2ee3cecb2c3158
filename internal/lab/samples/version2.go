package samples

import (
	"bytes"
	"slices"
	"strings"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
)

// BuildUpgradedHistory continues BuildHistory(32) to batch 48. Member set 4 has format version 2
// from batch 33 on, and member set 5 has other sites from batch 41 on.
func BuildUpgradedHistory() *History {
	return buildEditedHistory(listUpgradeEdits)
}

// buildEditedHistory continues BuildHistory(24) with one epoch for each of the edits that follow its parameters, and one more.
func buildEditedHistory(listEdits func(protocol.Parameters) []testnet.Edit) *History {
	history := BuildHistory(24)
	network := history.Networks[3]
	for _, edit := range listEdits(network.Verifier.MemberSet.Parameters) {
		var epoch []*protocol.LeaderCertificate
		epoch, network = network.HandOver(edit, addEvents)
		history.Chain, history.Networks = append(history.Chain, epoch...), append(history.Networks, network)
	}
	history.Chain = append(history.Chain, network.BuildChain(8, addEvents)...)
	return history
}

func listUpgradeEdits(previous protocol.Parameters) []testnet.Edit {
	parameters := previous.UpgradeFormat(40)
	parameters.RoundLeadMillis, parameters.MaxBatchMiB = 140, 8
	return []testnet.Edit{
		{Parameters: &parameters, Sites: []protocol.SiteAssignment{{Member: 0, Site: "london"}, {Member: 2, Site: "tokyo"}}},
		{
			Parameters: &parameters, JoinCount: 1, Rotating: []protocol.MemberID{2, 3},
			Sites: []protocol.SiteAssignment{{Member: 0, Site: "new-york"}, {Member: 3, Site: "tokyo"}, {Member: 9, Site: "london"}},
		},
	}
}

// BuildVersion2Documents is like BuildDocuments for what format version 2 adds. h must come from BuildUpgradedHistory.
func (h *History) BuildVersion2Documents() map[string]any {
	certificate := requireValue(document.NewCertificate(h.Trust, h.Chain[32]))
	return map[string]any{
		"genesis-with-sites":      h.buildGenesisWithSite(h.Networks[4].Verifier.MemberSet.Parameters, "london"),
		"handover-upgrade":        document.NewHandover(h.Trust, h.Trust.GetHandover(4)),
		"handover-sites":          document.NewHandover(h.Trust, h.Trust.GetHandover(5)),
		"certificate-parent-seal": certificate,
		"seal-early":              document.NewEarlySeal(certificate, certificate.Batch-1),
		"seal-beside-early":       document.NewFinalSeal(certificate),
	}
}

// buildGenesisWithSite returns a genesis of four members, the first of them at site.
func (h *History) buildGenesisWithSite(parameters protocol.Parameters, site string) *document.Genesis {
	var members []*document.Member
	for _, member := range h.Genesis.Members[:4] {
		members = append(members, document.NewMember(member.MemberRecord, member.AddressRecord))
	}
	return document.NewGenesisWithSites(testnet.StartTimeUnixMillis, parameters, members, map[string]string{members[0].Name: site})
}

// addVersion2Cases adds directed cases. The description of each valid one starts with "valid".
func (b *corpusBuilder) addVersion2Cases() {
	b.addValue("version 2 header: in a set of version 1", TrustHandovers, b.certifyEdited(27, func(h *protocol.Header) { h.Format = protocol.FormatV2 }))
	b.addValue("version 2 set: header of version 1", TrustHandovers, b.certifyEdited(36, func(h *protocol.Header) { h.Format = protocol.FormatV1 }))
	for name, batch := range iterateSorted(map[string]int{"valid early form": 35, "early form without parent_seal": 36, "early form of version 1": 27}) {
		b.addValue("version 2 seal: "+name, TrustHandovers, &protocol.SealProof{IsFinal: true, EarlyDistance: 1, Certificate: *b.Chain[batch-1]})
	}
	b.addVersion2GenesisCases()
	b.addVersion2HandoverCases()
}

func iterateSorted[V any](values map[string]V) func(yield func(string, V) bool) {
	return func(yield func(string, V) bool) {
		for _, key := range listSortedKeys(values) {
			if !yield(key, values[key]) {
				return
			}
		}
	}
}

func (b *corpusBuilder) addVersion2GenesisCases() {
	valid := b.Networks[4].Verifier.MemberSet.Parameters
	for name, values := range iterateSorted(map[string][3]uint32{
		"valid lowest values": {1, 0, 0}, "valid highest values": {60_000, 299, 64},
		"round trip 0": {0, 0, 0}, "round trip 60001": {60_001, 0, 0}, "lead of a period": {1, 300, 0}, "batch of 65 MiB": {1, 0, 65},
	}) {
		parameters := valid
		parameters.MaxRoundTripMillis, parameters.RoundLeadMillis, parameters.MaxBatchMiB = values[0], values[1], values[2]
		b.addCase("version 2 genesis: "+name, TrustNone, document.Encode(b.buildGenesisWithSite(parameters, "")))
	}
	for name, site := range iterateSorted(map[string]string{
		"valid longest site": strings.Repeat("a-0z", 8), "site of 33 bytes": strings.Repeat("a", 33), "upper-case site": "loNdon", "non-ASCII site": "zürich", "site with a line feed": "a\n",
	}) {
		b.addCase("version 2 genesis: "+name, TrustNone, document.Encode(b.buildGenesisWithSite(valid, site)))
	}
	b.addCase("version 2 site: in a genesis of version 1", TrustNone, document.Encode(b.buildGenesisWithSite(b.Genesis.Parameters, "london")))
	version1, version2 := document.Encode(b.buildGenesisWithSite(b.Genesis.Parameters, "")), document.Encode(b.buildGenesisWithSite(valid, ""))
	addReplacement := func(name string, content []byte, original, replacement string) {
		b.addCase("version 2 key: "+name, TrustNone, bytes.Replace(content, []byte(original), []byte(replacement), 1))
	}
	addReplacement("document of version 1", version2, `"version":2`, `"version":1`)
	addReplacement("parameters of version 1", version1, `"version":1`, `"version":2`)
	addReplacement("parameters of version 3", version2, `{"version":2`, `{"version":3`)
	addReplacement("limit of the lead", version2, `{"version":2`, `{"max_round_lead_ms":0,"version":2`)
	addReplacement("explicit version 1", version1, `{"period_ms"`, `{"version":1,"period_ms"`)
	addReplacement("lead in version 1", version1, `{"period_ms"`, `{"round_lead_ms":0,"period_ms"`)
	addReplacement("empty site", version2, `"address_record"`, `"site":"","address_record"`)
}

// addVersion2HandoverCases replaces the handover to member set 5, which moves member 0, rotates 2, moves and rotates 3, and adds 9.
func (b *corpusBuilder) addVersion2HandoverCases() {
	old := b.Networks[4].Verifier.MemberSet
	keepOnly := func(update *protocol.SetUpdate, index int, counterStep uint32) {
		update.Updated, update.NextMemberID, update.ChangeCounter = update.Updated[index:index+1], old.NextMemberID, old.ChangeCounter+counterStep
	}
	for name, edit := range iterateSorted(map[string]func(*protocol.SetUpdate){
		"valid without an edit":      func(*protocol.SetUpdate) {},
		"valid site removal":         func(u *protocol.SetUpdate) { u.Updated[0].Site = "" },
		"valid site change alone":    func(u *protocol.SetUpdate) { keepOnly(u, 0, 1) },
		"valid rotation alone":       func(u *protocol.SetUpdate) { keepOnly(u, 1, 0) },
		"valid smaller batch":        func(u *protocol.SetUpdate) { u.Parameters.MaxBatchMiB = 1 },
		"site change, not counted":   func(u *protocol.SetUpdate) { keepOnly(u, 0, 0) },
		"rotation changes the site":  func(u *protocol.SetUpdate) { keepOnly(u, 2, 0) },
		"updated without difference": func(u *protocol.SetUpdate) { u.Updated[0] = old.Members[0] },
		"upper-case site":            func(u *protocol.SetUpdate) { u.Updated[0].Site = "Paris" },
		"gateway turned off":         func(u *protocol.SetUpdate) { u.Parameters.MaxBatchMiB = 0 },
		"site change with new keys of the same sequence": func(u *protocol.SetUpdate) {
			u.Updated[2].MemberRecord = b.Networks[4].Owners[2].SignMemberRecord(old.Members[2].Name, old.Members[2].KeySequence, b.Networks[5].Keys[2])
		},
		"return to version 1": func(u *protocol.SetUpdate) { u.Parameters = b.Genesis.Parameters },
	}) {
		handover := cloneValue(b.Trust.GetHandover(5))
		edit(&handover.Update)
		handover.Certificate = *b.certifyEdited(40, func(h *protocol.Header) { h.NextMemberSetHash = computeUpdatedSetHash(old, &handover.Update) })
		page := document.NewHandovers(b.Trust, 0)
		page.Handovers = slices.Concat(page.Handovers[:4], []document.Handover{*b.renderEncoded(codec.Encode(handover)).(*document.Handover)})
		b.addCase("version 2 handover: "+name, TrustGenesis, document.Encode(page))
	}
}
