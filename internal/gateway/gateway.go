// Package gateway runs the process that takes a firm's entries, gets them into sealed and available batches,
// and serves the resulting stream. It constructs and connects its subpackages; docs/internals/gateway-protocol.md has the rules.
//
// A gateway holds no key of its member and takes no part in voting. It asks its node for each signature.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/fetch"
	"laketon.example/laketon/internal/gateway/httpapi"
	"laketon.example/laketon/internal/gateway/leader"
	"laketon.example/laketon/internal/gateway/mesh"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/queue"
	"laketon.example/laketon/internal/gateway/reader"
	"laketon.example/laketon/internal/gateway/sender"
	"laketon.example/laketon/internal/gateway/store"
	"laketon.example/laketon/internal/gateway/storer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/statefile"
)

const (
	// DefaultRetainedBatchCount is one day at a period of 500 ms.
	DefaultRetainedBatchCount = 172_800

	identityFileName = "identity"
	lockFileName     = "gateway.lock"
)

// ErrForeignDirectory reports a data directory of another network or member.
var ErrForeignDirectory = errors.New("data directory belongs to another gateway")

// Config configures [Run].
type Config struct {
	// Node has a trust store that starts at the genesis.
	Node          chain.Node
	DataDirectory string
	// Run closes both listeners.
	APIListener, PeerListener net.Listener
	// PeerAddress is the HOST:PORT at which other gateways reach PeerListener.
	PeerAddress        string
	BootstrapAddresses []string
	// Token is the bearer token of the gateway's API.
	Token string
	// HasLanes selects lanes as the data plane, which all gateways of a network must do alike. Each member then broadcasts its own
	// entries, which multiplies the throughput, and a failover needs no operator. It is off because a gateway cannot yet carry
	// pending entries across the change. Turn it on for a new network. See journal/decisions/lanes-on-sockets.md.
	HasLanes bool
	// MaxUploadMbit limits the batches that this member leads, and the traffic to peers that catch up. 0 is unlimited.
	MaxUploadMbit int
	// RetainedBatchCount counts sealed batches. 0 selects DefaultRetainedBatchCount.
	RetainedBatchCount uint64
	// ReplayBatchCount is the minimum number of batches that an empty DataDirectory replays. 0 selects [reader.DefaultReplayBatchCount].
	ReplayBatchCount uint64
	// DiscardPending receives each pending key whose outcome peers have pruned, or that follows a lost entry. If it is nil, Run fails instead.
	DiscardPending func(key string)
	// SkipsPrunedBatches lets the stream skip batches that more than f members have pruned, although others have not answered.
	SkipsPrunedBatches bool
	// AbandonsEarlierGateways lets entries overtake those of the member's silent earlier gateways, also of any that unreachable peers know.
	AbandonsEarlierGateways bool
	Logger                  *slog.Logger
	FurtherMetrics          []prometheus.Collector
	Testing                 TestOptions
}

// TestOptions injects faults and lowers limits. Its zero value is for production.
type TestOptions struct {
	FaultHook                   diskfault.Hook
	DialContext                 func(ctx context.Context, network, address string) (net.Conn, error)
	AlterProposal               func(*leader.Proposal)
	WrapHandler                 func(peer.Route, peer.Handler) peer.Handler
	FilterFrame                 func(receiver protocol.MemberID, frame *mesh.Frame) *mesh.Frame
	RunExtraRole                func(context.Context, *core.Services)
	AlwaysRelays                bool
	MaxPendingSize, MaxKeyCount int
	SegmentSize                 int64
}

// NewNode returns the Node of a [Config]. nodeClient has the firm's own node first, and that node's token.
func NewNode(nodeClient *client.Client) chain.Node { return chain.ClientNode{Client: nodeClient} }

type gateway struct {
	*core.Services
	config    Config
	identity  *identity
	order     *orderState
	processID uint64
	// initialProcessID has the batch at which this process has started, whatever its rank.
	initialProcessID uint64
	server           *httpapi.Server
	// stopRequest ends before Lifetime. Once reportsStop is set, the goroutine of renewRecords ends Lifetime, with stopGateway.
	stopRequest context.Context
	reportsStop atomic.Bool
	stopGateway context.CancelFunc
	// closers run in reverse order, after every goroutine has returned.
	closers []func() error
}

// Run returns nil once ctx ends, or the error that needs an operator. It outlasts failures of the node, the peers and the disk.
func Run(ctx context.Context, config Config) (err error) {
	lifetime, stop := context.WithCancel(context.WithoutCancel(ctx))
	signing := &core.SigningMonitor{Node: config.Node}
	gateway := &gateway{config: config, Services: &core.Services{
		UploadBytesPerSecond: cmp.Or(float64(config.MaxUploadMbit)*1e6/8, math.Inf(1)),
		Chain:                &chain.Chain{Node: signing}, Signing: signing, Metrics: core.NewMetrics(), Logger: config.Logger, Lifetime: lifetime,
	}}
	gateway.HasLanes, gateway.Pacer = config.HasLanes, mesh.NewPacer(gateway.UploadBytesPerSecond)
	stopRequest, requestStop := context.WithCancel(lifetime)
	gateway.stopRequest, gateway.stopGateway = stopRequest, stop
	defer context.AfterFunc(ctx, func() {
		if requestStop(); !gateway.reportsStop.Load() {
			stop()
		}
	})()
	gateway.Metrics.Registry.MustRegister(config.FurtherMetrics...)
	var serveErr error
	defer func() {
		stop()
		gateway.Goroutines.Wait()
		_, _ = config.APIListener.Close(), config.PeerListener.Close() // Either may be closed already.
		for _, closeStore := range slices.Backward(gateway.closers) {
			err = errors.Join(err, closeStore())
		}
		err = errors.Join(err, serveErr)
	}()
	if err := config.validate(); err != nil {
		return err
	}
	gateway.server = httpapi.NewServer(gateway.Services, config.Token)
	gateway.Goroutines.Go(func() {
		defer stop()
		serveErr = gateway.server.ServeRequests(lifetime, config.APIListener)
	})
	prepareErasureCode(config.Node.GetTrustStore().GetLatestVerifier().GetMemberCount())
	if err := gateway.openDirectory(lifetime); err != nil || lifetime.Err() != nil {
		return err
	}
	return gateway.runRoles(lifetime)
}

// prepareErasureCode builds the code's tables, which would otherwise delay the first batch. For more than
// 256 shards they take 74 MB, so it also keeps the collector from allowing as much garbage again, unless GOGC is set.
func prepareErasureCode(memberCount int) {
	const maxSmallFieldShardCount, gcPercent = 256, 35
	erasure.NewCode(memberCount).EncodeContent(nil)
	if memberCount > maxSmallFieldShardCount && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

func (config *Config) validate() error {
	if config.Token == "" {
		return errors.New("the gateway's token is empty")
	} else if number := config.Node.GetTrustStore().GetFirstSetNumber(); number > 0 {
		return fmt.Errorf("trust starts at member set %d, expected the genesis", number)
	}
	return protocol.ValidateAddress(config.PeerAddress)
}

func (gateway *gateway) getPath(name string) string {
	return filepath.Join(gateway.config.DataDirectory, name)
}

// openDirectory sets the member and the stores, unless ctx ends first.
func (gateway *gateway) openDirectory(ctx context.Context) error {
	config := &gateway.config
	if err := atomicfile.MakeDirectory(config.DataDirectory, 0o700); err != nil {
		return err
	}
	unlock, err := statefile.NewMonitor(config.Logger).LockFile(gateway.getPath(lockFileName))
	if err != nil {
		return fmt.Errorf("lock data_dir=%s: %w", config.DataDirectory, err)
	}
	gateway.closers = append(gateway.closers, unlock)
	for _, name := range []string{identityFileName, earlierGatewaysFileName, peerRecordsFileName, joinedAfterRemovalFileName} {
		gateway.ReportFailure(core.OperationDisk, atomicfile.RemoveTemporaryFiles(gateway.getPath(name)))
	}
	if gateway.identity, err = loadIdentity(gateway.getPath(identityFileName), config.Node.GetTrustStore().GetLatestVerifier().NetworkID); err != nil {
		return err
	} else if err := gateway.loadOrderState(); err != nil {
		return err
	}
	if !gateway.waitForNode(ctx) {
		return nil
	} else if owner := gateway.identity.record.Member; owner != gateway.Member {
		return fmt.Errorf("%w: data_dir=%s has member=%d, expected %d, that of the node", ErrForeignDirectory, config.DataDirectory, owner, gateway.Member)
	}
	return gateway.openStores()
}

// waitForNode returns true once the node has named its member, the network has gateways, and the identity has a record.
func (gateway *gateway) waitForNode(ctx context.Context) bool {
	gateway.server.SetStartError(errors.New("the node has not reported a certificate"))
	gateway.Goroutines.Go(func() {
		gateway.RetryOperation(ctx, core.OperationNode, func() error { return gateway.Chain.FollowNode(ctx) })
	})
	return gateway.RetryOperation(ctx, core.OperationNode, func() error {
		err := gateway.identifyMember(ctx)
		if err != nil {
			gateway.server.SetStartError(err)
		}
		return err
	})
}

func (gateway *gateway) identifyMember(ctx context.Context) error {
	latest, err := gateway.Chain.WaitForLatest(ctx, 0)
	if err != nil {
		return err
	} else if !latest.Parameters.HasGateway() {
		return fmt.Errorf("member set %d has max_batch_mib=0, expected at least 1", latest.Verifier.MemberSet.Number)
	}
	if gateway.Member, err = gateway.Chain.Node.GetMember(ctx); err != nil {
		return err
	}
	role := peer.RoleActive
	gateway.processID = peer.NewProcessID(latest.Number)
	gateway.initialProcessID = gateway.processID
	if record := gateway.identity.record; gateway.HasLanes {
		role = peer.RoleDrained // A standby must not take the route from the active gateway.
	} else if record != nil && record.Role != peer.RoleActive {
		gateway.processID = peer.NewProcessID(record.GetStartBatch()) // Its pending entries keep their rank.
	} else if record == nil && gateway.order.successor != nil && gateway.order.startBatch > 0 {
		gateway.processID, role = peer.NewProcessID(gateway.order.startBatch), peer.RoleDraining
	}
	if record := gateway.identity.record; record != nil && (record.Member != gateway.Member || record.VerifySignature(gateway.Chain.FindVerifier(record.Batch)) == nil) {
		return nil
	}
	renewed, err := gateway.signIdentity(ctx, latest, role)
	if err != nil {
		return err
	} else if err := gateway.storeIdentity(renewed); err != nil {
		return err
	}
	gateway.identity = renewed
	return nil
}

func (gateway *gateway) openStores() (err error) {
	config, testing := &gateway.config, &gateway.config.Testing
	queueOptions := queue.Options{
		Directory: config.DataDirectory, Member: gateway.Member,
		ReportFailure:  func(err error) { gateway.ReportFailure(core.OperationDisk, err) },
		MaxPendingSize: testing.MaxPendingSize, MaxKeyCount: testing.MaxKeyCount, SegmentSize: testing.SegmentSize, FaultHook: testing.FaultHook,
	}
	if err := gateway.setKeyFloor(&queueOptions); err != nil {
		return err
	}
	if config.HasLanes {
		if err := checkNoPendingEntries(queueOptions); err != nil {
			return err
		}
		queueOptions.InMemory = true
	}
	if gateway.Queue, err = queue.Open(queueOptions); err != nil {
		return fmt.Errorf("open the queue: %w", err)
	}
	gateway.closers = append(gateway.closers, gateway.Queue.Close)
	options := store.Options{
		Directory: config.DataDirectory, RetainedBatchCount: cmp.Or(config.RetainedBatchCount, DefaultRetainedBatchCount),
		SegmentSize: testing.SegmentSize, FaultHook: testing.FaultHook,
	}
	if gateway.Batches, err = store.OpenBatches(options); err != nil {
		return err
	}
	gateway.closers = append(gateway.closers, gateway.Batches.Close)
	if gateway.Shards, err = store.OpenShards(options); err != nil {
		return err
	}
	gateway.closers = append(gateway.closers, gateway.Shards.Close)
	if gateway.Proposals, err = store.OpenProposals(options); err != nil {
		return err
	}
	gateway.closers = append(gateway.closers, gateway.Proposals.Close)
	if gateway.Certificates, err = store.OpenCertificates(options); err != nil {
		return err
	}
	gateway.closers = append(gateway.closers, gateway.Certificates.Close)
	return nil
}

func (gateway *gateway) runRoles(ctx context.Context) error {
	config, services := &gateway.config, gateway.Services
	services.Peers = peer.NewNetwork(peer.Options{
		Trust: config.Node.GetTrustStore(), Member: services.Member, BootstrapAddresses: config.BootstrapAddresses,
		GetAppliedBatch: services.Batches.GetAppliedBatch, GetLatestBatch: services.Chain.GetLatestNumber,
		GetRequestTimeout: func() time.Duration { return services.Chain.GetLatest().GetRequestTimeout() },
		DialContext:       config.Testing.DialContext, WrapHandler: config.Testing.WrapHandler, Logger: config.Logger, WriteRecords: gateway.writePeerRecords,
	})
	if err := services.Peers.SetRecord(*gateway.identity.record, gateway.identity.getTLSKey()); err != nil {
		return err
	} else if err := gateway.loadPeerRecords(); err != nil {
		return err
	}
	gateway.closers = append(gateway.closers, func() error { services.Peers.CloseConnections(); return nil })
	fetcher := fetch.NewFetcher(services, config.Testing.AlwaysRelays)
	fetcher.SkipsPrunedBatches, services.Chain.FetchPruned = config.SkipsPrunedBatches, fetcher.FetchCertificate
	streamReader := &reader.Reader{
		Services: services, Fetcher: fetcher, DiscardPending: config.DiscardPending, ReplayBatchCount: cmp.Or(config.ReplayBatchCount, reader.DefaultReplayBatchCount),
	}
	if err := streamReader.CheckStoredStream(); err != nil {
		return err
	}
	storer.RegisterHandlers(services, fetcher, gateway.server.BuildProof)
	gateway.server.FetchProof, gateway.server.Entries = fetcher.FetchProof, services.Queue
	services.RegisterGauges()
	gateway.server.SetStartError(errors.New("reading the final keys from the stored batches"))
	refuseNewKeys := services.Queue.RefuseNewKeys
	if config.HasLanes {
		driver, err := gateway.startLanes(ctx)
		if err != nil {
			return err
		}
		streamReader.Lanes, refuseNewKeys = driver, driver.RefuseNewKeys
	} else {
		gateway.startRuns(ctx)
	}

	services.Goroutines.Go(func() { services.Peers.ServePeers(ctx, config.PeerListener) })
	services.Goroutines.Go(func() { services.Peers.RunGossip(ctx) })
	services.Goroutines.Go(func() { services.Peers.StoreRecords(ctx) })
	services.Goroutines.Go(func() { services.Queue.RunWriter(ctx) })
	services.Goroutines.Go(func() { gateway.watchMembership(ctx, refuseNewKeys) })
	services.Goroutines.Go(func() { gateway.passFence(ctx) })
	if runRole := config.Testing.RunExtraRole; runRole != nil {
		services.Goroutines.Go(func() { runRole(ctx, services) })
	}
	services.Goroutines.Go(func() { fetcher.ArchiveCertificates(ctx) })
	services.Goroutines.Go(func() { streamReader.RepairBatches(ctx) })
	if err := streamReader.ReplayKeys(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	gateway.server.SetStartError(nil)
	return streamReader.ReadBatches(ctx)
}

// startRuns starts the data plane in which each member sends its entries to the leader. It precedes the peers' server.
func (gateway *gateway) startRuns(ctx context.Context) {
	services, batchLeader := gateway.Services, leader.NewLeader(gateway.Services, gateway.config.Testing.AlterProposal)
	gateway.applyOrderState()
	services.AwaitsPredecessor.Store(true)
	services.IsSuperseded.Store(gateway.identity.record.Role != peer.RoleActive)
	gateway.reportsStop.Store(true)
	services.Goroutines.Go(func() {
		defer gateway.stopGateway()
		gateway.renewRecords(gateway.stopRequest)
		gateway.reportStop(ctx)
	})
	services.Goroutines.Go(func() { services.TrackCongestion(ctx) })
	services.Goroutines.Go(func() { batchLeader.LeadBatches(ctx) })
	services.Goroutines.Go(func() { sender.SendRuns(ctx, services) })
}

func (gateway *gateway) passFence(ctx context.Context) {
	var fenceBatch uint64
	if !gateway.RetryOperation(ctx, core.OperationNode, func() (err error) {
		if gateway.GetState() != document.GatewayLeft {
			fenceBatch, err = gateway.Chain.Node.GetFreshBatch(ctx)
		}
		return err
	}) {
		return
	}
	if gateway.FenceBatch.Store(fenceBatch); gateway.Batches.WaitForBatch(ctx, fenceBatch) == nil {
		gateway.Logger.Info("gateway has caught up", "member", gateway.Member, "state", gateway.GetState(), "applied_batch", gateway.Batches.GetAppliedBatch())
	}
}
