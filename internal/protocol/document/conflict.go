package document

import (
	"errors"
	"fmt"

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

// ProveConflict verifies two saved documents and returns the evidence against the
// members that signed conflicting statements in them: two open seals of one batch,
// or the commit votes of two certificates from one round. It fails with
// [protocol.ErrNoConflict] if both are authentic but prove no member faulty.
func ProveConflict(trust *protocol.TrustStore, first, second []byte) (*Evidence, error) {
	firstStatements, err := extractStatements(trust, first)
	if err != nil {
		return nil, fmt.Errorf("first document: %w", err)
	}
	secondStatements, err := extractStatements(trust, second)
	if err != nil {
		return nil, fmt.Errorf("second document: %w", err)
	}
	for _, a := range firstStatements {
		for _, b := range secondStatements {
			if a.ConflictsWith(&b.Statement) && a.Signers.Intersect(b.Signers).CountMembers() > 0 {
				return NewEvidence(trust, protocol.NewEvidence(a, b))
			}
		}
	}
	return nil, fmt.Errorf("%w: expected two open seals of one batch with different digests, or commit votes of one round for different headers; a final seal lacks the leader's signature",
		protocol.ErrNoConflict)
}

// extractStatements returns the verified statements in data. Commit votes come first, because their conflict accuses the most members.
func extractStatements(trust *protocol.TrustStore, data []byte) (statements []*protocol.SignedStatement, err error) {
	var proof Proof
	result, err := Verify(trust, data)
	if errors.Is(err, errOpenSeal) {
		proof, err = ParseSeal(trust, data)
	} else if err == nil {
		proof = result.Proof
	}
	if err != nil {
		return nil, err
	}
	for _, certificate := range ListCertificates(proof) {
		statements = append(statements, certificate.BuildCommit())
	}
	if seal, isSeal := proof.(*Seal); isSeal && seal.claim != nil {
		signed, err := seal.certificate.verifier.BuildSignedSeal(&seal.certificate.decoded.Header, seal.claim)
		return append(statements, signed), err
	}
	return statements, nil
}
