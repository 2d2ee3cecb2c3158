package chunkstore

import (
	"context"
	"errors"
	"slices"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/segmentlog"
)

const (
	retryDelay = 250 * time.Millisecond
	// slackSegmentCount is the size of deleted chunks, in segments, that never causes a copy.
	slackSegmentCount = 4
	// recordOverhead exceeds the bytes that a record adds to its chunk.
	recordOverhead = 64
	// maxCopySize is the number of bytes from which one sync copies no further chunk, so that copies delay new chunks little.
	maxCopySize = 2 << 20
)

// writerState belongs to the goroutine of RunWriter.
type writerState struct {
	// recordSizes has an element for each record from that of the oldest stored chunk on, and spannedSize is their sum.
	recordSizes []recordSize
	spannedSize int
	lastNumber  uint64
}

type recordSize struct {
	number uint64
	size   int
}

// recordWrite makes number the last record of written. The caller holds mutex, and is the writer.
func (store *Store[Chunk]) recordWrite(written *storedChunk[Chunk], number uint64) {
	state := &store.writerState
	state.recordSizes = append(state.recordSizes, recordSize{number, written.size + recordOverhead})
	state.spannedSize += written.size + recordOverhead
	state.lastNumber = max(state.lastNumber, number)
	switch {
	case store.chunks[written.id] != written:
		return
	case written.logElement != nil:
		store.logged.MoveToBack(written.logElement)
	default:
		written.logElement = store.logged.PushBack(written)
	}
	written.number = number
}

// RunWriter syncs the added chunks, and deletes the files of deleted ones, until ctx ends. It repeats a failed write.
func (store *Store[Chunk]) RunWriter(ctx context.Context) {
	for channels.WaitForSignal(ctx, store.hasWork) {
		startTime, delay := time.Now(), store.options.GetSyncInterval()
		// Deleting first frees a full disk.
		if err := errors.Join(store.deleteSegments(), store.writeChunks()); err != nil {
			store.options.ReportFailure(err)
			channels.SendSignal(store.hasWork)
			delay = retryDelay
		}
		channels.WaitForDelay(ctx, delay-time.Since(startTime))
	}
}

// deleteSegments deletes the segments before the oldest stored chunk.
func (store *Store[Chunk]) deleteSegments() error {
	state := &store.writerState
	firstNumber := state.lastNumber + 1
	store.mutex.Lock()
	if oldest := store.logged.Front(); oldest != nil {
		firstNumber = oldest.Value.(*storedChunk[Chunk]).number
	}
	store.mutex.Unlock()
	for len(state.recordSizes) > 0 && state.recordSizes[0].number < firstNumber {
		state.spannedSize -= state.recordSizes[0].size
		state.recordSizes = state.recordSizes[1:]
	}
	return store.log.DeleteBefore(firstNumber)
}

// selectChunks returns the chunks of the next sync: the new ones, and the oldest ones if those retain too many deleted bytes.
func (store *Store[Chunk]) selectChunks() (added, copied []*storedChunk[Chunk]) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	maxSpannedSize := 2*(store.storedSize+recordOverhead*len(store.chunks)) + slackSegmentCount*int(store.options.SegmentSize)
	if store.writerState.spannedSize > maxSpannedSize {
		// Copying at least as fast as chunks arrive keeps the bound under any load.
		for element, size := store.logged.Front(), 0; element != nil && size < maxCopySize+store.unsyncedSize; element = element.Next() {
			copied = append(copied, element.Value.(*storedChunk[Chunk]))
			size += element.Value.(*storedChunk[Chunk]).size
		}
	}
	return slices.Clone(store.unsynced), copied
}

func (store *Store[Chunk]) writeChunks() error {
	added, copied := store.selectChunks()
	var written []*storedChunk[Chunk]
	var records []segmentlog.Record
	for _, selected := range slices.Concat(added, copied) {
		decoded, err := store.readChunk(selected.id)
		if errors.Is(err, ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		written = append(written, selected)
		number := max(store.writerState.lastNumber, store.log.GetMaxNumber()) + uint64(len(written))
		records = append(records, segmentlog.Record{Number: number, FurtherParts: store.options.EncodeChunk(decoded)})
	}
	if len(records) > 0 {
		if err := store.log.AppendRecords(records...); err != nil {
			return err
		}
	}
	if ids := store.completeSync(added, written, records); len(ids) > 0 {
		store.options.HandleSynced(ids)
	}
	if len(copied) > 0 {
		channels.SendSignal(store.hasWork)
	}
	store.options.ReportFailure(store.log.CheckFiles())
	return nil
}

// completeSync returns the ids of the chunks of added that are still stored.
func (store *Store[Chunk]) completeSync(added, written []*storedChunk[Chunk], records []segmentlog.Record) (ids []protocol.Hash) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for index, record := range records {
		store.recordWrite(written[index], record.Number)
	}
	store.unsynced = slices.Delete(store.unsynced, 0, len(added))
	for _, synced := range added {
		store.unsyncedSize -= synced.size
		if store.chunks[synced.id] == synced {
			store.cacheChunk(synced)
			ids = append(ids, synced.id)
		}
	}
	return ids
}
