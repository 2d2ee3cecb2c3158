package samples

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
)

// BuildDocuments returns valid documents of every type, by file name without extension.
func (h *History) BuildDocuments() map[string]any {
	renderBatch := func(batch int) *document.Certificate {
		return requireValue(document.NewCertificate(h.Trust, h.Chain[batch-1]))
	}
	own, stamps := buildStampTrees()
	var receipts []*document.Receipt
	for index, leaf := range stampedLeaves {
		receipts = append(receipts, document.NewReceipt(renderBatch(stampedBatch), leaf, protocol.PathChain{own.BuildPath(index), stamps.BuildPath(2)}))
	}
	evidence := requireValue(document.NewEvidence(h.Trust, h.Evidence))
	commit := h.Chain[9].BuildCommit()
	skip := h.Networks[1].SignStatement(protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: commit.MemberSetHash, Round: commit.Round}, 1, 4, 7)
	abstention := protocol.Statement{Type: protocol.TypeAbstain, MemberSetHash: commit.MemberSetHash, Round: commit.Round}
	abstentions := h.Networks[1].SignStatement(abstention, append(h.Networks[1].ListQuorum(), h.Networks[1].Verifier.QuorumSize)...)
	signSeal := func(digest protocol.Hash) *protocol.SignedStatement {
		return h.Networks[0].SignStatement(h.Chain[1].Header.BuildSealStatement(digest), int(h.Chain[1].Header.Leader))
	}
	seal := signSeal(*ComputeSealDigest(2))
	return map[string]any{
		"genesis":               h.Genesis,
		"handovers":             document.NewHandovers(h.Trust, 0),
		"handover":              document.NewHandover(h.Trust, h.Trust.ListHandovers()[0]),
		"certificate":           renderBatch(1),
		"certificate-handover":  renderBatch(8),
		"certificate-later-set": renderBatch(27),
		"round-certified":       requireValue(document.NewFinalRound(RetriedBatch+2, renderBatch(RetriedBatch))),
		"round-leaderless":      requireValue(document.NewFinalRound(RetriedBatch, renderBatch(RetriedBatch))),
		"receipt-digest":        receipts[0],
		"receipt-nonce":         receipts[1],
		"receipts":              &document.ReceiptList{Type: document.TypeReceiptList, Receipts: receipts[2:]},
		"seal-open":             document.NewOpenSeal(renderBatch(2), &protocol.SealClaim{Digest: seal.Digest, Signature: seal.Signature}),
		"seal-sealed":           document.NewFinalSeal(renderBatch(9)),
		"seal-void":             document.NewFinalSeal(renderBatch(5)),
		"evidence-votes":        evidence,
		"evidence-aggregates":   requireValue(document.NewEvidence(h.Trust, protocol.NewEvidence(commit, skip))),
		"evidence-abstentions":  requireValue(document.NewEvidence(h.Trust, protocol.NewEvidence(commit, abstentions))),
		"evidence-seals":        requireValue(document.NewEvidence(h.Trust, protocol.NewEvidence(seal, signSeal(protocol.Hash{9})))),
		"evidence-list":         &document.EvidenceList{Type: document.TypeEvidenceList, Accused: evidence.Accused, Proofs: []*document.Evidence{evidence}},
	}
}

// renderEncoded returns the document whose readable fields agree with encoded,
// valid or not, so that only a rule about its bytes can refuse it. It returns
// nil if those fields cannot be derived.
func (h *History) renderEncoded(encoded []byte) any {
	var (
		certificate protocol.LeaderCertificate
		receipt     protocol.Receipt
		seal        protocol.SealProof
		evidence    protocol.Evidence
		handover    protocol.Handover
	)
	switch {
	case codec.Decode(encoded, &certificate) == nil:
		return h.renderCertified(&certificate, func(rendered *document.Certificate) any { return rendered })
	case codec.Decode(encoded, &receipt) == nil:
		return h.renderCertified(&receipt.Certificate, func(rendered *document.Certificate) any {
			return document.NewReceipt(rendered, receipt.Leaf, receipt.Paths)
		})
	case codec.Decode(encoded, &seal) == nil:
		return h.renderCertified(&seal.Certificate, func(rendered *document.Certificate) any {
			if !seal.IsFinal {
				return document.NewOpenSeal(rendered, seal.Claim)
			} else if early := document.NewEarlySeal(rendered, rendered.Batch-uint64(seal.EarlyDistance)); early != nil {
				return early
			} else if final := document.NewFinalSeal(rendered); final != nil && seal.EarlyDistance == 0 {
				return final
			}
			return &document.Seal{Type: document.TypeSeal, Status: document.SealVoid, IsFinal: true, CertificateBatch: rendered.Batch, Encoded: encoded}
		})
	case codec.Decode(encoded, &evidence) == nil:
		if rendered, err := document.NewEvidence(h.Trust, &evidence); err == nil {
			rendered.Accused, rendered.AccusedNames = append([]protocol.MemberID{}, rendered.Accused...), append([]string{}, rendered.AccusedNames...)
			return rendered
		}
	case codec.Decode(encoded, &handover) == nil:
		if number := handover.Update.Number; number > 0 && h.Trust.GetVerifier(number) != nil {
			rendered := document.NewHandover(h.Trust, &handover)
			rendered.MemberCount = h.Trust.GetVerifier(number-1).GetMemberCount() + len(rendered.Joined) - len(rendered.Left)
			return rendered
		}
	}
	return nil
}

func (h *History) renderCertified(certificate *protocol.LeaderCertificate, render func(*document.Certificate) any) any {
	if rendered, err := document.NewCertificate(h.Trust, certificate); err == nil {
		return render(rendered)
	}
	return nil
}
