// Package chain follows the certified batches through the firm's own node.
package chain

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

const (
	cachedBatchCount = 64
	// minRequestTimeout keeps a short period from failing every request on a slow network.
	minRequestTimeout = 5 * time.Second
)

// Batch is a certified batch with its member set. It is immutable.
type Batch struct {
	Number      uint64
	Header      *protocol.Header
	Certificate *protocol.LeaderCertificate
	Verifier    *protocol.Verifier
	Parameters  protocol.Parameters
	Code        erasure.Code
	ReceivedAt  time.Time
}

// ComputeStateBatch returns the batch whose state is in the descriptor of the batch with the given number.
func ComputeStateBatch(number uint64, parameters protocol.Parameters) uint64 {
	stateLag := entry.ComputeStateLag(parameters)
	return max(number, stateLag) - stateLag
}

// GetStateBatch is [ComputeStateBatch] for batch.
func (batch *Batch) GetStateBatch() uint64 { return ComputeStateBatch(batch.Number, batch.Parameters) }

// GetRecordingBatch returns the batch whose header records batch as sealed or void, unless a handover before it raises the seal lag.
func (batch *Batch) GetRecordingBatch() uint64 {
	return batch.Number + uint64(batch.Parameters.SealLag)
}

// GetHandoverBatch returns the last batch of the member set of batch, or 0 if its header names no successor.
func (batch *Batch) GetHandoverBatch() uint64 {
	if batch.Header.NextMemberSetHash == batch.Header.MemberSetHash {
		return 0
	}
	return batch.getEpochEnd()
}

// GetPossibleHandoverBatch is GetHandoverBatch, but also returns the epoch's last batch while a later header can name a successor.
func (batch *Batch) GetPossibleHandoverBatch() uint64 {
	if batch.Verifier.CanNameNextSet(&protocol.Header{Batch: batch.Number + 1, EpochStart: batch.Header.EpochStart}) {
		return batch.getEpochEnd()
	}
	return batch.GetHandoverBatch()
}

func (batch *Batch) getEpochEnd() uint64 {
	return batch.Header.EpochStart + uint64(batch.Parameters.EpochLength) - 1
}

// GetRequestTimeout returns a duration that exceeds the time for which batch is open, unless consensus stalls.
func (batch *Batch) GetRequestTimeout() time.Duration {
	return max(minRequestTimeout, time.Duration(batch.Parameters.SealLag+1)*batch.Parameters.GetPeriod())
}

// ComputeSealSchedule returns the schedule of batch from its ReceivedAt. A certificate that arrives after its slot has started
// shortens the window, down to the minimum collection time. A wrong clock can thus cost slack, but never a batch.
func (batch *Batch) ComputeSealSchedule() protocol.SealSchedule {
	schedule := batch.Parameters.ComputeSealSchedule()
	lateness := batch.ReceivedAt.Sub(time.UnixMilli(batch.Verifier.ComputeSlotStart(batch.Header.TimeUnixMillis)))
	lateness = max(0, min(lateness, schedule.MaxCollection-schedule.MinCollection))
	schedule.Window, schedule.MaxCollection = schedule.Window-lateness, schedule.MaxCollection-lateness
	return schedule
}

// HasMember reports whether member is in the member set of batch.
func (batch *Batch) HasMember(member protocol.MemberID) bool {
	return batch.Verifier.MemberSet.FindMember(member) != nil
}

// Chain is safe for concurrent use.
type Chain struct {
	Node Node
	// FetchPruned returns a verified certificate that Node lacks. It is set before the first call of WaitForBatch.
	FetchPruned func(ctx context.Context, number uint64) (*protocol.LeaderCertificate, error)

	latestNumber channels.Watermark
	latest       atomic.Pointer[Batch]
	// A replay of old batches fills fetched, so that it does not evict the open ones from watched.
	watched, fetched [cachedBatchCount]atomic.Pointer[Batch]
}

// FollowNode publishes each new certificate until the watch fails.
func (chain *Chain) FollowNode(ctx context.Context) error {
	return chain.Node.WatchCertificates(ctx, func(certificate *protocol.LeaderCertificate) {
		if certificate.Header.Batch <= chain.GetLatestNumber() {
			return
		}
		batch := chain.newBatch(certificate)
		chain.watched[batch.Number%cachedBatchCount].Store(batch)
		chain.latest.Store(batch)
		chain.latestNumber.RaiseValue(batch.Number)
	})
}

func (chain *Chain) newBatch(certificate *protocol.LeaderCertificate) *Batch {
	verifier := chain.FindVerifier(certificate.Header.Batch)
	return &Batch{
		Number: certificate.Header.Batch, Header: &certificate.Header, Certificate: certificate, Verifier: verifier,
		Parameters: verifier.MemberSet.Parameters, Code: erasure.NewCode(verifier.GetMemberCount()), ReceivedAt: time.Now(),
	}
}

// FindVerifier returns the verifier of the member set of a certified batch.
func (chain *Chain) FindVerifier(number uint64) *protocol.Verifier {
	return entry.FindBatchVerifier(chain.Node.GetTrustStore(), number)
}

// FindStreamStart returns the first batch whose member set has gateways. The latest set must have them.
func (chain *Chain) FindStreamStart() uint64 {
	trust := chain.Node.GetTrustStore()
	if trust.GetGenesis().MemberSet.Parameters.HasGateway() {
		return 1
	}
	handovers := trust.ListHandovers()
	index := slices.IndexFunc(handovers, func(handover *protocol.Handover) bool { return handover.Update.Parameters.HasGateway() })
	return handovers[index].Certificate.Header.Batch + 1
}

// GetLatestNumber returns the highest certified batch, or 0.
func (chain *Chain) GetLatestNumber() uint64 { return chain.latestNumber.GetValue() }

// GetLatest returns the highest certified batch, or nil.
func (chain *Chain) GetLatest() *Batch { return chain.latest.Load() }

// WaitForLatest returns the highest certified batch, once that is at least minNumber.
func (chain *Chain) WaitForLatest(ctx context.Context, minNumber uint64) (*Batch, error) {
	if err := chain.latestNumber.WaitForValue(ctx, max(1, minNumber)); err != nil {
		return nil, fmt.Errorf("wait for the certificate of batch=%d: %w", minNumber, err)
	}
	return chain.latest.Load(), nil
}

// IterateLatest yields the highest certified batch whenever that has changed, until ctx ends.
func (chain *Chain) IterateLatest(ctx context.Context) iter.Seq[*Batch] {
	return func(yield func(*Batch) bool) {
		batch, err := chain.WaitForLatest(ctx, 0)
		for err == nil && ctx.Err() == nil && yield(batch) {
			batch, err = chain.WaitForLatest(ctx, batch.Number+1)
		}
	}
}

// WaitForBatch returns a batch once it is certified.
func (chain *Chain) WaitForBatch(ctx context.Context, number uint64) (*Batch, error) {
	if _, err := chain.WaitForLatest(ctx, number); err != nil {
		return nil, err
	}
	index := number % cachedBatchCount
	for _, cached := range []*Batch{chain.watched[index].Load(), chain.fetched[index].Load()} {
		if cached != nil && cached.Number == number {
			return cached, nil
		}
	}
	certificate, err := chain.Node.GetCertificate(ctx, number)
	// A gap at the node can last: its peers may have pruned it, and a former member's node repairs none.
	if nodeErr := err; nodeErr != nil && ctx.Err() == nil {
		if certificate, err = chain.FetchPruned(ctx, number); err != nil && !IsPruned(nodeErr) {
			err = fmt.Errorf("%w; from peers: %s", nodeErr, err.Error())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("get the certificate of batch=%d: %w", number, err)
	}
	batch := chain.newBatch(certificate)
	chain.fetched[index].Store(batch)
	return batch, nil
}

// IsOpen reports whether batch has gateways and can still be sealed.
func (chain *Chain) IsOpen(batch *Batch) bool {
	return batch.Parameters.HasGateway() && chain.GetLatestNumber() < batch.GetRecordingBatch()
}

// IsRecent reports whether batch was decided by one of the last three headers, so that peers still serve its single chunks.
func (chain *Chain) IsRecent(batch *Batch) bool {
	return chain.GetLatestNumber() <= batch.GetRecordingBatch()+2
}

// CheckOpen returns nil if batch is open.
func (chain *Chain) CheckOpen(batch *Batch) error {
	if !chain.IsOpen(batch) {
		return fmt.Errorf("batch=%d is not open at latestBatch=%d", batch.Number, chain.GetLatestNumber())
	}
	return nil
}

// WaitForRecentBatch is WaitForBatch for a peer's request, which can overtake the certificate. It never asks the node.
func (chain *Chain) WaitForRecentBatch(ctx context.Context, number uint64) (*Batch, error) {
	latest, err := chain.WaitForLatest(ctx, number)
	if err != nil {
		return nil, err
	}
	if batch := chain.watched[number%cachedBatchCount].Load(); batch != nil && batch.Number == number {
		return batch, nil
	}
	return nil, fmt.Errorf("batch=%d is not among the recent ones at latestBatch=%d", number, latest.Number)
}

// WaitForOpenBatch is WaitForRecentBatch, and refuses a batch that is not open.
func (chain *Chain) WaitForOpenBatch(ctx context.Context, number uint64) (*Batch, error) {
	batch, err := chain.WaitForRecentBatch(ctx, number)
	if err != nil {
		return nil, err
	}
	return batch, chain.CheckOpen(batch)
}

// WaitForSeal returns the first batch whose header makes the given one final, and the sealed digest, which is nil for void.
func (chain *Chain) WaitForSeal(ctx context.Context, number uint64) (recording *Batch, digest *protocol.Hash, err error) {
	for later := number + 1; later <= number+protocol.MaxSealLag; later++ {
		recording, err = chain.WaitForBatch(ctx, later)
		if err != nil {
			return nil, nil, err
		}
		if digest, isFinal := recording.Verifier.FindOutcome(recording.Header, number); isFinal {
			return recording, digest, nil
		}
	}
	return nil, nil, fmt.Errorf("none of the %d headers after batch=%d records its outcome", protocol.MaxSealLag, number)
}

// SignWithIdentity returns the member's signature of a run or a record.
func (chain *Chain) SignWithIdentity(ctx context.Context, kind protocol.GatewayKind, batch uint64, digest protocol.Hash) (signature protocol.Signature, err error) {
	encoded, err := chain.Node.SignForGateway(ctx, kind, batch, digest)
	if err == nil {
		err = codec.Decode(encoded, &signature)
	}
	if err != nil {
		return signature, fmt.Errorf("sign %s for batch=%d: %w", kind, batch, err)
	}
	return signature, nil
}
