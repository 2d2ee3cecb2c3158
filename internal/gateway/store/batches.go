// Package store keeps a gateway's applied batches and its shards of recent ones on disk. Peers can replace both.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/recordlog"
	"laketon.example/laketon/internal/storage/segmentlog"
)

const (
	batchSegmentSize = 64 << 20
	// cachedBatchCount covers the batches between finality and the first possible proof.
	cachedBatchCount = 6
	// minStateCount exceeds the greatest state lag, so that pruning leaves the states that descriptors need.
	minStateCount = 16
)

// ErrPruned reports a batch before the first retained one.
var ErrPruned = errors.New("batch is not retained")

// Options configures both stores.
type Options struct {
	Directory string
	// RetainedBatchCount counts sealed batches, so that an outage prunes nothing. It is at least 1.
	RetainedBatchCount uint64
	// SegmentSize, unless it is 0, replaces the default file sizes.
	SegmentSize int64
	FaultHook   diskfault.Hook
}

func (options Options) openLog(name string, segmentSize int64) (*segmentlog.Log, error) {
	return segmentlog.Open(segmentlog.Options{
		Directory: filepath.Join(options.Directory, name), SegmentSize: cmp.Or(options.SegmentSize, segmentSize), FaultHook: options.FaultHook,
	})
}

// outcomeRecord follows the record of a batch's body, if that has one, and makes the batch applied.
type outcomeRecord struct {
	stream.Outcome
	// sealedCount counts the sealed batches since the store was empty.
	sealedCount uint64
	// firstBatch is the first retained batch. The outcome before it is retained too.
	firstBatch uint64
}

// Transcode implements [codec.Value].
func (record *outcomeRecord) Transcode(c *codec.Codec) {
	record.Outcome.Transcode(c)
	c.Uint64(&record.sealedCount)
	c.Uint64(&record.firstBatch)
}

func computeBodyNumber(batch uint64) uint64    { return 2 * batch }
func computeOutcomeNumber(batch uint64) uint64 { return 2*batch + 1 }

// Batch is an applied batch with its entries. It is immutable.
type Batch struct {
	*stream.Outcome
	Deliveries []entry.Delivery
	// GetTree returns the tree over Deliveries, which it builds at the first call.
	GetTree func() *protocol.Tree
}

func newBatch(outcome *stream.Outcome, deliveries []entry.Delivery) *Batch {
	return &Batch{Outcome: outcome, Deliveries: deliveries, GetTree: sync.OnceValue(func() *protocol.Tree { return entry.BuildTree(deliveries) })}
}

// Batches is the applied part of the stream. One goroutine writes it, and any may read it.
type Batches struct {
	log                *segmentlog.Log
	retainedBatchCount uint64
	repairDirectory    string
	faultHook          diskfault.Hook
	damaged            chan uint64
	lost               chan BatchRange
	// last is nil while the store is empty.
	last         atomic.Pointer[outcomeRecord]
	appliedBatch channels.Watermark
	cache        [cachedBatchCount]atomic.Pointer[Batch]
}

// OpenBatches loads or creates the batches in options.Directory.
func OpenBatches(options Options) (*Batches, error) {
	log, err := options.openLog("batches", batchSegmentSize)
	if err != nil {
		return nil, err
	}
	batches := &Batches{
		log: log, retainedBatchCount: options.RetainedBatchCount, repairDirectory: filepath.Join(options.Directory, "repairs"),
		damaged: make(chan uint64, maxDamagedCount), lost: make(chan BatchRange, maxDamagedCount), faultHook: options.FaultHook,
	}
	// The reader applies the batches after the last intact outcome again.
	for endBatch := (log.GetMaxNumber() + 1) / 2; endBatch > log.GetFirstNumber()/2; endBatch-- {
		if last, err := batches.readRecord(endBatch - 1); err == nil {
			batches.publishRecord(last)
			break
		} else if !isLost(err) {
			return nil, errors.Join(err, log.Close())
		}
	}
	return batches, nil
}

func isLost(err error) bool {
	return errors.Is(err, segmentlog.ErrNotFound) || errors.Is(err, recordlog.ErrDamaged)
}

func (batches *Batches) publishRecord(record *outcomeRecord) {
	batches.last.Store(record)
	batches.appliedBatch.RaiseValue(record.Batch)
}

// GetState returns the state after the last applied batch, or nil before the first ResetState.
func (batches *Batches) GetState() *stream.State {
	if last := batches.last.Load(); last != nil {
		return &last.State
	}
	return nil
}

// GetAppliedBatch returns the last batch that is synced, or 0.
func (batches *Batches) GetAppliedBatch() uint64 { return batches.appliedBatch.GetValue() }

// GetFirstBatch returns the first retained batch, or 0 before the first ResetState.
func (batches *Batches) GetFirstBatch() uint64 {
	if last := batches.last.Load(); last != nil {
		return last.firstBatch
	}
	return 0
}

// WaitForBatch returns nil once batch is applied, or the error of ctx.
func (batches *Batches) WaitForBatch(ctx context.Context, batch uint64) error {
	return batches.appliedBatch.WaitForValue(ctx, batch)
}

// ResetState continues after state, which is not before the applied batch. It moves the stored batches to GetSkippedDirectory.
func (batches *Batches) ResetState(state stream.State) error {
	record := &outcomeRecord{Outcome: stream.Outcome{State: state}, firstBatch: state.Batch + 1}
	if appliedBatch := batches.GetAppliedBatch(); state.Batch < appliedBatch {
		return fmt.Errorf("state has batch=%d, expected at least applied_batch=%d", state.Batch, appliedBatch)
	} else if err := batches.log.MoveSegments(filepath.Base(batches.GetSkippedDirectory(state.Batch + 1))); err != nil {
		return err
	}
	if err := batches.log.AppendRecords(segmentlog.Record{Number: computeOutcomeNumber(state.Batch), Payload: codec.Encode(record)}); err != nil {
		return err
	}
	batches.publishRecord(record)
	return nil
}

// GetSkippedDirectory returns the directory that keeps the batches of a store whose stream has skipped to firstBatch.
func (batches *Batches) GetSkippedDirectory(firstBatch uint64) string {
	return filepath.Join(filepath.Dir(batches.repairDirectory), "batches", fmt.Sprint("before-", firstBatch))
}

// AppendBatch syncs and publishes the batch after the applied one. content is nil if it is void.
func (batches *Batches) AppendBatch(outcome *stream.Outcome, content *stream.Content, deliveries []entry.Delivery) error {
	record := *batches.last.Load()
	if outcome.Batch != record.Batch+1 {
		return fmt.Errorf("outcome has batch=%d, expected %d", outcome.Batch, record.Batch+1)
	}
	record.Outcome = *outcome
	var records []segmentlog.Record
	if content != nil {
		record.sealedCount++
		records = append(records, segmentlog.Record{Number: computeBodyNumber(outcome.Batch), FurtherParts: content.EncodeRecord()})
	}
	if err := batches.log.AppendRecords(append(records, segmentlog.Record{Number: computeOutcomeNumber(outcome.Batch), Payload: codec.Encode(&record)})...); err != nil {
		return err
	}
	batches.cache[outcome.Batch%cachedBatchCount].Store(newBatch(outcome, deliveries))
	batches.publishRecord(&record)
	return nil
}

// PruneBatches advances the first batch until at most the configured number of sealed batches remains, and deletes whole files before it.
// It needs no write, so a lower number frees a full disk. Its error also reports a damaged or deleted file.
func (batches *Batches) PruneBatches() error {
	record := *batches.last.Load()
	for ; record.Batch+1-record.firstBatch > batches.retainedBatchCount; record.firstBatch++ {
		// An unreadable outcome was deleted before a restart, or is damaged. Either way the batch after it cannot be served.
		previous, err := batches.readRecord(record.firstBatch - 1)
		if err != nil && !isLost(err) {
			return err
		} else if err == nil && record.sealedCount-previous.sealedCount <= batches.retainedBatchCount {
			break
		}
	}
	batches.publishRecord(&record)
	firstNumber := computeOutcomeNumber(min(record.firstBatch-1, max(record.Batch, minStateCount)-minStateCount))
	return errors.Join(batches.log.DeleteBefore(firstNumber), batches.pruneRepairs(firstNumber), batches.checkFiles())
}

func (batches *Batches) readRecord(batch uint64) (*outcomeRecord, error) {
	encoded, err := batches.log.ReadRecord(computeOutcomeNumber(batch))
	if err != nil {
		return nil, err
	}
	record := new(outcomeRecord)
	return record, codec.Decode(encoded, record)
}

// CheckRetained returns an error that wraps ErrPruned if batch precedes the first retained batch.
func (batches *Batches) CheckRetained(batch uint64) error {
	if firstBatch := batches.GetFirstBatch(); batch < firstBatch {
		return fmt.Errorf("%w: batch=%d, expected at least first_batch=%d", ErrPruned, batch, firstBatch)
	}
	return nil
}

// ReadOutcome returns the outcome of an applied batch. Of the batch before the first retained one, only the State is meaningful.
func (batches *Batches) ReadOutcome(batch uint64) (*stream.Outcome, error) {
	if cached := batches.findCached(batch); cached != nil {
		return cached.Outcome, nil
	}
	return batches.readStoredOutcome(batch)
}

func (batches *Batches) readStoredOutcome(batch uint64) (*stream.Outcome, error) {
	encoded, err := batches.readRepairable(batch, computeOutcomeNumber(batch))
	if errors.Is(err, ErrDamaged) {
		return nil, err
	} else if err != nil {
		return nil, cmp.Or(batches.CheckRetained(batch), err)
	}
	record := new(outcomeRecord)
	return &record.Outcome, codec.Decode(encoded, record)
}

// ReadBody returns the record, as stream.DecodeRecord reads it, of an applied, sealed batch.
func (batches *Batches) ReadBody(batch uint64) ([]byte, error) {
	outcome, err := batches.ReadOutcome(batch)
	if err := cmp.Or(batches.CheckRetained(batch), err); err != nil {
		return nil, err
	} else if outcome.Descriptor == nil {
		return nil, fmt.Errorf("batch=%d is void", batch)
	}
	encoded, err := batches.readRepairable(batch, computeBodyNumber(batch))
	return encoded, cmp.Or(batches.CheckRetained(batch), err)
}

func (batches *Batches) findCached(batch uint64) *Batch {
	if cached := batches.cache[batch%cachedBatchCount].Load(); cached != nil && cached.Batch == batch {
		return cached
	}
	return nil
}

// ReadBatch returns an applied batch.
func (batches *Batches) ReadBatch(batch uint64) (*Batch, error) {
	if cached, err := batches.findCached(batch), batches.CheckRetained(batch); cached != nil || err != nil {
		return cached, err
	}
	outcome, err := batches.ReadOutcome(batch)
	if err != nil || outcome.Link.EntryCount == 0 {
		return newBatch(outcome, nil), err
	}
	deliveries, err := batches.readDeliveries(batch)
	if err != nil {
		return nil, err
	}
	loaded := newBatch(outcome, deliveries)
	batches.cache[batch%cachedBatchCount].Store(loaded)
	return loaded, nil
}

func (batches *Batches) readDeliveries(batch uint64) ([]entry.Delivery, error) {
	previous, err := batches.ReadOutcome(batch - 1)
	if err != nil {
		return nil, err
	}
	encoded, err := batches.ReadBody(batch)
	if err != nil {
		return nil, err
	}
	content, err := stream.DecodeRecord(encoded)
	if err != nil {
		return nil, err
	} else if content.Body.Descriptor.IsCut {
		return stream.ListDeliveries(previous.Cursors, content.Chunks), nil
	}
	runs, err := entry.ParseRuns(content.Body.Content)
	return previous.SelectDeliveries(runs), err
}

// Close closes the files.
func (batches *Batches) Close() error { return batches.log.Close() }
