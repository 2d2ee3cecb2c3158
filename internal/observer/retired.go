package observer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
)

// The keys of a retired member set may have leaked, so its certificate is stored only if a hash links it to a later header,
// or enough of its signers still have their keys.

const (
	// The batches of retired member sets are fetched in chunks, which grow from 1 by chunkGrowthFactor up to maxChunkSize.
	chunkGrowthFactor = 16
	maxChunkSize      = 4096
	// maxLinkCertificateCount exceeds the number of certificates in the bundle of one batch.
	maxLinkCertificateCount = 256 + audit.MaxSearchedBatchCount
)

var errNotLinked = errors.New("no hash links the certificate of a retired member set to the stored history")

// getLastRetiredBatch returns the batch of the latest handover, or 0.
func (s *store) getLastRetiredBatch() uint64 { return s.trust.GetLastRetiredBatch() }

// findFinalCertificate returns the certificate of the handover that has retired the member set of header, or nil.
func (s *store) findFinalCertificate(header *protocol.Header) *protocol.LeaderCertificate {
	number, isTrusted := s.trust.FindSetNumber(header.MemberSetHash)
	if handovers := s.trust.ListHandovers(); isTrusted && int(number) < len(handovers) {
		return &handovers[number].Certificate
	}
	return nil
}

// countHonestSigners returns the number of signers of certificate that still have their keys, less f, and the number of members that a quorum of its set can omit.
func (s *store) countHonestSigners(certificate *protocol.LeaderCertificate) (honestCount, omittedCount int) {
	verifier, err := s.trust.FindVerifier(certificate.Header.MemberSetHash)
	if err != nil || s.hasLostHandover() {
		return 0, 0
	}
	if final := s.findFinalCertificate(&certificate.Header); final == nil || certificate.Header.Batch >= final.Header.Batch {
		return 0, 0
	}
	latest, memberCount := s.trust.GetLatestVerifier(), verifier.GetMemberCount()
	return evidence.CountCurrentKeys(latest, verifier, certificate.Signers) - protocol.ComputeFaultLimit(latest.GetMemberCount()), memberCount - protocol.ComputeQuorumSize(memberCount)
}

// isAuthentic reports whether certificate, which is verified, is of the latest member set, the parent of a stored header
// or a trusted handover, or shares an honest signer with every quorum of its set.
func (s *store) isAuthentic(certificate *protocol.LeaderCertificate) bool {
	header, hasLostHandover := &certificate.Header, s.hasLostHandover()
	final := s.findFinalCertificate(header)
	if final == nil && !hasLostHandover {
		return true
	}
	if child, err := s.archive.ReadUnverified(header.Batch + 1); err == nil {
		return child.Header.ParentHash == header.ComputeHash()
	}
	honestCount, omittedCount := s.countHonestSigners(certificate)
	return honestCount > omittedCount || final != nil && final.Header.ComputeHash() == header.ComputeHash()
}

// compareRetired handles a certificate that is not authentic. If it contradicts the archive, it is a fork only if current keys have signed both sides.
func (s *store) compareRetired(received *protocol.LeaderCertificate) error {
	stored, err := s.archive.ReadCertificate(received.Header.Batch)
	switch {
	case err != nil:
		return fmt.Errorf("batch %d: %w", received.Header.Batch, errNotLinked)
	case stored.Header.ComputeHash() == received.Header.ComputeHash():
	case s.hasLostHandover():
		return fmt.Errorf("batch %d: %w", received.Header.Batch, errNotLinked)
	case (&evidence.Fork{First: *stored, Second: *received}).IsConclusive(s.trust) || s.accuseCurrentKeys(stored, received):
		s.recordFork(&archive.ForkError{Stored: stored, Received: received})
	default:
		return fmt.Errorf("%w: a retired member set has signed another header of batch %d", client.ErrInvalidAnswer, received.Header.Batch)
	}
	return nil
}

// accuseCurrentKeys stores the proof that two commits of one round give, if a current key has signed both. It reports whether more than f have.
func (s *store) accuseCurrentKeys(stored, received *protocol.LeaderCertificate) (exceedsFaultLimit bool) {
	proof, latest := protocol.NewEvidence(stored.BuildCommit(), received.BuildCommit()), s.trust.GetLatestVerifier()
	verifier, err := s.verifyProof(proof)
	if err != nil {
		return false
	}
	count := evidence.CountCurrentKeys(latest, verifier, proof.ComputeAccused())
	if count > 0 && s.appendProof(proof, false) {
		s.saveFindings()
	}
	return count > protocol.ComputeFaultLimit(latest.GetMemberCount())
}

// addAncestor stores ancestor, whose header the header of descendant authenticates, if that is authentic. Both certificates are verified.
func (s *store) addAncestor(ancestor, descendant *protocol.LeaderCertificate) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isForked.Load() || !s.isAuthentic(descendant) {
		return fmt.Errorf("batch %d: %w", ancestor.Header.Batch, errNotLinked)
	}
	s.putCertificate(ancestor)
	return nil
}

// fetchParent stores the parent of child, a verified certificate of a retired member set, if the archive lacks both and
// an honest member has signed child. Such a member may vote for a header that is then skipped, but only on a committed parent.
func (s *source) fetchParent(ctx context.Context, child *protocol.LeaderCertificate) error {
	batch := child.Header.Batch
	if honestCount, _ := s.store.countHonestSigners(child); honestCount <= 0 || batch == 1 || s.store.hasBatch(batch) || s.store.hasBatch(batch-1) {
		return nil
	}
	answer, err := s.client.GetBatch(ctx, batch-1)
	if hasProblemType(err, document.ProblemCatchingUp, document.ProblemBatchPruned) {
		return nil
	} else if err != nil {
		return err
	}
	parent := answer.GetDecoded()
	if parent.Header.ComputeHash() != child.Header.ParentHash {
		return fmt.Errorf("%w: batch %d is not the parent of batch %d", client.ErrInvalidAnswer, batch-1, batch)
	}
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	if !s.store.isForked.Load() {
		s.store.putCertificate(parent)
	}
	return nil
}

func (s *store) hasBatch(batch uint64) bool {
	_, err := s.archive.ReadUnverified(batch)
	return err == nil
}

// fetchDescending stores a suffix of gap, newest batch first.
func (s *source) fetchDescending(ctx context.Context, gap archive.Gap) error {
	for chunkSize := uint64(1); gap.From <= gap.To && !s.store.isForked.Load(); {
		firstBatch := gap.To + 1 - min(chunkSize, gap.CountBatches())
		switch err := s.fetchChunk(ctx, firstBatch, gap.To); {
		case err == nil:
			gap.To, chunkSize = firstBatch-1, min(chunkSize*chunkGrowthFactor, maxChunkSize)
		case firstBatch == gap.To || errors.Is(err, client.ErrInvalidAnswer):
			return err
		default:
			chunkSize = 1
		}
	}
	return nil
}

func (s *source) fetchChunk(ctx context.Context, firstBatch, lastBatch uint64) error {
	// A request for a missing batch fails at once, whereas a stream waits for it.
	first, err := s.client.GetBatch(ctx, firstBatch)
	if err != nil {
		return err
	}
	chunk := []*protocol.LeaderCertificate{first.GetDecoded()}
	if firstBatch < lastBatch {
		err = s.streamBatches(ctx, firstBatch+1, lastBatch, func(event client.Event) error {
			if event.Certificate != nil {
				chunk = append(chunk, event.Certificate.GetDecoded())
			}
			return nil
		})
	}
	for _, certificate := range slices.Backward(chunk) {
		if err == nil {
			err = s.store.addCertificate(certificate)
		}
	}
	return err
}

// fetchHistoryProof stores certificate, which is verified, if a bundle of the source links it to an authentic header.
func (s *source) fetchHistoryProof(ctx context.Context, certificate *protocol.LeaderCertificate) error {
	// A bundle continues for MaxSealLag batches after the requested one.
	batch := certificate.Header.Batch - min(certificate.Header.Batch-1, protocol.MaxSealLag)
	var descendant *protocol.LeaderCertificate
	certificateCount := 0
	err := s.readBundle(ctx, batch, audit.Visitor{VisitCertificate: func(linked *protocol.LeaderCertificate) error {
		if descendant != nil || linked.Header.ComputeHash() == certificate.Header.ComputeHash() {
			descendant = linked
		}
		if certificateCount++; certificateCount > maxLinkCertificateCount {
			return fmt.Errorf("%w: the bundle of batch %d has over %d certificates", client.ErrInvalidAnswer, batch, maxLinkCertificateCount)
		}
		return nil
	}})
	if hasProblemType(err, document.ProblemCatchingUp, document.ProblemBatchPruned) || err == nil && descendant == nil {
		return fmt.Errorf("batch %d: %w", certificate.Header.Batch, errNotLinked)
	} else if err != nil {
		return err
	}
	if _, err := s.store.trust.VerifyCertificate(descendant); err != nil {
		return err
	}
	return s.store.addAncestor(certificate, descendant)
}
