// Package failover runs a node with a remote signer as the holder of its lease, or as a standby.
package failover

import (
	"context"
	"crypto"
	"errors"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/node/health"
	"laketon.example/laketon/internal/node/lottery"
	"laketon.example/laketon/internal/node/members"
	"laketon.example/laketon/internal/node/proofs"
	"laketon.example/laketon/internal/node/signing"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/replica"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/stamp"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

const (
	leaseCheckInterval = 50 * time.Millisecond
	// listenRetryInterval follows a failure to open the peer port.
	listenRetryInterval = time.Second
	// A node takes a new lease if its signer stays behind for signerLagPeriodCount periods, and at least minSignerLagTimeout.
	signerLagPeriodCount = 10
	minSignerLagTimeout  = 5 * time.Second
)

// errGrantOutdated makes the holder of the lease request another grant in the same session.
var errGrantOutdated = errors.New("the signer's grant is outdated")

// Service makes a node with a remote signer follow its role. The holder of the lease has links and signs. A standby has no
// links, and gets its certificates from the signer. A node that cannot reach the signer keeps its links until it learns of another holder.
type Service struct {
	logger *slog.Logger
	trust  *protocol.TrustStore
	client *SignerClient
	engine *core.EngineHandle
	status *health.Board
	config *Config
	shared *sharedState
	// closePort is set while the node answers queries as a standby.
	closePort func()
	reach     *reachSurvey

	// signing belongs to the voting loop, and is nil without the lease.
	signing *signing.Remote
	// isReplaced is set when a peer has relayed a signature that another node obtained from the signer.
	isReplaced atomic.Bool
	// followed is the signer's progress when the engine last got its chain.
	followed wire.Progress
	watcher  headWatcher
}

// Config holds the dependencies of a [Service].
type Config struct {
	StateFiles *statefile.Monitor
	Signing    signing.Config
	Settings   *config.Config
	Client     *SignerClient
	Links      *core.Links
	Stamps     *stamp.Pool
	Members    *members.Service
	Evidence   *proofs.Service
	Survey     *health.Survey
	Lottery    *lottery.Setting
	Archive    *archive.Archive
	Backfill   *replica.Backfill
	OpenMesh   func(crypto.Signer, []transport.Peer) (transport.Network, error)
	// OpenStandbyPort answers queries at the peer port until closePort is called.
	OpenStandbyPort func() (closePort func(), err error)
	HandleLinkState func(peer transport.PeerID, processCount int)
}

func New(config Config) *Service {
	self, logger, trust, engine := config.Signing.Self, config.Signing.Logger, config.Signing.Trust, config.Signing.Engine
	shared := &sharedState{logger: logger, trust: trust, client: config.Client, engine: engine, config: &config, address: wire.NodeAddress(config.Settings.AdvertisedAddress)}
	shared.history.archive = config.Archive
	return &Service{
		logger: logger, trust: trust, client: config.Client, engine: engine, status: config.Signing.Status, config: &config, shared: shared,
		watcher: headWatcher{self: self, trust: trust, membership: config.Members},
		reach: &reachSurvey{
			self: self, trust: trust, client: config.Client, links: config.Links, health: config.Survey, membership: config.Members, shared: shared,
			bootstrapAddresses: config.Settings.BootstrapAddresses, nodeAddresses: make(map[protocol.MemberID][]wire.NodeAddress),
			addressFile: nodeAddressFile{path: filepath.Join(config.Settings.DataDirectory, nodeAddressFileName), logger: logger, stateFiles: config.StateFiles},
		},
	}
}

// DescribeNodes returns the response to a [wire.NodesRequest].
func (service *Service) DescribeNodes() *wire.NodesResponse {
	return &wire.NodesResponse{
		Member: service.config.Signing.Self, HasLinks: service.client.HasLinks.Load(), HasSigner: service.client.GetStatus().Session != nil, Addresses: service.shared.listNodeAddresses(),
	}
}

// PublishLottery passes setting to the member's other nodes.
func (service *Service) PublishLottery(setting lottery.State) {
	service.shared.publishLottery(setting)
}

// SurveyMembers returns the survey of whichever node holds the lease.
func (service *Service) SurveyMembers() health.MemberHealth {
	return service.shared.surveyMembers()
}

func (service *Service) RequestSignatures(actions *consensus.Actions) {
	if len(actions.Seals) > 0 {
		service.shared.publishSeals(actions.Seals)
	}
	if service.signing != nil {
		service.signing.RequestSignatures(actions)
	} else {
		for index := range actions.SignRequests {
			service.config.Signing.Seals.HandleSigned(&actions.SignRequests[index], signer.Signed{}, remote.ErrDisconnected)
		}
		if actions.ProbeReply != nil {
			service.isReplaced.Store(true)
		}
	}
	actions.UnloggedRequests = nil
}

func (service *Service) RunSigner(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer service.closeStandbyPort()
	shared := service.shared
	for _, task := range []func(context.Context){shared.runMemberExchange, shared.runEvidenceExchange, shared.runHealthSurveys, service.reach.runSurveys} {
		tasks.Go(func() { task(ctx) })
	}
	for ctx.Err() == nil {
		switch status := service.readSignerStatus(); status.Role {
		case remote.RoleHolder:
			err := service.holdLease(ctx, status.Session)
			for errors.Is(err, errGrantOutdated) {
				err = service.holdLease(ctx, status.Session)
			}
			status.Session.Close(err)
			service.suspendSigning(consensus.ReasonSignerUnreachable)
		case remote.RoleStandby:
			service.suspendSigning(consensus.ReasonStandby)
			service.closeLinks()
			if service.closePort == nil {
				// The next pass tries again, and openLinks reports a lasting failure.
				service.closePort, _ = service.config.OpenStandbyPort()
			}
			service.followSigner(status)
			service.watcher.watchProgress(status)
		case remote.RoleHaltedBySecondProcess:
			service.haltSigning(consensus.ReasonSecondProcess)
		case remote.RoleHaltedByFork:
			service.haltSigning(consensus.ReasonFork)
		default:
			if service.suspendSigning(consensus.ReasonSignerUnreachable); service.isReplaced.Swap(false) {
				service.suspendSigning(consensus.ReasonStandby)
				service.closeLinks()
			}
		}
		select {
		case <-ctx.Done():
		case <-service.client.Changed:
		case <-time.After(leaseCheckInterval):
		}
	}
}

func (service *Service) closeStandbyPort() {
	if service.closePort != nil {
		service.closePort()
		service.closePort = nil
	}
}

func (service *Service) readSignerStatus() remote.Status {
	status, parameters := service.client.GetStatus(), service.trust.GetLatestVerifier().MemberSet.Parameters
	service.status.IsSignerClockWrong.Store(status.MinClockOffset.Milliseconds() > int64(parameters.MaxTimeErrorMillis))
	return status
}

func (service *Service) suspendSigning(reason consensus.Reason) {
	service.engine.SubmitCall(func(engine *consensus.Engine, now consensus.Instant) {
		service.signing = nil
		engine.SuspendSigning(now, reason)
	})
}

func (service *Service) haltSigning(reason consensus.Reason) {
	service.engine.SubmitCall(func(engine *consensus.Engine, _ consensus.Instant) { engine.HaltSigning(reason) })
}

func (service *Service) followSigner(status remote.Status) {
	if status.Progress != service.followed && service.loadChain(status.Session) == nil {
		service.followed = status.Progress
	}
}

// loadChain gives the engine the handovers and certificates that the signer has verified.
func (service *Service) loadChain(session *remote.Session) error {
	chain, err := session.FollowChain(service.trust, service.status.GetSnapshot().Batch)
	if err == nil {
		service.engine.SubmitCall(func(engine *consensus.Engine, now consensus.Instant) { engine.FollowSigner(now, chain) })
	}
	return err
}

// holdLease returns when the lease or ctx has ended, or with errGrantOutdated.
func (service *Service) holdLease(ctx context.Context, session *remote.Session) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	backend, grant, err := signing.BeginLease(service.config.Signing, session, &service.client.VoteLog, func() { cancel(errGrantOutdated) })
	if err == nil {
		err = service.loadChain(session)
	}
	if err != nil {
		return err
	}
	service.shared.loadMemberPages(ctx, session)
	// The signer may have restarted with another key file.
	service.status.AreSignerKeysMissing.Store(false)
	service.status.HasSignerClockStepped.Store(false)
	service.config.Members.RequestKeyReload()
	service.engine.SubmitCall(func(engine *consensus.Engine, now consensus.Instant) {
		service.signing, service.client.VoteLog = backend, grant.Log
		service.isReplaced.Store(false)
		engine.ResumeSigning(now, consensus.Lease{Probe: grant.Probe, Horizon: grant.Horizon, Logged: grant.Log.ListRequests(), LogState: grant.LogState, Window: grant.Window, StartUnixMillis: grant.StartUnixMillis})
		backend.SendCertificates(0)
	})
	if err := service.openLinks(); err != nil {
		service.logger.Error("this node gives up the signer's lease", "error", err)
		session.Close(err)
		channels.WaitForDelay(ctx, listenRetryInterval)
		return err
	}
	defer context.AfterFunc(session.Lifetime, func() { cancel(nil) })()
	var receipts sync.WaitGroup
	if grant.Log.IsLost() {
		receipts.Go(func() { service.supplyReceipt(ctx, backend, protocol.NewNonceLeaf(grant.ReceiptNonce[:])) })
	}
	var lag lagWatcher
	for wereKeysMissing := false; service.readSignerStatus().Role == remote.RoleHolder && ctx.Err() == nil; {
		areKeysMissing := service.status.GetSnapshot().Reason == consensus.ReasonKeysMissing
		if wereKeysMissing && !areKeysMissing {
			// A signer opens its vote log only once it has the member's keys, so the node needs a new grant.
			break
		}
		if lag.hasLagLasted(backend.GetRepairableLag(), max(minSignerLagTimeout, signerLagPeriodCount*core.GetPeriod(service.trust))) {
			service.logger.Warn("the signer lacks certificates that this node has sent; the node reconnects and sends them again")
			break
		}
		wereKeysMissing = areKeysMissing
		channels.WaitForDelay(ctx, leaseCheckInterval)
	}
	cancel(nil)
	if receipts.Wait(); errors.Is(context.Cause(ctx), errGrantOutdated) {
		return errGrantOutdated
	}
	return nil
}

// supplyReceipt has the network certify leaf, which shows a signer with a lost vote log the current round.
func (service *Service) supplyReceipt(ctx context.Context, backend *signing.Remote, leaf protocol.StampLeaf) {
	pending, err := service.config.Stamps.AddLeaves(leaf)
	for ; err != nil; pending, err = service.config.Stamps.AddLeaves(leaf) {
		if !channels.WaitForDelay(ctx, core.GetPeriod(service.trust)) {
			return
		}
	}
	select {
	case <-ctx.Done():
		service.config.Stamps.CancelRequest(pending)
	case <-pending.GetPublished():
		inclusion := pending.GetInclusion()
		paths := slices.Concat(protocol.PathChain{pending.BuildPath(0)}, inclusion.Paths)
		backend.SupplyReceipt(&protocol.Receipt{Leaf: leaf, Paths: paths, Certificate: *inclusion.Certificate})
	}
}

func (service *Service) openLinks() error {
	service.closeStandbyPort()
	err := service.config.Members.OpenLinks(func(linkKey crypto.Signer, peers []transport.Peer) error {
		if service.client.HasLinks.Load() {
			return nil
		}
		mesh, err := service.config.OpenMesh(linkKey, peers)
		if err != nil {
			return err
		}
		service.client.Network.Mesh.Store(&mesh)
		service.client.HasLinks.Store(true)
		service.logger.Info("this node holds the signer's lease, and opens its links")
		return nil
	})
	if err == nil {
		service.config.Members.HandleTakeover()
	}
	return err
}

func (service *Service) closeLinks() {
	if !service.client.HasLinks.Swap(false) {
		return
	}
	service.logger.Warn("another node holds the signer's lease; this one closes its links")
	if err := service.client.Network.Close(); err != nil {
		service.logger.Error("could not close the peer port", "error", err)
	}
	for _, id := range service.config.Links.SamplePeers(math.MaxInt) {
		service.config.HandleLinkState(transport.PeerID(id), 0)
	}
}
