package replica

import (
	"errors"
	"math/rand/v2"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/archive"
)

// maxSplitGapCount is the number of gaps from which none is split, so that Byzantine peers cannot fragment the archive up to its limit.
const maxSplitGapCount = archive.MaxGapCount / 16

// sampleInterval is the mean number of batches for each signature that storeByHash checks. One check costs as much as storing 256 batches.
const sampleInterval = 2048

// reportForgedHandover reports a fork, and returns true, if certificates link a stored batch to an ancestor outside the term
// of its member set. A trusted handover is then not in that batch's chain. certificates descend from the newest batch of a gap.
func (service *Backfill) reportForgedHandover(certificates []protocol.LeaderCertificate) bool {
	trust := service.config.Trust
	outsideIndex := slices.IndexFunc(certificates, func(certificate protocol.LeaderCertificate) bool {
		_, err := trust.CheckHeader(&certificate.Header)
		return errors.Is(err, protocol.ErrOutsideTerm)
	})
	if outsideIndex < 0 {
		return false
	}
	linked, err := service.config.Archive.ReadUnverified(certificates[0].Header.Batch + 1)
	if err != nil {
		return false
	}
	// Retired keys can have signed a stored batch that is itself outside its term.
	if _, err := trust.CheckHeader(&linked.Header); err != nil {
		return false
	}
	for index := range certificates[:outsideIndex+1] {
		if certificates[index].Header.ComputeHash() != linked.Header.ParentHash {
			return false
		}
		linked = &certificates[index]
	}
	verifier, err := trust.FindVerifier(linked.Header.MemberSetHash)
	if err != nil || verifier.VerifyCertificate(linked) != nil {
		return false
	}
	term := trust.GetTerm(verifier)
	handover := term.End
	if term.End = nil; term.CheckHeader(&linked.Header) != nil {
		handover = term.Start
	}
	if handover != nil {
		service.forgeryReport.Do(func() { service.config.ReportFork(&handover.Certificate, linked) })
	}
	return handover != nil
}

// storeByHash reports whether it stored a prefix of certificates without checking signatures, which it does only in a long gap.
// A random sample is checked, which exposes a peer that damages many.
func (service *Backfill) storeByHash(gap archive.Gap, certificates []protocol.LeaderCertificate) bool {
	if gap.CountBatches() < longGapSize || !service.config.Archive.CanPutAncestors() {
		return false
	}
	if sampleIndex := rand.IntN(sampleInterval); sampleIndex < len(certificates) {
		if _, err := service.config.Trust.VerifySignatures(certificates[sampleIndex : sampleIndex+1]); err != nil {
			return false
		}
	}
	storedCount, _ := service.config.Archive.PutAncestors(gap, certificates) // After an error, storeChain tries.
	if storedCount > 0 {
		service.config.notifyStored(&certificates[0])
	}
	return storedCount > 0
}

// storeChain stores the longest valid prefix of certificates that has one member set, and reports
// whether there was one. certificates descend from the newest batch of a gap.
func (service *Backfill) storeChain(certificates []protocol.LeaderCertificate) bool {
	var verifier *protocol.Verifier
	for index := range certificates {
		header := &certificates[index].Header
		signingSet, err := service.config.Trust.CheckHeader(header)
		if header.Batch != certificates[0].Header.Batch-uint64(index) || err != nil || index > 0 && signingSet.MemberSetHash != verifier.MemberSetHash {
			certificates = certificates[:index]
			break
		}
		verifier = signingSet
	}
	// The first is checked alone, so that a forged response costs one check.
	if len(certificates) == 0 || !service.verifyAndStore(verifier, &certificates[0]) {
		return false
	}
	defer service.config.notifyStored(&certificates[0])
	ancestors := certificates[1:]
	validCount, err := verifier.VerifyAncestors(&certificates[0].Header, ancestors)
	if err == nil {
		validCount = len(ancestors)
	}
	for index := range validCount {
		if service.config.StoreCertificate(&ancestors[index]) != nil {
			return true
		}
	}
	if err != nil {
		// If only its link to the child is wrong, it proves a fork.
		service.verifyAndStore(verifier, &ancestors[validCount])
	}
	return true
}

// verifyAndStore reports whether it stored certificate.
func (service *Backfill) verifyAndStore(verifier *protocol.Verifier, certificate *protocol.LeaderCertificate) bool {
	if verifier.VerifyCertificate(certificate) != nil {
		return false
	}
	child, err := service.config.Archive.ReadCertificate(certificate.Header.Batch + 1)
	isLinked := err == nil && child.Header.ParentHash == certificate.Header.ComputeHash()
	// The keys of a retired member set may have leaked, so its signatures alone prove nothing.
	if !isLinked && verifier != service.config.Trust.GetLatestVerifier() {
		return false
	}
	if !isLinked && err == nil {
		service.config.ReportFork(child, certificate)
		return false
	}
	return service.storeAuthenticated(certificate)
}

// storeAuthenticated reports whether the archive holds the batch of certificate afterwards.
func (service *Backfill) storeAuthenticated(certificate *protocol.LeaderCertificate) bool {
	batch := certificate.Header.Batch
	return service.config.StoreCertificate(certificate) == nil && service.config.Archive.FindStoredBatch(batch) == batch
}

// splitGap reports whether the answer of peer to a probe led to a stored batch inside gap.
//
// No stored child authenticates certificate. If its member set has retired, it is stored only once more current
// members than can be faulty have sent its header. A trusted handover inside the gap is used first.
func (service *Backfill) splitGap(gap *gapRepair, peer protocol.MemberID, certificate *protocol.LeaderCertificate) bool {
	if !gap.ContainsBatch(certificate.Header.Batch) || len(service.gaps) >= maxSplitGapCount {
		return false
	}
	verifier, err := service.config.Trust.VerifyCertificate(certificate)
	if err != nil {
		return false
	}
	defer service.config.notifyStored(certificate)
	latest := service.config.Trust.GetLatestVerifier()
	if verifier == latest {
		return service.storeAuthenticated(certificate)
	}
	for _, handover := range slices.Backward(service.config.Trust.ListHandovers()[:verifier.MemberSet.Number+1]) {
		if gap.ContainsBatch(handover.Certificate.Header.Batch) {
			return service.storeAuthenticated(&handover.Certificate)
		}
	}
	hash := certificate.Header.ComputeHash()
	if latest.MemberSet.FindMember(peer) != nil && !slices.Contains(gap.witnesses[hash], peer) {
		gap.witnesses[hash] = append(gap.witnesses[hash], peer)
	}
	return len(gap.witnesses[hash]) > protocol.ComputeFaultLimit(latest.GetMemberCount()) && service.storeAuthenticated(certificate)
}
