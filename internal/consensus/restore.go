package consensus

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// Archive is what a start reads of a member's archive.
type Archive interface {
	// ReadLatestRun returns, in ascending order, at most maxCount consecutive certificates that end at the highest readable batch up to maxBatch.
	ReadLatestRun(maxBatch uint64, maxCount int) ([]protocol.LeaderCertificate, error)
	// FindRunEnd returns the last batch of the consecutive stored ones after batch, or batch if there is none.
	FindRunEnd(batch uint64) uint64
	// ExtendFrontier appends the stored headers up to batch size to frontier. isComplete is false if one is missing.
	ExtendFrontier(frontier protocol.Frontier, size uint64) (extended protocol.Frontier, isComplete bool, err error)
	// ReadRoundCertificates visits the certificates of a member set in ascending order of round.
	ReadRoundCertificates(setNumber uint32, fromRound, toRound uint64, visit func(*protocol.SignedStatement) error) error
}

// StoredState is what earlier processes of a member, or an import, have left on its disks.
type StoredState struct {
	// Checkpoint is an encoded result of BuildCheckpoint, or empty.
	Checkpoint []byte
	// Logged holds the records of a local vote log, oldest first.
	Logged  []signer.Request
	Archive Archive
	Seals   []VerifiedSeal
}

// restoration holds the stored state that the engine has not applied yet.
type restoration struct {
	// archive is nil once every stored certificate is applied.
	archive Archive
	// chains holds the checkpoint and the attachments, from the first one that names an unknown member set.
	chains []*wire.Chain
	// latestArchived is the highest header of the archive at the start, or nil.
	latestArchived *protocol.Header
	seals          []VerifiedSeal
	// attemptedAt describes the previous attempt, or is nil.
	attemptedAt *restorationAttempt
}

// restorationAttempt holds what the result of applyStoredCertificates depends on.
type restorationAttempt struct {
	latestSetNumber uint32
	headBatch       uint64
	// runEndBatch grows when the back-fill closes the gap after the head.
	runEndBatch         uint64
	requiresOpenBatches bool
}

// RestoreState applies stored before the first AdvanceState. A certificate that needs a missing handover or batch is applied
// once peers have supplied that, or an open batch has timed out. Until then the member neither signs nor is current, and the engine may read stored.Archive.
func (e *Engine) RestoreState(stored StoredState) error {
	r := &e.restoration
	*r = restoration{archive: stored.Archive, seals: slices.Clone(stored.Seals)}
	encodedChains := [][]byte{stored.Checkpoint}
	for _, request := range stored.Logged {
		encodedChains = append(encodedChains, request.Attachment)
		e.RestoreVote(request)
	}
	for _, encoded := range encodedChains {
		if len(encoded) == 0 {
			continue
		}
		chain := new(wire.Chain)
		if err := codec.Decode(encoded, chain); err != nil {
			return fmt.Errorf("decode stored certificates: %w", err)
		}
		r.chains = append(r.chains, chain)
	}
	latest, err := stored.Archive.ReadLatestRun(math.MaxUint64, 1)
	if err != nil {
		return err
	}
	if len(latest) > 0 {
		r.latestArchived = &latest[0].Header
	}
	return e.applyStoredState()
}

// IsRestoring reports whether a stored certificate is not applied yet. The result of BuildCheckpoint then does not replace the stored state.
func (e *Engine) IsRestoring() bool { return e.restoration.archive != nil }

// continueRestoration precedes each chain from elsewhere, whose jump would pass batches that only the vote log holds.
func (e *Engine) continueRestoration() {
	if e.applyStoredState() != nil {
		e.HaltSigning(ReasonDiskFailure)
	}
}

func (e *Engine) applyStoredState() error {
	m, r := e.member, &e.restoration
	if e.IsRestoring() {
		if err := e.applyStoredCertificates(); err != nil {
			return err
		}
	}
	r.seals = slices.DeleteFunc(r.seals, func(seal VerifiedSeal) (isReached bool) {
		if isReached = seal.Header.Batch <= m.Head.Header.Batch; isReached {
			e.RestoreSeal(seal)
		}
		return isReached
	})
	return nil
}

// applyStoredCertificates takes the attachments before the archive, because they hold the batches that the archive had not synced.
func (e *Engine) applyStoredCertificates() error {
	m, r := e.member, &e.restoration
	e.intake.AdvanceWait()
	attempt := restorationAttempt{m.Trust.GetLatestVerifier().MemberSet.Number, m.Head.Header.Batch, r.archive.FindRunEnd(m.Head.Header.Batch), m.RequiresOpenBatches}
	if r.attemptedAt != nil && *r.attemptedAt == attempt {
		return nil
	}
	r.attemptedAt = &attempt
	m.RefreshSets()
	e.followChanges(nil)
	for ; len(r.chains) > 0; r.chains = r.chains[1:] {
		if e.RestoreChain(r.chains[0]); !e.areSetsKnown(r.chains[0]) {
			return nil
		}
	}
	if e.isBehindArchive() {
		// The first run may end before a gap, which the second can pass only with a stored frontier.
		for _, lastBatch := range []uint64{r.archive.FindRunEnd(m.Head.Header.Batch), r.latestArchived.Batch} {
			if err := e.applyArchivedCommits(lastBatch); err != nil {
				return err
			}
		}
	}
	if e.isBehindArchive() || m.IsAwaitingSet {
		return nil
	}
	if err := errors.Join(e.applyArchivedOpenBatches(), e.applyArchivedRounds()); err != nil {
		return err
	}
	*r = restoration{seals: r.seals}
	return nil
}

// areSetsKnown reports whether the trust store has the member set of each certificate in chain.
func (e *Engine) areSetsKnown(chain *wire.Chain) bool {
	isUnknown := func(memberSetHash protocol.Hash) bool {
		_, err := e.member.Trust.FindVerifier(memberSetHash)
		return err != nil
	}
	return !slices.ContainsFunc(chain.Commits, func(commit protocol.LeaderCertificate) bool { return isUnknown(commit.Header.MemberSetHash) }) &&
		!slices.ContainsFunc(chain.Certificates, func(certificate wire.Certificate) bool { return isUnknown(certificate.MemberSetHash) })
}

// isBehindArchive ignores a header that is outside the term of its member set: retired keys have signed it.
func (e *Engine) isBehindArchive() bool {
	m, latest := e.member, e.restoration.latestArchived
	return latest != nil && latest.Batch > m.Head.Header.Batch && m.Trust.MayBeAuthentic(latest)
}

// applyArchivedCommits moves the head to lastBatch if the archive links the two. It verifies the
// certificates like those of a peer, because an import or a back-fill may have stored them.
func (e *Engine) applyArchivedCommits(lastBatch uint64) error {
	m, archive := e.member, e.restoration.archive
	if lastBatch <= m.Head.Header.Batch {
		return nil
	}
	commits, err := archive.ReadLatestRun(lastBatch, wire.MaxChainCommitCount)
	if err != nil || len(commits) == 0 {
		return err
	}
	chain := &wire.Chain{Commits: commits}
	if commits[0].Header.Batch-1 > m.Head.Header.Batch {
		frontier, isComplete, err := archive.ExtendFrontier(m.GetFrontier(), commits[len(commits)-1].Header.Batch-1)
		if !isComplete {
			return err
		}
		chain.Frontier = &frontier
	}
	e.applyUnverifiedChain(chain)
	return nil
}

// applyArchivedOpenBatches supplies the open batches that a gap separates from the head.
func (e *Engine) applyArchivedOpenBatches() error {
	for age := range uint64(e.member.GetParameters().SealLag) {
		batch := e.member.Head.Header.Batch - age
		if !e.member.IsOpenBatchMissing(batch) {
			continue
		}
		commits, err := e.restoration.archive.ReadLatestRun(batch, 1)
		if err != nil {
			return err
		}
		e.applyUnverifiedChain(&wire.Chain{Commits: commits})
	}
	return nil
}

func (e *Engine) applyUnverifiedChain(chain *wire.Chain) {
	m := e.member
	e.intake.NoteChain(chain)
	for job := m.SelectNew(chain); job != nil; job = m.SelectNew(chain) {
		job.Run()
		// The result of an invalid job is empty.
		verified, _ := job.GetResult()
		if m.ApplyChain(verified); !m.HasChanges() {
			break
		}
		e.followChanges(nil)
	}
}

// applyArchivedRounds supplies the round certificates after the head. The next header needs
// all of them, and a checkpoint holds only the last wire.MaxChainCertificateCount.
func (e *Engine) applyArchivedRounds() error {
	m, firstRound := e.member, uint64(1)
	if head := m.Head; head.Verifier != m.Verifier {
		firstRound = head.Header.Round + 1
	} else if head.Certificate != nil {
		firstRound = head.Certificate.VoteRound + 1
	}
	var certificates []wire.Certificate
	err := e.restoration.archive.ReadRoundCertificates(m.Verifier.MemberSet.Number, firstRound, math.MaxUint64, func(certificate *protocol.SignedStatement) error {
		certificates = append(certificates, wire.Certificate{SignedStatement: *certificate})
		return nil
	})
	for chunk := range slices.Chunk(certificates, wire.MaxChainCertificateCount) {
		e.RestoreChain(&wire.Chain{Certificates: chunk})
	}
	return err
}
