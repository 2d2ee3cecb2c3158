package evidencetable

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bberrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sys/unix"
)

const (
	pageSize = 4096
	// maxGrowthSize is the step in which the file grows. Each step costs one more sync.
	maxGrowthSize = 1 << 20
	// fillPercent suits keys that mostly ascend.
	fillPercent = 0.9
	lockTimeout = time.Second
	// batchCount is the number of records in each commit of a copy.
	batchCount = 1 << 16
)

// ErrDamaged reports a file that is inconsistent, fails a checksum, or has an unreadable sector.
var ErrDamaged = errors.New("evidence table is damaged")

var (
	bucketName      = []byte("records")
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// record is a key and its value. As a change, a nil value deletes the key.
type record struct{ key, value []byte }

func computeChecksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoliTable), castagnoliTable, value)
}

// hasValidChecksum takes a value as the file holds it.
func hasValidChecksum(key, stored []byte) bool {
	size := len(stored) - crc32.Size
	return size >= 0 && binary.BigEndian.Uint32(stored[size:]) == computeChecksum(key, stored[:size])
}

// decodeRecord copies a record whose checksum is valid out of its page.
func decodeRecord(key, stored []byte) record {
	return record{bytes.Clone(key), bytes.Clone(stored[:len(stored)-crc32.Size])}
}

// file is a bbolt database with one bucket. Reads may run beside one write, which overwrites no page of the latest commit.
type file struct {
	database *bbolt.DB
	// descriptor belongs to database.
	descriptor *os.File
	// treeMutex is held throughout a read, because the write after the next may reuse the pages of tree.
	treeMutex sync.Mutex
	tree      tree
}

// recoverDamage returns ErrDamaged for a panic of access, which includes a fault in the mapping.
func recoverDamage(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrDamaged, cause)
		}
	}()
	return access()
}

// openFile creates path if it is missing. It never lets the file grow beyond maxSize bytes.
func openFile(path string, maxSize int64) (*file, error) {
	f := new(file)
	openDatabase := func(*pageLoader) (err error) {
		// With NoFreelistSync, bbolt would read the whole file on a goroutine of its own, whose panic nothing recovers.
		f.database, err = bbolt.Open(path, 0o600, &bbolt.Options{
			Timeout: lockTimeout, PageSize: pageSize, FreelistType: bbolt.FreelistMapType, MaxSize: int(maxSize),
			OpenFile: func(string, int, os.FileMode) (*os.File, error) { return f.descriptor, nil },
		})
		return err
	}
	var status os.FileInfo
	var err error
	if f.descriptor, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err == nil {
		status, err = f.descriptor.Stat()
	}
	if err == nil && status.Size() == 0 {
		err = openDatabase(nil)
	} else if err == nil {
		err = lockPages(f.descriptor, openDatabase)
	}
	if err == nil {
		err = f.loadTree()
	}
	if err == nil {
		f.database.AllocSize = int(computeGrowthSize(maxSize))
		return f, nil
	}
	f.abandonDatabase()
	var errno syscall.Errno
	if isSystemError := errors.As(err, &errno) && errno != syscall.EIO; isSystemError || errors.Is(err, ErrDamaged) || errors.Is(err, bberrors.ErrTimeout) {
		return nil, err
	}
	return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
}

func computeGrowthSize(maxSize int64) int64 { return min(maxGrowthSize, maxSize/32) }

// loadTree makes the latest commit visible to reads.
func (f *file) loadTree() error {
	return lockPages(f.descriptor, func(loader *pageLoader) error {
		f.treeMutex.Lock()
		defer f.treeMutex.Unlock()
		f.tree = loader.tree
		return nil
	})
}

// readRecords returns up to maxCount records: those from key on in ascending order or, with isReverse, those before key in descending order.
func (f *file) readRecords(key []byte, isReverse bool, maxCount int) (records []record, err error) {
	f.treeMutex.Lock()
	defer f.treeMutex.Unlock()
	step := 1
	if isReverse {
		step = -1
	}
	loader := &pageLoader{descriptor: f.descriptor, tree: f.tree}
	err = loader.walkLeaves(key, step, func(leaf page) bool {
		for index := leaf.countKeysBefore(key) + min(0, step); 0 <= index && index < leaf.countElements() && len(records) < maxCount; index += step {
			records = append(records, decodeRecord(leaf.getElement(index)))
		}
		return len(records) < maxCount
	})
	return records, err
}

// writeChanges applies changes atomically, with two syncs: one of the pages, and one of the page that refers to them.
func (f *file) writeChanges(changes []record) error {
	err := lockPages(f.descriptor, func(loader *pageLoader) error {
		return f.database.Update(func(transaction *bbolt.Tx) error { return applyChanges(transaction, loader, changes) })
	})
	// A failed sync may follow the write of the meta page.
	return cmp.Or(err, f.loadTree())
}

func applyChanges(transaction *bbolt.Tx, loader *pageLoader, changes []record) error {
	bucket, err := transaction.CreateBucketIfNotExists(bucketName)
	if err != nil {
		return errors.Join(ErrDamaged, err)
	}
	bucket.FillPercent = fillPercent
	for _, change := range changes {
		loader.loadsSiblings = change.value == nil
		err := loader.walkLeaves(change.key, 1, func(page) bool { return false })
		switch {
		case err != nil:
		case change.value == nil:
			err = bucket.Delete(change.key)
		default:
			err = bucket.Put(change.key, binary.BigEndian.AppendUint32(slices.Clip(change.value), computeChecksum(change.key, change.value)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// buildSuccessor returns the lowest key after key.
func buildSuccessor(key []byte) []byte { return append(slices.Clip(key), 0) }

// scanRecords yields all records in ascending order, and sets readErr if it ends early. The caller may write meanwhile.
func (f *file) scanRecords(readErr *error) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for start := []byte(nil); ; {
			var records []record
			if records, *readErr = f.readRecords(start, false, batchCount); *readErr != nil || len(records) == 0 {
				return
			}
			for _, next := range records {
				if !yield(next.key, next.value) {
					return
				}
			}
			start = buildSuccessor(records[len(records)-1].key)
		}
	}
}

// writeRecords writes records in batches, until ctx ends.
func (f *file) writeRecords(ctx context.Context, records iter.Seq2[[]byte, []byte]) error {
	var batch []record
	for key, value := range records {
		if batch = append(batch, record{key, value}); len(batch) < batchCount {
			continue
		}
		if err := cmp.Or(f.writeUnsorted(batch), ctx.Err()); err != nil {
			return err
		}
		batch = nil
	}
	return f.writeUnsorted(batch)
}

// writeUnsorted sorts batch, because bbolt splits no page before the commit, and so takes quadratic time for any other order.
func (f *file) writeUnsorted(batch []record) error {
	slices.SortStableFunc(batch, func(a, b record) int { return bytes.Compare(a.key, b.key) })
	return f.writeChanges(batch)
}

// copyRecords writes the records of f to a new file at path.
func (f *file) copyRecords(path string) error {
	destination, err := openFile(path, int64(f.database.MaxSize))
	if err != nil {
		return err
	}
	var readErr error
	err = destination.writeRecords(context.Background(), f.scanRecords(&readErr))
	return errors.Join(err, readErr, destination.database.Close())
}

// measureSizes returns the size of the pages that are in use, and of all that were ever written. It must not run beside a write.
func (f *file) measureSizes() (usedSize, allocatedSize int64) {
	statistics := f.database.Stats()
	allocatedSize = int64(f.tree.pageCount) * pageSize
	return allocatedSize - int64(statistics.FreePageN+statistics.PendingPageN)*pageSize, allocatedSize
}

// abandonDatabase closes a file that may be damaged. It does not wait for bbolt, which a panic may have left locked.
func (f *file) abandonDatabase() {
	if f.database == nil {
		_ = f.descriptor.Close() // bbolt may have closed it.
		return
	}
	_ = unix.Flock(int(f.descriptor.Fd()), unix.LOCK_UN) // The close releases the lock too.
	go func() { _ = recoverDamage(f.database.Close) }()
}
