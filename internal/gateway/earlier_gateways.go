package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/recordlog"
	"laketon.example/laketon/internal/storage/segmentlog"
)

const (
	earlierGatewaysFileName = "earlier_gateways"
	abandonAdvice           = "start or repair that gateway; or stop it for good, start this one once with --abandon-earlier-gateways, " +
		"and post again, in order, what the stream has not shown"
)

// earlierGateways holds the other gateways of the member whose entries precede this one's. It is stored, because peers may be unreachable, and keep only the last few records.
type earlierGateways struct {
	// settledBatch bounds the start of the processes that have delivered all their entries, or that the firm has abandoned.
	settledBatch uint64
	// predecessors holds the active records of the gateways that this one has displaced, until those report. They may still take entries.
	predecessors []peer.Record
	// draining is the last record of a gateway that has reported pending entries, or nil.
	draining *peer.Record
	// successor is the active record of another gateway, or nil. It outlasts a takeover until this one has drained. A restart displaces it, also if no peer answers.
	successor *peer.Record
	// startBatch is the rank of this gateway, which must outlast the deletion of its identity.
	startBatch uint64
	// abandoned holds the last records of the gateways for which this one has yet to report that no other needs to wait.
	abandoned []peer.Record
}

// Transcode implements [codec.Value].
func (earlier *earlierGateways) Transcode(c *codec.Codec) {
	c.Uint64(&earlier.settledBatch)
	codec.Slice(c, &earlier.predecessors, protocol.MaxMemberCount)
	codec.Optional(c, &earlier.draining)
	codec.Optional(c, &earlier.successor)
	c.Uint64(&earlier.startBatch)
	codec.Slice(c, &earlier.abandoned, protocol.MaxMemberCount)
}

// orderState belongs to renewRecords.
type orderState struct {
	earlierGateways
	// stored is the encoding of earlierGateways on the disk.
	stored []byte
	// startRecord is the record with which the data directory was opened.
	startRecord peer.Record
	// publishedAt is when the first record with processID was published. hasRefreshed is set once peers have listed the member's records since,
	// and hasTimedOut once other gateways have had time to report.
	processID    uint64
	publishedAt  time.Time
	hasRefreshed bool
	hasTimedOut  bool
	// isSole is set while soleGatewayFileName may exist.
	isSole bool
	// cursor is the member's. Since advancedAt it is unchanged, and this gateway holds entries for draining.
	cursor     uint64
	advancedAt time.Time
}

func (order *orderState) needsRefresh() bool {
	return !order.hasRefreshed || len(order.predecessors) > 0 || order.draining != nil || len(order.abandoned) > 0 && order.hasTimedOut
}

// loadOrderState treats a damaged file like an absent one. Only the peers' records then show earlier gateways.
func (gateway *gateway) loadOrderState() error {
	order, path := new(orderState), gateway.getPath(earlierGatewaysFileName)
	stored, err := segmentlog.ReadRecordFile(path)
	if err == nil {
		order.stored, err = stored.Payload, codec.Decode(stored.Payload, &order.earlierGateways)
	}
	switch gateway.order = order; {
	case errors.Is(err, os.ErrNotExist) && gateway.identity.isUnchecked:
		order.settledBatch = gateway.identity.record.GetStartBatch()
	case errors.Is(err, os.ErrNotExist):
	case errors.Is(err, recordlog.ErrDamaged):
		gateway.ReportFailure(core.OperationDisk, fmt.Errorf("read %s: %w", path, err))
	case err != nil:
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// applyOrderState follows the first SetRecord.
func (gateway *gateway) applyOrderState() {
	order := gateway.order
	gateway.loadSoleMarker()
	if order.startRecord = *gateway.identity.record; order.startRecord.Address != gateway.config.PeerAddress {
		order.abandoned = replaceRecord(order.abandoned, order.startRecord) // The directory has moved, and its entries with it.
	}
	for _, record := range []*peer.Record{order.draining, order.successor} {
		if record != nil {
			gateway.ReportFailure(core.OperationDisk, gateway.Peers.AddRecord(*record))
		}
	}
	gateway.Peers.SetSettledBatch(order.settledBatch)
	gateway.HoldsRuns.Store(order.settledBatch == 0)
}

// trackEarlierGateways decides whether this gateway may take and send entries. Silence never permits that, because it may be a partition.
func (gateway *gateway) trackEarlierGateways(state *recordState, records peer.OwnRecords, isRefreshed bool) {
	order, own := gateway.order, gateway.identity.record
	gateway.addOtherGateways(state, records)
	if gateway.hasPublished() {
		if order.processID != own.ProcessID {
			order.processID, order.startBatch, order.publishedAt, order.hasRefreshed = own.ProcessID, own.GetStartBatch(), time.Now(), false
		}
		isAbandoningLate := gateway.config.AbandonsEarlierGateways && !order.hasRefreshed
		order.hasRefreshed = order.hasRefreshed || isRefreshed
		order.hasTimedOut = time.Since(order.publishedAt) >= computeSilenceTimeout(gateway.Chain.GetLatest())
		gateway.removePredecessors(records, isAbandoningLate)
		gateway.settleEarlierGateways(state, records, order.hasTimedOut && gateway.config.AbandonsEarlierGateways)
		gateway.HoldsRuns.Store(order.settledBatch == 0 && (!order.hasRefreshed || len(order.predecessors) > 0))
		if !state.isResuming && !gateway.IsSuperseded.Load() {
			gateway.AwaitsPredecessor.Store(len(order.predecessors) > 0 || gateway.awaitsPeers())
			if order.hasRefreshed && len(order.predecessors) == 0 && own.Role == peer.RoleActive {
				gateway.createSoleMarker()
			}
		}
		gateway.publishOrderRefusal(order, order.hasTimedOut && !state.isResuming)
	}
	if encoded := codec.Encode(&order.earlierGateways); !bytes.Equal(encoded, order.stored) {
		err := segmentlog.WriteRecordFile(gateway.getPath(earlierGatewaysFileName), segmentlog.Record{Payload: encoded}, gateway.config.Testing.FaultHook)
		if gateway.ReportFailure(core.OperationDisk, err); err == nil {
			order.stored = encoded
		}
	}
}

// awaitsPeers reports whether too few peers have answered to rule out an unknown earlier gateway, unless there can be none or the firm has abandoned it.
func (gateway *gateway) awaitsPeers() bool {
	order := gateway.order
	return !order.hasRefreshed && (!order.hasTimedOut || !order.isSole && !gateway.config.AbandonsEarlierGateways)
}

// addOtherGateways records the gateway that has displaced this one, or those that this one has displaced.
func (gateway *gateway) addOtherGateways(state *recordState, records peer.OwnRecords) {
	order, ownAddress := gateway.order, gateway.config.PeerAddress
	switch active := records.Active; active.Address {
	case "":
	case ownAddress:
		if !state.isResuming {
			order.successor = nil
		}
		for _, predecessor := range records.Predecessors {
			order.predecessors = replaceRecord(order.predecessors, predecessor)
		}
	default:
		order.successor = &active
	}
	// A later process has used that address, so this directory is an old copy, or has moved back.
	order.abandoned = slices.DeleteFunc(order.abandoned, func(held peer.Record) bool {
		isLater := func(predecessor peer.Record) bool {
			return predecessor.Address == held.Address && predecessor.Batch > held.Batch
		}
		return held.Address == ownAddress || slices.ContainsFunc(records.Predecessors, isLater)
	})
}

// replaceRecord returns records with added as the only one of its address.
func replaceRecord(records []peer.Record, added peer.Record) []peer.Record {
	return append(slices.DeleteFunc(records, func(held peer.Record) bool { return held.Address == added.Address }), added)
}

// removePredecessors removes those that have reported. One whose entries this data directory has or follows gets only until hasTimedOut to do so.
// isAbandoningLate states that the flag may have raised settledBatch before the peers named them.
func (gateway *gateway) removePredecessors(records peer.OwnRecords, isAbandoningLate bool) {
	order := gateway.order
	isSettled := order.startBatch <= order.settledBatch
	order.predecessors = slices.DeleteFunc(order.predecessors, func(held peer.Record) bool {
		if held.Address == gateway.config.PeerAddress || gateway.Peers.HasReported(held) {
			return true
		} else if isSettled && held.Batch <= order.settledBatch {
			if isAbandoningLate {
				gateway.abandonGateway(held)
			}
			return true
		}
		isCovered := held.Batch <= order.settledBatch || held.Address == order.startRecord.Address && held.Batch <= order.startRecord.Batch
		// settledBatch also covers this directory's processes before any that has started without peers.
		awaitedOnlyThis := slices.ContainsFunc(slices.Concat(records.Secondaries, records.Expired), func(report peer.Record) bool {
			return report.Address == held.Address && report.Batch > held.Batch && report.Role == peer.RoleAwaiting && !report.HasTLSKey() &&
				(report.ProcessID == order.startRecord.ProcessID || report.GetStartBatch() == order.startRecord.GetStartBatch() || report.GetStartBatch() <= order.settledBatch)
		})
		if !awaitedOnlyThis && (!isCovered || !order.hasTimedOut) {
			return false
		}
		order.abandoned = replaceRecord(order.abandoned, held)
		return true
	})
}

// settleEarlierGateways raises settledBatch once no earlier gateway has entries, or if isAbandoning.
func (gateway *gateway) settleEarlierGateways(state *recordState, records peer.OwnRecords, isAbandoning bool) {
	order, own := gateway.order, gateway.identity.record
	draining, _ := gateway.Peers.FindEarlierDrainingGateway()
	if draining != nil && (order.draining == nil || order.draining.Address != draining.Address) {
		gateway.Logger.Info("this gateway holds its entries until an earlier one has delivered its own", "earlier_peer_address", draining.Address)
	}
	isAbandoned := func(held peer.Record) bool {
		return held.GetStartBatch() <= order.settledBatch && held.Address != own.Address
	}
	// The process that has abandoned them may have ended before their records expired.
	if last := order.draining; last != nil && isAbandoned(*last) && slices.Contains(records.Expired, *last) {
		for _, held := range records.Expired {
			if held.MayHaveEntries() && isAbandoned(held) {
				gateway.abandonGateway(held)
			}
		}
	}
	order.draining = draining
	if !isAbandoning && (draining != nil || len(order.predecessors) > 0 || !order.hasRefreshed) {
		return
	}
	// The renewal after a rotation thus covers every record that the retired key can sign.
	if order.settledBatch = max(order.settledBatch, order.startBatch); own.Role == peer.RoleActive && !state.isResuming {
		order.settledBatch = max(order.settledBatch, own.Batch)
	}
	if gateway.Peers.SetSettledBatch(order.settledBatch); !isAbandoning {
		return
	}
	for _, held := range slices.Concat(order.predecessors, slices.DeleteFunc(records.Expired, func(held peer.Record) bool { return !held.MayHaveEntries() })) {
		if isAbandoned(held) {
			gateway.abandonGateway(held)
		}
	}
	order.predecessors = slices.DeleteFunc(order.predecessors, isAbandoned)
}

// abandonGateway schedules a report for held, unless a scheduled one covers it.
func (gateway *gateway) abandonGateway(held peer.Record) {
	coversHeld := func(other peer.Record) bool {
		return other.Address == held.Address && other.GetStartBatch() >= held.GetStartBatch()
	}
	if order := gateway.order; !slices.ContainsFunc(order.abandoned, coversHeld) {
		gateway.Logger.Warn("abandoning a silent earlier gateway; post again, in order, what the stream has not shown", "earlier_peer_address", held.Address)
		order.abandoned = replaceRecord(order.abandoned, held)
	}
}

// reportAbandonedGateway signs one record for an abandoned gateway, for which later data directories would otherwise wait again.
// It requires isRefreshed, because the report would replace the secondary record of a later process at that address.
func (gateway *gateway) reportAbandonedGateway(ctx context.Context, batch *chain.Batch, isRefreshed bool) error {
	order := gateway.order
	if order.abandoned = slices.DeleteFunc(order.abandoned, gateway.Peers.HasReported); len(order.abandoned) == 0 || !isRefreshed || !order.hasRefreshed || !order.hasTimedOut {
		return nil
	}
	err := gateway.announceReport(ctx, peer.Record{Batch: batch.Number, Role: peer.RoleDrained, ProcessID: order.abandoned[0].ProcessID, Address: order.abandoned[0].Address})
	if err == nil {
		order.abandoned = order.abandoned[1:]
	}
	return err
}

// publishOrderRefusal sets OrderRefusal. isOverdue states that the predecessors have had time to report.
func (gateway *gateway) publishOrderRefusal(order *orderState, isOverdue bool) {
	queued := gateway.Queue.GetSnapshot()
	if order.draining == nil || len(queued.Pending) == 0 || queued.Cursor != order.cursor || order.advancedAt.IsZero() {
		order.cursor, order.advancedAt = queued.Cursor, time.Now()
	}
	var refusal error
	if maxDuration := core.MaxLagBatchCount * gateway.Chain.GetLatest().Parameters.GetPeriod(); time.Since(order.advancedAt) >= maxDuration {
		refusal = fmt.Errorf("the earlier gateway at peer_address=%s has pending entries that precede this one's, and has delivered none for %s; %s",
			order.draining.Address, maxDuration, abandonAdvice)
	} else if isOverdue && len(order.predecessors) > 0 {
		var addresses []string
		for _, predecessor := range order.predecessors {
			addresses = append(addresses, predecessor.Address)
		}
		refusal = fmt.Errorf("the previous gateway at peer_address=%s has not reported, and new entries could overtake its pending ones; %s",
			strings.Join(addresses, " and the one at peer_address="), abandonAdvice)
	} else if isOverdue && gateway.awaitsPeers() && !gateway.IsSuperseded.Load() {
		refusal = fmt.Errorf("fewer than %d other members' gateways have answered since the start, with peer_count=%d, so new entries could overtake those of an unknown earlier gateway; "+
			"check bootstrap_addresses and the peer port, or wait until more gateways run this release", gateway.Peers.CountRequiredAnswers(), gateway.Peers.CountPeers())
	}
	if refusal == nil {
		gateway.OrderRefusal.Store(nil)
	} else if gateway.OrderRefusal.Swap(&refusal) == nil {
		gateway.Logger.Error("this gateway refuses entries", "reason", refusal)
	}
}
