package observer

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/replica/archive"
)

// Any one source may be the only one that knows the latest trusted keys as retired. An import therefore stores nothing
// until every source has sent valid handovers and a valid latest batch, or the stored or pinned history refutes it. A failed
// request or an unverifiable answer refutes no source, because an honest source's proxy can cause it.

// importHandovers stores the longest chain of handovers, which includes that of every source that is not refuted.
// If two sources' chains conflict it stores none, because either may be forged with retired keys.
func importHandovers(ctx context.Context, destination *store, sources []*source) error {
	chains := make([]*protocol.TrustStore, len(sources))
	requestErr := queryAllSources(ctx, sources, destination.trust, func(index int, s *source) error {
		staged, err := s.stageHandovers(ctx)
		if chains[index] == nil || staged != nil && len(staged.ListHandovers()) > len(chains[index].ListHandovers()) {
			chains[index] = staged
		}
		if errors.Is(err, errHandoversEndEarly) {
			s.reportError(ctx, err)
			return nil
		}
		return err
	})
	if requestErr != nil {
		return requestErr
	}
	longest, longestURL := copyWithoutHooks(destination.trust, destination.trust.GetLatestVerifier().MemberSet.Number), ""
	for index, chain := range chains {
		if chain == nil || sources[index].isRefuted {
			continue
		}
		nodeURL := sources[index].client.GetFirstNodeURL()
		if handover := findConflictingHandover(longest, chain); handover != nil {
			return fmt.Errorf("%w: sources %s and %s have different handovers to member set %d, so nothing is imported; omit the untrusted source", ErrFork, longestURL, nodeURL, handover.Update.Number)
		}
		if len(chain.ListHandovers()) > len(longest.ListHandovers()) {
			longest, longestURL = chain, nodeURL
		}
	}
	if destination.lacksKnownHandover(longest) {
		// No key counts as current, and the caller reports that.
		return nil
	}
	pinned := longest.CopyUpTo(max(destination.minSetNumber, destination.trust.GetLatestVerifier().MemberSet.Number))
	// A source that lacks handovers may still hold a batch that longest cannot verify.
	requestErr = queryAllSources(ctx, sources, pinned, func(_ int, s *source) error {
		err := s.verifyLatestBatch(ctx, longest)
		s.isRefuted = errors.Is(err, protocol.ErrOutsideTerm) && errors.Is(s.verifyLatestBatch(ctx, pinned), protocol.ErrOutsideTerm)
		return err
	})
	if requestErr != nil {
		return requestErr
	}
	defer destination.followHandovers()
	return destination.addStagedHandovers(longest)
}

// queryAllSources calls query for all sources at once, up to maxEmptyPassCount times each. It fails unless each call succeeds or its source is refuted.
func queryAllSources(ctx context.Context, sources []*source, pinned *protocol.TrustStore, query func(index int, s *source) error) error {
	failures := make([]error, len(sources))
	var requests sync.WaitGroup
	for index, s := range sources {
		requests.Go(func() {
			for attemptCount := 1; !s.isRefuted; attemptCount++ {
				err := query(index, s)
				s.reportError(ctx, err)
				s.isRefuted = s.isRefuted || errors.Is(err, client.ErrInvalidAnswer) && s.servesRefutedHandovers(ctx, pinned)
				if err == nil || s.isRefuted {
					return
				}
				if attemptCount == maxEmptyPassCount || !channels.WaitForDelay(ctx, maxRetryDelay) {
					failures[index] = fmt.Errorf("%w: source %s gave no valid answer or contradicts another source, so nothing is imported; repair it, or omit the untrusted source: %w", ErrIncomplete, s.client.GetFirstNodeURL(), err)
					return
				}
			}
		})
	}
	requests.Wait()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return errors.Join(failures...)
}

// verifyLatestBatch verifies the batch in the source's status with a copy of trust, unless the source reports that it lacks it.
func (s *source) verifyLatestBatch(ctx context.Context, trust *protocol.TrustStore) error {
	stagingClient, err := s.newStagingClient(copyWithoutHooks(trust, trust.GetLatestVerifier().MemberSet.Number))
	if err != nil {
		return err
	}
	status, err := stagingClient.GetStatus(ctx)
	if err != nil || status.Batch == 0 {
		return err
	}
	_, err = stagingClient.GetBatch(ctx, min(status.Batch, archive.MaxBatch))
	if hasProblemType(err, document.ProblemCatchingUp, document.ProblemBatchPruned) {
		return nil
	}
	return err
}

// servesRefutedHandovers reports whether the source's handovers are valid from the genesis on, and contradict trust, a pinned hash or the archive.
func (s *source) servesRefutedHandovers(ctx context.Context, trust *protocol.TrustStore) bool {
	chain := copyWithoutHooks(trust, 0)
	// The pages before a failure suffice.
	_ = s.followHandovers(ctx, chain)
	if findConflictingHandover(trust, chain) != nil {
		return true
	}
	handovers := chain.ListHandovers()
	added := handovers[min(len(handovers), len(trust.ListHandovers())):]
	return s.store.lacksKnownHandover(trust) && (s.store.checkStagedHandovers(trust, added) != nil || s.store.checkLoadedTerm(chain) != nil)
}

// findConflictingHandover returns the first handover of chain to whose member set number trust has another one, or nil.
func findConflictingHandover(trust, chain *protocol.TrustStore) *protocol.Handover {
	for _, handover := range chain.ListHandovers() {
		if other := trust.GetHandover(handover.Update.Number); other != nil && other.Certificate.Header.ComputeHash() != handover.Certificate.Header.ComputeHash() {
			return handover
		}
	}
	return nil
}

func copyWithoutHooks(trust *protocol.TrustStore, setNumber uint32) *protocol.TrustStore {
	copied := trust.CopyUpTo(setNumber)
	copied.Hooks = protocol.TrustHooks{}
	return copied
}
