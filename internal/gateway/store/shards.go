package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/storage/segmentlog"
)

const (
	// ShardRetention is the number of later batches that a storer applies before it deletes a shard.
	ShardRetention = 16

	shardSegmentSize = 16 << 20
)

// Shards holds the member's own shard of each recent batch, as an encoded erasure.DescribedShard. It is safe for concurrent use.
type Shards struct {
	log        *segmentlog.Log
	writeMutex sync.Mutex
	// hasLostRecords is set, under writeMutex, until the shards in memory are written again.
	hasLostRecords bool
	// writeCount wakes the callers of WaitForShard.
	writeCount channels.Watermark

	mutex   sync.Mutex
	byBatch map[uint64][]byte
}

// OpenShards loads or creates the shards in options.Directory.
func OpenShards(options Options) (*Shards, error) { return options.openShards("shards") }

// OpenProposals is OpenShards for the batches that the member has led. Each of its shards is the whole batch, as an encoded erasure.Body.
func OpenProposals(options Options) (*Shards, error) { return options.openShards("proposals") }

func (options Options) openShards(name string) (*Shards, error) {
	log, err := options.openLog(name, shardSegmentSize)
	if err != nil {
		return nil, err
	}
	shards := &Shards{log: log, byBatch: map[uint64][]byte{}}
	err = log.ReplayRecords(func(record segmentlog.Record) error {
		shards.byBatch[record.Number] = record.Payload
		return nil
	})
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return shards, nil
}

// SaveShard returns nil once encoded is synced as the shard of batch. It refuses a second, different shard.
func (shards *Shards) SaveShard(batch uint64, encoded []byte) error {
	shards.writeMutex.Lock()
	defer shards.writeMutex.Unlock()
	if stored := shards.FindShard(batch); bytes.Equal(stored, encoded) {
		return shards.log.SyncRecords()
	} else if stored != nil {
		return fmt.Errorf("batch=%d already has a shard of another descriptor", batch)
	}
	if err := shards.log.AppendRecords(segmentlog.Record{Number: batch, Payload: encoded}); err != nil {
		return err
	}
	shards.mutex.Lock()
	defer shards.mutex.Unlock()
	shards.byBatch[batch] = encoded
	shards.writeCount.RaiseValue(shards.writeCount.GetValue() + 1)
	return nil
}

// FindShard returns the shard of batch, or nil.
func (shards *Shards) FindShard(batch uint64) []byte {
	shards.mutex.Lock()
	defer shards.mutex.Unlock()
	return shards.byBatch[batch]
}

// WaitForShard returns the shard of batch, or nil if ctx ends first.
func (shards *Shards) WaitForShard(ctx context.Context, batch uint64) []byte {
	for {
		writeCount := shards.writeCount.GetValue()
		if shard := shards.FindShard(batch); shard != nil || shards.writeCount.WaitForValue(ctx, writeCount+1) != nil {
			return shard
		}
	}
}

// PruneShards deletes the shards that are ShardRetention or more batches before appliedBatch. Its error also reports a damaged or deleted file.
func (shards *Shards) PruneShards(appliedBatch uint64) error {
	firstBatch := max(appliedBatch, ShardRetention) - ShardRetention + 1
	shards.mutex.Lock()
	maps.DeleteFunc(shards.byBatch, func(batch uint64, _ []byte) bool { return batch < firstBatch })
	shards.mutex.Unlock()
	return errors.Join(shards.log.DeleteBefore(firstBatch), shards.repairLog())
}

// repairLog returns the loss of a file or record, and writes the shards again. It does not wait for a concurrent SaveShard.
func (shards *Shards) repairLog() error {
	if !shards.writeMutex.TryLock() {
		return nil
	}
	defer shards.writeMutex.Unlock()
	loss := shards.log.CheckFiles()
	if shards.hasLostRecords = shards.hasLostRecords || loss != nil; !shards.hasLostRecords {
		return nil
	}
	shards.mutex.Lock()
	byBatch := maps.Clone(shards.byBatch)
	shards.mutex.Unlock()
	for _, batch := range slices.Sorted(maps.Keys(byBatch)) {
		if err := shards.log.AppendRecords(segmentlog.Record{Number: batch, Payload: byBatch[batch]}); err != nil {
			return errors.Join(loss, err)
		}
	}
	shards.hasLostRecords = false
	return loss
}

// Close closes the files.
func (shards *Shards) Close() error { return shards.log.Close() }
