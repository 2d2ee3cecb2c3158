package evidencetable

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/slowtest"
)

// countMajorFaults returns how often access waits for the disk in a page fault, with none of the table in the page cache.
func (f *fixture) countMajorFaults(access func()) int64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	// The first call loads the code of access.
	for range 2 {
		f.reopenTable()
		require.NoError(f.t, unix.Fadvise(int(f.disk.file.descriptor.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(f.t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
		access()
		require.NoError(f.t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	}
	return after.Majflt - before.Majflt
}

// skipWithoutPageFaults reads some of recordCount records through bbolt's mapping.
func (f *fixture) skipWithoutPageFaults(recordCount int) {
	controlCount := f.countMajorFaults(func() {
		require.NoError(f.t, f.disk.file.database.View(func(transaction *bbolt.Tx) error {
			for number := 0; number < recordCount; number += 997 {
				transaction.Bucket(bucketName).Get(buildKey(number))
			}
			return nil
		}))
	})
	if controlCount == 0 {
		f.t.Skip("the file system keeps every page in memory")
	}
}

func TestNoAccessWaitsForDiskInPageFault(t *testing.T) {
	const recordCount, stride = 50_000, 997
	f := newFixture(t, testMaxSize)
	f.storeRecords(recordCount)
	f.skipWithoutPageFaults(recordCount)
	require.Zero(t, f.countMajorFaults(func() {
		for number := 0; number < recordCount; number += stride {
			require.NotEmpty(t, f.GetValue(buildKey(number)))
			for key := range f.ScanRange(buildKey(number+200), buildKey(number+400), number%2 == 0) {
				require.NotEmpty(t, key)
			}
			for offset := range 50 {
				f.DeleteValue(buildKey(number + 700 + offset))
			}
		}
		require.NoError(t, f.commitChanges())
	}))
}

// countFaultsAfterEviction writes every stride-th record again. The kernel drops the file's pages between their read and bbolt's access, as memory pressure can.
func (f *fixture) countFaultsAfterEviction(recordCount, stride int) int64 {
	return f.countMajorFaults(func() {
		opened := f.disk.file
		require.NoError(f.t, lockPages(opened.descriptor, func(loader *pageLoader) error {
			var changes []record
			for number := 0; number < recordCount; number += stride {
				changes = append(changes, record{buildKey(number), buildValue(number)})
				require.NoError(f.t, loader.walkLeaves(buildKey(number), 1, func(page) bool { return false }))
			}
			require.NoError(f.t, unix.Fadvise(int(opened.descriptor.Fd()), 0, 0, unix.FADV_DONTNEED))
			return opened.database.Update(func(transaction *bbolt.Tx) error { return applyChanges(transaction, loader, changes) })
		}))
	})
}

func TestPagesOfAWriteStayInMemory(t *testing.T) {
	const recordCount, stride = 50_000, 997
	f := newFixture(t, testMaxSize)
	f.storeRecords(recordCount)
	require.Zero(t, f.countFaultsAfterEviction(recordCount, stride))
}

func TestOnlyADeletionLocksTheSiblingsOfItsPages(t *testing.T) {
	const recordCount = 5000
	f := newFixture(t, testMaxSize)
	f.storeRecords(recordCount)
	countLocks := func(change record) (count int) {
		require.NoError(t, lockPages(f.disk.file.descriptor, func(loader *pageLoader) error {
			defer func() { count = len(loader.loaded) }()
			return f.disk.file.database.Update(func(transaction *bbolt.Tx) error { return applyChanges(transaction, loader, []record{change}) })
		}))
		return count
	}
	key := buildKey(recordCount / 2)
	require.GreaterOrEqual(t, countLocks(record{key, nil}), countLocks(record{key, buildValue(recordCount / 2)})+2)
}

// Expected failure: a commit must be atomic, and the kernel limits the pages that a process can lock.
func TestKnownIssueLargeCommitWaitsForDiskInPageFault(t *testing.T) {
	slowtest.SkipIfShort(t)
	const recordCount, stride = 260_000, 20
	f := newFixture(t, 4*testMaxSize)
	f.storeRecords(1)
	require.NoError(t, f.disk.file.writeRecords(t.Context(), func(yield func(key, value []byte) bool) {
		for number := 0; number < recordCount && yield(buildKey(number), buildValue(number)); {
			number++
		}
	}))
	f.skipWithoutPageFaults(recordCount)
	knownissue.RequireReproduced(t, f.countFaultsAfterEviction(recordCount, stride) > 0)
}
