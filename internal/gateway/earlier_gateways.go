package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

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

// earlierGateways holds the other gateways of the member whose entries precede this one's. It is stored, because peers hold records only in memory.
type earlierGateways struct {
	// settledBatch bounds the start of the processes that have delivered all their entries, or that the firm has abandoned.
	settledBatch uint64
	// predecessors holds the active records of the gateways that this one has displaced, until those report. They may still take entries.
	predecessors []peer.Record
	// draining is the last record of a gateway that has reported pending entries, or nil.
	draining *peer.Record
	// successor is the active record of another gateway, or nil. A restart displaces it, also if no peer answers.
	successor *peer.Record
}

// Transcode implements [codec.Value].
func (earlier *earlierGateways) Transcode(c *codec.Codec) {
	c.Uint64(&earlier.settledBatch)
	codec.Slice(c, &earlier.predecessors, protocol.MaxMemberCount)
	codec.Optional(c, &earlier.draining)
	codec.Optional(c, &earlier.successor)
}

// orderState belongs to renewRecords.
type orderState struct {
	earlierGateways
	// stored is the encoding of earlierGateways on the disk.
	stored []byte
	// startRecord is the record with which the data directory was opened.
	startRecord peer.Record
	// publishedAt is when the first record with processID was published. hasRefreshed is set once peers have listed the member's records since.
	processID    uint64
	publishedAt  time.Time
	hasRefreshed bool
	// cursor is the member's. Since advancedAt it is unchanged, and this gateway holds entries for draining.
	cursor     uint64
	advancedAt time.Time
}

func (order *orderState) needsRefresh() bool {
	return !order.hasRefreshed || len(order.predecessors) > 0 || order.draining != nil
}

// awaitsPredecessorOf reports whether a gateway that started before the process of own has not reported.
func (order *orderState) awaitsPredecessorOf(own *peer.Record) bool {
	return slices.ContainsFunc(order.predecessors, func(predecessor peer.Record) bool { return predecessor.GetStartBatch() <= own.GetStartBatch() })
}

// loadOrderState follows the first SetRecord. Without the file, only the peers' records show earlier gateways.
func (gateway *gateway) loadOrderState() (*orderState, error) {
	order, path := &orderState{startRecord: *gateway.identity.record}, gateway.getPath(earlierGatewaysFileName)
	stored, err := segmentlog.ReadRecordFile(path)
	if err == nil {
		order.stored, err = stored.Payload, codec.Decode(stored.Payload, &order.earlierGateways)
	}
	switch {
	case errors.Is(err, os.ErrNotExist) && gateway.identity.isUnchecked:
		order.settledBatch = order.startRecord.GetStartBatch()
	case errors.Is(err, os.ErrNotExist):
	case errors.Is(err, recordlog.ErrDamaged):
		gateway.ReportFailure(core.OperationDisk, fmt.Errorf("read %s: %w", path, err))
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	for _, record := range []*peer.Record{order.draining, order.successor} {
		if record != nil {
			gateway.ReportFailure(core.OperationDisk, gateway.Peers.AddRecord(*record))
		}
	}
	gateway.Peers.SetSettledBatch(order.settledBatch)
	gateway.HoldsRuns.Store(order.settledBatch == 0)
	return order, nil
}

// trackEarlierGateways decides whether this gateway may take and send entries. Silence never permits that, because it may be a partition.
func (gateway *gateway) trackEarlierGateways(state *recordState, records peer.OwnRecords, isRefreshed bool) {
	order, own := state.order, gateway.identity.record
	if order.successor = nil; records.Active.Address != gateway.config.PeerAddress {
		order.successor = &records.Active
	} else if added := records.Predecessor; added != nil {
		hasAddress := func(held peer.Record) bool { return held.Address == added.Address }
		order.predecessors = append(slices.DeleteFunc(order.predecessors, hasAddress), *added)
	}
	gateway.removeSettledPredecessors(order)
	if gateway.hasPublished() {
		if order.processID != own.ProcessID {
			order.processID, order.publishedAt, order.hasRefreshed = own.ProcessID, time.Now(), false
		}
		order.hasRefreshed = order.hasRefreshed || isRefreshed
		hasTimedOut := time.Since(order.publishedAt) >= computeSilenceTimeout(gateway.Chain.GetLatest())
		gateway.settleEarlierGateways(order, hasTimedOut && gateway.config.AbandonsEarlierGateways)
		gateway.HoldsRuns.Store(order.settledBatch == 0 && (!order.hasRefreshed || len(order.predecessors) > 0))
		if !state.isResuming && !gateway.IsSuperseded.Load() {
			// Where too few peers answer, no batch is sealed, and entries must still be taken.
			gateway.AwaitsPredecessor.Store(len(order.predecessors) > 0 || !order.hasRefreshed && !hasTimedOut)
		}
		gateway.publishOrderRefusal(order, hasTimedOut && !state.isResuming)
	}
	if encoded := codec.Encode(&order.earlierGateways); !bytes.Equal(encoded, order.stored) {
		err := segmentlog.WriteRecordFile(gateway.getPath(earlierGatewaysFileName), segmentlog.Record{Payload: encoded})
		if gateway.ReportFailure(core.OperationDisk, err); err == nil {
			order.stored = encoded
		}
	}
}

func (gateway *gateway) removeSettledPredecessors(order *orderState) {
	order.predecessors = slices.DeleteFunc(order.predecessors, func(held peer.Record) bool {
		hasThisDirectory := held.Address == gateway.config.PeerAddress || held.Address == order.startRecord.Address && held.Batch <= order.startRecord.Batch
		return hasThisDirectory || held.GetStartBatch() <= order.settledBatch || gateway.Peers.HasReported(held)
	})
}

// settleEarlierGateways raises settledBatch to the start of this process once no earlier gateway has entries, or if isAbandoning.
func (gateway *gateway) settleEarlierGateways(order *orderState, isAbandoning bool) {
	own := gateway.identity.record
	draining, _ := gateway.Peers.FindEarlierDrainingGateway()
	if draining != nil && (order.draining == nil || order.draining.Address != draining.Address) {
		gateway.Logger.Info("this gateway holds its entries until an earlier one has delivered its own", "earlier_peer_address", draining.Address)
	}
	order.draining = draining
	isAwaiting := draining != nil || order.awaitsPredecessorOf(own)
	if own.GetStartBatch() <= order.settledBatch || !isAbandoning && (isAwaiting || !order.hasRefreshed) {
		return
	} else if isAwaiting {
		gateway.Logger.Warn("abandoning the member's silent earlier gateways; post again, in order, what the stream has not shown")
	}
	order.settledBatch = own.GetStartBatch()
	gateway.Peers.SetSettledBatch(order.settledBatch)
	gateway.removeSettledPredecessors(order)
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
		refusal = fmt.Errorf("the previous gateway at peer_address=%s has not reported, and new entries could overtake its pending ones; %s", order.predecessors[0].Address, abandonAdvice)
	}
	if refusal == nil {
		gateway.OrderRefusal.Store(nil)
	} else if gateway.OrderRefusal.Swap(&refusal) == nil {
		gateway.Logger.Error("this gateway refuses entries", "reason", refusal)
	}
}
