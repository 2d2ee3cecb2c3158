package observer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/replica/archive"
)

const (
	// The delay before a reconnection doubles between these limits.
	minRetryDelay, maxRetryDelay = 50 * time.Millisecond, time.Second
	// maxFetchDuration is how long one source may work on a gap, so that a slow one cannot keep it from the others.
	maxFetchDuration = 10 * time.Second
	// maxShortGapSize is the longest gap that all sources fetch at once: an hour at the default period.
	maxShortGapSize = 7200
	// repeatedLogInterval separates two log lines about the same kind of failure of one source.
	repeatedLogInterval = time.Minute
)

var errRangeComplete = errors.New("the requested batches have arrived")

// source is one member or observer whose answers fill a store. It is not trusted.
type source struct {
	client *client.Client
	store  *store
	logger *slog.Logger
	// rootRequests limits the relay's concurrent requests.
	rootRequests *semaphore.Weighted

	// latestBatch is the highest batch that the source has proved to hold.
	latestBatch                      atomic.Uint64
	invalidAnswerCount, failureCount atomic.Uint64
	invalidAnswerLog, failureLog     rate.Sometimes
}

func newSources(config Config, destination *store) ([]*source, error) {
	if len(config.NodeURLs) == 0 {
		return nil, errors.New("nodeURLCount=0, expected at least 1")
	}
	transport := config.Transport.Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, maxRootRequestCount
	sources := make([]*source, len(config.NodeURLs))
	for index, nodeURL := range config.NodeURLs {
		nodeClient, err := client.New(destination.trust, nodeURL)
		if err != nil {
			return nil, fmt.Errorf("source %d of %d: %w", index+1, len(sources), errors.Unwrap(err))
		}
		if slices.ContainsFunc(sources[:index], func(other *source) bool { return other.client.GetFirstNodeURL() == nodeClient.GetFirstNodeURL() }) {
			return nil, fmt.Errorf("source %s is repeated, expected distinct URLs", nodeClient.GetFirstNodeURL())
		}
		nodeClient.HTTPClient.Transport = transport
		sources[index] = &source{
			client: nodeClient, store: destination, logger: config.Logger.With("source", nodeClient.GetFirstNodeURL()),
			rootRequests:     semaphore.NewWeighted(maxRootRequestCount),
			invalidAnswerLog: rate.Sometimes{Interval: repeatedLogInterval}, failureLog: rate.Sometimes{Interval: repeatedLogInterval},
		}
	}
	return sources, nil
}

// fetchHandovers precedes the first certificate, so that no source can present one that is forged with keys which another knows as retired.
func fetchHandovers(ctx context.Context, sources []*source) {
	var requests sync.WaitGroup
	for _, s := range sources {
		requests.Go(func() { s.reportError(ctx, s.client.FollowHandovers(ctx)) })
	}
	requests.Wait()
}

// reportError counts and logs err, unless it is nil or ctx has ended.
func (s *source) reportError(ctx context.Context, err error) {
	switch {
	case err == nil || ctx.Err() != nil:
	case errors.Is(err, client.ErrInvalidAnswer):
		s.invalidAnswerCount.Add(1)
		s.invalidAnswerLog.Do(func() { s.logger.Error("source sent an invalid answer", "error", err) })
	default:
		s.failureCount.Add(1)
		s.failureLog.Do(func() { s.logger.Warn("request to a source failed", "error", err) })
	}
}

// runFollower stores the source's new certificates and proofs until ctx ends.
func (s *source) runFollower(ctx context.Context) {
	for delay := time.Duration(0); channels.WaitForDelay(ctx, delay); delay = min(max(2*delay, minRetryDelay), maxRetryDelay) {
		previousBatch := s.latestBatch.Load()
		err := s.fetchLatest(ctx)
		if err == nil {
			// The first batch is already stored, so a source on another branch contradicts it.
			err = s.streamBatches(ctx, max(1, s.store.getLatestBatch()), archive.MaxBatch)
		}
		if s.reportError(ctx, err); s.latestBatch.Load() > previousBatch && !errors.Is(err, client.ErrInvalidAnswer) {
			delay = 0
		}
	}
}

// fetchLatest stores the source's latest certificate and its proofs. A stalled source serves those too.
func (s *source) fetchLatest(ctx context.Context) error {
	survey, err := s.client.SurveyEvidence(ctx)
	if err != nil {
		return err
	}
	s.storeEvent(client.Event{Certificate: survey.Latest})
	for _, proof := range survey.List.Proofs {
		s.storeEvent(client.Event{Evidence: proof})
	}
	return nil
}

// storeEvent ignores a claim that a round has failed, because nothing proves it.
func (s *source) storeEvent(event client.Event) {
	if event.Evidence != nil {
		s.store.addProof(event.Evidence.GetDecoded())
	}
	if event.Certificate == nil {
		return
	}
	for known := s.latestBatch.Load(); known < event.Certificate.Batch && !s.latestBatch.CompareAndSwap(known, event.Certificate.Batch); {
		known = s.latestBatch.Load()
	}
	s.store.addCertificate(event.Certificate.GetDecoded())
}

// streamBatches stores the events of one stream, from nextBatch up to lastBatch or its first failure.
func (s *source) streamBatches(ctx context.Context, nextBatch, lastBatch uint64) error {
	streamContext, cancel := context.WithCancelCause(ctx)
	cancel(s.client.Watch(streamContext, client.WatchOptions{FromBatch: nextBatch, OnRetry: cancel}, func(event client.Event) error {
		if s.storeEvent(event); event.Certificate != nil {
			nextBatch++
		}
		if nextBatch > lastBatch {
			return errRangeComplete
		}
		return nil
	}))
	err := context.Cause(streamContext)
	if errors.Is(err, errRangeComplete) {
		return nil
	}
	if errors.Is(err, client.ErrInconsistentHistory) {
		// Watch does not deliver the certificate that proves the fork.
		return errors.Join(err, s.fetchBatch(ctx, nextBatch))
	}
	return err
}

func (s *source) fetchBatch(ctx context.Context, batch uint64) error {
	certificate, err := s.client.GetBatch(ctx, batch)
	s.storeEvent(client.Event{Certificate: certificate})
	return err
}

// fetchGap stores a prefix of gap or, from a source that has pruned or lost that, a suffix.
func (s *source) fetchGap(ctx context.Context, gap archive.Gap) error {
	if s.fetchBatch(ctx, gap.From) != nil {
		if err := s.fetchBatch(ctx, gap.To); err != nil {
			return err
		}
		gap.From += uint64(sort.Search(int(gap.To-gap.From), func(offset int) bool { return s.fetchBatch(ctx, gap.From+uint64(offset)) == nil }))
	}
	if gap.From == gap.To {
		return nil
	}
	return s.streamBatches(ctx, gap.From+1, gap.To)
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

// repairGaps gives each source one turn at the gaps of destination, and reports whether any supplied a batch.
func repairGaps(ctx context.Context, destination *store, sources []*source) (hasProgressed bool) {
	for _, s := range sources {
		missingCount := destination.archive.CountMissingBatches()
		turnContext, cancel := context.WithTimeout(ctx, maxFetchDuration)
		for _, gap := range destination.archive.ListGaps() {
			if gap.From <= s.latestBatch.Load() && turnContext.Err() == nil && !destination.isForked.Load() {
				s.reportError(turnContext, s.fetchGap(turnContext, gap))
			}
		}
		cancel()
		if destination.archive.CountMissingBatches() < missingCount {
			hasProgressed = true
			destination.feed.NotifyArchiveChanged()
		}
	}
	return hasProgressed
}
