package protocol

import "fmt"

// deferringScheme accepts every aggregate signature and records it for a batch check.
type deferringScheme struct {
	Scheme
	checks []aggregateCheck
}

func (scheme *deferringScheme) VerifyAggregate(message []byte, signers Bitmap, signature VoteSignature) bool {
	scheme.checks = append(scheme.checks, aggregateCheck{message, signers, signature})
	return true
}

// ticketTrustingScheme accepts every VRF proof.
type ticketTrustingScheme struct{ Scheme }

func (ticketTrustingScheme) VerifyTicket(int, []byte, TicketProof) (Ticket, bool) {
	return Ticket{}, true
}

func (v *Verifier) replaceScheme(scheme Scheme) *Verifier {
	replaced := *v
	replaced.Scheme = scheme
	return &replaced
}

// VerifyCertificates gives the verdict of [Verifier.VerifyCertificate] on many
// certificates at a fraction of its cost. It returns the index and error of the
// first invalid certificate, or 0 and nil.
func (v *Verifier) VerifyCertificates(certificates []LeaderCertificate) (invalidIndex int, err error) {
	curves, _ := v.Scheme.(*curveScheme)
	return v.findInvalidCertificate(curves, certificates)
}

// VerifyAncestors is like [Verifier.VerifyCertificates] for certificates in which each
// is the parent of the one before it, and the first is the parent of child, a
// verified header. It omits the VRF proofs, which are part of the headers that
// child authenticates: the honest members of each quorum verified them. The
// verdict therefore differs only if more than a third of the members were faulty.
func (v *Verifier) VerifyAncestors(child *Header, certificates []LeaderCertificate) (invalidIndex int, err error) {
	var linkErr error
	for index := range certificates {
		header := &certificates[index].Header
		if hash := header.ComputeHash(); hash != child.ParentHash {
			linkErr = fmt.Errorf("%w: batch=%d has headerHash=%s, expected %s", ErrMalformed, header.Batch, hash, child.ParentHash)
			certificates = certificates[:index]
			break
		}
		child = header
	}
	curves, _ := v.Scheme.(*curveScheme)
	invalidIndex, err = v.replaceScheme(ticketTrustingScheme{v.Scheme}).findInvalidCertificate(curves, certificates)
	if err == nil && linkErr != nil {
		return len(certificates), linkErr
	}
	return invalidIndex, err
}

// VerifySignatures checks the votes in certificates, whose headers are authenticated, like [Verifier.VerifyAncestors].
// It returns the number of leading valid ones, and the error of the next.
func (store *TrustStore) VerifySignatures(certificates []LeaderCertificate) (validCount int, err error) {
	for validCount < len(certificates) {
		verifier, err := store.FindVerifier(certificates[validCount].Header.MemberSetHash)
		if err != nil {
			return validCount, err
		}
		end := validCount + 1
		for end < len(certificates) && certificates[end].Header.MemberSetHash == verifier.MemberSetHash {
			end++
		}
		curves, _ := verifier.Scheme.(*curveScheme)
		if index, err := verifier.replaceScheme(ticketTrustingScheme{verifier.Scheme}).findInvalidCertificate(curves, certificates[validCount:end]); err != nil {
			return validCount + index, err
		}
		validCount = end
	}
	return validCount, nil
}

// findInvalidCertificate bisects certificates with batch checks on curves, or checks them singly if curves is nil.
func (v *Verifier) findInvalidCertificate(curves *curveScheme, certificates []LeaderCertificate) (invalidIndex int, err error) {
	const minBatchSize = 4
	if curves == nil || len(certificates) < minBatchSize {
		for index := range certificates {
			if err := v.VerifyCertificate(&certificates[index]); err != nil {
				return index, err
			}
		}
		return 0, nil
	}
	if v.verifyCertificateBatch(curves, certificates) {
		return 0, nil
	}
	half := len(certificates) / 2
	if index, err := v.findInvalidCertificate(curves, certificates[:half]); err != nil {
		return index, err
	}
	if index, err := v.findInvalidCertificate(curves, certificates[half:]); err != nil {
		return half + index, err
	}
	return 0, nil
}

// verifyCertificateBatch reports whether all certificates are valid.
func (v *Verifier) verifyCertificateBatch(curves *curveScheme, certificates []LeaderCertificate) bool {
	deferred := &deferringScheme{Scheme: v.Scheme}
	_, err := v.replaceScheme(deferred).findInvalidCertificate(nil, certificates)
	return err == nil && curves.verifyAggregateBatch(deferred.checks)
}

// verifyVotePair reports whether one batch check accepts both votes. After false, the caller checks them singly.
func (v *Verifier) verifyVotePair(first, second *SignedStatement) bool {
	curves, isCurveScheme := v.Scheme.(*curveScheme)
	deferred := &deferringScheme{Scheme: v.Scheme}
	recorder := v.replaceScheme(deferred)
	return isCurveScheme && first.Type.IsVote() && recorder.VerifyStatement(first) == nil && recorder.VerifyStatement(second) == nil &&
		curves.verifyAggregateBatch(deferred.checks)
}

// VerifyEvidenceBatch reports whether [Verifier.VerifyEvidence] accepts all proofs, with one final exponentiation.
func (v *Verifier) VerifyEvidenceBatch(proofs []*Evidence) bool {
	curves, isCurveScheme := v.Scheme.(*curveScheme)
	deferred := &deferringScheme{Scheme: v.Scheme}
	if isCurveScheme {
		v = v.replaceScheme(deferred)
	}
	for _, proof := range proofs {
		if _, err := v.VerifyEvidence(proof); err != nil {
			return false
		}
	}
	return len(deferred.checks) == 0 || curves.verifyAggregateBatch(deferred.checks)
}
