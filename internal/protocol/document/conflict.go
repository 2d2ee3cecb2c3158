package document

import (
	"errors"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// ListCertificates returns the certificates inside proof, a verified document. The caller must not modify them.
func ListCertificates(proof Proof) (certificates []*protocol.LeaderCertificate) {
	switch proof := proof.(type) {
	case *Certificate:
		return append(certificates, proof.decoded)
	case *Round:
		return ListCertificates(proof.Certificate)
	case *Receipt:
		return ListCertificates(proof.certificate)
	case *Seal:
		return ListCertificates(proof.certificate)
	case *EntryProof:
		return ListCertificates(proof.certificate)
	case *Handover:
		return append(certificates, proof.certificate)
	case *ReceiptList:
		for _, receipt := range proof.Receipts {
			certificates = append(certificates, receipt.certificate.decoded)
		}
	case *Handovers:
		for _, handover := range proof.Handovers {
			certificates = append(certificates, handover.certificate)
		}
	}
	return certificates
}

// ProveConflict verifies the documents of two saved files and returns the evidence against the
// members that signed conflicting statements in them: two open seals of one batch,
// or the commit votes of two certificates from one round. It fails with
// [protocol.ErrNoConflict] if both are authentic but prove no member faulty.
func ProveConflict(trust *protocol.TrustStore, first, second [][]byte) (*Evidence, error) {
	// The files are of two histories, so they may contradict each other's handovers and those of trust.
	branches, documents := NewBranches(trust, trust.GetFirstSetNumber()), slices.Concat(first, second)
	results, failures := branches.VerifyDocuments(documents)
	var firstStatements, secondStatements []*protocol.SignedStatement
	// Handovers come first in a file, and a later conflict gives the proof that expires last.
	for index, data := range slices.Backward(documents) {
		name, statements := "first", &firstStatements
		if index >= len(first) {
			name, statements = "second", &secondStatements
		}
		extracted, err := branches.extractStatements(data, results[index], failures[index])
		if err != nil {
			return nil, fmt.Errorf("%s document: %w", name, err)
		}
		*statements = append(*statements, extracted...)
	}
	for _, a := range firstStatements {
		for _, b := range secondStatements {
			if a.FormsEvidenceWith(b) && a.Signers.Intersect(b.Signers).CountMembers() > 0 {
				return NewEvidence(branches.ListStores(a.MemberSetHash)[0], protocol.NewEvidence(a, b))
			}
		}
	}
	return nil, fmt.Errorf("%w: expected two open seals of one batch with different digests, or commit votes of one round for different headers; a final seal lacks the leader's signature",
		protocol.ErrNoConflict)
}

// extractStatements returns the verified statements in data, for which VerifyDocuments has returned result and failure.
// Commit votes come first, because their conflict accuses the most members.
func (branches *Branches) extractStatements(data []byte, result *Result, failure error) (statements []*protocol.SignedStatement, _ error) {
	switch {
	case failure == nil:
		for _, certificate := range slices.Backward(ListCertificates(result.Proof)) {
			statements = append(statements, certificate.BuildCommit())
		}
	case errors.Is(failure, errOpenSeal):
		for _, store := range branches.Stores {
			if seal, err := ParseSeal(store.CopyWithOpenTerms(branches.TrustedNumber), data); err == nil {
				return seal.listStatements()
			}
		}
	case errors.Is(failure, ErrNoProof):
		return nil, nil // Such as a node's claim in the output of watch.
	}
	return statements, failure
}

func (seal *Seal) listStatements() ([]*protocol.SignedStatement, error) {
	statements := []*protocol.SignedStatement{seal.certificate.decoded.BuildCommit()}
	if seal.claim == nil {
		return statements, nil
	}
	signed, err := seal.certificate.verifier.BuildSignedSeal(&seal.certificate.decoded.Header, seal.claim)
	return append(statements, signed), err
}
