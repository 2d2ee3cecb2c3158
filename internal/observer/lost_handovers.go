package observer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/handoverlog"
)

// Retired keys can sign a replacement for a lost handover. Replacements are therefore
// staged, and trusted only once they lead to the latest header on disk and to the handover that a member has pinned.

var errHandoversEndEarly = errors.New("the handovers do not lead to the latest stored batch, or to the latest member set in " + handoverlog.SetNumberFileName + " or " + handoverHashFileName)

// hasLostHandover reports whether the archive on disk or minSetNumber shows that the latest trusted member set is retired too. No key then counts as current.
func (s *store) hasLostHandover() bool { return s.lacksKnownHandover(s.trust) }

// lacksKnownHandover reports whether trust ends before minSetNumber or loadedHeader.
func (s *store) lacksKnownHandover(trust *protocol.TrustStore) bool {
	return trust.GetLatestVerifier().MemberSet.Number < s.minSetNumber || s.loadedHeader != nil && lacksHandover(trust, s.loadedHeader)
}

// lacksHandover reports whether trust lacks the member set of header, or the one that it hands over to.
func lacksHandover(trust *protocol.TrustStore, header *protocol.Header) bool {
	verifier, err := trust.FindVerifier(header.MemberSetHash)
	return err != nil || verifier.IsHandover(header) && header.Batch > trust.GetLastRetiredBatch()
}

// refuseUnstagedHandovers is the CheckHandovers hook of s.trust.
func (s *store) refuseUnstagedHandovers(handovers []*protocol.Handover) error {
	if len(handovers) > 0 && s.hasLostHandover() {
		return errHandoversEndEarly
	}
	return nil
}

// checkStagedHandovers refuses additions to staged that the archive or a stored hash contradicts.
func (s *store) checkStagedHandovers(staged *protocol.TrustStore, handovers []*protocol.Handover) error {
	if s.checkPinnedHandover != nil {
		if err := s.checkPinnedHandover(handovers); err != nil {
			return err
		}
	}
	for _, handover := range handovers {
		if err := s.checkHandoverHash(handover); err != nil {
			return err
		}
	}
	if s.loadedHeader == nil {
		return nil
	}
	_, reachesLoadedSet := staged.FindSetNumber(s.loadedHeader.MemberSetHash)
	for _, handover := range handovers {
		header := &handover.Certificate.Header
		if s.contradictsHeader(header) || header.Batch > s.loadedHeader.Batch && !reachesLoadedSet {
			return fmt.Errorf("the archive contradicts the handover at batch %d", header.Batch)
		}
		reachesLoadedSet = reachesLoadedSet || header.NextMemberSetHash == s.loadedHeader.MemberSetHash
	}
	return nil
}

// contradictsHeader reports whether the stored header of its batch, or of the next one, rules out header.
func (s *store) contradictsHeader(header *protocol.Header) bool {
	if stored, err := s.archive.ReadUnverified(header.Batch); err == nil {
		return stored.Header.ComputeHash() != header.ComputeHash()
	}
	child, err := s.archive.ReadUnverified(header.Batch + 1)
	return err == nil && child.Header.ParentHash != header.ComputeHash()
}

// fetchHandovers adds the source's handovers to the store.
func (s *source) fetchHandovers(ctx context.Context) error {
	defer s.store.followHandovers()
	if !s.store.hasLostHandover() {
		return s.client.FetchHandovers(ctx)
	}
	staged, fetchErr := s.stageHandovers(ctx)
	if staged == nil {
		return fetchErr
	}
	if s.store.refusesHandovers {
		return fmt.Errorf("%w: source %s served its handovers only after the comparison; repeat the import", ErrIncomplete, s.client.GetFirstNodeURL())
	}
	if err := s.store.addStagedHandovers(staged); err != nil {
		return fmt.Errorf("%w: %w", client.ErrInvalidAnswer, err)
	}
	return fetchErr
}

// stageHandovers returns a copy of the trust store with the source's handovers, or nil if it supplies no usable one. A copy may accompany an error.
func (s *source) stageHandovers(ctx context.Context) (*protocol.TrustStore, error) {
	trust := s.store.trust
	knownCount := trust.GetLatestVerifier().MemberSet.Number
	staged := trust.CopyUpTo(knownCount)
	hasLostHandover := s.store.lacksKnownHandover(staged)
	if hasLostHandover {
		staged.Hooks.CheckHandovers = func(handovers []*protocol.Handover) error { return s.store.checkStagedHandovers(staged, handovers) }
	}
	fetchErr := s.followHandovers(ctx, staged)
	if staged.GetLatestVerifier().MemberSet.Number == knownCount {
		return nil, fetchErr
	}
	if err := s.store.checkLoadedTerm(staged); hasLostHandover && err != nil {
		return nil, fmt.Errorf("%w: the handovers exclude the latest stored batch: %w", client.ErrInvalidAnswer, err)
	}
	if s.store.lacksKnownHandover(staged) {
		return nil, cmp.Or(fetchErr, errHandoversEndEarly)
	}
	for _, handover := range staged.ListHandovers()[knownCount:] {
		if hasLostHandover && s.store.needsHistoryProof(handover) {
			if err := s.checkAncestor(ctx, &handover.Certificate.Header, s.store.loadedHeader); err != nil {
				return nil, fmt.Errorf("no proof links the handover to member set %d to the latest stored batch; if no source has one, restore handovers.log: %w", handover.Update.Number, err)
			}
		}
	}
	return staged, fetchErr
}

// needsHistoryProof reports whether handover precedes loadedHeader, and checkStagedHandovers has no hash to compare it with.
// It could then be a twin: another header under retired keys that names the authentic member set.
func (s *store) needsHistoryProof(handover *protocol.Handover) bool {
	number, batch := handover.Update.Number, handover.Certificate.Header.Batch
	isPinned := number == s.pinnedSetNumber || int(number) <= len(s.loadedHashes)/sha256.Size
	return !isPinned && s.loadedHeader != nil && batch < s.loadedHeader.Batch && !s.hasBatch(batch) && !s.hasBatch(batch+1)
}

// checkAncestor returns nil if hashes in a bundle of the source link ancestor to descendant.
func (s *source) checkAncestor(ctx context.Context, ancestor, descendant *protocol.Header) error {
	unseen, certificateCount := []protocol.Hash{ancestor.ComputeHash(), descendant.ComputeHash()}, 0
	visitor := audit.Visitor{VisitCertificate: func(linked *protocol.LeaderCertificate) error {
		if len(unseen) > 0 && linked.Header.ComputeHash() == unseen[0] {
			unseen = unseen[1:]
		}
		if certificateCount++; certificateCount > maxLinkCertificateCount {
			return fmt.Errorf("%w: the bundle of batch %d has over %d certificates", client.ErrInvalidAnswer, ancestor.Batch, maxLinkCertificateCount)
		}
		return nil
	}}
	request := document.ExportRequest{FromBatch: ancestor.Batch, ToBatch: ancestor.Batch, CheckpointBatch: descendant.Batch}
	if err := client.DownloadBundle(ctx, s.client.HTTPClient.Transport, s.nodeURL, request, visitor.ReadBundle); err != nil || len(unseen) == 0 {
		return err
	}
	return fmt.Errorf("%w: the bundle of batch %d lacks headerHash=%s", client.ErrInvalidAnswer, ancestor.Batch, unseen[0])
}

// checkLoadedTerm fails if the handovers of staged end the term of loadedHeader before it.
func (s *store) checkLoadedTerm(staged *protocol.TrustStore) error {
	if s.loadedHeader != nil {
		if _, err := staged.CheckHeader(s.loadedHeader); errors.Is(err, protocol.ErrOutsideTerm) {
			return err
		}
	}
	return nil
}

// newStagingClient returns another client of the source, which adds handovers to staged.
func (s *source) newStagingClient(staged *protocol.TrustStore) (*client.Client, error) {
	stagingClient, err := client.New(staged, s.nodeURL)
	if err == nil {
		stagingClient.HTTPClient = s.client.HTTPClient
	}
	return stagingClient, err
}

// followHandovers adds the source's handovers to staged.
func (s *source) followHandovers(ctx context.Context, staged *protocol.TrustStore) error {
	stagingClient, err := s.newStagingClient(staged)
	if err != nil {
		return err
	}
	return stagingClient.FetchHandovers(ctx)
}

// addStagedHandovers trusts all handovers of staged, or none.
func (s *store) addStagedHandovers(staged *protocol.TrustStore) error {
	return s.trust.AddAtomically(func(extended *protocol.TrustStore) error {
		extended.Hooks = protocol.TrustHooks{ListVerified: staged.ListHandovers}
		_, err := extended.AddHandovers(staged.ListHandovers())
		return err
	})
}
