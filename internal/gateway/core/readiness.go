package core

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

var errNoSignature = errors.New("the node has signed nothing since the gateway's start")

// SigningMonitor is a [chain.Node] that records whether its node signs. It is safe for concurrent use.
type SigningMonitor struct {
	chain.Node

	mutex     sync.Mutex
	hasSigned bool
	// lastErr is nil after a signature. Otherwise every attempt from firstFailedAt to lastFailedAt has failed.
	lastErr                     error
	firstFailedAt, lastFailedAt time.Time
}

// SignForGateway implements [chain.Node].
func (monitor *SigningMonitor) SignForGateway(ctx context.Context, kind protocol.GatewayKind, batch uint64, digest protocol.Hash) ([]byte, error) {
	signature, err := monitor.Node.SignForGateway(ctx, kind, batch, digest)
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	// A closed batch is a sign of slow leaders, under which entries must stay pending.
	if problem, isProblem := errors.AsType[*document.Problem](err); !isProblem || problem.Type != document.ProblemSealTooLate {
		if monitor.lastFailedAt = time.Now(); monitor.lastErr == nil {
			monitor.firstFailedAt = monitor.lastFailedAt
		}
		if monitor.lastErr = err; err == nil {
			monitor.hasSigned = true
		}
	}
	return signature, err
}

func (monitor *SigningMonitor) hasEverSigned() bool {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	return monitor.hasSigned
}

// checkSignatures returns nil if the node has signed for this process, and has not failed to for maxDuration since.
// A peer can cause single failures, but each honest leader's shard ends the series.
func (monitor *SigningMonitor) checkSignatures(maxDuration time.Duration) error {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if duration := monitor.lastFailedAt.Sub(monitor.firstFailedAt); monitor.lastErr != nil && (duration >= maxDuration || !monitor.hasSigned) {
		return fmt.Errorf("the node has signed nothing for %s: %w", duration.Round(time.Second), monitor.lastErr)
	} else if !monitor.hasSigned {
		return errNoSignature
	}
	return nil
}

// HasSigningFailed reports whether the node has refused every signature for MaxLagBatchCount periods.
func (services *Services) HasSigningFailed() bool {
	err := services.Signing.checkSignatures(MaxLagBatchCount * services.Chain.GetLatest().Parameters.GetPeriod())
	return err != nil && services.Signing.hasEverSigned()
}

// CheckProgress returns nil if an entry that the gateway takes now can become final, and otherwise why it is catching up.
// Void batches do not count, because they depend on other firms.
func (services *Services) CheckProgress() error {
	latest, appliedBatch := services.Chain.GetLatest(), services.Batches.GetAppliedBatch()
	if latest == nil {
		return errors.New("the node has reported no certificate")
	}
	maxDuration := MaxLagBatchCount * latest.Parameters.GetPeriod()
	signingErr, streamErr, orderErr := services.Signing.checkSignatures(maxDuration), services.explainStream(), services.OrderRefusal.Load()
	switch age := time.Since(latest.ReceivedAt); {
	case age > maxDuration:
		return fmt.Errorf("the node has reported no certificate for %s after batch=%d, expected one within %s", age.Round(time.Second), latest.Number, maxDuration)
	case streamErr != nil && services.IsStreamBlocked():
		return streamErr
	case services.Queue.HasMissingEntries():
		return errors.New("the queue lacks acknowledged entries, which the stream has not shown so far")
	case signingErr != nil && (orderErr == nil || !errors.Is(signingErr, errNoSignature)): // A gateway that waits for peers may have requested none.
		return signingErr
	case !services.HasPassedFence():
		return cmp.Or(streamErr, fmt.Errorf("gateway has applied_batch=%d, expected a batch from after its start", appliedBatch))
	case orderErr != nil:
		return *orderErr
	case services.AwaitsPredecessor.Load():
		return errors.New("an earlier gateway of this member may still take entries, or this one was superseded and first delivers its pending ones")
	case appliedBatch+MaxLagBatchCount < latest.Number:
		return cmp.Or(streamErr, fmt.Errorf("gateway has applied_batch=%d, expected at most %d before the node's batch=%d", appliedBatch, MaxLagBatchCount, latest.Number))
	}
	if err := services.StoreFailure.Load(); err != nil && services.HasLanes {
		return fmt.Errorf("the batch after applied_batch=%d cannot be stored: %s", appliedBatch, (*err).Error())
	}
	return services.Queue.CheckDisk()
}

// streamFailure is why the stream has not advanced beyond appliedBatch since firstFailedAt.
type streamFailure struct {
	appliedBatch  uint64
	firstFailedAt time.Time
	err           error
}

// RecordStreamFailure records why the batch after appliedBatch cannot be applied, unless err is nil or that batch is not the next one.
func (services *Services) RecordStreamFailure(appliedBatch uint64, err error) {
	if err == nil || appliedBatch != services.Batches.GetAppliedBatch() {
		return
	}
	failure := &streamFailure{appliedBatch, time.Now(), err}
	if previous := services.findStreamFailure(); previous != nil {
		failure.firstFailedAt = previous.firstFailedAt
	}
	services.streamFailure.Store(failure)
}

func (services *Services) findStreamFailure() *streamFailure {
	if failure := services.streamFailure.Load(); failure != nil && failure.appliedBatch == services.Batches.GetAppliedBatch() {
		return failure
	}
	return nil
}

// IsStreamBlocked reports whether every attempt at the next batch has failed for MaxLagBatchCount periods.
func (services *Services) IsStreamBlocked() bool {
	failure := services.findStreamFailure()
	return failure != nil && time.Since(failure.firstFailedAt) >= MaxLagBatchCount*services.Chain.GetLatest().Parameters.GetPeriod()
}

// explainStream returns the last failure at the next batch, or nil.
func (services *Services) explainStream() error {
	if failure := services.findStreamFailure(); failure != nil {
		return fmt.Errorf("the stream cannot continue after applied_batch=%d: %s", failure.appliedBatch, failure.err.Error())
	}
	return nil
}
