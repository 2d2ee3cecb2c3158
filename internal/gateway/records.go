package gateway

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	// refreshPeriodCount is the timeout, in periods, for the peers' copies of the member's records.
	refreshPeriodCount = 4
	stopReportTimeout  = 2 * time.Second
)

// recordState belongs to renewRecords.
type recordState struct {
	// isResuming is set while a gateway that was superseded before its restart delivers its pending entries.
	isResuming bool
	// unreachedSince is when the active gateway first failed to answer a resuming one, or zero.
	unreachedSince time.Time
	// resumedProcessID is the id that the process had while it was resuming, or before it replaced a reported record, or 0.
	resumedProcessID uint64
}

// signIdentity returns an identity with this process's record for batch, signed by the node.
// A rotation or another address gives it a new TLS key, which revokes every copy of the identity file. A restart keeps the key,
// because a former member cannot sign for the one in its backup.
func (gateway *gateway) signIdentity(ctx context.Context, batch *chain.Batch, role peer.Role) (renewed *identity, err error) {
	renewed = new(*gateway.identity)
	if previous := renewed.record; previous == nil || renewed.isRevoked || previous.Address != gateway.config.PeerAddress || gateway.hasRotatedSince(previous, batch) {
		renewed.isRevoked = false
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
	gateway.detectLaterRecord(ctx)
	state := &recordState{isResuming: gateway.IsSuperseded.Load()}
	if state.isResuming {
		gateway.Logger.Warn("this gateway was superseded before its restart, so it takes entries only once its pending ones are final")
	}
	for batch := range gateway.Chain.IterateLatest(ctx) {
		active := gateway.Peers.FindOwnRecords().Active
		needsRenewal := active.ProcessID == gateway.processID && batch.HasMember(gateway.Member) && gateway.hasRotatedSince(&active, batch)
		isRefreshed := (needsRenewal || gateway.hasPublished() && gateway.order.needsRefresh()) && gateway.refreshRecords(ctx)
		records, batch := gateway.Peers.FindOwnRecords(), gateway.Chain.GetLatest()
		isOwnRecord := records.Active.ProcessID == gateway.processID || records.Active.ProcessID == state.resumedProcessID
		// A record before the fence may be that of a process that has stopped.
		switch fenceBatch := gateway.FenceBatch.Load(); {
		case gateway.IsSuperseded.Load() && !state.isResuming:
		case !isOwnRecord && fenceBatch > 0 && records.Active.Batch >= fenceBatch:
			state.isResuming = false
			gateway.enterSupersededState(ctx, &records.Active)
		case state.isResuming && len(gateway.Queue.GetSnapshot().Pending) == 0:
			state.isResuming, state.resumedProcessID, gateway.processID = false, gateway.processID, peer.NewProcessID(batch.Number)
			gateway.IsSuperseded.Store(false)
		case gateway.IsSuperseded.Load() && gateway.hasSuccessorStopped(ctx, state):
			// It signs and leads from now on. It keeps its rank and takes no entries until it has drained, because the successor may return.
			gateway.IsSuperseded.Store(false)
		case !state.isResuming && records.Active.ProcessID == gateway.processID && gateway.Peers.HasReportedStop():
			// A node that lagged has signed for a batch before the last report of this address, so no later gateway would wait for this one.
			state.resumedProcessID, gateway.processID = gateway.processID, peer.NewProcessID(batch.Number)
		}
		if (!gateway.hasPublished() || !isOwnRecord) && !state.isResuming && !gateway.IsSuperseded.Load() {
			// Another gateway may have started since this one, which must rank after each that it displaces.
			gateway.processID = peer.NewProcessID(batch.Number)
			gateway.AwaitsPredecessor.Store(true)
		}
		gateway.trackEarlierGateways(state, records, isRefreshed)
		if role, isDue := gateway.selectRole(state, batch, records, isRefreshed); isDue && batch.HasMember(gateway.Member) {
			gateway.ReportFailure(core.OperationNode, gateway.publishRecord(ctx, state, batch, role))
		} else if batch.HasMember(gateway.Member) && batch.Number > gateway.identity.record.Batch {
			gateway.ReportFailure(core.OperationNode, gateway.reportAbandonedGateway(ctx, batch, isRefreshed))
		}
	}
}

// detectLaterRecord asks the peers before this process signs, because the data directory may be a backup, or may not show that it was superseded.
func (gateway *gateway) detectLaterRecord(ctx context.Context) {
	stored := *gateway.identity.record
	if gateway.order.isSole || gateway.config.AbandonsEarlierGateways || gateway.identity.isUnchecked && gateway.confirmReleasedRecord(ctx) {
		gateway.Peers.AcceptEmptyAnswers()
	}
	if gateway.hasPublished() || stored.Role != peer.RoleActive {
		return
	}
	gateway.waitForOwnRecords(ctx, stored)
	active := gateway.Peers.FindOwnRecords().Active
	if active == stored && stored.GetStartBatch() <= gateway.order.settledBatch && gateway.Peers.CountPeers() > 0 {
		// A peer of commit a5c6ce3f shows a later gateway only by refusing this record, and forgets that one at the next record.
		gateway.Peers.AcceptEmptyAnswers()
	}
	gateway.identity.isRevoked = active.TLSKey != stored.TLSKey
	if active != stored && active.Address != gateway.config.PeerAddress && len(gateway.Queue.GetSnapshot().Pending) > 0 {
		gateway.processID = peer.NewProcessID(stored.GetStartBatch())
		gateway.IsSuperseded.Store(true)
	}
}

// confirmReleasedRecord reports whether enough peers accept the stored record of commit a5c6ce3f, which may be that of a superseded gateway.
// It has no timeout, because peers of that commit forget a later gateway at the next record. It returns false at once if peers cannot use the stored one.
func (gateway *gateway) confirmReleasedRecord(ctx context.Context) bool {
	stored, startTime := *gateway.identity.record, time.Now()
	defer gateway.OrderRefusal.Store(nil)
	for isAccepted := false; !gateway.hasPublished() && stored.Address == gateway.config.PeerAddress; {
		latest := gateway.Chain.GetLatest()
		if ctx.Err() != nil || gateway.Peers.FindOwnRecords().Active != stored || gateway.hasRotatedSince(&stored, latest) {
			break
		} else if isAccepted {
			return true
		}
		gateway.publishOrderRefusal(gateway.order, time.Since(startTime) >= computeSilenceTimeout(latest))
		requestCtx, cancel := context.WithTimeout(ctx, refreshPeriodCount*latest.Parameters.GetPeriod())
		if isAccepted = gateway.Peers.ConfirmOwnRecord(requestCtx); !isAccepted {
			channels.WaitForDelay(ctx, latest.Parameters.GetPeriod()/10)
		}
		cancel()
	}
	return false
}

// hasPublished reports whether the gateway's last record has its present process id.
func (gateway *gateway) hasPublished() bool {
	return gateway.identity.record.ProcessID == gateway.processID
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
	refusal := fmt.Errorf("%w: its peer_address=%s", core.ErrSuperseded, active.Address)
	gateway.Queue.RefuseNewKeys(refusal)
	gateway.Queue.EndWaits(refusal)
	gateway.AwaitsPredecessor.Store(false)
	_, _ = gateway.Queue.AddEntries(ctx, nil, nil) // This waits for the sync of the entries that were accepted before.
	gateway.Logger.Error("a newer gateway of this member has started; this one refuses new entries and delivers its pending ones",
		"active_peer_address", active.Address, "batch", active.Batch, "pending_count", len(gateway.Queue.GetSnapshot().Pending))
}

// selectRole returns the role of this process, and whether it needs a new record. isRefreshed states that peers have just confirmed records.
func (gateway *gateway) selectRole(state *recordState, batch *chain.Batch, records peer.OwnRecords, isRefreshed bool) (role peer.Role, isDue bool) {
	switch role = peer.RoleAwaiting; {
	case gateway.IsSuperseded.Load() || state.isResuming && records.Active.ProcessID == gateway.processID && (!isRefreshed || !gateway.hasRotatedSince(&records.Active, batch)):
		if len(gateway.order.predecessors) > 0 {
			break
		} else if role = peer.RoleDrained; len(gateway.Queue.GetSnapshot().Pending) > 0 {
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
	if role != peer.RoleActive {
		gateway.removeSoleMarker()
	}
	renewed, err := gateway.signIdentity(ctx, batch, role)
	if err != nil {
		return err
	} else if keepsRank := gateway.IsSuperseded.Load() || state.isResuming; keepsRank == (role != peer.RoleActive) {
		gateway.ReportFailure(core.OperationDisk, gateway.storeIdentity(renewed))
	}
	gateway.identity = renewed
	return gateway.Peers.SetRecord(*renewed.record, renewed.getTLSKey())
}

// reportStop tells the peers that this gateway has stopped without pending entries, so that no later one waits for it. It follows renewRecords.
func (gateway *gateway) reportStop(ctx context.Context) {
	last := *gateway.identity.record
	hasEntries := func() bool { return len(gateway.Queue.GetSnapshot().Pending) > 0 || gateway.Queue.HasMissingEntries() }
	// The id covers every earlier process at this address, also if this one has kept a lower rank, but none that has taken the address over.
	report, order := peer.Record{Role: peer.RoleDrained, ProcessID: max(gateway.processID, gateway.initialProcessID), Address: gateway.config.PeerAddress}, gateway.order
	if len(order.predecessors) > 0 {
		report.Role, report.ProcessID = peer.RoleAwaiting, order.predecessors[0].ProcessID
	}
	if hasEntries() || len(order.predecessors) > 1 || !gateway.hasPublished() || gateway.IsFormerMember() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stopReportTimeout)
	defer cancel()
	gateway.Queue.RefuseNewKeys(core.ErrStopping)
	if _, _ = gateway.Queue.AddEntries(ctx, nil, nil); hasEntries() {
		return
	} else if last.Role == peer.RoleDrained {
		// A record with an earlier rank, as that of a backup, does not cover the processes at this address since then.
		report.Batch = gateway.Chain.GetLatestNumber()
		if gateway.Peers.AnnounceRecord(ctx, last); last.GetStartBatch() >= report.GetStartBatch() {
			return
		}
	}
	gateway.removeSoleMarker()
	// The node signs one record for each batch, and another gateway of the member may have asked first.
	err := fmt.Errorf("the node has reported no certificate after batch=%d", last.Batch)
	for batch := range gateway.Chain.IterateLatest(ctx) {
		if report.Batch = batch.Number; batch.Number > last.Batch {
			if err = gateway.announceReport(ctx, report); !errors.As(err, new(*document.Problem)) {
				break
			}
		}
	}
	if err != nil {
		gateway.Logger.Warn("the stop is not reported, so a gateway at another peer_address will wait for this one; stop a gateway before its node", "error", err)
	}
}

// announceReport signs and spreads a secondary record without a TLS key, which extends the life of none.
func (gateway *gateway) announceReport(ctx context.Context, report peer.Record) (err error) {
	ctx, cancel := context.WithTimeout(ctx, refreshPeriodCount*gateway.Chain.GetLatest().Parameters.GetPeriod())
	defer cancel()
	report.Member = gateway.Member
	if report.Signature, err = gateway.Chain.SignWithIdentity(ctx, protocol.GatewayRecord, report.Batch, report.ComputeDigest()); err != nil {
		return err
	}
	gateway.Peers.AnnounceRecord(ctx, report)
	return gateway.Peers.AddRecord(report)
}
