// Package core holds what the roles of one gateway share: the chain, the peers, the stores and the metrics.
package core

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/mesh"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/queue"
	"laketon.example/laketon/internal/gateway/store"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	// MaxLagBatchCount is the number of batches by which the stream may trail the node while the gateway takes entries.
	// The node may be silent, or fail to sign, for as many periods.
	MaxLagBatchCount = 40

	minRetryDelay   = 50 * time.Millisecond
	maxRetryDelay   = time.Second
	warningInterval = 10 * time.Second
)

// The reasons for which a gateway permanently refuses new keys.
var (
	ErrSuperseded    = errors.New("a newer gateway of this member has started")
	ErrMemberLeaving = errors.New("an approved change removes this member")
	ErrStopping      = errors.New("the gateway is stopping")
)

// ErrNoLane is the refusal of a new key while the gateway does not hold its member's lane.
var ErrNoLane = errors.New("the gateway takes no entries")

// Services is safe for concurrent use. Its exported fields do not change once a role has started.
type Services struct {
	Member protocol.MemberID
	// UploadBytesPerSecond is the gateway's share of the uplink. It may be infinite.
	UploadBytesPerSecond float64
	// HasLanes selects the data plane. Only lanes use Pacer.
	HasLanes bool
	Pacer    *mesh.Pacer

	Chain *chain.Chain
	// Signing is the Node of Chain.
	Signing *SigningMonitor
	Peers   *peer.Network
	Queue   *queue.Queue
	Batches *store.Batches
	// Proposals holds the whole content of each recent batch that Member has led.
	Shards, Proposals *store.Shards
	Certificates      *store.Certificates
	Metrics           *Metrics
	Logger            *slog.Logger

	Congestion Congestion

	// Lifetime ends when the gateway stops. It then waits for Goroutines before it closes the stores.
	Lifetime   context.Context
	Goroutines sync.WaitGroup
	// FenceBatch was certified after this process started, or is 0. A run is valid only in its
	// own batch, so once FenceBatch is applied, every run of an earlier process is decided.
	FenceBatch atomic.Uint64
	// IsSuperseded is set once a later gateway of Member has started. After a restart it stays set until the pending entries are final.
	IsSuperseded atomic.Bool
	// AwaitsPredecessor is set while another gateway of Member may still take entries, unless that has superseded this process.
	AwaitsPredecessor atomic.Bool
	// HoldsRuns is set while a new data directory may have entries that must follow those of a predecessor.
	HoldsRuns atomic.Bool
	// OrderRefusal is nil unless an earlier gateway of Member, whose entries must come first, is silent or delivers none.
	OrderRefusal atomic.Pointer[error]
	// ReceivesChunks is set while peers send their chunks to this gateway, and not to another one of Member.
	ReceivesChunks atomic.Bool
	// StoreFailure is nil unless the last attempt to store the next batch has failed.
	StoreFailure atomic.Pointer[error]
	// RetainingHandoverBatch is the latest scheduled handover that is known to keep Member.
	RetainingHandoverBatch atomic.Uint64
	// LastRunBatch is the last batch that can deliver entries of Member, or nil unless that is leaving.
	LastRunBatch atomic.Pointer[uint64]

	streamFailure atomic.Pointer[streamFailure]
	// warnings maps an Operation to its *rate.Sometimes.
	warnings sync.Map
}

// GetState returns the State of a [document.GatewayStatus].
func (services *Services) GetState() string {
	switch lastRunBatch := services.LastRunBatch.Load(); {
	case lastRunBatch != nil && services.Batches.GetAppliedBatch() >= *lastRunBatch:
		return document.GatewayLeft
	case services.IsSuperseded.Load() && !services.AwaitsPredecessor.Load():
		return document.GatewaySuperseded
	case lastRunBatch != nil && services.HasLanes && services.OrderRefusal.Load() != nil:
		return document.GatewayCatchingUp
	case lastRunBatch != nil && services.HasPassedFence() && !services.AwaitsPredecessor.Load():
		return document.GatewayLeaving
	case services.CheckProgress() != nil:
		return document.GatewayCatchingUp
	}
	return document.GatewayReady
}

// IsFormerMember reports whether the handover that removes Member is certified.
func (services *Services) IsFormerMember() bool {
	return entry.FindRemoval(services.Chain.Node.GetTrustStore(), services.Member) != nil
}

// HasPassedFence reports whether the gateway may take and send entries.
func (services *Services) HasPassedFence() bool {
	fenceBatch := services.FenceBatch.Load()
	return fenceBatch > 0 && services.Batches.GetAppliedBatch() >= fenceBatch && !services.Queue.HasMissingEntries()
}

// WaitForState returns the synced state that the descriptor of batch must hold.
func (services *Services) WaitForState(ctx context.Context, batch *chain.Batch) (*stream.State, error) {
	if err := services.Batches.WaitForBatch(ctx, batch.GetStateBatch()); err != nil {
		return nil, fmt.Errorf("appliedBatch=%d, expected at least %d: %w", services.Batches.GetAppliedBatch(), batch.GetStateBatch(), err)
	}
	return services.ReadState(batch.GetStateBatch())
}

// ReadState returns the state after a batch that is applied or precedes the stream.
func (services *Services) ReadState(batch uint64) (*stream.State, error) {
	if batch < services.Chain.FindStreamStart() {
		return new(stream.NewInitialState(services.Chain.FindVerifier(batch), batch)), nil
	}
	outcome, err := services.Batches.ReadOutcome(batch)
	if err != nil {
		return nil, err
	}
	return &outcome.State, nil
}

// SealBatch submits the seal of a batch that Member leads, and repeats a failed request while the batch is open.
func (services *Services) SealBatch(
	ctx context.Context, batch *chain.Batch, digest protocol.Hash, availability *protocol.Availability,
) (err error) {
	services.RetryOperation(ctx, OperationNode, func() error {
		if err = services.Chain.Node.SubmitSeal(ctx, batch.Number, digest, availability); services.Chain.IsOpen(batch) {
			return err
		}
		return nil
	})
	services.Metrics.LeadDuration.Observe(time.Since(batch.ReceivedAt).Seconds())
	return cmp.Or(err, ctx.Err())
}

// ReportFailure counts a failure of operation, and logs it unless that was done recently. It ignores nil, and the errors of a shutdown.
func (services *Services) ReportFailure(operation Operation, err error) {
	if err == nil || services.Lifetime.Err() != nil {
		return
	}
	services.Metrics.failures.WithLabelValues(string(operation)).Inc()
	limiter, _ := services.warnings.LoadOrStore(operation, &rate.Sometimes{Interval: warningInterval})
	limiter.(*rate.Sometimes).Do(func() { services.Logger.Warn("gateway operation failed", "operation", operation, "error", err) })
}

// RetryOperation calls attempt until that succeeds, and returns false if ctx ends first.
func (services *Services) RetryOperation(ctx context.Context, operation Operation, attempt func() error) bool {
	for delay := minRetryDelay; ctx.Err() == nil; delay = backoff.DoubleDelay(delay, minRetryDelay, maxRetryDelay) {
		err := attempt()
		if err == nil {
			return true
		} else if ctx.Err() == nil {
			services.ReportFailure(operation, err)
		}
		channels.WaitForDelay(ctx, delay)
	}
	return false
}
