// Package chunkstore keeps the undelivered chunks of all lanes, so that a gateway's acknowledgement outlasts its crash.
//
// Chunks are appended to one log, and share their syncs. A chunk never expires: it stays until [Store.DeleteChunks].
// The log loses whole segments from its start, so the writer copies the chunks that remain in an old segment to its end.
// The files therefore hold at most twice the stored bytes, plus a few segments, whichever chunks a faulty lane leaves undelivered.
// The lane rules bound the stored bytes of each lane.
package chunkstore

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/recordlog"
	"laketon.example/laketon/internal/storage/segmentlog"
)

const (
	defaultSegmentSize  = 32 << 20
	defaultMaxCacheSize = 256 << 20
	// maxUnsyncedSize bounds the memory of the chunks that wait for a slow or failing disk.
	maxUnsyncedSize = 128 << 20
)

// ErrNotFound reports a chunk that was never added, or is deleted or lost.
var ErrNotFound = errors.New("chunk is not stored")

// Options configures a [Store] of chunks with the immutable type Chunk. A size of 0 selects its default.
type Options[Chunk any] struct {
	// Directory is the parent of chunks/.
	Directory string
	// MaxCacheSize bounds the encoded bytes of the synced chunks in memory.
	MaxCacheSize int
	SegmentSize  int64
	FaultHook    diskfault.Hook
	// GetSyncInterval returns the least time from the start of one sync to that of the next.
	GetSyncInterval func() time.Duration
	// EncodeChunk returns the parts whose concatenation DecodeChunk accepts.
	EncodeChunk func(*Chunk) [][]byte
	DecodeChunk func(encoded []byte) (protocol.Hash, *Chunk, error)
	// HandleSynced receives each added chunk once, after its sync, in the order of AddChunk. It runs in the goroutine of RunWriter.
	HandleSynced func(ids []protocol.Hash)
	// ReportFailure also receives nil.
	ReportFailure func(error)
}

type storedChunk[Chunk any] struct {
	id   protocol.Hash
	size int
	// decoded is nil unless the chunk is unsynced or cached.
	decoded *Chunk
	// number is that of the chunk's last record, or 0 before its first sync.
	number uint64
	// logElement is in Store.logged once number is set. cacheElement is in Store.cached while such a chunk has decoded.
	logElement, cacheElement *list.Element
}

// Store is safe for concurrent use.
type Store[Chunk any] struct {
	options     Options[Chunk]
	log         *segmentlog.Log
	hasWork     chan struct{}
	writerState writerState

	mutex  sync.Mutex
	chunks map[protocol.Hash]*storedChunk[Chunk]
	// unsynced is in the order of AddChunk, logged in that of the log, and cached in that of the syncs.
	unsynced                             []*storedChunk[Chunk]
	logged, cached                       list.List
	storedSize, unsyncedSize, cachedSize int
}

// Open loads or creates the store. It passes each stored chunk to handleChunk, which may include deleted ones.
// They are durable once it has returned without an error. Damage costs only the chunks that it touches.
func Open[Chunk any](options Options[Chunk], handleChunk func(*Chunk)) (*Store[Chunk], error) {
	options.MaxCacheSize = cmp.Or(options.MaxCacheSize, defaultMaxCacheSize)
	options.SegmentSize = cmp.Or(options.SegmentSize, defaultSegmentSize)
	log, err := segmentlog.Open(segmentlog.Options{
		Directory: filepath.Join(options.Directory, "chunks"), SegmentSize: options.SegmentSize, FaultHook: options.FaultHook,
	})
	if err != nil {
		return nil, err
	}
	store := &Store[Chunk]{options: options, log: log, hasWork: make(chan struct{}, 1), chunks: map[protocol.Hash]*storedChunk[Chunk]{}}
	replayRecord := func(record segmentlog.Record) error {
		id, decoded, err := options.DecodeChunk(record.Payload)
		if err != nil {
			return err
		}
		if store.chunks[id] == nil {
			store.chunks[id] = &storedChunk[Chunk]{id: id, size: len(record.Payload)}
			store.storedSize += len(record.Payload)
			handleChunk(decoded)
		}
		store.recordWrite(store.chunks[id], record.Number)
		return nil
	}
	// A killed process may have left its last records only in the page cache.
	if err := cmp.Or(log.SyncRecords(), log.ReplayRecords(replayRecord)); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return store, nil
}

// IsBacklogged reports whether so many bytes wait for the disk that the caller should add only the chunks that the stream needs.
func (store *Store[Chunk]) IsBacklogged() bool {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return store.unsyncedSize > maxUnsyncedSize
}

// AddChunk keeps decoded and schedules its sync. It ignores an id that is stored.
func (store *Store[Chunk]) AddChunk(id protocol.Hash, decoded *Chunk) {
	added := &storedChunk[Chunk]{id: id, decoded: decoded}
	for _, part := range store.options.EncodeChunk(decoded) {
		added.size += len(part)
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.chunks[id] != nil {
		return
	}
	store.chunks[id], store.unsynced = added, append(store.unsynced, added)
	store.storedSize += added.size
	store.unsyncedSize += added.size
	channels.SendSignal(store.hasWork)
}

// readChunk is LoadChunk without a change of the cache.
func (store *Store[Chunk]) readChunk(id protocol.Hash) (*Chunk, error) {
	for {
		decoded, number := store.findRecord(id)
		if decoded != nil {
			return decoded, nil
		} else if number == 0 {
			return nil, fmt.Errorf("%w: id=%s", ErrNotFound, id)
		}
		payload, err := store.log.ReadRecord(number)
		if err == nil {
			_, decoded, err = store.options.DecodeChunk(payload)
			return decoded, err
		} else if _, currentNumber := store.findRecord(id); currentNumber != number {
			continue // The writer has moved it, or it is deleted.
		} else if !errors.Is(err, segmentlog.ErrNotFound) && !errors.Is(err, recordlog.ErrDamaged) {
			return nil, err
		}
		store.options.ReportFailure(fmt.Errorf("read chunk id=%s: %w", id, err))
		store.DeleteChunks(id)
	}
}

// LocateChunk reports whether a chunk is stored, and whether LoadChunk would read it from the disk.
func (store *Store[Chunk]) LocateChunk(id protocol.Hash) (isStored, isOnlyOnDisk bool) {
	decoded, number := store.findRecord(id)
	return decoded != nil || number > 0, decoded == nil && number > 0
}

// LoadChunk returns a chunk, which may not be synced yet, and keeps it in the cache.
// It deletes a damaged one, so that this can be added again.
func (store *Store[Chunk]) LoadChunk(id protocol.Hash) (*Chunk, error) {
	decoded, err := store.readChunk(id)
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if stored := store.chunks[id]; err == nil && stored != nil && stored.decoded == nil {
		stored.decoded = decoded
		store.cacheChunk(stored)
	}
	return decoded, err
}

// cacheChunk adds a synced chunk to the cache, and evicts the oldest ones beyond its size. The caller holds mutex.
func (store *Store[Chunk]) cacheChunk(added *storedChunk[Chunk]) {
	added.cacheElement = store.cached.PushBack(added)
	store.cachedSize += added.size
	for store.cachedSize > store.options.MaxCacheSize {
		store.evictChunk(store.cached.Front().Value.(*storedChunk[Chunk]))
	}
}

func (store *Store[Chunk]) findRecord(id protocol.Hash) (decoded *Chunk, number uint64) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if stored := store.chunks[id]; stored != nil {
		return stored.decoded, stored.number
	}
	return nil, 0
}

// DeleteChunks frees the chunks with ids. After a restart, Open may report them again.
func (store *Store[Chunk]) DeleteChunks(ids ...protocol.Hash) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for _, id := range ids {
		deleted := store.chunks[id]
		if deleted == nil {
			continue
		}
		delete(store.chunks, id)
		store.storedSize -= deleted.size
		if deleted.logElement != nil {
			store.logged.Remove(deleted.logElement)
		}
		store.evictChunk(deleted)
		channels.SendSignal(store.hasWork)
	}
}

// evictChunk frees the memory of a synced or deleted chunk. The caller holds mutex.
func (store *Store[Chunk]) evictChunk(evicted *storedChunk[Chunk]) {
	if evicted.cacheElement != nil {
		store.cached.Remove(evicted.cacheElement)
		store.cachedSize -= evicted.size
	}
	evicted.decoded, evicted.cacheElement = nil, nil
}

// GetStoredSize returns the encoded bytes of all chunks.
func (store *Store[Chunk]) GetStoredSize() int {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return store.storedSize
}

// Close closes the files, after RunWriter has returned.
func (store *Store[Chunk]) Close() error { return store.log.Close() }
