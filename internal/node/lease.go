package node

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
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/node/health"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/stamp"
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
var errGrantOutdated = errors.New("the signer's grant precedes the admission of this member")

// leaseService makes a node with a remote signer follow its role. The holder of the lease has links and signs. A standby has no
// links, and gets its certificates from the signer. A node that cannot reach the signer keeps its links until it learns of another holder.
type leaseService struct {
	logger          *slog.Logger
	trust           *protocol.TrustStore
	self            protocol.MemberID
	client          *signerClient
	engine          *core.EngineHandle
	links           *core.Links
	status          *health.Board
	stamps          *stamp.Pool
	services        *services
	router          *router
	openMesh        func(crypto.Signer, []transport.Peer) (transport.Network, error)
	openStandbyPort func() (closePort func(), err error)
	// closePort is set while the node answers queries as a standby.
	closePort func()
	reach     *reachSurvey

	// signing belongs to the voting loop, and is nil without the lease.
	signing *remoteSigning
	// isReplaced is set when a peer has relayed a signature that another node obtained from the signer.
	isReplaced atomic.Bool
	// followed is the signer's progress when the engine last got its chain.
	followed wire.Progress
	watcher  headWatcher
}

func (n *node) newLeaseService() *leaseService {
	return &leaseService{
		logger: n.logger, trust: n.trust, self: n.identity.ID, client: n.signerClient, engine: n.engine, links: n.links, status: n.status, stamps: n.stamps,
		services: &n.services, router: n.newRouter(), openMesh: n.openMesh, watcher: headWatcher{self: n.identity.ID, trust: n.trust, membership: n.services.membership},
		openStandbyPort: n.openStandbyPort,
		reach: &reachSurvey{
			self: n.identity.ID, trust: n.trust, client: n.signerClient, links: n.links, health: n.services.survey, membership: n.services.membership, shared: n.services.shared,
			bootstrapAddresses: n.config.BootstrapAddresses, nodeAddresses: make(map[protocol.MemberID][]wire.NodeAddress),
			addressFile: nodeAddressFile{path: filepath.Join(n.config.DataDirectory, nodeAddressFileName), logger: n.logger},
		},
	}
}

func (service *leaseService) requestSignatures(actions *consensus.Actions) {
	if len(actions.Seals) > 0 {
		service.services.shared.publishSeals(actions.Seals)
	}
	if service.signing != nil {
		service.signing.requestSignatures(actions)
	} else {
		for index := range actions.SignRequests {
			service.services.seals.handleSigned(&actions.SignRequests[index], signer.Signed{}, remote.ErrDisconnected)
		}
		if actions.ProbeReply != nil {
			service.isReplaced.Store(true)
		}
	}
	actions.UnloggedRequests = nil
}

func (service *leaseService) runSigner(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer service.closeStandbyPort()
	shared := service.services.shared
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
				service.closePort, _ = service.openStandbyPort()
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
		case <-service.client.changed:
		case <-time.After(leaseCheckInterval):
		}
	}
}

func (service *leaseService) closeStandbyPort() {
	if service.closePort != nil {
		service.closePort()
		service.closePort = nil
	}
}

func (service *leaseService) readSignerStatus() remote.Status {
	status, parameters := service.client.GetStatus(), service.trust.GetLatestVerifier().MemberSet.Parameters
	service.status.IsSignerClockWrong.Store(status.MinClockOffset.Milliseconds() > int64(parameters.MaxTimeErrorMillis))
	return status
}

func (service *leaseService) suspendSigning(reason consensus.Reason) {
	service.engine.SubmitCall(func(engine *consensus.Engine, now consensus.Instant) {
		service.signing = nil
		engine.SuspendSigning(now, reason)
	})
}

func (service *leaseService) haltSigning(reason consensus.Reason) {
	service.engine.SubmitCall(func(engine *consensus.Engine, _ consensus.Instant) { engine.HaltSigning(reason) })
}

func (service *leaseService) followSigner(status remote.Status) {
	if status.Progress != service.followed && service.loadChain(status.Session) == nil {
		service.followed = status.Progress
	}
}

// loadChain gives the engine the handovers and certificates that the signer has verified.
func (service *leaseService) loadChain(session *remote.Session) error {
	chain, err := session.FollowChain(service.trust, service.status.GetSnapshot().Batch)
	if err == nil {
		service.engine.SubmitCall(func(engine *consensus.Engine, now consensus.Instant) { engine.FollowSigner(now, chain) })
	}
	return err
}

// holdLease returns when the lease or ctx has ended, or with errGrantOutdated.
func (service *leaseService) holdLease(ctx context.Context, session *remote.Session) error {
	grant, progress, handoverCount, err := session.BeginLease(service.trust)
	if err == nil {
		err = service.loadChain(session)
	}
	if err != nil {
		return err
	}
	service.services.shared.loadMemberPages(ctx, session)
	// The signer may have restarted with another key file.
	service.status.AreSignerKeysMissing.Store(false)
	service.status.HasSignerClockStepped.Store(false)
	service.services.membership.RequestKeyReload()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	signing := &remoteSigning{
		logger: service.logger, trust: service.trust, engine: service.engine, status: service.status, seals: service.services.seals, syncTimer: service.services.metrics.VoteLogSync,
		membership: service.services.membership, voteLog: &service.client.voteLog, session: session, probeNonce: grant.Probe.Nonce, logState: grant.LogState, handoverCount: handoverCount, sentProgress: progress,
		self: service.self, renewGrant: func() { cancel(errGrantOutdated) },
	}
	service.engine.SubmitCall(func(engine *consensus.Engine, now consensus.Instant) {
		service.signing, service.client.voteLog = signing, grant.Log
		service.isReplaced.Store(false)
		engine.ResumeSigning(now, consensus.Lease{Probe: grant.Probe, Horizon: grant.Horizon, Logged: grant.Log.ListRequests(), LogState: grant.LogState, StartUnixMillis: grant.StartUnixMillis})
		signing.sendCertificates(0)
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
		receipts.Go(func() { service.supplyReceipt(ctx, signing, protocol.NewNonceLeaf(grant.ReceiptNonce[:])) })
	}
	var lag lagWatcher
	for wereKeysMissing := false; service.readSignerStatus().Role == remote.RoleHolder && ctx.Err() == nil; {
		areKeysMissing := service.status.GetSnapshot().Reason == consensus.ReasonKeysMissing
		if wereKeysMissing && !areKeysMissing {
			// A signer opens its vote log only once it has the member's keys, so the node needs a new grant.
			break
		}
		if lag.hasLagLasted(signing.getRepairableLag(), max(minSignerLagTimeout, signerLagPeriodCount*core.GetPeriod(service.trust))) {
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
func (service *leaseService) supplyReceipt(ctx context.Context, signing *remoteSigning, leaf protocol.StampLeaf) {
	pending, err := service.stamps.AddLeaves(leaf)
	for ; err != nil; pending, err = service.stamps.AddLeaves(leaf) {
		if !channels.WaitForDelay(ctx, core.GetPeriod(service.trust)) {
			return
		}
	}
	select {
	case <-ctx.Done():
		service.stamps.CancelRequest(pending)
	case <-pending.GetPublished():
		inclusion := pending.GetInclusion()
		paths := slices.Concat(protocol.PathChain{pending.BuildPath(0)}, inclusion.Paths)
		summary, err := signing.session.AddReceipt(&protocol.Receipt{Leaf: leaf, Paths: paths, Certificate: *inclusion.Certificate})
		if signing.handleSummary(summary, err); err != nil {
			signing.session.Close(err)
		}
	}
}

func (service *leaseService) openLinks() error {
	service.closeStandbyPort()
	err := service.services.membership.OpenLinks(func(linkKey crypto.Signer, peers []transport.Peer) error {
		if service.client.HasLinks.Load() {
			return nil
		}
		mesh, err := service.openMesh(linkKey, peers)
		if err != nil {
			return err
		}
		service.client.network.Mesh.Store(&mesh)
		service.client.HasLinks.Store(true)
		service.logger.Info("this node holds the signer's lease, and opens its links")
		return nil
	})
	if err == nil {
		service.services.membership.HandleTakeover()
	}
	return err
}

func (service *leaseService) closeLinks() {
	if !service.client.HasLinks.Swap(false) {
		return
	}
	service.logger.Warn("another node holds the signer's lease; this one closes its links")
	if err := service.client.network.Close(); err != nil {
		service.logger.Error("could not close the peer port", "error", err)
	}
	for _, id := range service.links.SamplePeers(math.MaxInt) {
		service.router.HandleLinkState(transport.PeerID(id), 0)
	}
}
