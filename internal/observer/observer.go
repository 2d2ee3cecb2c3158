// Package observer follows a network without keys. It verifies and archives what
// members or other observers serve, and serves the public API from that.
//
// Every source is followed at once, and the first valid copy of a certificate is
// published, so a source that fails or lies delays nothing while another works.
package observer

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/freshness"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/stamp"
	"laketon.example/laketon/internal/version"
)

const (
	// maxLagPeriodCount is how far a source may be behind before it is reported.
	maxLagPeriodCount = 4

	reasonFork                = "fork"
	reasonNoRecentCertificate = "no_recent_certificate"

	maxClientCount = 1 << 16
	// ownDescriptorCount is reserved for files, and for the streams from the sources.
	ownDescriptorCount = 128
)

// Config describes a directory and the sources that fill it. Only RetainedBatchCount, SetNumberDirectory and FurtherMetrics may be zero.
type Config struct {
	Genesis   *document.Genesis
	Directory string
	// SetNumberDirectory locates a member's file handoverlog.SetNumberFileName, which is only read.
	SetNumberDirectory string
	// RetainedBatchCount is the minimum number of latest batches that the archive keeps, or 0 for all.
	RetainedBatchCount uint64
	NodeURLs           []string
	Transport          *http.Transport
	Logger             *slog.Logger
	FurtherMetrics     []prometheus.Collector
}

// useStore opens the directory of config for the duration of use. A failure of the disk ends the context of use, and is returned.
func useStore(ctx context.Context, config Config, use func(context.Context, *store, []*source) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var failure error
	var failureOnce sync.Once
	destination, err := openStore(config, func(err error) {
		failureOnce.Do(func() { failure = err })
		cancel()
	})
	if err != nil {
		return err
	}
	sources, err := newSources(config, destination)
	if err == nil {
		var checks sync.WaitGroup
		checks.Go(func() { destination.stateFiles.RunChecks(ctx) })
		err = use(ctx, destination, sources)
		cancel()
		checks.Wait()
	}
	return errors.Join(failure, err, destination.archive.Close())
}

// Run serves the public API on listener until ctx ends or the disk fails. tlsConfig is nil for clear text.
func Run(ctx context.Context, config Config, listener net.Listener, tlsConfig *tls.Config) error {
	defer func() { _ = listener.Close() }()
	return useStore(ctx, config, func(ctx context.Context, destination *store, sources []*source) error {
		if snapshot, err := destination.archive.LoadCheckpoint(); err != nil || len(snapshot) > 0 {
			return errors.Join(err, errors.New(config.Directory+" holds a member's checkpoint, expected an empty directory or that of an observer"))
		}
		stamps := newRelay(destination, sources)
		tracker := freshness.NewTracker(freshness.Config{Trust: destination.trust, Feed: destination.feed, RequestTime: stamps.requestTime})
		server := api.NewServer(api.Config{
			Trust: destination.trust, GenesisDocument: config.Genesis, Feed: destination.feed, Accused: destination.accused,
			GetStatus: func() api.NodeStatus { return destination.computeStatus(tracker.GetState()) }, RequestProvedAge: tracker.RequestProvedAge,
			AddStatusCounts: func(status *document.Status) { status.MissingBatchCount = destination.archive.CountMissingBatches() },
			Stamps:          stamps.pool, TLS: tlsConfig, Logger: config.Logger, Limits: computeLimits(len(sources)),
		})
		server.AddPageRoutes(api.OverviewSource{IsLinked: func(protocol.MemberID) bool { return false }, ReadWallClock: time.Now})
		registry := newRegistry(destination, sources)
		registry.MustRegister(config.FurtherMetrics...)
		server.AddMetricsRoute(registry)
		config.Logger.Info("observer started", "network_id", config.Genesis.NetworkID, "address", listener.Addr().String(), "source_count", len(sources), "version", version.ReadBuild().Version)

		var tasks sync.WaitGroup
		defer tasks.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		tasks.Go(func() { tracker.RunTasks(ctx) })
		tasks.Go(func() { destination.watchFreshness(ctx, tracker) })
		tasks.Go(func() { destination.runSyncs(ctx) })
		tasks.Go(func() {
			fetchHandovers(ctx, sources)
			for _, s := range sources {
				tasks.Go(func() { s.runFollower(ctx) })
				tasks.Go(func() { s.runCatchUpChecks(ctx) })
				tasks.Go(func() { s.runShortRepairs(ctx) })
				tasks.Go(func() { s.runProofRepairs(ctx) })
			}
			tasks.Go(func() { runFrontierRepairs(ctx, sources) })
			tasks.Go(func() { stamps.runCuts(ctx) })
			tasks.Go(func() { runLagReports(ctx, destination, sources) })
			for repairGaps(ctx, destination, sources) || channels.WaitForDelay(ctx, destination.getParameters().GetPeriod()) {
				continue
			}
		})
		return server.Serve(ctx, listener)
	})
}

// computeLimits gives clients more than a member does, which must leave its machine to voting.
func computeLimits(sourceCount int) api.Limits {
	fileLimit := descriptors.ReadLimit()
	clientCount := max(fileLimit-ownDescriptorCount-sourceCount*maxRootRequestCount, fileLimit/4)
	return api.Limits{
		MaxConnections: int64(min(clientCount, maxClientCount)), MaxHeapSize: 2 << 30, MaxSocketBufferSize: 256 << 20,
		MaxStampRate: 30_000, MaxStampRequests: stamp.MaxPendingLeafCount / 4,
	}
}

func (s *store) computeStatus(state freshness.State) api.NodeStatus {
	status := api.NodeStatus{State: document.StateFollowing, Member: document.NoMember, Coordinator: document.NoMember, IsStale: state.IsStale}
	if latest := s.latest.Load(); latest != nil {
		status.Batch, status.Round = latest.Header.Batch, latest.VoteRound+1
	}
	status.IsCatchingUp, status.MayLackDeliveredBatch = state.IsStale && !s.hasCaughtUp(), !s.wasCurrent.Load()
	switch {
	case s.isForked.Load():
		status.State, status.Reason, status.IsForked = document.StateHalted, reasonFork, true
	case state.IsIdle && status.Batch == state.Batch:
		status.State, status.Reason, status.LeaderlessReason = document.StateStalled, reasonNoRecentCertificate, reasonNoRecentCertificate
	case state.IsStale:
		status.State, status.Reason, status.IsCatchingUp = document.StateStalled, reasonNoRecentCertificate, true
	}
	return status
}
