package observer

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol"
)

// Retired keys can sign a replacement for a lost handover. Replacements are therefore
// staged, and trusted only once they lead to the latest header on disk.

var errHandoversEndEarly = errors.New("the handovers do not lead to the latest stored batch")

// hasLostHandover reports whether the archive on disk shows that the latest trusted member set is retired too. No key then counts as current.
func (s *store) hasLostHandover() bool {
	return s.loadedHeader != nil && lacksHandover(s.trust, s.loadedHeader)
}

// lacksHandover reports whether trust lacks the member set of header, or the one that it hands over to.
func lacksHandover(trust *protocol.TrustStore, header *protocol.Header) bool {
	verifier, err := trust.FindVerifier(header.MemberSetHash)
	return err != nil || verifier.IsHandover(header) && header.Batch > findLastRetiredBatch(trust)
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
	_, reachesLoadedSet := staged.FindSetNumber(s.loadedHeader.MemberSetHash)
	for _, handover := range handovers {
		if err := s.checkHandoverHash(handover); err != nil {
			return err
		}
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
		return s.client.FollowHandovers(ctx)
	}
	trust, loaded := s.store.trust, s.store.loadedHeader
	knownCount := trust.GetLatestVerifier().MemberSet.Number
	staged := trust.CopyUpTo(knownCount)
	staged.Hooks.CheckHandovers = func(handovers []*protocol.Handover) error { return s.store.checkStagedHandovers(staged, handovers) }
	stagingClient, err := client.New(staged, s.nodeURL)
	if err != nil {
		return err
	}
	stagingClient.HTTPClient = s.client.HTTPClient
	fetchErr := stagingClient.FollowHandovers(ctx)
	added := staged.ListHandovers()[knownCount:]
	if len(added) == 0 {
		return fetchErr
	}
	if _, err := staged.CheckHeader(loaded); errors.Is(err, protocol.ErrOutsideTerm) {
		return fmt.Errorf("%w: the handovers exclude the latest stored batch: %w", client.ErrInvalidAnswer, err)
	}
	if lacksHandover(staged, loaded) {
		return cmp.Or(fetchErr, errHandoversEndEarly)
	}
	return cmp.Or(trust.AddAtomically(func(extended *protocol.TrustStore) error {
		extended.Hooks = protocol.TrustHooks{ListVerified: staged.ListHandovers}
		if _, err := extended.AddHandovers(added); err != nil {
			return fmt.Errorf("%w: %w", client.ErrInvalidAnswer, err)
		}
		return nil
	}), fetchErr)
}
