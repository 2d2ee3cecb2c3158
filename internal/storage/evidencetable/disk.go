package evidencetable

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	bberrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sys/unix"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/statefile"
)

const (
	// minAvailableSize is the free space of the file system below which a table of over minLimitSize grows only while it is smaller than that space.
	minAvailableSize = 1 << 30
	minLimitSize     = 16 << 20
	// maxReserveSize limits the half of Options.MaxSize that is kept free, because a commit copies each page that it changes.
	maxReserveSize = 256 << 20
	// copySuffix names the file that is about to replace a table.
	copySuffix = ".copy"
)

// Options holds the parameters of [Open].
type Options struct {
	Path string
	// MaxSize is the size in bytes beyond which the file never grows.
	MaxSize    int64
	StateFiles *statefile.Monitor
	// ReportDamage is called when a table with a damaged file is closed.
	ReportDamage func(error)
	// FaultHook, unless nil, precedes the writes and the syncs of each commit, and the reads of a repair. Its error fails those.
	FaultHook diskfault.Hook
}

// Usage holds the sizes of a table, in bytes.
type Usage struct {
	// UsedSize is that of the pages in use, and FileSize includes the free ones.
	UsedSize, FileSize int64
	// LimitSize is the UsedSize at which the owner must delete as much as it adds.
	LimitSize int64
	// availableSize is the free space of the file system.
	availableSize int64
}

// disk manages the file of a table: its creation, its size, and its loss or damage. It is safe for concurrent use.
type disk struct {
	options Options
	usage   atomic.Pointer[Usage]
	damage  atomic.Pointer[error]
	// writeMutex orders commits and restorations. Replacing file takes readMutex as well.
	writeMutex, readMutex sync.Mutex
	// file is nil before the first commit.
	file    *file
	watched *statefile.File
	// repairAttemptCount counts all repairs, readAttemptCount those that could not read a few pages, and outageAttemptCount
	// those that could not read many. They require writeMutex.
	repairAttemptCount, readAttemptCount, outageAttemptCount int
}

func openDisk(options Options) (*disk, error) {
	d := &disk{options: options}
	d.usage.Store(&Usage{LimitSize: computeLimitSize(options.MaxSize)})
	if err := os.RemoveAll(options.Path + copySuffix); err != nil {
		return nil, err
	}
	if _, err := os.Stat(options.Path + repairSuffix); err == nil {
		_ = d.recordDamage(fmt.Errorf("%w: an earlier repair is unfinished", ErrDamaged))
		return d, nil
	}
	// A full disk leaves a new file empty, and bbolt writes when it opens an empty file. The first commit replaces it.
	if status, err := os.Stat(options.Path); errors.Is(err, fs.ErrNotExist) || err == nil && status.Size() == 0 {
		return d, nil
	}
	if err := d.recordDamage(d.openFile()); !errors.Is(err, ErrDamaged) {
		return d, err
	}
	return d, nil
}

func computeLimitSize(maxSize int64) int64 {
	return maxSize - min(maxSize/2, maxReserveSize) - computeGrowthSize(maxSize)
}

// computeEffectiveSize returns UsedSize, or more than LimitSize while the table must not grow for another reason.
func (usage Usage) computeEffectiveSize() int64 {
	if usage.availableSize < min(minAvailableSize, usage.UsedSize) && usage.UsedSize > minLimitSize {
		return max(usage.UsedSize, usage.LimitSize+1)
	}
	return usage.UsedSize
}

// openFile requires writeMutex, unless d is new.
func (d *disk) openFile() error {
	maxSize := d.options.MaxSize
	// A file from before MaxSize was lowered needs room for the commits that delete its excess.
	if status, err := os.Stat(d.options.Path); err == nil && status.Size() > maxSize {
		maxSize = status.Size() + min(status.Size(), maxReserveSize)
	}
	opened, err := openFile(d.options.Path, maxSize)
	if err != nil {
		return err
	}
	d.readMutex.Lock()
	previous := d.file
	d.file = opened
	d.readMutex.Unlock()
	if previous == nil {
		d.watched = d.options.StateFiles.WatchFile(d.options.Path, &d.writeMutex, d.rewriteFile)
		return d.measureUsage()
	}
	d.watched.RecordState()
	return cmp.Or(previous.database.Close(), d.measureUsage())
}

func (d *disk) measureUsage() error {
	var fileSystem unix.Statfs_t
	usedSize, fileSize := d.file.measureSizes()
	if err := unix.Statfs(d.options.Path, &fileSystem); err != nil {
		return err
	}
	availableSize := int64(fileSystem.Bavail * uint64(fileSystem.Bsize))
	d.usage.Store(&Usage{UsedSize: usedSize, FileSize: fileSize, LimitSize: computeLimitSize(d.options.MaxSize), availableSize: availableSize})
	return nil
}

// rewriteFile copies the records of the open file to its path, without the free pages. It requires writeMutex.
func (d *disk) rewriteFile() error {
	copyPath := d.options.Path + copySuffix
	err := d.file.copyRecords(copyPath)
	if err == nil {
		err = cmp.Or(os.Rename(copyPath, d.options.Path), atomicfile.SyncDirectory(filepath.Dir(copyPath)))
	}
	if err == nil {
		err = d.openFile()
	}
	return d.recordDamage(cmp.Or(err, os.RemoveAll(copyPath)))
}

func (d *disk) recordDamage(err error) error {
	if errors.Is(err, ErrDamaged) {
		d.damage.CompareAndSwap(nil, &err)
	}
	return err
}

func (d *disk) getDamage() error {
	if damage := d.damage.Load(); damage != nil {
		return *damage
	}
	return nil
}

// readRecords is like [file.readRecords], and returns nothing of a damaged file.
func (d *disk) readRecords(key []byte, isReverse bool, maxCount int) []record {
	d.readMutex.Lock()
	defer d.readMutex.Unlock()
	if d.file == nil || d.getDamage() != nil {
		return nil
	}
	records, err := d.file.readRecords(key, isReverse, maxCount)
	if err != nil {
		_ = d.recordDamage(fmt.Errorf("read %s: %w", d.options.Path, err))
		return nil
	}
	return records
}

func (d *disk) callFaultHook(operation diskfault.Operation) error {
	return d.options.FaultHook.InjectFault(operation, d.options.Path)
}

func (d *disk) writeChanges(changes []record) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	if err := cmp.Or(d.getDamage(), d.callFaultHook(diskfault.OperationWrite), d.callFaultHook(diskfault.OperationSync)); err != nil {
		return err
	}
	prepareFile := d.watched.RestoreIfLost
	if d.file == nil {
		prepareFile = d.createFile
	}
	if err := prepareFile(); err != nil {
		return err
	}
	if err := d.file.writeChanges(changes); err != nil {
		// The owner then deletes more than it adds, until the changes fit.
		if usage := *d.usage.Load(); errors.Is(err, bberrors.ErrMaxSizeReached) {
			usage.UsedSize = d.options.MaxSize
			d.usage.Store(&usage)
		}
		return d.recordDamage(err)
	}
	// A loss during the write must not become the expected state.
	if err := d.watched.RestoreIfLost(); err != nil {
		return err
	}
	d.watched.RecordState()
	err := d.measureUsage()
	if usage := d.usage.Load(); err == nil && int64(d.file.database.MaxSize) > d.options.MaxSize && usage.UsedSize <= usage.LimitSize {
		return d.rewriteFile()
	}
	return d.recordDamage(err)
}

// createFile removes what an earlier attempt has left.
func (d *disk) createFile() error {
	directory := filepath.Dir(d.options.Path)
	if err := cmp.Or(atomicfile.MakeDirectory(directory, 0o700), os.RemoveAll(d.options.Path)); err != nil {
		return err
	}
	if err := d.openFile(); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(directory)
}

// abandonFile leaves a damaged file to its repair. It requires writeMutex.
func (d *disk) abandonFile() {
	d.watched.StopWatching()
	d.readMutex.Lock()
	defer d.readMutex.Unlock()
	if d.file != nil {
		d.file.abandonDatabase()
	}
	d.file = nil
}

func (d *disk) closeFile() error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	if damage := d.getDamage(); damage != nil {
		d.options.ReportDamage(damage)
		d.abandonFile()
	}
	d.watched.StopWatching()
	if d.file == nil {
		return nil
	}
	closed := d.file
	d.file = nil
	return closed.database.Close()
}
