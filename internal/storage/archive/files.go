package archive

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/statefile"
)

const (
	// maxOpenFileCount is exceeded only while more files are in use at one instant.
	maxOpenFileCount = 16
	// minPreallocationSize is the least that a file grows by. The step is drawn
	// from 1 to 3 times this size, so nodes that share a disk grow at different times.
	minPreallocationSize = 64 << 10
	rewriteBufferSize    = 1 << 20
)

// fileStore gives positional access to the files under one directory and tracks
// which of them are not yet durable. Names are relative to that directory.
type fileStore struct {
	directory string
	options   Options

	// writeMutex serializes writes, so that preallocation and rewrites overwrite no record.
	writeMutex sync.Mutex
	// watched holds the files that Options.Monitor watches. It requires writeMutex.
	watched map[string]*statefile.File
	// recoverContent is called, with writeMutex held, after another program has changed the named file.
	recoverContent func(name string) error

	// batchSyncMutex serializes the syncs of the batch table, because the kernel reports a failure to only one.
	batchSyncMutex sync.Mutex
	// unreportedBatchErr is a failure of such a sync that syncBatches has not returned yet.
	unreportedBatchErr error
	failedSyncCount    atomic.Uint64

	// mutex guards the remaining fields. It is never held during a read, write or sync.
	mutex            sync.Mutex
	isClosed         bool
	openFiles        map[string]*openFile
	dirtyFiles       map[string]dirtyRange
	dirtyDirectories map[string]bool
}

type openFile struct {
	*os.File
	// referenceCount counts the calls that use the file, and its entry in openFiles.
	referenceCount int
}

// dirtyRange covers the bytes of a file that were written since its last successful sync.
type dirtyRange struct {
	begin, end int64
	// needsRewrite means that the kernel may have marked the pages clean without
	// storing them, so a further sync proves nothing until they are written again. That
	// follows a failed sync, also one that an earlier process or a closed descriptor saw.
	needsRewrite bool
}

func newFileStore(directory string, options Options) *fileStore {
	return &fileStore{
		directory:  directory,
		options:    options,
		watched:    map[string]*statefile.File{},
		openFiles:  map[string]*openFile{},
		dirtyFiles: map[string]dirtyRange{},
		// A killed process may have created files without syncing their directories.
		dirtyDirectories: map[string]bool{".": true, batchDirectory: true, roundDirectory: true},
	}
}

func (store *fileStore) getPath(name string) string { return filepath.Join(store.directory, name) }

func (store *fileStore) checkWritable() error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	switch {
	case store.isClosed:
		return ErrClosed
	case store.options.ReadOnly:
		return ErrReadOnly
	}
	return nil
}

func (store *fileStore) callFaultHook(operation diskfault.Operation, name string) error {
	return store.options.FaultHook.InjectFault(operation, store.getPath(name))
}

// accessFile passes the named file to access. diskfault.OperationWrite creates a missing file.
func (store *fileStore) accessFile(operation diskfault.Operation, name string, access func(*os.File) error) error {
	if err := store.callFaultHook(operation, name); err != nil {
		return err
	}
	file, err := store.acquireFile(name, operation == diskfault.OperationWrite)
	if err != nil {
		return err
	}
	err = access(file.File)
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return errors.Join(err, file.releaseReference())
}

func (store *fileStore) acquireFile(name string, shouldCreate bool) (*openFile, error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.isClosed {
		return nil, ErrClosed
	}
	if file := store.openFiles[name]; file != nil {
		file.referenceCount++
		return file, nil
	}
	flags := os.O_RDWR
	if store.options.ReadOnly {
		flags = os.O_RDONLY
	}
	opened, err := os.OpenFile(store.getPath(name), flags, 0)
	if errors.Is(err, fs.ErrNotExist) && shouldCreate {
		opened, err = os.OpenFile(store.getPath(name), flags|os.O_CREATE, 0o640)
		store.dirtyDirectories[filepath.Dir(name)] = true
	}
	if err != nil {
		return nil, err
	}
	for evictedName := range store.openFiles {
		if len(store.openFiles) < maxOpenFileCount {
			break
		}
		if dirty, isDirty := store.dirtyFiles[evictedName]; isDirty {
			dirty.needsRewrite = true
			store.dirtyFiles[evictedName] = dirty
		}
		_ = store.evictFile(evictedName) // The next sync of the file reports a failed write.
	}
	store.openFiles[name] = &openFile{File: opened, referenceCount: 2}
	return store.openFiles[name], nil
}

// releaseReference requires fileStore.mutex.
func (file *openFile) releaseReference() error {
	if file.referenceCount--; file.referenceCount > 0 {
		return nil
	}
	return file.Close()
}

// evictFile requires store.mutex.
func (store *fileStore) evictFile(name string) error {
	file := store.openFiles[name]
	if file == nil {
		return nil
	}
	delete(store.openFiles, name)
	return file.releaseReference()
}

// readAt fills buffer, which must be zeroed. A missing file, and bytes past the
// end of a file, read as zero.
func (store *fileStore) readAt(name string, buffer []byte, offset int64) error {
	err := store.accessFile(diskfault.OperationRead, name, func(file *os.File) error {
		_, err := file.ReadAt(buffer, offset)
		return err
	})
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// getSize returns the size of the named file, or 0 if it is missing.
func (store *fileStore) getSize(name string) (int64, error) {
	info, err := os.Stat(store.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// writeAt writes data without syncing it or marking it dirty. If that extends
// the file, it also writes zeros after data, up to preallocationLimit at most.
// Later writes then allocate no block, and their syncs commit no journal.
func (store *fileStore) writeAt(name string, data []byte, offset, preallocationLimit int64) error {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	if err := store.checkWritable(); err != nil {
		return err
	}
	watched := store.watchFile(name)
	if err := watched.RestoreIfLost(); err != nil {
		return err
	}
	writeData := func(file *os.File) error {
		size, err := file.Seek(0, io.SeekEnd)
		if err != nil {
			return err
		}
		if offset+int64(len(data)) > size {
			defer watched.RecordState()
		}
		if _, err := file.WriteAt(data, offset); err != nil {
			return err
		}
		if end := offset + int64(len(data)); end > size && end < preallocationLimit {
			step := minPreallocationSize + rand.Int64N(2*minPreallocationSize)
			_, _ = file.WriteAt(make([]byte, min(step, preallocationLimit-end)), end) // The data is stored even if the disk is now full.
		}
		return nil
	}
	err := store.accessFile(diskfault.OperationWrite, name, writeData)
	if errors.Is(err, syscall.EIO) && store.zeroUnreadablePages(name, offset, int64(len(data))) {
		return store.accessFile(diskfault.OperationWrite, name, writeData)
	}
	return err
}

// zeroUnreadablePages overwrites each page of the range whose read fails with EIO, and reports whether it wrote one. The kernel
// reads a page before a partial write, so only a whole one replaces a bad sector. Its records stay damaged. It requires store.writeMutex.
func (store *fileStore) zeroUnreadablePages(name string, offset, size int64) (hasWritten bool) {
	pageSize := int64(os.Getpagesize())
	for pageOffset := offset - offset%pageSize; pageOffset < offset+size; pageOffset += pageSize {
		if errors.Is(store.readAt(name, make([]byte, pageSize), pageOffset), syscall.EIO) && store.writeBuffer(name, make([]byte, pageSize), pageOffset) == nil {
			store.options.Logger.Error("an unreadable page of the archive was overwritten", "path", store.getPath(name), "offset", pageOffset)
			hasWritten = true
		}
	}
	return hasWritten
}

// markDirty includes the named file in the next syncFiles.
func (store *fileStore) markDirty(name string, dirty dirtyRange) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if previous, isDirty := store.dirtyFiles[name]; isDirty {
		dirty = dirtyRange{min(dirty.begin, previous.begin), max(dirty.end, previous.end), dirty.needsRewrite || previous.needsRewrite}
	}
	store.dirtyFiles[name] = dirty
}

// syncFiles makes everything durable that was marked dirty before the call.
// Whatever fails stays dirty. Calls must not overlap.
func (store *fileStore) syncFiles() error {
	store.batchSyncMutex.Lock()
	err := store.syncSelected(isInBatchTable)
	store.unreportedBatchErr = cmp.Or(err, store.unreportedBatchErr)
	store.batchSyncMutex.Unlock()
	return errors.Join(err, store.syncSelected(func(name string) bool { return !isInBatchTable(name) }))
}

// syncBatches is syncFiles for the batch table. It may overlap any call.
func (store *fileStore) syncBatches() error {
	store.batchSyncMutex.Lock()
	defer store.batchSyncMutex.Unlock()
	// The first delivery after a start also waits for the directory, whose sync does not depend on that of the files.
	var directorySync errgroup.Group
	directorySync.Go(func() error { return store.syncSelected(func(name string) bool { return name == batchDirectory }) })
	err := store.syncSelected(func(name string) bool { return name != batchDirectory && isInBatchTable(name) })
	err = errors.Join(store.unreportedBatchErr, err, directorySync.Wait())
	store.unreportedBatchErr = nil
	return err
}

func isInBatchTable(name string) bool { return strings.HasPrefix(name, batchDirectory) }

// takeSelected removes the entries with a selected name from entries, and returns them.
func takeSelected[T any](entries map[string]T, isSelected func(name string) bool) map[string]T {
	selected := make(map[string]T)
	for name, value := range entries {
		if isSelected(name) {
			selected[name] = value
			delete(entries, name)
		}
	}
	return selected
}

func (store *fileStore) syncSelected(isSelected func(name string) bool) error {
	store.mutex.Lock()
	files, directories := takeSelected(store.dirtyFiles, isSelected), takeSelected(store.dirtyDirectories, isSelected)
	store.mutex.Unlock()

	var failures []error
	for name, dirty := range files {
		if err := store.syncFile(name, dirty); err != nil && !errors.Is(err, fs.ErrNotExist) {
			dirty.needsRewrite = true
			store.markDirty(name, dirty)
			store.failedSyncCount.Add(1)
			failures = append(failures, err)
		}
	}
	for name := range directories {
		err := store.callFaultHook(diskfault.OperationSync, name)
		if err == nil {
			err = atomicfile.SyncDirectory(store.getPath(name))
		}
		if err != nil {
			store.mutex.Lock()
			store.dirtyDirectories[name] = true
			store.mutex.Unlock()
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

func (store *fileStore) syncFile(name string, dirty dirtyRange) error {
	for offset := dirty.begin; dirty.needsRewrite && offset < dirty.end; offset += rewriteBufferSize {
		if err := store.rewriteRange(name, offset, min(rewriteBufferSize, dirty.end-offset)); err != nil {
			return err
		}
	}
	return store.accessFile(diskfault.OperationSync, name, atomicfile.SyncData)
}

func (store *fileStore) rewriteRange(name string, offset, size int64) error {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	buffer := make([]byte, size)
	if err := store.readAt(name, buffer, offset); err != nil {
		if errors.Is(err, syscall.EIO) {
			// This sync still fails, so that the caller stores its records again.
			store.zeroUnreadablePages(name, offset, size)
		}
		return err
	}
	return store.writeBuffer(name, buffer, offset)
}

func (store *fileStore) writeBuffer(name string, buffer []byte, offset int64) error {
	return store.accessFile(diskfault.OperationWrite, name, func(file *os.File) error {
		_, err := file.WriteAt(buffer, offset)
		return err
	})
}

// removeFile deletes the named file if it exists.
func (store *fileStore) removeFile(name string) error {
	store.writeMutex.Lock()
	store.watched[name].StopWatching()
	delete(store.watched, name)
	store.writeMutex.Unlock()
	if err := os.Remove(store.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	delete(store.dirtyFiles, name)
	return store.evictFile(name)
}

// closeFiles makes all further accesses fail with ErrClosed.
func (store *fileStore) closeFiles() error {
	store.stopWatching()
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.isClosed = true
	var err error
	for name := range store.openFiles {
		err = errors.Join(err, store.evictFile(name))
	}
	return err
}
