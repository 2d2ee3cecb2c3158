// Package node runs one member: it connects the consensus engine to the signer,
// the peer links, the archive and the HTTP API.
//
// One goroutine, the voting loop, owns the engine. It never waits for a disk or
// a socket. The signer, the archive writer and each background service have a
// goroutine and a bounded queue of their own.
package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/consensus/recovery"
	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/feed/accused"
	"laketon.example/laketon/internal/freshness"
	"laketon.example/laketon/internal/hosttuning"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/node/failover"
	"laketon.example/laketon/internal/node/health"
	"laketon.example/laketon/internal/node/members"
	"laketon.example/laketon/internal/node/signing"
	"laketon.example/laketon/internal/node/stamps"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/stamp"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/storage/overflowlog"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/version"
)

// Environment is how a node reaches the outside world. A nil field selects the
// operating system's facility.
type Environment struct {
	Host   hosttuning.Settings
	Logger *slog.Logger
	// ReadWallClock returns the time that anchors report. Timeouts do not use it.
	ReadWallClock func() time.Time
	// ReadBootClock returns the time since any fixed origin, including suspended time.
	ReadBootClock func() time.Duration
	// ReloadRequests makes the node read its token and TLS certificate again at once.
	ReloadRequests <-chan os.Signal
	OpenVoteLog    func(path string) (signer.File, error)
	OpenArchive    func(directory string, options archive.Options) (*archive.Archive, error)
	OpenNetwork    func(transport.Config) (transport.Network, error)
	// FaultHook receives the writes and syncs of the handover log, the overflow log and received statements.
	FaultHook diskfault.Hook
	// ObservationInterval replaces the hour of the service report, unless it is 0.
	ObservationInterval time.Duration
}

func (environment Environment) applyDefaults() Environment {
	if environment.Logger == nil {
		environment.Logger = slog.Default()
	}
	if environment.ReadWallClock == nil {
		environment.ReadWallClock = time.Now
	}
	if environment.ReadBootClock == nil {
		environment.ReadBootClock = core.NewBootClockReader()
	}
	if environment.OpenVoteLog == nil {
		environment.OpenVoteLog = signer.OpenLogFile
	}
	if environment.OpenArchive == nil {
		environment.OpenArchive = archive.Open
	}
	if environment.OpenNetwork == nil {
		environment.OpenNetwork = func(networkConfig transport.Config) (transport.Network, error) {
			return transport.NewMesh(networkConfig)
		}
	}
	return environment
}

// node opens a member's resources and connects its services. Only the start and the end of [Run] use
// it: each service holds its own dependencies.
type node struct {
	config      *config.Config
	environment Environment
	logger      *slog.Logger
	clock       *core.Clock
	credentials credentials
	stateFiles  *statefile.Monitor

	genesis   *document.Genesis
	trust     *protocol.TrustStore
	identity  *members.Identity
	handovers *handoverlog.Log
	// Exactly one of signer and signerClient is set.
	signer       *signer.Signer
	signerClient *failover.SignerClient
	archive      *archive.Archive
	feed         *feed.Feed
	accused      *accused.Table
	server       *api.Server
	apiSocket    *os.File
	descriptors  descriptors.Budget
	stamps       *stamp.Pool
	admission    *admission.Controller

	engine   *core.EngineHandle
	links    *core.Links
	status   *health.Board
	services services
	closers  []func() error
	// minSetNumber is a member set that took office before this start.
	minSetNumber uint32
	// hasAwaitedAdmission means that this process has queried its peers for handovers until it found its keys.
	hasAwaitedAdmission bool
	// cancelRun ends the context of the steps.
	cancelRun context.CancelCauseFunc
}

func newNode(configuration *config.Config, environment Environment) *node {
	environment = environment.applyDefaults()
	return &node{
		config: configuration, environment: environment, logger: environment.Logger, clock: core.NewClock(environment.ReadWallClock, environment.ReadBootClock),
		engine: core.NewEngineHandle(), links: core.NewLinks(), credentials: credentials{config: configuration, checks: newCredentialChecks()}, stateFiles: statefile.NewMonitor(environment.Logger),
	}
}

// Run runs the member that configuration describes until ctx ends.
func Run(ctx context.Context, configuration *config.Config, environment Environment) (err error) {
	hosttuning.ResetTimerSlack()
	// Only a start fails for a lack of space. It closes what it has opened, so a retry equals a restart.
	// A node that is stopped between two attempts returns the error of the last one.
	_ = retryWhileDiskFull(ctx, environment.applyDefaults().Logger, func() error {
		err = runWithRestarts(ctx, configuration, environment)
		return err
	})
	return err
}

// runWithRestarts starts the node again after errSignerReturned.
func runWithRestarts(ctx context.Context, configuration *config.Config, environment Environment) error {
	for {
		n := newNode(configuration, environment)
		var runContext context.Context
		runContext, n.cancelRun = context.WithCancelCause(ctx)
		err := n.runNode(runContext)
		if n.cancelRun(nil); err != nil || ctx.Err() != nil || !errors.Is(context.Cause(runContext), errSignerReturned) {
			return err
		}
	}
}

func (n *node) runNode(ctx context.Context) error {
	return n.runSteps(
		n.lockDirectories, n.credentials.loadFiles, n.startReloads, n.loadTrustStore, n.trackSetNumber,
		n.addFileChecks(ctx, n.connectSigner), n.addFileChecks(ctx, n.loadOrAwaitIdentity),
		n.openSigner, n.openArchive, n.openOverflowLog, n.createFeed, n.createEngine, n.createServices, n.restoreEngine,
		func() error { return n.environment.Host.WaitAtStartBarrier(ctx) }, func() error { return n.fetchMissedHandovers(ctx) }, n.openNetwork,
		func() error { return n.runServices(ctx) },
	)
}

// startReloads reloads the credentials until Run returns.
func (n *node) startReloads() error {
	ctx, cancel := context.WithCancel(context.Background())
	var reloads sync.WaitGroup
	reloads.Go(func() { n.credentials.runReloads(ctx, n.environment.ReloadRequests, n.logger) })
	n.closers = append(n.closers, func() error {
		cancel()
		reloads.Wait()
		return nil
	})
	return nil
}

// errStopped ends the steps of a node that was stopped before it had started.
var errStopped = errors.New("node was stopped")

// runSteps runs steps until one fails, then closes what they opened in reverse order.
func (n *node) runSteps(steps ...func() error) (err error) {
	for _, step := range steps {
		if err = step(); err != nil {
			break
		}
	}
	if errors.Is(err, errStopped) {
		err = nil
	}
	for _, closeResource := range slices.Backward(n.closers) {
		if closeErr := closeResource(); overflowlog.IsDiskFullError(closeErr) {
			n.logger.Error("the disk is full, so the node stops without its last writes", "error", closeErr)
		} else {
			err = errors.Join(err, closeErr)
		}
	}
	return err
}

func (n *node) runServices(ctx context.Context) error {
	timer, err := hosttuning.NewWakeTimer(n.engine.Inbox.Wake)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, timer.Close)
	listeners, apiURL, err := n.listenForClients()
	if err != nil {
		return err
	}
	// With the listener as the only descriptor, connections are refused as soon as the server stops.
	_ = n.apiSocket.Close()
	n.logger.Info("node started", "member", n.identity.ID, "network_id", n.getVerifier().NetworkID, "api", apiURL, "version", version.ReadBuild().Version)

	loop := n.newVotingLoop()
	ctx, cancel := loop.delayCancellation(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.server.ServeListeners(ctx, listeners) })
	for _, task := range append(n.services.listTasks(), n.stateFiles.RunChecks, func(ctx context.Context) { loop.runPasses(ctx, timer) }) {
		group.Go(func() error {
			task(ctx)
			return nil
		})
	}
	return group.Wait()
}

// createFeed fixes the stored head, because the archive gets each later batch before the durability gate delivers it.
func (n *node) createFeed() error {
	var header protocol.Header
	latest, err := n.archive.ReadLatestRun(archive.MaxBatch, 1)
	if len(latest) > 0 && !n.archive.WasLatestSynced() {
		// The engine's restoration commits that batch again, so the gate delivers it after a sync.
		latest, err = n.archive.ReadLatestRun(latest[0].Header.Batch-1, 1)
	}
	if len(latest) > 0 {
		header = latest[0].Header
	}
	n.feed = feed.New(n.trust, n.archive)
	n.feed.SetClock(n.clock.ReadInstant)
	n.feed.SetStoredHead(header)
	return err
}

func (n *node) createEngine() error {
	var seed [32]byte
	if _, err := cryptorand.Read(seed[:]); err != nil {
		return fmt.Errorf("seed random generator: %w", err)
	}
	n.stamps, n.admission = stamps.NewPool(n.engine), admission.NewController(core.GetPeriod(n.trust), n.getVerifier().GetMemberCount())
	var voteLog recovery.VoteLog = n.signer
	if n.signerClient != nil {
		voteLog = &n.signerClient.VoteLog
	}
	n.engine.Engine = consensus.New(consensus.Config{
		Genesis: n.trust.GetVerifier(0), Trust: n.trust, MinSetNumber: n.minSetNumber, SelectKeys: n.identity.SelectKeys, Offenders: &n.admission.Offenders,
		Self: n.identity.ID, Signer: voteLog, Stamps: n.stamps, Random: rand.New(rand.NewChaCha8(seed)),
		IsPipelined: n.config.IsPipelined,
	}, n.clock.ReadInstant())
	if n.signerClient != nil {
		n.engine.Engine.SuspendSigning(n.clock.ReadInstant(), consensus.ReasonStandby)
	}
	n.services.clockMonitor = health.NewClockMonitor(n.trust, n.clock, n.links)
	n.services.freshness = freshness.NewTracker(freshness.Config{
		Trust: n.trust, Feed: n.feed, Stamps: n.stamps, IsClockSuspect: n.services.clockMonitor.IsClockSuspect, IsClockSlow: n.services.clockMonitor.IsClockSlow,
	})
	n.status = health.NewBoard(n.identity.ID, n.clock, n.engine.Engine, n.services.freshness)
	n.services.seals = signing.NewSeals(n.engine)
	n.accused = accused.NewTable(n.trust, n.feed)
	apiConfig := n.buildAPIConfig(n.status.GetStatus)
	apiConfig.GenesisDocument, apiConfig.Feed, apiConfig.Accused, apiConfig.Stamps = n.genesis, n.feed, n.accused, n.stamps
	apiConfig.SignSeal, apiConfig.AddStatusCounts = n.services.seals.SignSeal, health.NewStatusCounter(n.links, n.archive, n.feed.GetLatestBatch)
	apiConfig.RequestProvedAge = n.services.freshness.RequestProvedAge
	n.server = api.NewServer(apiConfig)
	return nil
}

// buildAPIConfig returns the settings that hold both while the node waits for its admission and afterwards.
func (n *node) buildAPIConfig(getStatus func() api.NodeStatus) api.Config {
	return api.Config{
		Trust: n.trust, Logger: n.logger, GetStatus: getStatus, Limits: api.Limits{MaxConnections: int64(n.descriptors.ClientCount)},
		TLS: n.credentials.buildTLSConfig(), GetCredential: n.credentials.getCredential, AllowsCleartextToken: n.config.AllowsCleartextToken,
	}
}

// getVerifier returns the verifier of the newest authenticated member set.
func (n *node) getVerifier() *protocol.Verifier { return n.trust.GetLatestVerifier() }
