package observer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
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
		if isLongerChain(staged, chains[index]) {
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
	// Verifying a batch fetches the handovers that it needs. Those are compared too, and every batch is verified again with them.
	for range maxEmptyPassCount {
		longest, err := selectLongestChain(destination.trust, sources, chains)
		if err != nil {
			return err
		}
		if destination.lacksKnownHandover(longest) {
			// No key counts as current, and the caller reports that.
			destination.refusesHandovers = true
			return nil
		}
		pinned := longest.CopyUpTo(max(destination.minSetNumber, destination.trust.GetLatestVerifier().MemberSet.Number))
		var hasNewHandover atomic.Bool
		// A source that lacks handovers may still hold a batch that longest cannot verify.
		requestErr = queryAllSources(ctx, sources, pinned, func(index int, s *source) error {
			staged := copyWithoutHooks(longest, math.MaxUint32)
			err := s.verifyLatestBatch(ctx, staged)
			if isLongerChain(staged, longest) && isLongerChain(staged, chains[index]) {
				chains[index] = staged
				hasNewHandover.Store(true)
			}
			s.isRefuted = errors.Is(err, protocol.ErrOutsideTerm) && errors.Is(s.verifyLatestBatch(ctx, copyWithoutHooks(pinned, math.MaxUint32)), protocol.ErrOutsideTerm)
			return err
		})
		if requestErr != nil {
			return requestErr
		}
		if !hasNewHandover.Load() {
			err = destination.addStagedHandovers(longest)
			destination.followHandovers()
			return err
		}
	}
	return fmt.Errorf("%w: the sources served new handovers in each of %d comparisons, so nothing is imported; repeat the import", ErrIncomplete, maxEmptyPassCount)
}

// selectLongestChain returns the longest of trust and the chains of the sources that are not refuted. It fails if two conflict.
func selectLongestChain(trust *protocol.TrustStore, sources []*source, chains []*protocol.TrustStore) (*protocol.TrustStore, error) {
	longest, longestURL := copyWithoutHooks(trust, math.MaxUint32), ""
	for index, chain := range chains {
		if chain == nil || sources[index].isRefuted {
			continue
		}
		nodeURL := sources[index].client.GetFirstNodeURL()
		if handover := findConflictingHandover(longest, chain); handover != nil {
			return nil, fmt.Errorf("%w: sources %s and %s have different handovers to member set %d, so nothing is imported; omit the untrusted source", ErrFork, longestURL, nodeURL, handover.Update.Number)
		}
		if isLongerChain(chain, longest) {
			longest, longestURL = chain, nodeURL
		}
	}
	return longest, nil
}

// isLongerChain reports whether chain has more handovers than other. Every chain is longer than nil.
func isLongerChain(chain, other *protocol.TrustStore) bool {
	return chain != nil && (other == nil || len(chain.ListHandovers()) > len(other.ListHandovers()))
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

// verifyLatestBatch verifies the batch in the source's status, unless the source reports that it lacks it. It adds the handovers that it fetches to staged.
func (s *source) verifyLatestBatch(ctx context.Context, staged *protocol.TrustStore) error {
	stagingClient, err := s.newStagingClient(staged)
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
