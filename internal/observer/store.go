package observer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/feed/accused"
	"laketon.example/laketon/internal/freshness"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/storage/statefile"
)

const (
	// A power loss costs at most syncInterval of history, which the sources supply again.
	syncInterval = 8 * time.Second
	// Accusations are checked for expiry once in expiryCheckMillis of certified time, because that reads old member sets.
	expiryCheckMillis = 600_000
	// scrubBatchCount stored batches are checked after each sync: a year of history in under two days.
	scrubBatchCount = 4096
)

// store holds what the sources have proved, in the layout of a member's data directory. It is safe for concurrent use.
type store struct {
	directory  string
	logger     *slog.Logger
	trust      *protocol.TrustStore
	stateFiles *statefile.Monitor
	handovers  *handoverlog.Log
	archive    *archive.Archive
	feed       *feed.Feed
	accused    *accused.Table
	// reportFailure receives an error of the disk, after which the store must be closed.
	reportFailure func(error)
	latest        atomic.Pointer[protocol.LeaderCertificate]
	isForked      atomic.Bool
	// hasFetchedLatest means that this process has stored the latest batch of a source that has caught up, and wasCurrent that it has been current.
	hasFetchedLatest, wasCurrent atomic.Bool
	// unaskedSourceCount counts the sources whose first request for the latest batch has not ended.
	unaskedSourceCount atomic.Int64
	isCatchUpAnnounced atomic.Bool
	// missingProofCount counts the convictions up to latest that no stored proof supports.
	missingProofCount atomic.Uint64
	// loadedHeader is the latest header on disk before any source has supplied one, or nil.
	loadedHeader *protocol.Header
	// loadedHashes holds the hashes in the file handoverHashFileName at the start.
	loadedHashes []byte
	// pinnedSetNumber is the number in Config.SetNumberDirectory, and minSetNumber the greater of that and the count of loadedHashes.
	// checkPinnedHandover refuses every other handover of the former number, and is nil without one.
	pinnedSetNumber, minSetNumber uint32
	checkPinnedHandover           func([]*protocol.Handover) error
	// refusesHandovers is set by importHandovers if no source served the lost handovers for the comparison.
	refusesHandovers bool

	// mutex serializes all additions.
	mutex    sync.Mutex
	findings evidencelog.Findings
	// handoverCount is the number of handovers at the last updateAccused.
	handoverCount int
	// savedHashCount is the number of hashes in the file handoverHashFileName.
	savedHashCount int
}

func openStore(config Config, reportFailure func(error)) (*store, error) {
	trust, err := config.Genesis.NewTrustStore()
	if err != nil {
		return nil, err
	}
	if err := atomicfile.MakeDirectory(config.Directory, 0o700); err != nil {
		return nil, err
	}
	s := &store{directory: config.Directory, logger: config.Logger, trust: trust, reportFailure: reportFailure, stateFiles: statefile.NewMonitor(config.Logger)}
	// The archive is first, because it locks the directory and checks its network.
	s.archive, err = archive.Open(filepath.Join(config.Directory, archive.DirectoryName), archive.Options{
		NetworkID: config.Genesis.NetworkID, RetainedBatchCount: config.RetainedBatchCount, VerifyCertificates: trust.VerifySignatures, Logger: config.Logger,
		GenesisSetHash: trust.GetVerifier(0).MemberSetHash, Monitor: s.stateFiles,
	})
	if err != nil {
		return nil, err
	}
	if err := s.loadFiles(config.SetNumberDirectory); err != nil {
		return nil, errors.Join(err, s.archive.Close())
	}
	return s, nil
}

func (s *store) loadFiles(setNumberDirectory string) (err error) {
	if s.handovers, err = handoverlog.Open(s.directory, s.trust); err != nil {
		return err
	}
	if setNumberDirectory != "" {
		if s.pinnedSetNumber, err = s.handovers.LoadSetNumber(setNumberDirectory); err != nil {
			return err
		}
		if err := s.handovers.SetNumberReadError; err != nil {
			s.logger.Warn("member.set is ignored, and the stored handovers count instead", "error", err)
		}
		s.checkPinnedHandover = s.trust.Hooks.CheckHandovers
	}
	s.handovers.WatchFiles(s.stateFiles)
	if s.findings, err = evidencelog.LoadFindings(s.stateFiles, s.directory); errors.Is(err, evidencelog.ErrDamaged) {
		s.logger.Warn("stored proofs are damaged, and are fetched again", "error", err)
		err = evidencelog.SaveFindings(s.stateFiles, s.directory, s.findings)
	}
	if err != nil {
		return err
	}
	s.isForked.Store(s.findings.Fork != nil)
	s.feed = feed.New(s.trust, s.archive)
	s.accused = accused.NewTable(s.trust, s.feed)
	s.loadLatest()
	s.loadHandoverHashes()
	s.minSetNumber = max(s.pinnedSetNumber, uint32(s.savedHashCount))
	s.trust.Hooks.CheckHandovers = s.refuseUnstagedHandovers
	return nil
}

// loadLatest reads the highest intact certificate. Each damaged record above it becomes a gap.
func (s *store) loadLatest() {
	for failedBatch := uint64(0); s.archive.GetLatestBatch() != failedBatch; {
		failedBatch = s.archive.GetLatestBatch()
		if latest, err := s.archive.ReadCertificate(failedBatch); err == nil {
			s.latest.Store(latest)
			s.loadedHeader = &latest.Header
			break
		}
	}
	s.updateAccused()
}

// countMissing returns 0 only if the store holds all that an export needs. It counts each batch in a gap,
// each conviction without a proof, and 1 for a latest batch that is absent or lacks its handovers.
func (s *store) countMissing() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := s.archive.CountMissingBatches() + s.missingProofCount.Load()
	if latest := s.latest.Load(); latest == nil || lacksHandover(s.trust, &latest.Header) {
		return max(1, count)
	}
	return count
}

// hasCaughtUp waits for every source, because the first to answer may be cut off from the network.
func (s *store) hasCaughtUp() bool {
	return s.hasFetchedLatest.Load() && s.unaskedSourceCount.Load() == 0 || s.wasCurrent.Load()
}

// watchFreshness returns once it has set wasCurrent, or when ctx ends.
func (s *store) watchFreshness(ctx context.Context, tracker *freshness.Tracker) {
	for changed := s.feed.GetSnapshot().Changed; tracker.GetState().IsStale; changed = s.feed.GetSnapshot().Changed {
		if !channels.WaitForSignal(ctx, changed) {
			return
		}
	}
	s.wasCurrent.Store(true)
}

func (s *store) getParameters() protocol.Parameters {
	return s.trust.GetLatestVerifier().MemberSet.Parameters
}

func (s *store) getLatestBatch() uint64 {
	if latest := s.latest.Load(); latest != nil {
		return latest.Header.Batch
	}
	return 0
}

// addCertificate stores a verified certificate of any batch, if it is authentic.
func (s *store) addCertificate(certificate *protocol.LeaderCertificate) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isForked.Load() {
		return nil
	}
	if !s.isAuthentic(certificate) {
		return s.compareRetired(certificate)
	}
	s.putCertificate(certificate)
	return nil
}

// syncHandovers makes the trusted handovers and their hashes durable. It requires s.mutex.
func (s *store) syncHandovers() error {
	if err := s.handovers.Sync(); err != nil {
		return err
	}
	return s.saveHandoverHashes()
}

// followHandovers stores the handovers that the sources have added to the trust store, and applies them to the stored proofs.
func (s *store) followHandovers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.syncHandovers(); err != nil {
		s.reportFailure(err)
	}
	if len(s.trust.ListHandovers()) != s.handoverCount {
		s.updateAccused()
	}
}

// putCertificate archives an authentic certificate, and publishes it unless the archive contradicts it. It requires s.mutex.
func (s *store) putCertificate(certificate *protocol.LeaderCertificate) {
	// A stored certificate is useless without its member set.
	err := s.syncHandovers()
	if err == nil {
		err = s.archive.PutCertificate(certificate)
	}
	switch fork, isFork := errors.AsType[*archive.ForkError](err); {
	case isFork:
		s.recordFork(fork)
	case err != nil && !errors.Is(err, archive.ErrTooManyGaps):
		s.reportFailure(fmt.Errorf("store batch %d: %w", certificate.Header.Batch, err))
	case certificate.Header.Batch > s.getLatestBatch():
		s.publishCertificate(certificate)
	}
}

func (s *store) publishCertificate(certificate *protocol.LeaderCertificate) {
	batch := certificate.Header.Batch
	s.feed.PublishCertificate(certificate)
	previous := s.latest.Swap(certificate)
	if previous == nil || previous.Header.MemberSetHash != certificate.Header.MemberSetHash || !previous.Header.Convicted.Equal(certificate.Header.Convicted) ||
		previous.Header.TimeUnixMillis/expiryCheckMillis != certificate.Header.TimeUnixMillis/expiryCheckMillis {
		s.updateAccused()
	}
	if previous != nil && previous.Header.Batch+1 == batch {
		if published, err := s.feed.GetRecentRecord(batch).GetDocument(); err == nil {
			s.feed.RecordWait(batch, published.SlotStartUnixMillis, time.Since(time.UnixMilli(published.SlotStartUnixMillis)))
		}
	}
}

// runSyncs makes the archive durable and checks it for damage until ctx ends.
func (s *store) runSyncs(ctx context.Context) {
	for channels.WaitForDelay(ctx, syncInterval) {
		if err := s.archive.SaveCheckpoint(nil); err != nil {
			s.reportFailure(fmt.Errorf("sync archive: %w", err))
		} else if _, err := s.archive.ScrubBatches(scrubBatchCount); err != nil {
			s.logger.Warn("archive check failed", "error", err)
		}
	}
}
