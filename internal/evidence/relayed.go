package evidence

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// The engine verifies only the certificates and sums that advance it, but another may have further signers.
// It is held in ClassRelayed, and verified only once it conflicts with a statement or claim, or must be announced as a certificate.

const (
	// maxSubjectRelayedCount limits one sender's unverified certificates of one round. An honest member has one of each vote type.
	maxSubjectRelayedCount = 4
	// A sum that contains minReplacedSumCount unverified ones of its sender is checked, and replaces them. An honest collector's sums grow.
	minReplacedSumCount = 3
	// Beyond maxSubjectEntryCount entries of a sender about one round, each is checked before it is stored, because each is compared with all others.
	maxSubjectEntryCount = 16
	// One in requestedSampleInterval requested certificates is checked at once.
	requestedSampleInterval = 64
)

func (r *record) isPartialSum() bool { return r.relayed != nil && r.relayed.isPartialSum() }

func (in *intake) admitRelayed(added *record, isLate bool) {
	held := in.listRelayed(added.getSubject(), added.relayed.From)
	switch {
	case added.isInvalid:
		return
	case len(held) >= maxSubjectEntryCount && added.verified == nil:
		in.deferRecord(added, isLate)
		return
	case added.isPartialSum():
		in.replaceSums(added, held)
	default:
		in.limitUnverified(slices.DeleteFunc(held, (*record).isPartialSum), maxSubjectRelayedCount)
	}
	if !added.isInvalid {
		in.classifier.addPending(added, isLate)
	}
}

// deferRecord stores added where it is not compared, until its check.
func (in *intake) deferRecord(added *record, isLate bool) {
	sender, key := added.relayed.From, in.addUnknown(added.relayed, true)
	if key == nil {
		return
	}
	added.finishCheck = func() {
		if in.config.Table.GetValue(key) != nil {
			in.store.removeEntry(sender, key)
		}
		if added.finishCheck = nil; added.verified != nil {
			in.classifier.addPending(added, isLate)
		}
	}
	in.detector.queueVerification(sender, added)
}

// replaceSums removes the sums in held that added contains, if those are worth its check. An unverified added could be a forged superset.
// A verified or announced sum stays, so that a series of supersets postpones no claim.
func (in *intake) replaceSums(added *record, held []*record) {
	replaced := slices.DeleteFunc(held, func(r *record) bool {
		isAwaited := r.claimants != nil || r.counterpart != nil
		return r.verified != nil || r.state != statePending || isAwaited || *r.statement != *added.statement || findFirst(listSigners(r).Subtract(listSigners(added))) >= 0
	})
	if len(replaced) >= minReplacedSumCount && in.verifyNow(added) && !added.isInvalid {
		for _, r := range replaced {
			in.store.removeRecord(r)
		}
	}
}

// isRequestedCertificate reports whether an honest member may have to send thousands like added: it is its sender's
// first certificate of a round for which the node has asked.
func (in *intake) isRequestedCertificate(added *record) bool {
	s := added.getSubject()
	isInRange := in.source == SourceRefetched || in.source == SourceRequested && in.chain.computeDistance(s) >= -wire.MaxChainCertificateCount
	return isInRange && added.relayed != nil && added.relayed.Certificate.IsCertificate() && !in.isOffender(added.relayed.From) && len(in.listRelayed(s, added.relayed.From)) == 0
}

// sampleRequested exposes a sender of forged certificates before it has sent many, because they cost it no allowance.
// Each check is paid for by a request of this node.
func (in *intake) sampleRequested(added *record) {
	if in.random.IntN(requestedSampleInterval) == 0 {
		in.detector.verifySum([]*record{added})
	}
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
	s, uncovered := getSubject(verifier, &certificate.Statement), certificate.Signers
	if !s.kind.IsVote() && uncovered.CountMembers() == 1 && in.store.holdsAccepted(s, certificate) {
		return nil
	}
	for _, r := range in.listRelayed(s, received.From) {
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
