package evidencetable

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"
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

func TestNoAccessWaitsForDiskInPageFault(t *testing.T) {
	const recordCount, stride = 50_000, 997
	f := newFixture(t, testMaxSize)
	f.storeRecords(recordCount)
	controlCount := f.countMajorFaults(func() {
		require.NoError(t, f.disk.file.database.View(func(transaction *bbolt.Tx) error {
			for number := 0; number < recordCount; number += stride {
				transaction.Bucket(bucketName).Get(buildKey(number))
			}
			return nil
		}))
	})
	if controlCount == 0 {
		t.Skip("the file system keeps every page in memory")
	}
	t.Logf("controlCount=%d", controlCount)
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

// The kernel drops the file's pages between their read and bbolt's access, as memory pressure can.
func TestPagesOfAWriteStayInMemory(t *testing.T) {
	const recordCount, stride = 50_000, 997
	f := newFixture(t, testMaxSize)
	f.storeRecords(recordCount)
	require.Zero(t, f.countMajorFaults(func() {
		opened := f.disk.file
		require.NoError(t, lockPages(opened.descriptor, func(loader *pageLoader) error {
			var changes []record
			for number := 0; number < recordCount; number += stride {
				changes = append(changes, record{buildKey(number), buildValue(number)})
				require.NoError(t, loader.walkLeaves(buildKey(number), 1, func(page) bool { return false }))
			}
			require.NoError(t, unix.Fadvise(int(opened.descriptor.Fd()), 0, 0, unix.FADV_DONTNEED))
			return opened.database.Update(func(transaction *bbolt.Tx) error { return applyChanges(transaction, loader, changes) })
		}))
	}))
}
