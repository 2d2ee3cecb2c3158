package gateway

import (
	"context"
	"fmt"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/queue"
)

// watchMembership closes the queue once a header names a member set without the member, and reports what is still pending after its last run.
func (gateway *gateway) watchMembership(ctx context.Context, refuseNewKeys func(reason error)) {
	for batch := range gateway.Chain.IterateLatest(ctx) {
		handoverBatch, err := gateway.findLastMemberBatch(ctx, batch)
		if gateway.ReportFailure(core.OperationNode, err); handoverBatch == 0 {
			continue
		}
		lastRunBatch := handoverBatch - uint64(batch.Parameters.SealLag)
		refuseNewKeys(fmt.Errorf("%w: member=%d is in no member set after batch %d", core.ErrMemberLeaving, gateway.Member, handoverBatch))
		gateway.LastRunBatch.Store(&lastRunBatch)
		gateway.Logger.Warn("the member leaves, so the gateway refuses new entries", "last_run_batch", lastRunBatch, "pending_count", len(gateway.Queue.GetSnapshot().Pending))
		if gateway.Batches.WaitForBatch(ctx, lastRunBatch) != nil {
			return
		}
		if gateway.HasLanes {
			gateway.Queue.EndWaits(fmt.Errorf("%w: the member has left, and only another member's stream shows what batches %d to %d have delivered",
				queue.ErrNotPending, lastRunBatch+1, handoverBatch))
			return
		}
		gateway.Queue.EndWaits(fmt.Errorf("%w: batch %d was the last that could deliver its entries", core.ErrMemberLeaving, lastRunBatch))
		if droppedCount := len(gateway.Queue.GetSnapshot().Pending); droppedCount > 0 {
			gateway.Logger.Error("pending entries will never be final; GET /v1/queue lists them", "dropped_count", droppedCount)
		}
		return
	}
}

// findLastMemberBatch returns the handover that removes the member, or 0 if the header of latest schedules none.
func (gateway *gateway) findLastMemberBatch(ctx context.Context, latest *chain.Batch) (uint64, error) {
	if !latest.HasMember(gateway.Member) {
		if handover := entry.FindRemoval(gateway.Chain.Node.GetTrustStore(), gateway.Member); handover != nil {
			return handover.Certificate.Header.Batch, nil
		}
		return 0, nil // The node is behind the member's admission.
	}
	handoverBatch := latest.GetHandoverBatch()
	if handoverBatch == 0 || handoverBatch == gateway.RetainingHandoverBatch.Load() {
		return 0, nil
	}
	isLeaving, err := gateway.Chain.Node.IsLeaving(ctx, gateway.Member, latest.Header.NextMemberSetHash)
	if err != nil {
		return 0, err
	} else if isLeaving {
		return handoverBatch, nil
	}
	gateway.RetainingHandoverBatch.Store(handoverBatch)
	return 0, nil
}
