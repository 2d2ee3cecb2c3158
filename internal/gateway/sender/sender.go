// Package sender sends the firm's pending entries to the leader of each batch.
package sender

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
)

// applyWaitDivisor divides the period into the time for which a run waits for the batch that its certificate has made final.
const applyWaitDivisor = 10

// initialWindowSize is TCP's initial congestion window in bytes. A run that fits it is late because of the distance, not its size.
const initialWindowSize = 14_000

type sender struct {
	*core.Services
	mutex  sync.Mutex
	window stream.SendWindow
}

// SendRuns sends at most one run for each batch after the fence, until ctx ends.
func SendRuns(ctx context.Context, services *core.Services) {
	sender := &sender{Services: services}
	for batch := range services.Chain.IterateLatest(ctx) {
		if !services.HasPassedFence() || !sender.canLearnOutcome(batch) || !sender.hasTurn(batch) {
			continue
		}
		sender.waitForFinalBatches(ctx, batch)
		if run := sender.buildRun(batch); run != nil {
			services.Goroutines.Go(func() { sender.recordReply(batch, run, sender.sendRun(ctx, batch, run)) })
		}
	}
}

// canLearnOutcome reports whether the member is certain to be in the set until batch is final. Its node receives no later certificate.
func (sender *sender) canLearnOutcome(batch *chain.Batch) bool {
	handoverBatch := batch.GetPossibleHandoverBatch()
	return batch.HasMember(sender.Member) && (handoverBatch == 0 || batch.GetRecordingBatch() <= handoverBatch || handoverBatch == sender.RetainingHandoverBatch.Load())
}

// hasTurn reports whether no earlier gateway of the member has pending entries, which precede this one's.
// The node signs one run for each batch, so a gateway without peers leaves that to another.
func (sender *sender) hasTurn(batch *chain.Batch) bool {
	earlier, _ := sender.Peers.FindEarlierDrainingGateway()
	return earlier == nil && !sender.HoldsRuns.Load() && (batch.Header.Leader == sender.Member || sender.Peers.CountPeers() > 0)
}

// waitForFinalBatches lets the run for batch repeat the entries that a leader has just omitted.
func (sender *sender) waitForFinalBatches(ctx context.Context, batch *chain.Batch) {
	finalBatch := batch.Number - uint64(batch.Parameters.SealLag)
	for batch.Header.FindEarlySeal(finalBatch+1) != nil {
		finalBatch++
	}
	ctx, cancel := context.WithDeadline(ctx, batch.ReceivedAt.Add(batch.Parameters.GetPeriod()/applyWaitDivisor))
	defer cancel()
	_ = sender.Batches.WaitForBatch(ctx, finalBatch) // After a timeout, the window predicts the cursor.
}

func (sender *sender) buildRun(batch *chain.Batch) *entry.Run {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	queued, maxRunSize := sender.Queue.GetSnapshot(), stream.ComputeMaxRunSize(batch.Parameters.GetMaxBatchBytes())
	sender.window.SetCongestion(sender.Congestion.GetControl(), batch.Verifier.GetMemberCount())
	// A gateway that lags too far to sign for batch is probably not the only one. Smaller batches let them catch up.
	if queued.AppliedBatch < batch.GetStateBatch() && sender.window.HasUndecidedRun(queued.AppliedBatch) {
		return nil
	}
	firstSequence, entries := sender.window.SelectEntries(batch.Number, queued.AppliedBatch, queued.Cursor, queued.Pending, maxRunSize)
	if len(entries) == 0 {
		return nil
	}
	return entry.NewRun(sender.Member, firstSequence, entry.GetLastTag(queued.LastTag, queued.Pending[:firstSequence-queued.Cursor]), entries)
}

func (sender *sender) sendRun(ctx context.Context, batch *chain.Batch, run *entry.Run) error {
	ctx, cancel := context.WithTimeout(ctx, batch.GetRequestTimeout())
	defer cancel()
	signature, err := sender.Chain.SignWithIdentity(ctx, protocol.GatewayRun, batch.Number, run.ComputeDigest())
	if err != nil {
		return err
	}
	run.SetSignature(signature)
	_, err = sender.Peers.CallMember(ctx, batch.Header.Leader, peer.PutRun, batch.Number, run.Encoded, 0)
	return err
}

func (sender *sender) recordReply(batch *chain.Batch, run *entry.Run, err error) {
	reply := stream.ReplyAccepted
	if errors.Is(err, peer.ErrUnreachable) || errors.Is(err, peer.ErrLateRun) && len(run.Encoded) <= initialWindowSize {
		reply = stream.ReplyUnreachable
	} else if err != nil {
		reply = stream.ReplyRefused
	}
	if err != nil {
		sender.ReportFailure(core.OperationSend, fmt.Errorf("batch=%d leader=%d: %w", batch.Number, batch.Header.Leader, err))
	}
	sender.Metrics.Runs.WithLabelValues(string(reply)).Inc()
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	sender.window.RecordReply(batch.Number, reply)
}
