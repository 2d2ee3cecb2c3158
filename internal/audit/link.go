package audit

import (
	"errors"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// ErrNotLinked reports a document that the checkpoint does not authenticate.
var ErrNotLinked = errors.New("not linked to the checkpoint")

// linkChecker holds what a checkpoint authenticates.
type linkChecker struct {
	linked headerIndex
	// trust has the member sets that the checkpoint names. It is nil if the checkpoint's header is unknown.
	trust *protocol.TrustStore
}

func newLinkChecker(branches *document.Branches, linked headerIndex, checkpoint protocol.Hash) *linkChecker {
	checker, header := &linkChecker{linked: linked}, linked[checkpoint]
	if header == nil {
		return checker
	}
	for _, store := range branches.ListStores(header.MemberSetHash) {
		number, _ := store.FindSetNumber(header.MemberSetHash)
		if end := store.GetHandover(number + 1); end != nil && end.Certificate.Header.ComputeHash() == checkpoint {
			checker.trust = store.CopyUpTo(number + 1)
		} else if checker.trust == nil {
			checker.trust = store.CopyUpTo(number)
		}
	}
	return checker
}

// refuseUnlinked updates verdicts, those on the documents of one file.
func (checker *linkChecker) refuseUnlinked(verdicts []Verdict, documents [][]byte) {
	var supportingIndexes, supportedIndexes []int
	for index, verdict := range verdicts {
		if verdict.Refusal != nil {
			continue
		}
		verdicts[index].Result, verdicts[index].Refusal = checker.checkLink(verdict.Result, documents[index])
		isLinked, isHandover := verdicts[index].Refusal == nil, verdict.Result.Type == document.TypeHandover || verdict.Result.Type == document.TypeHandovers
		if isLinked && !isHandover {
			supportedIndexes = append(supportedIndexes, index)
		} else if !isLinked && isHandover && !slices.ContainsFunc(document.ListCertificates(verdict.Result.Proof), checker.contradictsHandover) {
			supportingIndexes = append(supportingIndexes, index)
		}
	}
	if len(supportingIndexes) == 0 || len(supportedIndexes) == 0 {
		return
	}
	for _, index := range supportingIndexes {
		verdicts[index] = Verdict{}
	}
	for _, index := range supportedIndexes {
		verdicts[index].Result.Summary += ", unlike the handovers in its file"
	}
}

func (checker *linkChecker) contradictsHandover(handover *protocol.LeaderCertificate) bool {
	// Each member set has the hash of its predecessor, so the checkpoint determines the successor of each earlier one.
	if checker.trust != nil {
		number, isTrusted := checker.trust.FindSetNumber(handover.Header.MemberSetHash)
		if end := checker.trust.GetHandover(number + 1); isTrusted && end != nil && end.Certificate.Header.NextMemberSetHash != handover.Header.NextMemberSetHash {
			return true
		}
	}
	for _, header := range checker.linked {
		if protocol.CheckSameHistory(header, &handover.Header) != nil || header.MemberSetHash == handover.Header.MemberSetHash && header.Batch > handover.Header.Batch {
			return true
		}
	}
	return false
}

// checkLink returns what the checkpoint authenticates of data, which by its signatures has result.
func (checker *linkChecker) checkLink(result *document.Result, data []byte) (_ *document.Result, err error) {
	for _, certificate := range document.ListCertificates(result.Proof) {
		if header := &certificate.Header; checker.linked[header.ComputeHash()] == nil {
			return nil, fmt.Errorf("header %s of batch %d is %w: it belongs to another history, or no bundle leads from that batch to the checkpoint",
				header.ComputeHash(), header.Batch, ErrNotLinked)
		}
	}
	if len(listEvidence(result.Proof)) > 0 {
		if result, err = checker.verifyEvidence(data); err != nil {
			return nil, fmt.Errorf("the evidence is %w: %w", ErrNotLinked, err)
		}
	}
	result.Summary += "; linked to the checkpoint"
	return result, nil
}

// verifyEvidence requires a linked header to convict each member that data accuses, with no reinstatement in between.
// Evidence is in no history, and leaked keys can sign it at any time. They can also sign later member sets, so it is verified again without those.
func (checker *linkChecker) verifyEvidence(data []byte) (*document.Result, error) {
	if checker.trust == nil {
		return nil, errors.New("no document or bundle has the checkpoint's header")
	}
	result, err := document.Verify(checker.trust, data)
	if err != nil {
		return nil, err
	}
	tracker := newConvictionTracker(checker.trust)
	for _, header := range checker.linked.listSorted() {
		verifier, err := checker.trust.FindVerifier(header.MemberSetHash)
		if err != nil {
			return nil, err
		}
		tracker.addHeader(verifier.MemberSet, header)
	}
	for _, evidence := range listEvidence(result.Proof) {
		for _, id := range evidence.Accused {
			if tracker.convictionByKey[tracker.buildKey(id, evidence.MemberSetNumber)] == nil {
				return nil, fmt.Errorf("no header that the checkpoint authenticates convicts member %d", id)
			}
		}
	}
	return result, nil
}
