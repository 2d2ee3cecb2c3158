package samples

import (
	"bytes"
	"math"
	"slices"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
)

// BuildVersion3History is BuildUpgradedHistory up to batch 40, and continues to batch 64. Member set 6 has
// format version 3 and a seal lag of 3 from batch 49 on, and member set 7 has a seal lag of 4 from batch 57 on.
func BuildVersion3History() *History {
	return buildEditedHistory(func(previous protocol.Parameters) []testnet.Edit {
		edits := listUpgradeEdits(previous)
		version2 := *edits[0].Parameters
		return append(edits, testnet.Edit{Parameters: new(version2.UpgradeToVersion3(3))}, testnet.Edit{Parameters: new(version2.UpgradeToVersion3(4))})
	})
}

// addVersion3Events records the seal of batch b in the header b mod 4 later, or in the one that could void it.
func addVersion3Events(header *protocol.Header) {
	header.LeadMillis = uint32(10 * header.Batch)
	header.SealDigest = ComputeSealDigest(header.Batch - uint64(header.SealLag))
	for index := range header.CountEarlySealFields() {
		if batch := header.Batch - 1 - uint64(index); batch%4 == uint64(index+1) {
			header.EarlySeals[index] = ComputeSealDigest(batch)
		}
	}
}

// BuildVersion3Documents is like BuildDocuments for what format version 3 adds. h must come from BuildVersion3History.
func (h *History) BuildVersion3Documents() map[string]any {
	renderBatch := func(batch int) *document.Certificate {
		return requireValue(document.NewCertificate(h.Trust, h.Chain[batch-1]))
	}
	return map[string]any{
		"genesis-version-3":       h.buildGenesisWithSite(h.Networks[6].Verifier.MemberSet.Parameters, "london"),
		"handover-version-3":      document.NewHandover(h.Trust, h.Trust.GetHandover(6)),
		"handover-seal-lag":       document.NewHandover(h.Trust, h.Trust.GetHandover(7)),
		"certificate-raised-lag":  renderBatch(49),
		"certificate-early-seals": renderBatch(52),
		"seal-raised-lag":         document.NewFinalSeal(renderBatch(49)),
		"seal-early-distance-2":   document.NewEarlySeal(renderBatch(52), 50),
		"seal-early-repeated":     document.NewEarlySeal(renderBatch(51), 49),
		"seal-void-lag-4":         document.NewFinalSeal(renderBatch(61)),
	}
}

// addVersion3Cases adds directed cases. The description of each valid one starts with "valid".
func (b *corpusBuilder) addVersion3Cases() {
	for name, edit := range iterateSorted(map[string]func(*protocol.Header){
		"valid highest lead":     func(h *protocol.Header) { h.LeadMillis = math.MaxUint32 },
		"valid with every seal":  func(h *protocol.Header) { h.EarlySeals[0], h.EarlySeals[1] = &protocol.Hash{1}, &protocol.Hash{2} },
		"valid with other marks": func(h *protocol.Header) { h.RepeatedSeals, h.RaisesSealLag = math.MaxUint8, true },
		"version 2":              func(h *protocol.Header) { h.Format = protocol.FormatV2 },
		"lower seal lag":         func(h *protocol.Header) { h.SealLag-- },
		"higher seal lag":        func(h *protocol.Header) { h.SealLag++ },
	}) {
		b.addValue("version 3 header: "+name, TrustHandovers, b.certifyEdited(52, edit))
	}
	b.addValue("version 3 header: in a set of version 2", TrustHandovers,
		b.certifyEdited(44, func(h *protocol.Header) { h.Format, h.SealLag = protocol.FormatV3, 2 }))
	for name, form := range iterateSorted(map[string][2]uint8{
		"valid distance 1": {50, 1}, "valid distance 2": {52, 2}, "valid distance 3": {62, 3}, "valid previous set": {58, 3},
		"open batch": {52, 1}, "distance of the seal lag": {52, 3}, "distance 2 in version 2": {44, 2}, "distance 7": {62, 7},
	}) {
		proof := &protocol.SealProof{IsFinal: true, EarlyDistance: form[1], Certificate: *b.Chain[form[0]-1]}
		b.addValue("version 3 seal: "+name, TrustHandovers, proof)
	}
	b.addVersion3GenesisCases()
	b.addVersion3HandoverCases()
}

func (b *corpusBuilder) addVersion3GenesisCases() {
	valid := b.Networks[6].Verifier.MemberSet.Parameters
	for name, values := range iterateSorted(map[string][2]uint32{
		"valid lowest values": {1, 140}, "valid highest values": {8, 599},
		"limit below the lead": {3, 139}, "limit of two periods": {3, 600}, "seal lag 9": {9, 540},
	}) {
		parameters := valid
		parameters.SealLag, parameters.MaxRoundLeadMillis = values[0], values[1]
		b.addCase("version 3 genesis: "+name, TrustNone, document.Encode(b.buildGenesisWithSite(parameters, "")))
	}
	content := document.Encode(b.buildGenesisWithSite(valid, ""))
	for name, texts := range iterateSorted(map[string][2]string{
		"document of version 2": {`"version":3`, `"version":2`}, "parameters of version 2": {`{"version":3`, `{"version":2`},
		"parameters of version 4": {`{"version":3`, `{"version":4`}, "no limit of the lead": {`,"max_round_lead_ms":540`, ``},
	}) {
		b.addCase("version 3 key: "+name, TrustNone, bytes.Replace(content, []byte(texts[0]), []byte(texts[1]), 1))
	}
}

func (b *corpusBuilder) addVersion3HandoverCases() {
	addCases := func(setNumber int, edits map[string]func(*protocol.Parameters)) {
		for name, edit := range iterateSorted(edits) {
			handover := cloneValue(b.Trust.GetHandover(uint32(setNumber)))
			edit(&handover.Update.Parameters)
			nextHash := computeUpdatedSetHash(b.Networks[setNumber-1].Verifier.MemberSet, &handover.Update)
			handover.Certificate = *b.certifyEdited(8*setNumber, func(h *protocol.Header) { h.NextMemberSetHash = nextHash })
			page, rendered := document.NewHandovers(b.Trust, 0), b.renderEncoded(codec.Encode(handover)).(*document.Handover)
			page.Handovers = slices.Concat(page.Handovers[:setNumber-1], []document.Handover{*rendered})
			b.addCase("version 3 handover: "+name, TrustGenesis, document.Encode(page))
		}
	}
	addCases(6, map[string]func(*protocol.Parameters){
		"valid upgrade":                  func(*protocol.Parameters) {},
		"valid upgrade of the same lag":  func(p *protocol.Parameters) { p.SealLag = 2 },
		"upgrade raises the lag by 2":    func(p *protocol.Parameters) { p.SealLag = 4 },
		"upgrade lowers the lag":         func(p *protocol.Parameters) { p.SealLag = 1 },
		"version 2 with a higher lag":    func(p *protocol.Parameters) { p.Format, p.MaxRoundLeadMillis = protocol.FormatV2, 0 },
		"upgrade without a lead's limit": func(p *protocol.Parameters) { p.MaxRoundLeadMillis = 0 },
	})
	addCases(7, map[string]func(*protocol.Parameters){
		"valid higher lag":        func(*protocol.Parameters) {},
		"valid other limit alone": func(p *protocol.Parameters) { p.SealLag, p.MaxRoundLeadMillis = 3, 200 },
		"lower lag":               func(p *protocol.Parameters) { p.SealLag = 2 },
		"lag raised by 2":         func(p *protocol.Parameters) { p.SealLag = 5 },
		"return to version 2":     func(p *protocol.Parameters) { p.Format, p.SealLag, p.MaxRoundLeadMillis = protocol.FormatV2, 3, 0 },
	})
}
