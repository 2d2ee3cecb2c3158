package evidence

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Carried is one signed statement of a message.
type Carried struct {
	// received lacks its sender. It is nil for a cited seal, whose statement follows from the certified header of its batch.
	received *Received
	seal     protocol.SealClaim
	// batch is the sealed batch or, with isDue, the one whose header records the seal.
	batch uint64
	isDue bool
	// isReturned marks what an honest sender has from this member, holds as evidence itself, and has not verified.
	isReturned bool
}

// IsCited reports whether the sender does not vouch for the statement, which therefore costs a check before it is stored.
func (carried *Carried) IsCited() bool {
	return carried.received == nil || carried.received.CitedSigner != nil
}

// carriedList gathers the statements of one message. It copies them, so that no record retains the message.
type carriedList []Carried

// ListCarried returns every vote, proposal and seal in body, single or aggregated, except for abstentions that are no evidence.
func ListCarried(body wire.Body) []Carried {
	var list carriedList
	switch body := body.(type) {
	case *wire.Vote:
		list.addReceived(&Received{Statement: body.Statement, Signature: body.Share})
	case *wire.Proposal:
		list.addProposal(nil, body)
	case *wire.ForwardedProposal:
		list.addProposal(new(body.Coordinator), &body.Proposal)
	case *wire.Seal:
		list.addReceived(&Received{Signature: padSignature(body.Claim.Signature), Statement: protocol.Statement{
			Type: protocol.TypeSeal, MemberSetHash: body.MemberSetHash, Batch: body.Batch, HeaderHash: body.HeaderHash, Digest: body.Claim.Digest,
		}})
		list = append(list, Carried{seal: body.Claim, batch: body.Batch})
	case *wire.RelayedSeals:
		for _, seal := range body.Seals {
			list = append(list, Carried{seal: seal.Claim, batch: seal.Batch})
		}
	case *wire.Anchor:
		list.addDueSeal(body.Batch, body.Seal)
	case *wire.Citation:
		list.addDueSeal(body.Batch, body.Seal)
	case *wire.AnchorBundle:
		for _, run := range body.Runs {
			list.addDueSeal(body.Batch, run.Seal)
		}
	case *wire.AuditResponse:
		for _, anchor := range body.Anchors {
			list.addDueSeal(anchor.Batch, anchor.Seal)
		}
	case *wire.Certificate:
		list.addSigned(&body.SignedStatement)
	case *wire.GroupSum:
		list.addSigned(&body.SignedStatement)
	case *wire.VoteSum:
		list.addSigned(&body.SignedStatement)
	case *wire.RecoveryReply:
		if list.addSigned(body.LatestStatement); len(list) > 0 {
			list[0].isReturned = true
		}
	case *wire.ProofOffer:
		list.addEvidence(body.Evidence)
	case *wire.Chain:
		list.addCommits(body.Commits...)
		for index := range body.Certificates {
			list.addSigned(&body.Certificates[index].SignedStatement)
		}
		list.addSigned(body.Proposal)
	case *wire.HistoryResponse:
		list.addCommits(body.Certificates...)
	case *wire.Directory:
		for _, handover := range body.Handovers {
			list.addCommits(handover.Certificate)
		}
		if body.Named != nil {
			list.addCommits(body.Named.Certificate)
		}
	}
	return list
}

// CarriesStatement reports whether [Machine.HandleMessage] has a use for body.
func CarriesStatement(body wire.Body) bool { return len(ListCarried(body)) > 0 }

func (list *carriedList) addReceived(received *Received) {
	if !received.isPartialAbstention() {
		*list = append(*list, Carried{received: received})
	}
}

// addSigned takes nil, or a statement of any signers for whose validity the sender vouches.
func (list *carriedList) addSigned(signed *protocol.SignedStatement) {
	if signed != nil {
		list.addReceived(&Received{Statement: signed.Statement, Certificate: new(*signed)})
	}
}

func (list *carriedList) addCommits(certificates ...protocol.LeaderCertificate) {
	for index := range certificates {
		list.addSigned(certificates[index].BuildCommit())
	}
}

func (list *carriedList) addEvidence(proofs ...protocol.Evidence) {
	for index := range proofs {
		list.addSigned(&proofs[index].First)
		list.addSigned(&proofs[index].Second)
	}
}

// addDueSeal takes claim, unless it is nil, as a seal for the header of recordingBatch to record.
func (list *carriedList) addDueSeal(recordingBatch uint64, claim *protocol.SealClaim) {
	if claim == nil {
		return
	}
	// The anchors of an audit cite few distinct seals.
	const comparedCount = 8
	if added := (Carried{seal: *claim, batch: recordingBatch, isDue: true}); !slices.Contains((*list)[:min(len(*list), comparedCount)], added) {
		*list = append(*list, added)
	}
}

func (list *carriedList) addProposal(citedSigner *protocol.MemberID, proposal *wire.Proposal) {
	list.addReceived(&Received{CitedSigner: citedSigner, Statement: proposal.Statement, Signature: padSignature(proposal.Signature)})
	header := &proposal.Header
	if header.SealDigest != nil && proposal.SealSignature != nil {
		list.addDueSeal(header.Batch, &protocol.SealClaim{Digest: *header.SealDigest, Signature: *proposal.SealSignature})
	}
	for batch, digest := range header.IterateEarlySeals() {
		if signature := proposal.EarlySealProofs[header.Batch-1-batch].Signature; signature != nil {
			*list = append(*list, Carried{seal: protocol.SealClaim{Digest: *digest, Signature: *signature}, batch: batch})
		}
	}
	// An honest collector forwards a proposal without its proofs, so their sender always vouches for them.
	list.addEvidence(proposal.Evidence...)
}
