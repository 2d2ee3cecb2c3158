package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/lane/rules"
	"laketon.example/laketon/internal/gateway/lanedriver"
	"laketon.example/laketon/internal/gateway/lanekeys"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/queue"
	"laketon.example/laketon/internal/storage/recordlog"
	"laketon.example/laketon/internal/storage/segmentlog"
)

const (
	storageKeyFileName = "storage_key"
	// displacedBatchCount is the number of batches for which an opening gateway leaves the route to another one of its member.
	// The stream has then applied the other's Open, or that gateway has failed.
	displacedBatchCount = 8
	// maxRouteLag is the number of final batches by which the stream may trail when a gateway takes the route.
	maxRouteLag = 2
)

// checkNoPendingEntries refuses a data directory whose queue on disk has entries, which lanes would never send.
func checkNoPendingEntries(options queue.Options) error {
	if _, err := os.Stat(filepath.Join(options.Directory, "pending")); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	stored, err := queue.Open(options)
	if err != nil {
		return err
	}
	pendingCount := len(stored.GetSnapshot().Pending)
	if err := stored.Close(); err != nil || pendingCount == 0 {
		return err
	}
	return fmt.Errorf("pending/ has %d entries, expected none with lanes = true; run the gateways without lanes until they are final",
		pendingCount)
}

// loadStorageSeed creates the seed if it is absent or damaged. The gateway then acknowledges no chunk until its Open has the new key.
func (gateway *gateway) loadStorageSeed() (seed [32]byte, err error) {
	path := gateway.getPath(storageKeyFileName)
	stored, err := segmentlog.ReadRecordFile(path)
	if err == nil && len(stored.Payload) == len(seed) {
		return [32]byte(stored.Payload), nil
	} else if err != nil && !errors.Is(err, recordlog.ErrDamaged) {
		return seed, fmt.Errorf("read %s: %w", path, err)
	}
	_, _ = rand.Read(seed[:]) // It never fails.
	gateway.ReportFailure(core.OperationDisk, atomicfile.RemoveTemporaryFiles(path))
	return seed, segmentlog.WriteRecordFile(path, segmentlog.Record{Payload: seed[:]}, gateway.config.Testing.FaultHook)
}

// startLanes precedes the peers' server.
func (gateway *gateway) startLanes(ctx context.Context) (*lanedriver.Driver, error) {
	seed, err := gateway.loadStorageSeed()
	if err != nil {
		return nil, err
	}
	testing := &gateway.config.Testing
	driver := lanedriver.New(gateway.Services, lanedriver.Options{
		Directory: gateway.config.DataDirectory, Crypto: lanekeys.New(seed),
		SegmentSize: testing.SegmentSize, FaultHook: testing.FaultHook,
		AlterProposal: testing.AlterProposal, FilterFrame: testing.FilterFrame, AlwaysShardsCuts: testing.AlwaysRelays,
	})
	gateway.closers = append(gateway.closers, driver.Close)
	gateway.Goroutines.Go(func() { driver.Run(ctx) })
	gateway.Goroutines.Go(func() { gateway.renewRoute(ctx, driver) })
	return driver, nil
}

// renewRoute keeps a valid record until ctx ends. With lanes a record only routes: peers send frames to the active one, and
// answer the requests of a secondary one. The stream alone decides which gateway takes entries.
func (gateway *gateway) renewRoute(ctx context.Context, driver *lanedriver.Driver) {
	// activeUntil is the last batch at which the active record was that of this process, or 0.
	var activeUntil uint64
	gateway.revokeOutdatedKey(ctx)
	for batch := range gateway.Chain.IterateLatest(ctx) {
		own, active := gateway.identity.record, gateway.Peers.FindOwnRecords().Active
		isRouted := active.ProcessID == gateway.processID && active.Role == peer.RoleActive
		if isRouted {
			activeUntil = batch.Number
		}
		gateway.ReceivesChunks.Store(active.Address == gateway.config.PeerAddress)
		role, isRenewed := peer.RoleDrained, gateway.hasPublished() && !gateway.hasRotatedSince(own, batch)
		// A gateway whose stream trails, as with a full disk, may have lost the lane without knowing it.
		phase, isCurrent := driver.GetPhase(), batch.Number <= gateway.Batches.GetAppliedBatch()+uint64(batch.Parameters.SealLag)+maxRouteLag
		mayTakeRoute := isCurrent && (phase == rules.Active || activeUntil == 0 || batch.Number > activeUntil+displacedBatchCount)
		switch {
		case !batch.HasMember(gateway.Member) || batch.Number <= own.Batch || isRouted && isRenewed:
			continue
		case phase != rules.Standby && (isRouted || mayTakeRoute || active.Address == ""):
			role = peer.RoleActive
		case isRenewed && own.Role == role && batch.Number < own.Batch+peer.SecondaryBatchCount/2:
			continue
		}
		gateway.ReportFailure(core.OperationNode, gateway.publishRoute(ctx, batch, role))
	}
}

// revokeOutdatedKey makes the next record have a new TLS key if peers hold a later one, because the data directory may be a stolen backup.
func (gateway *gateway) revokeOutdatedKey(ctx context.Context) {
	if stored := gateway.identity.record; !gateway.hasPublished() && stored.Role == peer.RoleActive {
		gateway.waitForOwnRecords(ctx, *stored)
		gateway.identity.isRevoked = gateway.Peers.FindOwnRecords().Active.TLSKey != stored.TLSKey
	}
}

// waitForOwnRecords returns once enough peers have listed the member's records, one has another active record than stored, or a timeout.
func (gateway *gateway) waitForOwnRecords(ctx context.Context, stored peer.Record) {
	period := gateway.Chain.GetLatest().Parameters.GetPeriod()
	ctx, cancel := context.WithTimeout(ctx, refreshPeriodCount*period)
	defer cancel()
	for ctx.Err() == nil && gateway.Peers.FindOwnRecords().Active == stored && !gateway.Peers.RefreshOwnRecords(ctx) {
		channels.WaitForDelay(ctx, period/10)
	}
}

func (gateway *gateway) publishRoute(ctx context.Context, batch *chain.Batch, role peer.Role) error {
	renewed, err := gateway.signIdentity(ctx, batch, role)
	if err != nil {
		return err
	}
	gateway.ReportFailure(core.OperationDisk, gateway.storeIdentity(renewed))
	gateway.identity = renewed
	return gateway.Peers.SetRecord(*renewed.record, renewed.getTLSKey())
}
