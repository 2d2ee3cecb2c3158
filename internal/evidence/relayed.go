package evidence

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// The engine verifies only the certificates that advance it, but another copy may have further signers.
// Such a copy is held in ClassRelayed, and verified only once it conflicts with a statement or claim, or must be announced.

// maxSubjectRelayedCount limits one sender's unverified certificates of one round. An honest member has one of each vote type.
const maxSubjectRelayedCount = 4

func (in *intake) addChain(from protocol.MemberID, chain *wire.Chain) {
	for index := range chain.Commits {
		in.addRelayed(from, *chain.Commits[index].BuildCommit())
	}
	for index := range chain.Certificates {
		in.addRelayed(from, chain.Certificates[index].SignedStatement)
	}
}

// addRelayed takes an unverified certificate by value, so that it does not retain the message.
func (in *intake) addRelayed(from protocol.MemberID, certificate protocol.SignedStatement) {
	in.addReceived(&Received{From: from, Statement: certificate.Statement, Certificate: &certificate})
}

// listRelayed returns the certificates about s that the node holds from sender, oldest first.
func (in *intake) listRelayed(s subject, sender protocol.MemberID) (records []*record) {
	for _, r := range in.store.getRecords(s).selectSigner(relayedSigners) {
		if r.relayed.From == sender {
			records = append(records, r)
		}
	}
	return records
}

func newRelayedRecord(verifier *protocol.Verifier, received *Received) *record {
	return &record{verifier: verifier, statement: &received.Certificate.Statement, signerIndex: relayedSigners, relayed: received, class: ClassRelayed}
}

// buildRelayedRecord returns nil if the certificate in received is malformed, or adds nothing to its sender's others.
// Those of another sender do not replace it, because that sender could displace them.
func (in *intake) buildRelayedRecord(verifier *protocol.Verifier, received *Received) *record {
	certificate := received.Certificate
	if certificate.Signers.GetSize() != verifier.GetMemberCount() {
		return nil
	}
	uncovered := certificate.Signers
	for _, r := range in.listRelayed(getSubject(verifier, &certificate.Statement), received.From) {
		held := r.relayed.Certificate
		if held.Statement == certificate.Statement && (r.verified != nil && hasRequiredThreshold(held, certificate) || held.VoteSignature == certificate.VoteSignature && held.Signers.Equal(certificate.Signers)) {
			uncovered = uncovered.Subtract(held.Signers)
		}
	}
	if !in.proofs.canAccuseAny(verifier, uncovered) {
		return nil
	}
	return newRelayedRecord(verifier, received)
}
