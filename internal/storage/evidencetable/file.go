package evidencetable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bberrors "go.etcd.io/bbolt/errors"
)

const (
	pageSize = 4096
	// maxGrowthSize is the step in which the file grows. Each step costs one more sync.
	maxGrowthSize = 1 << 20
	// fillPercent suits keys that mostly ascend.
	fillPercent = 0.9
	lockTimeout = time.Second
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

// decodeRecord copies a record out of the mapping.
func decodeRecord(key, stored []byte) (record, error) {
	size := len(stored) - crc32.Size
	if size < 0 || binary.BigEndian.Uint32(stored[size:]) != computeChecksum(key, stored[:size]) {
		return record{}, fmt.Errorf("%w: checksum mismatch", ErrDamaged)
	}
	return record{bytes.Clone(key), bytes.Clone(stored[:size])}, nil
}

// file is a bbolt database with one bucket. Reads may run beside one write.
type file struct {
	database *bbolt.DB
	// descriptor belongs to database.
	descriptor *os.File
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
	err := recoverDamage(func() (err error) {
		// With NoFreelistSync, bbolt would read the whole file on a goroutine of its own, whose panic nothing recovers.
		f.database, err = bbolt.Open(path, 0o600, &bbolt.Options{
			Timeout: lockTimeout, PageSize: pageSize, FreelistType: bbolt.FreelistMapType, MaxSize: int(maxSize),
			OpenFile: func(path string, flag int, mode os.FileMode) (_ *os.File, err error) {
				if f.descriptor, err = os.OpenFile(path, flag, mode); err == nil {
					err = loadMetadata(f.descriptor)
				}
				return f.descriptor, err
			},
		})
		return err
	})
	if err == nil {
		f.database.AllocSize = int(computeGrowthSize(maxSize))
		return f, nil
	}
	_ = f.descriptor.Close() // bbolt has closed it, except after a panic.
	var errno syscall.Errno
	if isSystemError := errors.As(err, &errno) && errno != syscall.EIO; isSystemError || errors.Is(err, ErrDamaged) || errors.Is(err, bberrors.ErrTimeout) {
		return nil, err
	}
	return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
}

func computeGrowthSize(maxSize int64) int64 { return min(maxGrowthSize, maxSize/32) }

// runTransaction passes the bucket to access, which is not called for a read of a file without one.
func (f *file) runTransaction(isWrite bool, access func(*bbolt.Bucket, *pageLoader) error) error {
	return recoverDamage(func() error {
		loader := newPageLoader(f.descriptor, metaPageCount)
		if _, err := loader.loadMetaPages(); err != nil {
			return err
		}
		run := f.database.View
		if isWrite {
			run = f.database.Update
		}
		return run(func(transaction *bbolt.Tx) (err error) {
			loader.pageCount = uint64(transaction.Size() / pageSize)
			if _, err := loader.loadPage(uint64(transaction.Cursor().Bucket().Root())); err != nil {
				return err
			}
			bucket := transaction.Bucket(bucketName)
			if bucket == nil && isWrite {
				bucket, err = transaction.CreateBucket(bucketName)
			}
			if bucket == nil {
				return err
			}
			return access(bucket, loader)
		})
	})
}

// readRecords returns up to maxCount records: those from key on in ascending order or, with isReverse, those before key in descending order.
func (f *file) readRecords(key []byte, isReverse bool, maxCount int) (records []record, err error) {
	err = f.runTransaction(false, func(bucket *bbolt.Bucket, loader *pageLoader) error {
		cursor := bucket.Cursor()
		advance, step := cursor.Next, 1
		if isReverse {
			advance, step = cursor.Prev, -1
		}
		if err := loader.loadRange(uint64(bucket.Root()), key, step, maxCount); err != nil {
			return err
		}
		current, stored := cursor.Seek(key)
		if isReverse && current == nil {
			current, stored = cursor.Last()
		} else if isReverse {
			current, stored = cursor.Prev()
		}
		for ; current != nil; current, stored = advance() {
			decoded, err := decodeRecord(current, stored)
			if records = append(records, decoded); err != nil || len(records) == maxCount {
				return err
			}
		}
		return nil
	})
	return records, err
}

// writeChanges applies changes atomically, with two syncs: one of the pages, and one of the page that refers to them.
func (f *file) writeChanges(changes []record) error {
	return f.runTransaction(true, func(bucket *bbolt.Bucket, loader *pageLoader) error {
		bucket.FillPercent = fillPercent
		for _, change := range changes {
			err := loader.loadRange(uint64(bucket.Root()), change.key, 1, 1)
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
	})
}

// buildSuccessor returns the lowest key after key.
func buildSuccessor(key []byte) []byte { return append(slices.Clip(key), 0) }

// copyRecords writes the records of f to a new file at path.
func (f *file) copyRecords(path string) error {
	const batchCount = 1 << 16
	destination, err := openFile(path, int64(f.database.MaxSize))
	if err != nil {
		return err
	}
	records, err := f.readRecords(nil, false, batchCount)
	for err == nil && len(records) > 0 {
		err = destination.writeChanges(records)
		if err == nil {
			records, err = f.readRecords(buildSuccessor(records[len(records)-1].key), false, batchCount)
		}
	}
	return errors.Join(err, destination.database.Close())
}

// measureSizes returns the size of the pages that are in use, and of all that were ever written.
func (f *file) measureSizes() (usedSize, allocatedSize int64, err error) {
	err = f.runTransaction(false, func(bucket *bbolt.Bucket, _ *pageLoader) error {
		statistics := f.database.Stats()
		allocatedSize = bucket.Tx().Size()
		usedSize = allocatedSize - int64(statistics.FreePageN+statistics.PendingPageN)*pageSize
		return nil
	})
	return usedSize, allocatedSize, err
}

// discardContent frees the disk space of a damaged file. It does not wait for the close, because a panic may have left bbolt locked.
func (f *file) discardContent() {
	_ = f.descriptor.Truncate(0) // The caller removes the file as well.
	go func() { _ = recoverDamage(f.database.Close) }()
}
