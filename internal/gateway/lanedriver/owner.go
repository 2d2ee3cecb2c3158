package lanedriver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/lane/rules"
	"laketon.example/laketon/internal/gateway/queue"
	"laketon.example/laketon/internal/protocol"
)

var (
	errStandby = errors.New("this gateway is a standby: it opens the member's lane once no other gateway of the member is running")
	errOpening = errors.New("the stream has not applied this gateway's opening of the member's lane")
)

// ownerState follows the queue through one role. While the role is active, only the gateway's own chunks deliver entries of the
// member, so each queued entry keeps its sequence. The entries before closedSequence are in chunks.
type ownerState struct {
	role           rules.Role
	closedSequence uint64
	// queuedWeight is that of the entries from closedSequence to countedSequence.
	countedSequence uint64
	queuedWeight    int
}

// GetPhase returns that of the gateway's role, as of the applied batch.
func (driver *Driver) GetPhase() rules.Phase {
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	return driver.owner.role.Phase
}

// RefuseNewKeys makes reason, which is permanent, the answer to a new key whenever the gateway is active.
// In any other role a key that is new to the gateway may be in a chunk of an earlier process, and still become final.
func (driver *Driver) RefuseNewKeys(reason error) {
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	driver.activeRefusal = reason
	if driver.owner.role.Phase == rules.Active {
		driver.Queue.RefuseNewKeys(reason)
	}
}

// changeRole fails every waiting request, because a later generation must not deliver an entry whose predecessor an earlier one has lost.
// The caller holds mutex.
func (driver *Driver) changeRole(role rules.Role) {
	isSuperseded := role.Phase == rules.Standby && (driver.owner.role.Phase == rules.Active || driver.IsSuperseded.Load())
	refusal := errOpening
	if role.Phase == rules.Standby {
		refusal = errStandby
	}
	driver.OrderRefusal.Store(&refusal)
	driver.IsSuperseded.Store(isSuperseded)
	if isSuperseded {
		driver.Queue.RefuseNewKeys(core.ErrSuperseded)
	} else {
		driver.Queue.RefuseNewKeys(fmt.Errorf("%w: %w", core.ErrNoLane, refusal))
	}
	driver.Queue.DiscardPending()
	cursor := driver.Queue.GetSnapshot().Cursor
	if role != driver.owner.role {
		driver.Logger.Info("the gateway's role has changed", "role", role.Phase, "generation", role.Generation)
	}
	driver.owner = ownerState{role: role, closedSequence: cursor, countedSequence: cursor}
	if role.Phase == rules.Active {
		driver.Queue.RefuseNewKeys(driver.activeRefusal)
		driver.OrderRefusal.Store(nil)
	}
}

// listPending returns the queued entries from sequence on. It returns none once a later generation has delivered that sequence.
func listPending(snapshot queue.Snapshot, sequence uint64) []entry.Entry {
	if sequence < snapshot.Cursor {
		return nil
	}
	return snapshot.Pending[min(sequence-snapshot.Cursor, uint64(len(snapshot.Pending))):]
}

// watchQueue reports the weight of new entries to the machine until ctx ends.
func (driver *Driver) watchQueue(ctx context.Context) {
	_, _ = driver.Queue.WaitForSnapshot(ctx, func(queue.Snapshot) bool {
		driver.updateMachine(func(now time.Duration) {
			owner := &driver.owner
			added := listPending(driver.Queue.GetSnapshot(), owner.countedSequence)
			for _, queued := range added {
				owner.queuedWeight += lane.ComputeWeight(queued)
			}
			owner.countedSequence += uint64(len(added))
			if len(added) > 0 {
				driver.machine.SetQueuedWeight(now, owner.queuedWeight)
			}
		})
		return false
	})
}

// startClose requires that the caller holds mutex.
func (driver *Driver) startClose(request *rules.CloseRequest) {
	owner := &driver.owner
	entries, weight := listPending(driver.Queue.GetSnapshot(), owner.closedSequence), 0
	entries = entries[:min(uint64(len(entries)), owner.countedSequence-owner.closedSequence)]
	for index, queued := range entries {
		if index > 0 && weight+lane.ComputeWeight(queued) > request.MaxWeight {
			entries = entries[:index]
			break
		}
		weight += lane.ComputeWeight(queued)
	}
	if len(entries) == 0 {
		return // A later generation has delivered entries, which ends this role.
	}
	driver.startTask(func() func(time.Duration) {
		chunk := request.BuildChunk(entries)
		return func(now time.Duration) {
			if driver.machine.HandleClosedChunk(now, chunk.Header, owner.queuedWeight-weight) {
				owner.closedSequence += uint64(len(entries))
				owner.queuedWeight -= weight
				driver.storeChunk(chunk, sourceOwn)
			}
		}
	})
}

// startOpenSignature requires that the caller holds mutex.
func (driver *Driver) startOpenSignature(open *lane.Open) {
	driver.startTask(func() func(time.Duration) {
		ctx, cancel := context.WithTimeout(driver.Lifetime, driver.Chain.GetLatest().GetRequestTimeout())
		defer cancel()
		signature, err := driver.Chain.SignWithIdentity(ctx, protocol.GatewayOpen, open.Batch, open.ComputeDigest())
		if err != nil {
			driver.ReportFailure(core.OperationNode, err)
			return nil
		}
		return func(now time.Duration) { driver.machine.HandleOpenSignature(now, open, signature) }
	})
}
