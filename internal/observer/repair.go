package observer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sort"
	"time"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
)

const (
	// maxFetchDuration is how long one source may work on a gap, so that a slow one cannot keep it from the others.
	maxFetchDuration = 10 * time.Second
	// maxShortGapSize is the longest gap that all sources fetch at once: an hour at the default period.
	maxShortGapSize = 7200
	// maxProbeCount evenly spaced batches of a gap are requested from a source that lacks its ends, and more
	// only if the gap is longer than all that the source lacks. maxLinkFailureCount bounds the bundles that such a search requests.
	maxProbeCount       = 4096
	maxLinkFailureCount = 64
	// searchInterval separates two searches of one gap, because a source may repair its own archive.
	searchInterval = 10 * time.Minute
	// proofFetchTimeout bounds the download of a bundle for its proofs, which follow all handovers.
	proofFetchTimeout  = time.Minute
	maxProofRetryDelay = time.Minute
)

// fetchGap stores the batches at the ends of gap that the source holds.
func (s *source) fetchGap(ctx context.Context, gap archive.Gap) (err error) {
	lastRetiredBatch := s.store.getLastRetiredBatch()
	if gap.To > lastRetiredBatch {
		err = s.fetchAscending(ctx, archive.Gap{From: max(gap.From, lastRetiredBatch+1), To: gap.To})
	}
	return errors.Join(err, s.fetchDescending(ctx, archive.Gap{From: gap.From, To: min(gap.To, lastRetiredBatch)}))
}

// fetchAscending stores a prefix of gap or, from a source that has pruned or lost that, a suffix.
func (s *source) fetchAscending(ctx context.Context, gap archive.Gap) error {
	if s.fetchBatch(ctx, gap.From) != nil {
		if err := s.fetchBatch(ctx, gap.To); err != nil {
			return err
		}
		gap.From += uint64(sort.Search(int(gap.To-gap.From), func(offset int) bool { return s.fetchBatch(ctx, gap.From+uint64(offset)) == nil }))
	}
	if gap.From == gap.To {
		return nil
	}
	return s.streamBatches(ctx, gap.From+1, gap.To, s.storeEvent)
}

// gapSearch is the progress of one source's search inside one gap.
type gapSearch struct {
	probeCount, linkFailureCount uint64
	// prunedBatch is the highest batch that the source has reported as pruned.
	prunedBatch  uint64
	lastProbedAt time.Time
}

// searchGap splits gap by storing one batch inside it. The probes follow the bit-reversed order, which finds the longest runs first.
func (s *source) searchGap(ctx context.Context, gap archive.Gap) error {
	search := s.searches[gap]
	if search == nil {
		search = &gapSearch{prunedBatch: gap.From - 1}
		s.searches[gap] = search
	}
	lastBatch, bitCount := min(gap.To, s.latestBatch.Load()), bits.Len64(gap.To-gap.From)
	for ; search.probeCount>>bitCount == 0 && search.linkFailureCount < maxLinkFailureCount; search.probeCount++ {
		if search.probeCount >= maxProbeCount && lastBatch-search.prunedBatch <= s.status.Load().MissingBatchCount {
			break
		}
		batch := gap.To - min(gap.To, bits.Reverse64(search.probeCount)>>(64-bitCount))
		if batch <= search.prunedBatch || batch > lastBatch {
			continue
		}
		search.lastProbedAt = time.Now()
		switch err := s.probeBatch(ctx, gap, batch); {
		case hasProblemType(err, document.ProblemBatchPruned):
			search.prunedBatch = batch
		case errors.Is(err, errNotLinked):
			search.linkFailureCount++
		case !hasProblemType(err, document.ProblemCatchingUp):
			return err
		}
	}
	return nil
}

// probeBatch stores batch, or else the handover inside gap that ends its member set or the previous one.
func (s *source) probeBatch(ctx context.Context, gap archive.Gap, batch uint64) error {
	answer, err := s.client.GetBatch(ctx, batch)
	if err != nil {
		return err
	}
	certificate := answer.GetDecoded()
	if final := s.store.findFinalCertificate(&certificate.Header); final != nil && gap.ContainsBatch(final.Header.Batch) {
		certificate = final
	}
	if err := s.store.addCertificate(certificate); !errors.Is(err, errNotLinked) {
		return err
	}
	// The search may end before a probe reaches a short earlier member set.
	for _, handover := range slices.Backward(s.store.trust.ListHandovers()) {
		if final := &handover.Certificate; final.Header.Batch < batch && gap.ContainsBatch(final.Header.Batch) {
			return s.store.addCertificate(final)
		}
	}
	if err := s.fetchParent(ctx, certificate); err != nil {
		return err
	}
	return s.fetchHistoryProof(ctx, certificate)
}

// runShortRepairs fetches the newest gap, if it is short, without waiting for the source's turn: event streams wait at that gap.
func (s *source) runShortRepairs(ctx context.Context) {
	for channels.WaitForDelay(ctx, s.store.getParameters().GetPeriod()) {
		for err := error(nil); err == nil && !s.store.isForked.Load(); {
			from, to, exists := s.store.archive.FindNewestGap()
			if !exists || to-from >= maxShortGapSize || from > s.latestBatch.Load() {
				break
			}
			err = s.fetchGap(ctx, archive.Gap{From: from, To: to})
			s.reportError(ctx, err)
			s.store.feed.NotifyArchiveChanged()
		}
	}
}

// repairGaps gives each source one turn at the ends of the gaps of destination and, if none supplies a batch, one to search inside them.
// It reports whether a batch was stored, or the end of a turn has interrupted a search.
func repairGaps(ctx context.Context, destination *store, sources []*source) (hasProgressed bool) {
	missingCount := destination.archive.CountMissingBatches()
	for _, s := range sources {
		s.runTurn(ctx, s.fetchGap)
	}
	if destination.archive.CountMissingBatches() < missingCount {
		return true
	}
	for _, s := range sources {
		maps.DeleteFunc(s.searches, func(_ archive.Gap, search *gapSearch) bool { return time.Since(search.lastProbedAt) > searchInterval })
		probeCount := s.countProbes()
		hasProgressed = s.runTurn(ctx, s.searchGap) && s.countProbes() > probeCount || hasProgressed
	}
	return hasProgressed || destination.archive.CountMissingBatches() < missingCount
}

func (s *source) countProbes() (count uint64) {
	for _, search := range s.searches {
		count += search.probeCount
	}
	return count
}

// runTurn calls repairGap for each gap that the source may fill, for at most maxFetchDuration.
func (s *source) runTurn(ctx context.Context, repairGap func(context.Context, archive.Gap) error) (hasTimedOut bool) {
	missingCount := s.store.archive.CountMissingBatches()
	turnContext, cancel := context.WithTimeout(ctx, maxFetchDuration)
	defer cancel()
	for _, gap := range s.store.archive.ListGaps() {
		if gap.From <= s.latestBatch.Load() && turnContext.Err() == nil && !s.store.isForked.Load() {
			s.reportError(turnContext, repairGap(turnContext, gap))
		}
	}
	if s.store.archive.CountMissingBatches() < missingCount {
		s.store.feed.NotifyArchiveChanged()
	}
	return turnContext.Err() != nil && ctx.Err() == nil
}

// fetchMissingProofs reads a bundle, because no other answer has the proof against a reinstated member.
func (s *source) fetchMissingProofs(ctx context.Context) error {
	if s.store.missingProofCount.Load() == 0 || s.latestBatch.Load() == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, proofFetchTimeout)
	defer cancel()
	return s.readBundle(ctx, s.latestBatch.Load(), audit.Visitor{VisitEvidence: func(proof *protocol.Evidence) error {
		if _, err := s.store.verifyProof(proof); err != nil {
			return fmt.Errorf("%w: %w", client.ErrInvalidAnswer, err)
		}
		s.store.addProof(proof)
		return nil
	}})
}

// runProofRepairs fetches the missing proofs until ctx ends.
func (s *source) runProofRepairs(ctx context.Context) {
	for delay := maxRetryDelay; channels.WaitForDelay(ctx, delay); {
		s.reportError(ctx, s.fetchMissingProofs(ctx))
		if delay = backoff.DoubleDelay(delay, 0, maxProofRetryDelay); s.store.missingProofCount.Load() == 0 {
			delay = maxRetryDelay
		}
	}
}
