package gateway

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"math"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
)

const (
	// refreshPeriodCount is the timeout, in periods, for the peers' copies of the member's records.
	refreshPeriodCount = 4
	// stuckSealCount is the number of seals, while its stream stands still, after which a superseded gateway no longer holds back its successor.
	stuckSealCount = 32
	// renewalBatchCount is the number of batches in which an earlier gateway can renew an expired record, once the node signs.
	renewalBatchCount = 16
)

// recordState belongs to renewRecords.
type recordState struct {
	// isResuming is set while a gateway that was superseded before its restart delivers its pending entries.
	isResuming bool
	// unreachedSince is when the active gateway first failed to answer a resuming one, or zero.
	unreachedSince time.Time
	// missedSealCount counts the headers with a seal since the stream reached appliedBatch.
	appliedBatch, missedSealCount uint64
	// awaitedAddress is that of the earlier gateway whose entries this one waits for, or "".
	awaitedAddress string
	// signatureCount is that of the node when that gateway's record expired. expiredBatchCount counts the batches with a refresh since the next signature.
	signatureCount, expiredBatchCount uint64
}

// signIdentity returns an identity with this process's record for batch, signed by the node.
// A rotation or another address gives it a new TLS key, which revokes every copy of the identity file. A restart keeps the key,
// because a former member cannot sign for the one in its backup.
func (gateway *gateway) signIdentity(ctx context.Context, batch *chain.Batch, role peer.Role) (renewed *identity, err error) {
	renewed = new(*gateway.identity)
	if previous := renewed.record; previous == nil || previous.Address != gateway.config.PeerAddress || gateway.hasRotatedSince(previous, batch) {
		_, _ = rand.Read(renewed.tlsSeed[:]) // It never fails.
	}
	record := &peer.Record{
		Member: gateway.Member, Batch: batch.Number, Role: role, ProcessID: gateway.processID,
		TLSKey: protocol.PublicKey(renewed.getTLSKey().Public().(ed25519.PublicKey)), Address: gateway.config.PeerAddress,
	}
	if record.Signature, err = gateway.Chain.SignWithIdentity(ctx, protocol.GatewayRecord, batch.Number, record.ComputeDigest()); err != nil {
		return nil, err
	}
	renewed.record = record
	return renewed, record.VerifySignature(batch.Verifier)
}

// hasRotatedSince reports whether the member has another identity key in batch than the one that signed record.
func (gateway *gateway) hasRotatedSince(record *peer.Record, batch *chain.Batch) bool {
	signer, member := gateway.Chain.FindVerifier(record.Batch).MemberSet.FindMember(gateway.Member), batch.Verifier.MemberSet.FindMember(gateway.Member)
	return signer == nil || member == nil || signer.KeySequence != member.KeySequence
}

// renewRecords publishes a record that supersedes those of earlier processes, and keeps it valid until ctx ends.
// Once it finds the record of a later process, it publishes only secondary records.
func (gateway *gateway) renewRecords(ctx context.Context) {
	state := &recordState{isResuming: gateway.IsSuperseded.Load()}
	if state.isResuming {
		gateway.Logger.Warn("this gateway was superseded before its restart, so it takes entries only once its pending ones are final")
	} else if gateway.identity.record.ProcessID == gateway.processID {
		gateway.Goroutines.Go(func() { gateway.waitForPredecessor(ctx) })
	}
	for batch := range gateway.Chain.IterateLatest(ctx) {
		gateway.trackProgress(state, batch)
		active := gateway.Peers.FindOwnRecords().Active
		needsRenewal := active.ProcessID == gateway.processID && batch.HasMember(gateway.Member) && gateway.hasRotatedSince(&active, batch)
		isRefreshed := (needsRenewal || state.awaitedAddress != "") && gateway.refreshRecords(ctx)
		records, batch := gateway.Peers.FindOwnRecords(), gateway.Chain.GetLatest()
		gateway.trackEarlierGateway(state, isRefreshed)
		// A record before the fence may be that of a process that has stopped.
		switch fenceBatch := gateway.FenceBatch.Load(); {
		case gateway.IsSuperseded.Load() && !state.isResuming:
		case records.Active.ProcessID != gateway.processID && fenceBatch > 0 && records.Active.Batch >= fenceBatch:
			state.isResuming = false
			gateway.enterSupersededState(ctx, &records.Active)
		case state.isResuming && len(gateway.Queue.GetSnapshot().Pending) == 0:
			state.isResuming, gateway.processID = false, peer.NewProcessID(batch.Number)
			gateway.IsSuperseded.Store(false)
		case gateway.IsSuperseded.Load() && gateway.hasSuccessorStopped(ctx, state):
			// It signs and leads from now on. It keeps its rank and takes no entries until it has drained, because the successor may return.
			gateway.IsSuperseded.Store(false)
		}
		if role, isDue := gateway.selectRole(state, batch, records, isRefreshed); isDue && batch.HasMember(gateway.Member) {
			gateway.ReportFailure(core.OperationNode, gateway.publishRecord(ctx, state, batch, role))
		}
	}
}

// trackProgress updates state for the latest batch, and logs when this gateway's entries can be overtaken.
func (gateway *gateway) trackProgress(state *recordState, latest *chain.Batch) {
	if appliedBatch := gateway.Batches.GetAppliedBatch(); appliedBatch != state.appliedBatch {
		state.appliedBatch, state.missedSealCount = appliedBatch, 0
	} else if latest.Header.SealDigest != nil {
		if state.missedSealCount++; state.missedSealCount == stuckSealCount && gateway.IsSuperseded.Load() {
			gateway.Logger.Error("this superseded gateway cannot read the stream, so later entries can overtake its pending ones", "applied_batch", appliedBatch)
		}
	}
}

// trackEarlierGateway gives up an earlier gateway that has not renewed its record, although the node signs and peers answer.
func (gateway *gateway) trackEarlierGateway(state *recordState, isRefreshed bool) {
	earlier, isExpired := gateway.Peers.FindEarlierDrainingGateway()
	if earlier == nil {
		state.awaitedAddress = ""
		return
	}
	isNew := earlier.Address != state.awaitedAddress
	if state.awaitedAddress = earlier.Address; isNew {
		gateway.Logger.Info("this gateway holds its entries until an earlier one has delivered its own", "earlier_peer_address", earlier.Address)
	}
	if isNew || !isExpired {
		state.signatureCount, state.expiredBatchCount = math.MaxUint64, 0
	}
	if signatureCount := gateway.Signing.CountSignatures(); isExpired && signatureCount <= state.signatureCount {
		state.signatureCount = signatureCount
	} else if isExpired && isRefreshed {
		if state.expiredBatchCount++; state.expiredBatchCount >= renewalBatchCount {
			gateway.Logger.Warn("an earlier gateway has stopped reporting, so new entries can overtake its pending ones", "earlier_peer_address", earlier.Address)
			gateway.Peers.AbandonRecord(earlier)
		}
	}
}

// computeSilenceTimeout returns the time after which another gateway of the member counts as stopped.
func computeSilenceTimeout(batch *chain.Batch) time.Duration {
	return batch.GetRequestTimeout() + refreshPeriodCount*batch.Parameters.GetPeriod()
}

// hasSuccessorStopped asks the active gateway. Without one, the member signs no shard, which its pending entries may need.
func (gateway *gateway) hasSuccessorStopped(ctx context.Context, state *recordState) bool {
	latest, startTime := gateway.Chain.GetLatest(), time.Now()
	ctx, cancel := context.WithTimeout(ctx, refreshPeriodCount*latest.Parameters.GetPeriod())
	defer cancel()
	if gateway.Peers.ProbeActiveGateway(ctx) {
		state.unreachedSince = time.Time{}
	} else if state.unreachedSince.IsZero() {
		state.unreachedSince = startTime
	}
	return !state.unreachedSince.IsZero() && time.Since(state.unreachedSince) >= computeSilenceTimeout(latest)
}

func (gateway *gateway) refreshRecords(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, refreshPeriodCount*gateway.Chain.GetLatest().Parameters.GetPeriod())
	defer cancel()
	return gateway.Peers.RefreshOwnRecords(ctx)
}

// enterSupersededState returns once the queue can no longer grow, so that a record with peer.RoleDrained stays true.
func (gateway *gateway) enterSupersededState(ctx context.Context, active *peer.Record) {
	gateway.IsSuperseded.Store(true)
	gateway.Queue.RefuseNewKeys(fmt.Errorf("%w: its peer_address=%s", core.ErrSuperseded, active.Address))
	gateway.AwaitsPredecessor.Store(false)
	_, _ = gateway.Queue.AddEntries(ctx, nil, nil) // This waits for the sync of the entries that were accepted before.
	gateway.Logger.Error("a newer gateway of this member has started; this one refuses new entries and delivers its pending ones",
		"active_peer_address", active.Address, "batch", active.Batch, "pending_count", len(gateway.Queue.GetSnapshot().Pending))
}

// selectRole returns the role of this process, and whether it needs a new record. isRefreshed states that peers have just confirmed records.
func (gateway *gateway) selectRole(state *recordState, batch *chain.Batch, records peer.OwnRecords, isRefreshed bool) (role peer.Role, isDue bool) {
	switch role = peer.RoleDrained; {
	case gateway.IsSuperseded.Load() || state.isResuming && records.Active.ProcessID == gateway.processID && (!isRefreshed || !gateway.hasRotatedSince(&records.Active, batch)):
		if len(gateway.Queue.GetSnapshot().Pending) > 0 && state.missedSealCount < stuckSealCount {
			role = peer.RoleDraining
		}
	case records.Active.ProcessID != gateway.processID:
		return peer.RoleActive, true
	case !gateway.hasRotatedSince(&records.Active, batch):
		return peer.RoleActive, false
	case isRefreshed:
		// Any earlier, the renewal could supersede a later gateway that this one has not heard of. Until then, a secondary record lets it ask.
		return peer.RoleActive, true
	}
	secondary := records.FindSecondary(gateway.processID)
	return role, secondary == nil || secondary.Role != role || secondary.Batch+peer.SecondaryBatchCount/2 <= batch.Number || gateway.hasRotatedSince(secondary, batch)
}

func (gateway *gateway) publishRecord(ctx context.Context, state *recordState, batch *chain.Batch, role peer.Role) error {
	renewed, err := gateway.signIdentity(ctx, batch, role)
	if err != nil {
		return err
	} else if keepsRank := gateway.IsSuperseded.Load() || state.isResuming; keepsRank == (role != peer.RoleActive) {
		gateway.ReportFailure(core.OperationDisk, gateway.storeIdentity(renewed))
	}
	if role == peer.RoleActive && !state.isResuming && gateway.identity.record.ProcessID != gateway.processID {
		defer gateway.Goroutines.Go(func() { gateway.waitForPredecessor(ctx) })
	}
	gateway.identity = renewed
	return gateway.Peers.SetRecord(*renewed.record, renewed.getTLSKey())
}

// waitForPredecessor clears AwaitsPredecessor once no earlier gateway of the member takes entries, which those of this one could overtake.
// It runs once this process has published its first active record. A gateway that has not reported by the timeout counts as stopped.
func (gateway *gateway) waitForPredecessor(ctx context.Context) {
	defer gateway.AwaitsPredecessor.Store(false)
	latest := gateway.Chain.GetLatest()
	period := latest.Parameters.GetPeriod()
	ctx, cancel := context.WithTimeout(ctx, computeSilenceTimeout(latest))
	defer cancel()
	for ; ctx.Err() == nil && !gateway.IsSuperseded.Load(); channels.WaitForDelay(ctx, period/2) {
		isRefreshed := gateway.refreshRecords(ctx)
		if records := gateway.Peers.FindOwnRecords(); isRefreshed && !records.MayPredecessorTakeEntries() {
			return
		}
	}
	if records := gateway.Peers.FindOwnRecords(); records.Predecessor != nil && gateway.Lifetime.Err() == nil && !gateway.IsSuperseded.Load() {
		gateway.Logger.Warn("the member's previous gateway has not reported, so new entries can overtake its pending ones", "previous_peer_address", records.Predecessor.Address)
	}
}
