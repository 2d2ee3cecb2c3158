package evidencetable

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/storage/diskfault"
)

// repairSuffix names the file that receives the intact records of a damaged table. While it exists, the table counts as damaged.
const repairSuffix = ".repair"

// Read errors may pass. A repair gives up on a few bad pages after maxReadAttemptCount calls, and in an outage only after maxOutageAttemptCount.
const maxReadAttemptCount, maxOutageAttemptCount = 15, 300

// Holes and cached pages stay readable in an outage. It shows in over maxBadPageCount unreadable pages, or more than have readable content.
const maxBadPageCount = 16

// Schema tells a repair which records cannot be derived from others.
type Schema struct {
	IsPrimary func(key []byte) bool
	// DeriveRecords returns all other records for the primary ones. It ignores any other in records.
	DeriveRecords func(records iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte]
}

// RepairFile replaces a damaged file by one with its intact primary records, and those derived from them. It reads every page, whatever refers to
// it, so it may restore a deleted record or an earlier value. It may run on any goroutine. After an error or a crash, the next call continues.
// The table stays damaged until its owner has closed it.
func (table *Table) RepairFile(ctx context.Context, schema Schema) error {
	d := table.disk
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	d.abandonFile()
	d.repairAttemptCount++
	path, directory := d.options.Path+repairSuffix, filepath.Dir(d.options.Path)
	if err := atomicfile.MakeDirectory(directory, 0o700); err != nil {
		return err
	}
	// Earlier values and emptier pages may take more room than the table had. The next commits delete the excess.
	destination, err := openFile(path, 0)
	if err == nil {
		destination.database.AllocSize = maxGrowthSize
		if err = atomicfile.SyncDirectory(directory); err == nil {
			err = d.restoreRecords(ctx, destination, schema)
		}
		destination.abandonDatabase()
	}
	// The copy has the only version of the pages that were freed.
	if errors.Is(err, ErrDamaged) && (!errors.Is(err, syscall.EIO) || d.repairAttemptCount >= maxOutageAttemptCount) {
		return errors.Join(err, os.Remove(path))
	}
	if err != nil {
		return err
	}
	return cmp.Or(os.Rename(path, d.options.Path), atomicfile.SyncDirectory(directory))
}

func (d *disk) restoreRecords(ctx context.Context, destination *file, schema Schema) error {
	source, err := os.OpenFile(d.options.Path, os.O_RDWR, 0)
	if err == nil {
		err = errors.Join(d.copyIntactRecords(ctx, source, destination, schema), source.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var readErr error
	err = destination.writeRecords(ctx, schema.DeriveRecords(destination.scanRecords(&readErr)))
	return cmp.Or(readErr, err)
}

// copyIntactRecords frees the pages of source up to the first unreadable one as it goes, because the disk may have no room for two tables.
func (d *disk) copyIntactRecords(ctx context.Context, source *os.File, destination *file, schema Schema) error {
	status, err := source.Stat()
	if err != nil {
		return err
	}
	loader := &pageLoader{descriptor: source, tree: tree{pageCount: uint64(status.Size() / pageSize)}}
	var batch []record
	var readErr error
	readableCount, unreadableCount := 0, 0
	for id := uint64(metaPageCount); id < loader.pageCount; id++ {
		content, err := loader.readPages(id, 1)
		if err = cmp.Or(err, d.callFaultHook(diskfault.OperationRead)); err != nil {
			unreadableCount++
		}
		// The overflow of a page holds values, which a peer can make look like a leaf.
		if readErr = cmp.Or(readErr, err); err == nil && content.readUint64(0) == id {
			readableCount++
			if whole, err := loader.readPage(id); err == nil {
				content = whole
			} else if errors.Is(err, syscall.EIO) {
				readErr = err
			}
			batch = appendIntactRecords(batch, content, schema)
		}
		if len(batch) < batchCount/4 && id+1 < loader.pageCount {
			continue
		}
		if err := cmp.Or(ctx.Err(), destination.writeUnsorted(batch)); err != nil {
			return err
		}
		if batch = nil; readErr == nil {
			_ = unix.Fallocate(int(source.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, int64(id+1)*pageSize) // Without it, the copy needs more room.
		}
	}
	if readErr == nil {
		return nil
	}
	attemptCount, maxAttemptCount := &d.readAttemptCount, maxReadAttemptCount
	if unreadableCount > min(readableCount, maxBadPageCount) {
		attemptCount, maxAttemptCount = &d.outageAttemptCount, maxOutageAttemptCount
	}
	if *attemptCount++; *attemptCount >= maxAttemptCount {
		return nil
	}
	// The error omits ErrDamaged, which would discard the copy.
	return fmt.Errorf("repair %s, attempt %d of %d: %s", d.options.Path, *attemptCount, maxAttemptCount, readErr.Error())
}

// appendIntactRecords reads content as a leaf, whose flags, count and any elements may be damaged.
func appendIntactRecords(batch []record, content page, schema Schema) []record {
	if len(content) < getElementOffset(1) {
		return batch
	}
	// The keys and values follow the elements, and must not be read as such.
	elementsEnd := min(len(content), getElementOffset(content.countElements()))
	if keyStart, valueStart, end := content.locateElement(0, false); end <= len(content) && hasValidChecksum(content[keyStart:valueStart], content[valueStart:end]) {
		elementsEnd = keyStart
	}
	for index := 0; getElementOffset(index+1) <= elementsEnd; index++ {
		keyStart, valueStart, end := content.locateElement(index, false)
		if end > len(content) || keyStart == valueStart {
			continue
		}
		switch key, value := content[keyStart:valueStart], content[valueStart:end]; {
		case hasValidChecksum(key, value):
			if elementsEnd = min(elementsEnd, keyStart); schema.IsPrimary(key) {
				batch = append(batch, decodeRecord(key, value))
			}
		case bytes.Equal(key, bucketName) && len(value) > bucketHeaderSize:
			batch = appendIntactRecords(batch, value[bucketHeaderSize:], schema)
		}
	}
	return batch
}
