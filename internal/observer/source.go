package observer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
)

const (
	// The delay before a reconnection doubles between these limits.
	minRetryDelay, maxRetryDelay = 50 * time.Millisecond, time.Second
	// linearProbeCount batches below a source's lost latest one are requested one by one, and earlier ones at growing distances.
	linearProbeCount = 8
	// maxAttemptDuration limits how long the catch-up waits for a source after its status, because the source chooses the number of requests.
	maxAttemptDuration = 5 * time.Second
	// repeatedLogInterval separates two log lines about the same kind of failure of one source.
	repeatedLogInterval = time.Minute
)

var errRangeComplete = errors.New("the requested batches have arrived")

// source is one member or observer whose answers fill a store. It is not trusted.
type source struct {
	// longWaitClient has a request timeout that admits every wait.
	client, longWaitClient *client.Client
	// nodeURL may hold credentials.
	nodeURL string
	store   *store
	logger  *slog.Logger
	// rootRequests limits the relay's concurrent requests.
	rootRequests *semaphore.Weighted

	// searches belongs to the caller of repairGaps.
	searches map[archive.Gap]*gapSearch
	// isRefuted is set by importHandovers if the source serves a branch that the stored or pinned history excludes.
	isRefuted bool

	// status is the source's last report, which nothing proves. It is empty before the first.
	status   atomic.Pointer[document.Status]
	wasAsked atomic.Bool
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
	limitCertificateChains(transport)
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, maxRootRequestCount
	sources := make([]*source, len(config.NodeURLs))
	destination.unaskedSourceCount.Store(int64(len(sources)))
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
			nodeURL: nodeURL, searches: map[archive.Gap]*gapSearch{},
			rootRequests:     semaphore.NewWeighted(maxRootRequestCount),
			invalidAnswerLog: rate.Sometimes{Interval: repeatedLogInterval}, failureLog: rate.Sometimes{Interval: repeatedLogInterval},
		}
		sources[index].status.Store(new(document.Status))
		if sources[index].longWaitClient, err = sources[index].newStagingClient(destination.trust); err != nil {
			return nil, err
		}
		sources[index].longWaitClient.RequestTimeout = 2 * document.MaxWait
	}
	return sources, nil
}

// fetchHandovers precedes the first certificate, so that no source can present one that is forged with keys which another knows as retired.
func fetchHandovers(ctx context.Context, sources []*source) {
	var requests sync.WaitGroup
	for _, s := range sources {
		requests.Go(func() {
			err := s.fetchHandovers(ctx)
			// The catch-up does not wait for a second timeout of a silent source.
			if s.reportError(ctx, err); errors.Is(err, context.DeadlineExceeded) {
				s.recordAttempt()
			}
		})
	}
	requests.Wait()
}

// reportError counts and logs err, unless it is nil or ctx has ended.
func (s *source) reportError(ctx context.Context, err error) {
	switch {
	case err == nil || ctx.Err() != nil:
	// The client reports every refusal of the trust store as invalid, but refuseUnstagedHandovers refuses valid handovers too.
	case errors.Is(err, client.ErrInvalidAnswer) && !errors.Is(err, errHandoversEndEarly):
		s.invalidAnswerCount.Add(1)
		s.invalidAnswerLog.Do(func() { s.logger.Error("source sent an invalid answer", "error", err) })
	default:
		s.failureCount.Add(1)
		s.failureLog.Do(func() { s.logger.Warn("request to a source failed", "error", err) })
	}
}

// runFollower stores the source's new certificates and proofs until ctx ends.
func (s *source) runFollower(ctx context.Context) {
	for delay := time.Duration(0); channels.WaitForDelay(ctx, delay); delay = backoff.DoubleDelay(delay, minRetryDelay, maxRetryDelay) {
		previousBatch := s.latestBatch.Load()
		err := s.fetchLatest(ctx)
		if err == nil {
			// The first batch is already stored, so a source on another branch contradicts it.
			err = s.streamBatches(ctx, max(1, s.store.getLatestBatch()), archive.MaxBatch, func(event client.Event) error {
				defer s.fetchMissingHandover(ctx)
				return s.storeEvent(event)
			})
		}
		if s.reportError(ctx, err); s.latestBatch.Load() > previousBatch && !errors.Is(err, client.ErrInvalidAnswer) {
			delay = 0
		}
	}
}

// fetchLatest stores the source's latest certificate and its proofs. A stalled source serves those too.
func (s *source) fetchLatest(ctx context.Context) error {
	defer s.recordAttempt()
	status, err := s.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	s.status.Store(status)
	defer time.AfterFunc(maxAttemptDuration, s.recordAttempt).Stop()
	if s.store.hasLostHandover() {
		if err := s.fetchHandovers(ctx); err != nil {
			return err
		}
	}
	batchErr := s.fetchHighestBatch(ctx, min(status.Batch, archive.MaxBatch))
	if batchErr == nil && hasCaughtUp(status) {
		s.store.hasFetchedLatest.Store(true)
	}
	s.recordAttempt()
	s.fetchMissingHandover(ctx)
	survey, err := s.client.SurveyEvidence(ctx)
	if hasProblemType(err, document.ProblemCatchingUp) {
		// A source refuses its list of accused members only if that is empty.
		return batchErr
	} else if err != nil {
		return errors.Join(batchErr, err)
	}
	for _, proof := range survey.List.Proofs {
		s.store.addProof(proof.GetDecoded())
	}
	return batchErr
}

// recordAttempt follows each request for the source's latest batch, whatever its result.
func (s *source) recordAttempt() {
	if !s.wasAsked.Swap(true) {
		s.store.unaskedSourceCount.Add(-1)
	}
	if s.store.hasCaughtUp() && !s.store.isCatchUpAnnounced.Swap(true) {
		s.store.feed.NotifyArchiveChanged()
	}
}

// hasCaughtUp reports whether status.Batch is the latest that its node can learn of. Earlier releases omit IsCatchingUp,
// so only a member that has recovered shows that no batch exists.
func hasCaughtUp(status *document.Status) bool {
	return !status.IsCatchingUp && (status.Batch > 0 || status.Member != document.NoMember && status.State != document.StateRecovering)
}

// runCatchUpChecks asks a source that was catching up again, until the observer has caught up. In a stall its stream shows no end of that.
func (s *source) runCatchUpChecks(ctx context.Context) {
	for channels.WaitForDelay(ctx, maxRetryDelay) && !s.store.hasCaughtUp() {
		if status := s.status.Load(); status.State != "" && !hasCaughtUp(status) {
			s.reportError(ctx, s.fetchLatest(ctx))
		}
	}
}

// fetchMissingHandover fetches the member set to which the latest batch hands over. No later batch may follow, and a restore needs that set.
func (s *source) fetchMissingHandover(ctx context.Context) {
	if latest := s.store.latest.Load(); latest != nil && lacksHandover(s.store.trust, &latest.Header) {
		fetchHandovers(ctx, []*source{s})
	}
}

// fetchHighestBatch stores latestBatch, unless that is 0. If the source has lost it, it stores an earlier batch, and still fails.
func (s *source) fetchHighestBatch(ctx context.Context, latestBatch uint64) (firstErr error) {
	for distance := uint64(0); distance < latestBatch; distance += 1 + distance/linearProbeCount {
		err := s.fetchBatch(ctx, latestBatch-distance)
		if firstErr = cmp.Or(firstErr, err); !hasProblemType(err, document.ProblemCatchingUp) || latestBatch-distance <= s.latestBatch.Load() {
			break
		}
	}
	return firstErr
}

func hasProblemType(err error, expected ...document.ProblemType) bool {
	problem, isProblem := errors.AsType[*document.Problem](err)
	return isProblem && slices.Contains(expected, problem.Type)
}

// storeEvent ignores a claim that a round has failed, because nothing proves it.
func (s *source) storeEvent(event client.Event) error {
	if s.store.followHandovers(); event.Evidence != nil {
		s.store.addProof(event.Evidence.GetDecoded())
	}
	if event.Certificate == nil {
		return nil
	}
	for known := s.latestBatch.Load(); known < event.Certificate.Batch && !s.latestBatch.CompareAndSwap(known, event.Certificate.Batch); {
		known = s.latestBatch.Load()
	}
	certificate := event.Certificate.GetDecoded()
	err := s.store.addCertificate(certificate)
	final := s.store.findFinalCertificate(&certificate.Header)
	if final != nil && (errors.Is(err, errNotLinked) || err == nil && final.Header.Batch > s.store.getLatestBatch()) {
		// The missing batches of its member set then lie in a gap below the handover.
		return s.store.addCertificate(final)
	}
	return err
}

// streamBatches passes the events of one stream to handleEvent, from nextBatch up to lastBatch or its first failure.
func (s *source) streamBatches(ctx context.Context, nextBatch, lastBatch uint64, handleEvent func(client.Event) error) error {
	streamContext, cancel := context.WithCancelCause(ctx)
	cancel(s.client.Watch(streamContext, client.WatchOptions{FromBatch: nextBatch, OnRetry: cancel}, func(event client.Event) error {
		if err := handleEvent(event); err != nil {
			return err
		}
		if event.Certificate != nil {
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
	if err != nil {
		return err
	}
	if err := s.storeEvent(client.Event{Certificate: certificate}); err != nil {
		return err
	}
	return s.fetchParent(ctx, certificate.GetDecoded())
}

// readBundle passes the source's bundle of batch to visitor.
func (s *source) readBundle(ctx context.Context, batch uint64, visitor audit.Visitor) error {
	return client.DownloadBundle(ctx, s.client.HTTPClient.Transport, s.nodeURL, document.ExportRequest{FromBatch: batch, ToBatch: batch}, visitor.ReadBundle)
}
