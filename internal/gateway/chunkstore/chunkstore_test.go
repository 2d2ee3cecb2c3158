package chunkstore_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/chunkstore"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/diskfault"
)

const segmentSize = 16 << 10

type testChunk struct {
	id      protocol.Hash
	content []byte
}

type testStore struct {
	*chunkstore.Store[testChunk]
	testing.TB
	directory               string
	loaded                  map[protocol.Hash][]byte
	synced                  chan protocol.Hash
	syncCount, failureCount atomic.Int64
	isDiskFull              atomic.Bool
	stopStore               func()
}

func openStore(t testing.TB, options chunkstore.Options[testChunk]) *testStore {
	store := &testStore{TB: t, directory: options.Directory, loaded: map[protocol.Hash][]byte{}, synced: make(chan protocol.Hash, 1<<16)}
	options.FaultHook = func(operation diskfault.Operation, _ string) error {
		if store.isDiskFull.Load() {
			return syscall.ENOSPC
		} else if operation == diskfault.OperationSync {
			store.syncCount.Add(1)
		}
		return nil
	}
	options.HandleSynced = func(ids []protocol.Hash) {
		for _, id := range ids {
			store.synced <- id
		}
	}
	options.ReportFailure = func(err error) {
		if err != nil {
			store.failureCount.Add(1)
		}
	}
	options.GetSyncInterval = func() time.Duration { return 10 * time.Millisecond }
	options.EncodeChunk = func(chunk *testChunk) [][]byte { return [][]byte{chunk.id[:], chunk.content} }
	options.DecodeChunk = func(encoded []byte) (protocol.Hash, *testChunk, error) {
		id := protocol.Hash(encoded)
		return id, &testChunk{id, encoded[len(id):]}, nil
	}
	var err error
	store.Store, err = chunkstore.Open(options, func(chunk *testChunk) { store.loaded[chunk.id] = chunk.content })
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() { store.RunWriter(ctx) })
	store.stopStore = sync.OnceFunc(func() {
		cancel()
		writer.Wait()
		require.NoError(t, store.Close())
	})
	t.Cleanup(store.stopStore)
	return store
}

// openUncachedStore returns a store that reads each synced chunk from the disk.
func openUncachedStore(t testing.TB, directory string) *testStore {
	return openStore(t, chunkstore.Options[testChunk]{Directory: directory, SegmentSize: segmentSize, MaxCacheSize: 1})
}

func buildID(number int) (id protocol.Hash) {
	binary.BigEndian.PutUint64(id[:], uint64(number))
	return id
}

func buildChunk(number int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%9d ", number), 100) }

func (store *testStore) addChunk(number int, content []byte) {
	store.AddChunk(buildID(number), &testChunk{buildID(number), content})
}

func (store *testStore) addAndSync(number int) {
	store.addChunk(number, buildChunk(number))
	require.Equal(store, buildID(number), <-store.synced)
}

func (store *testStore) requireChunk(number int) {
	actual, err := store.LoadChunk(buildID(number))
	require.NoError(store, err)
	require.Equal(store, buildChunk(number), actual.content)
}

func (store *testStore) listSegments() []string {
	paths, err := filepath.Glob(filepath.Join(store.directory, "chunks", "*.segment"))
	require.NoError(store, err)
	return paths
}

func TestChunksShareSyncsAndOutlastRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunkCount = 100
		store := openUncachedStore(t, t.TempDir())
		for number := range chunkCount {
			store.addChunk(number, buildChunk(number))
			store.addChunk(number, nil)
			store.requireChunk(number)
			time.Sleep(time.Millisecond)
		}
		for number := range chunkCount {
			require.Equal(t, buildID(number), <-store.synced)
			store.requireChunk(number)
		}
		require.LessOrEqual(t, store.syncCount.Load(), int64(chunkCount/10+2+len(store.listSegments())))
		store.stopStore()
		require.Empty(t, store.synced)

		store = openUncachedStore(t, store.directory)
		require.Len(t, store.loaded, chunkCount)
		for number := range chunkCount {
			require.Equal(t, buildChunk(number), store.loaded[buildID(number)])
			store.requireChunk(number)
		}
	})
}

func TestCacheHoldsLastSyncedOrLoadedChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chunkSize := len(protocol.Hash{}) + len(buildChunk(0))
		store := openStore(t, chunkstore.Options[testChunk]{Directory: t.TempDir(), MaxCacheSize: 2 * chunkSize})
		listOnlyOnDisk := func() (numbers []int) {
			for number := range 4 {
				if _, isOnlyOnDisk := store.LocateChunk(buildID(number)); isOnlyOnDisk {
					numbers = append(numbers, number)
				}
			}
			return numbers
		}
		for number := range 3 {
			store.addAndSync(number)
		}
		require.Equal(t, []int{0}, listOnlyOnDisk())
		store.requireChunk(0)
		require.Equal(t, []int{1}, listOnlyOnDisk())
	})
}

func TestUndeliveredChunksRetainNoDeletedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunkCount, keptInterval = 600, 50
		store := openUncachedStore(t, t.TempDir())
		for number := range chunkCount {
			store.addAndSync(number)
			if number%keptInterval != 0 {
				store.DeleteChunks(buildID(number))
			}
			require.LessOrEqual(t, len(store.listSegments()), 2*store.GetStoredSize()/segmentSize+7)
		}
		store.stopStore()
		require.Empty(t, store.synced, "a copy is no new chunk")
		store = openUncachedStore(t, store.directory)
		for number := 0; number < chunkCount; number += keptInterval {
			store.requireChunk(number)
		}
	})
}

func TestChunkIsNotReportedUntilFullDiskRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openUncachedStore(t, t.TempDir())
		store.isDiskFull.Store(true)
		for number := range 3 {
			store.addChunk(number, buildChunk(number))
		}
		store.DeleteChunks(buildID(1))
		time.Sleep(time.Minute)
		require.Empty(t, store.synced)
		require.Positive(t, store.failureCount.Load())
		store.isDiskFull.Store(false)
		require.Equal(t, []protocol.Hash{buildID(0), buildID(2)}, []protocol.Hash{<-store.synced, <-store.synced})
		store.requireChunk(2)
	})
}

func TestFailingDiskIsBacklogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, encoded := openUncachedStore(t, t.TempDir()), make([]byte, 64<<20)
		store.isDiskFull.Store(true)
		for number := range 2 {
			require.False(t, store.IsBacklogged())
			store.addChunk(number, encoded)
		}
		require.True(t, store.IsBacklogged())
		store.DeleteChunks(buildID(0), buildID(1))
		time.Sleep(time.Second)
		require.False(t, store.IsBacklogged())
	})
}

func TestDamageAndTornWriteCostOnlyTheirChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openUncachedStore(t, t.TempDir())
		for number := range 4 {
			store.addAndSync(number)
		}
		store.stopStore()
		path := store.listSegments()[0]
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, content[:len(content)-1], 0o600))

		store = openUncachedStore(t, store.directory)
		require.Len(t, store.loaded, 3)
		content[bytes.Index(content, buildChunk(1))]++
		require.NoError(t, os.WriteFile(path, content[:len(content)-1], 0o600))
		_, err = store.LoadChunk(buildID(1))
		require.ErrorIs(t, err, chunkstore.ErrNotFound)
		require.Positive(t, store.failureCount.Load())
		store.addAndSync(1)
		store.addAndSync(3)
		for number := range 4 {
			store.requireChunk(number)
		}
	})
}

// BenchmarkAddChunks compares the store with plain synced appends of the same groups, on the file system of TMPDIR.
func BenchmarkAddChunks(b *testing.B) {
	const groupSize = 16 << 20
	for _, size := range []int{4 << 10, 256 << 10} {
		b.Run(fmt.Sprint("store/size=", size), func(b *testing.B) {
			store, encoded, nextNumber := openStore(b, chunkstore.Options[testChunk]{Directory: b.TempDir()}), make([]byte, size), 0
			b.SetBytes(groupSize)
			for b.Loop() {
				for range groupSize / size {
					nextNumber++
					store.addChunk(nextNumber, encoded)
				}
				for range groupSize / size {
					store.DeleteChunks(<-store.synced)
				}
			}
		})
	}
	b.Run("file", func(b *testing.B) {
		file, err := os.Create(filepath.Join(b.TempDir(), "file"))
		require.NoError(b, err)
		group := make([]byte, groupSize)
		b.SetBytes(groupSize)
		for b.Loop() {
			_, err := file.Write(group)
			require.NoError(b, err)
			require.NoError(b, file.Sync())
		}
		require.NoError(b, file.Close())
	})
}
