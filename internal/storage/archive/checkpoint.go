package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/transparency-dev/merkle/compact"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// MaxSnapshotSize bounds the argument of SaveCheckpoint, in bytes.
const MaxSnapshotSize = 64 << 20

const (
	checkpointSeries = "checkpoint"
	// lengthSize is the size of the length that precedes an encoded checkpoint.
	lengthSize        = 4
	maxCheckpointSize = 2 * MaxSnapshotSize
	intervalSize      = 16
)

// checkpoint is the state that is stored alternately in two slot files.
type checkpoint struct {
	sequence uint64
	// highestBatch is the highest batch ever stored, even if it is now a gap.
	highestBatch uint64
	// scrubCursor is the batch at which ScrubBatches continues.
	scrubCursor uint64
	stored      intervalSet
	// snapshot is never modified in place.
	snapshot []byte
	// encodedSize bounds the lengths that decoding accepts. It is not stored.
	encodedSize int
}

// Transcode implements [codec.Value].
func (value *checkpoint) Transcode(c *codec.Codec) {
	c.Uint64(&value.sequence)
	c.Uint64(&value.highestBatch)
	c.Uint64(&value.scrubCursor)
	intervalCount, snapshotSize := uint32(len(value.stored)), uint32(len(value.snapshot))
	c.Uint32(&intervalCount)
	c.Uint32(&snapshotSize)
	if c.IsDecoding() {
		if uint64(intervalCount)*intervalSize+uint64(snapshotSize) > uint64(value.encodedSize) || value.highestBatch > MaxBatch {
			c.Fail("intervalCount=%d, snapshotSize=%d or highestBatch=%d is too large", intervalCount, snapshotSize, value.highestBatch)
			return
		}
		value.stored, value.snapshot = make(intervalSet, intervalCount), make([]byte, snapshotSize)
	}
	minFirst := uint64(1)
	for index := range value.stored {
		stored := &value.stored[index]
		c.Uint64(&stored.first)
		c.Uint64(&stored.last)
		if stored.first < minFirst || stored.first > stored.last || stored.last > value.highestBatch {
			c.Fail("interval=%v, expected within %d to %d", *stored, minFirst, value.highestBatch)
		}
		minFirst = stored.last + 2
	}
	c.Fixed(value.snapshot)
}

func buildSlotName(sequence uint64) string { return fmt.Sprintf("checkpoint-%d", sequence%2) }

// buildSlotRecord surrounds encoded with its length and checksum.
func buildSlotRecord(networkID protocol.Hash, series string, encoded []byte) []byte {
	record := append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
	return appendChecksum(computeSeriesSeed(networkID, series), record)
}

// cutSlotRecord splits content after a result of buildSlotRecord.
func cutSlotRecord(networkID protocol.Hash, series string, content []byte) (encoded, rest []byte, isValid bool) {
	if len(content) < lengthSize+checksumSize {
		return nil, nil, false
	}
	recordSize := min(int64(len(content)), lengthSize+int64(binary.BigEndian.Uint32(content))+checksumSize)
	_, isValid = verifyChecksum(computeSeriesSeed(networkID, series), content[:recordSize])
	return content[lengthSize : recordSize-checksumSize], content[recordSize:], isValid
}

// SaveCheckpoint makes every certificate that was stored before the call
// durable, and then durably replaces the snapshot. After an error or a power
// loss during the call, the next Open finds either snapshot. It also deletes the
// segments that are no longer retained.
//
// The kernel may drop the pages of a failed sync. After an error, the caller therefore
// stores again what it has stored since the last successful call, before it retries.
func (a *Archive) SaveCheckpoint(snapshot []byte) error {
	if len(snapshot) > MaxSnapshotSize {
		return fmt.Errorf("save checkpoint: snapshotSize=%d, expected at most %d", len(snapshot), MaxSnapshotSize)
	}
	a.checkpointMutex.Lock()
	defer a.checkpointMutex.Unlock()
	if err := a.files.checkWritable(); err != nil {
		return err
	}
	if err := a.unreportedSyncErr; err != nil {
		a.unreportedSyncErr = nil
		return fmt.Errorf("save checkpoint: %w", err)
	}
	// Deleting first frees space on a full disk, and its failure must not prevent the checkpoint.
	if err := errors.Join(a.removeExpired(), a.writeCheckpoint(bytes.Clone(snapshot))); err != nil {
		return fmt.Errorf("save checkpoint: %w", err)
	}
	return nil
}

// SyncBatches makes every leader certificate that was stored before the call durable, without waiting for the other
// syncs of a checkpoint. After an error, the caller stores again what it has stored since the last successful call.
func (a *Archive) SyncBatches() error {
	if err := a.files.checkWritable(); err != nil {
		return err
	}
	return a.files.syncBatches()
}

// RemoveExpiredSegments deletes the segments that are no longer retained, as SaveCheckpoint does.
func (a *Archive) RemoveExpiredSegments() error {
	a.checkpointMutex.Lock()
	defer a.checkpointMutex.Unlock()
	if err := a.files.checkWritable(); err != nil {
		return err
	}
	err := a.removeExpired()
	if err != nil {
		a.unreportedSyncErr = err
	}
	return err
}

// RemoveAllExpiredSegments is RemoveExpiredSegments without a bound on the work of recomputing the history tree.
func (a *Archive) RemoveAllExpiredSegments(ctx context.Context) error {
	for _, id := range compact.RangeNodes(0, a.getRetentionStart()-1, nil) {
		if _, err := a.resolveNode(id, ctx.Err); err != nil && !errors.Is(err, ErrIncomplete) {
			return err
		}
	}
	return a.RemoveExpiredSegments()
}

// LoadCheckpoint returns the latest snapshot that is intact on disk, or nil if
// there is none or it is empty. If the latest is damaged, that is the one before.
func (a *Archive) LoadCheckpoint() ([]byte, error) {
	a.stateMutex.RLock()
	defer a.stateMutex.RUnlock()
	return append([]byte(nil), a.state.snapshot...), nil
}

// writeCheckpoint requires a.checkpointMutex. A failed attempt leaves the
// sequence unchanged, so the retry overwrites the same slot.
func (a *Archive) writeCheckpoint(snapshot []byte) error {
	if a.areSettingsUnsaved {
		_ = a.saveSettings() // Open has logged the failure.
	}
	a.refreshHeadFrontier()
	frontier := a.encodeHeadFrontier()
	failedSyncCount := a.files.failedSyncCount.Load()
	a.stateMutex.RLock()
	next, unlisted := a.state, slices.Clone(a.unlisted)
	next.stored = slices.Clone(next.stored)
	a.stateMutex.RUnlock()
	for batch := range a.unwritten.Range {
		next.stored.removeInterval(batch.(uint64), batch.(uint64))
	}
	next.sequence++
	next.snapshot = snapshot
	if err := a.files.syncFiles(); err != nil {
		return err
	}
	if a.files.failedSyncCount.Load() > a.checkedSyncCount {
		if err := a.discardLostRecords(unlisted, &next.stored); err != nil {
			return err
		}
	}

	record := append(buildSlotRecord(a.options.NetworkID, checkpointSeries, codec.Encode(&next)), frontier...)
	name := buildSlotName(next.sequence)
	if err := a.files.writeAt(name, record, 0, math.MaxInt64); err != nil {
		return err
	}
	a.slotRecords[next.sequence%2].Store(&record)
	a.files.markDirty(name, dirtyRange{end: int64(len(record))})
	if err := a.files.syncFiles(); err != nil {
		return err
	}
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	a.state.sequence, a.state.snapshot = next.sequence, snapshot
	a.checkedSyncCount = failedSyncCount
	for _, listed := range unlisted {
		a.unlisted.removeInterval(listed.first, listed.last)
	}
	return nil
}

// discardLostRecords turns those of batches whose pages a failed sync dropped into gaps, and removes them from listed.
// Back-fill keeps no copy that it could store again, so it must fetch them.
func (a *Archive) discardLostRecords(batches intervalSet, listed *intervalSet) error {
	for _, written := range batches {
		for batch := written.first; batch <= written.last; {
			run, err := a.readStoredRun(batch, written.last-batch+1)
			if errors.Is(err, ErrNotFound) || errors.Is(err, ErrPruned) {
				listed.removeInterval(batch, batch)
			} else if err != nil {
				return err
			}
			batch += uint64(max(1, len(run)))
		}
	}
	return nil
}

// readSlot returns the checkpoint in a slot, with sequence 0 if there is no valid one.
func (a *Archive) readSlot(slotIndex uint64) (checkpoint, error) {
	name := buildSlotName(slotIndex)
	fileSize, err := a.files.getSize(name)
	if err != nil || fileSize == 0 {
		return checkpoint{}, err
	}
	content := make([]byte, max(lengthSize, min(fileSize, maxCheckpointSize)))
	if err := a.files.readAt(name, content, 0); err != nil && !errors.Is(err, syscall.EIO) {
		return checkpoint{}, err
	}
	encoded, rest, isValid := cutSlotRecord(a.options.NetworkID, checkpointSeries, content)
	value := checkpoint{encodedSize: lengthSize + len(encoded)}
	isValid = isValid && codec.Decode(encoded, &value) == nil
	if !isValid || value.sequence%2 != slotIndex {
		a.options.Logger.Warn("archive checkpoint is incomplete or damaged and is ignored", "path", a.files.getPath(name))
		return checkpoint{}, nil
	}
	a.slotRecords[slotIndex].Store(&content)
	a.loadHeadFrontier(rest)
	return value, nil
}

// removeExpired deletes the batches and round certificates that are no longer retained.
func (a *Archive) removeExpired() error {
	if err := a.rounds.removeSegments(a.computeFirstRoundSegment()); err != nil {
		return err
	}
	expiredCount := a.getRetentionStart() - 1
	endIndex := expiredCount >> a.batches.height
	if endIndex == 0 || !slices.ContainsFunc(a.batches.listSegments(), func(id segmentID) bool { return id.index < endIndex }) {
		return nil
	}
	if err := a.preserveFrontier(expiredCount); errors.Is(err, errReadBudgetExhausted) {
		return nil
	} else if err != nil {
		return err
	}
	if err := a.files.syncFiles(); err != nil {
		return err
	}
	a.stateMutex.Lock()
	a.state.stored.removeInterval(1, expiredCount)
	a.stateMutex.Unlock()
	return a.batches.removeSegments(endIndex)
}
