package audit

import (
	"fmt"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// consistencyChecker compares documents with each other and with a bundle, without a checkpoint.
type consistencyChecker struct {
	branches    *document.Branches
	conflicting []*protocol.Header
	// bundleEnd is the last header of the bundle, or nil.
	bundleEnd *protocol.Header
}

// refuseInconsistent refuses each document that has a disputed header, or whose member set only disputed handovers lead to.
func (checker *consistencyChecker) refuseInconsistent(verdicts []Verdict) {
	setRefusals := map[protocol.Hash]error{}
	for _, store := range checker.branches.Stores {
		var refusal error
		for _, handover := range store.ListHandovers()[checker.branches.TrustedNumber-store.GetFirstSetNumber():] {
			header := &handover.Certificate.Header
			if refusal == nil {
				refusal = checker.checkHeader(header)
			}
			if previous, isKnown := setRefusals[header.NextMemberSetHash]; !isKnown || previous != nil {
				setRefusals[header.NextMemberSetHash] = refusal
			}
		}
	}
	for index, verdict := range verdicts {
		if verdict.Refusal != nil {
			continue
		}
		if err := checker.checkProof(verdict.Result.Proof, setRefusals); err != nil {
			verdicts[index] = Verdict{Refusal: fmt.Errorf("%w; only a checkpoint can tell which is authentic", err)}
		}
	}
}

func (checker *consistencyChecker) checkProof(proof document.Proof, setRefusals map[protocol.Hash]error) error {
	var setHashes []protocol.Hash
	for _, certificate := range document.ListCertificates(proof) {
		if err := checker.checkHeader(&certificate.Header); err != nil {
			return err
		}
		setHashes = append(setHashes, certificate.Header.MemberSetHash)
	}
	for _, evidence := range listEvidence(proof) {
		setHashes = append(setHashes, evidence.GetDecoded().First.MemberSetHash)
	}
	for _, hash := range setHashes {
		if err := setRefusals[hash]; err != nil {
			return fmt.Errorf("its member set depends on a refused handover: %w", err)
		}
	}
	return nil
}

func (checker *consistencyChecker) checkHeader(header *protocol.Header) error {
	var ends []*protocol.Header
	for _, store := range checker.branches.ListStores(header.MemberSetHash) {
		number, _ := store.FindSetNumber(header.MemberSetHash)
		if end := store.GetHandover(number + 1); end != nil {
			if err := (protocol.Term{End: end}).CheckHeader(header); err != nil {
				return err
			}
			ends = append(ends, &end.Certificate.Header)
		}
	}
	if slices.ContainsFunc(ends, func(end *protocol.Header) bool { return end.Batch == header.Batch }) {
		for _, other := range append(ends, checker.bundleEnd) {
			if other != nil && other.MemberSetHash == header.MemberSetHash && other.Batch > header.Batch {
				return fmt.Errorf("%w: batch %d retires a member set that another handover or the bundle shows in office at batch %d", protocol.ErrConflictingHandover, header.Batch, other.Batch)
			}
		}
	}
	for _, other := range checker.conflicting {
		if err := protocol.CheckSameHistory(header, other); err != nil {
			return err
		}
	}
	return nil
}

func listEvidence(proof document.Proof) []*document.Evidence {
	switch proof := proof.(type) {
	case *document.Evidence:
		return []*document.Evidence{proof}
	case *document.EvidenceList:
		return proof.Proofs
	}
	return nil
}
