package statefile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"laketon.example/laketon/internal/atomicfile"
)

// loss is the way in which a file differs from its recorded state.
type loss string

const (
	lossNone      loss = ""
	lossDeleted   loss = "deleted"
	lossReplaced  loss = "replaced"
	lossTruncated loss = "truncated"
	// lossUnrestored follows a failed restoration, which may have left a partial file.
	lossUnrestored loss = "unrestored"
)

// File is one watched file. Its methods require the ownerLock that was passed to [Monitor.WatchFile].
type File struct {
	monitor   *Monitor
	path      string
	ownerLock sync.Locker
	restore   func() error
	// recordsEveryWrite makes another modification time count as a replacement.
	recordsEveryWrite bool
	// expected is nil while the owner expects no file.
	expected     atomic.Pointer[fs.FileInfo]
	isUnrestored atomic.Bool
}

// WatchFile expects path, if it exists, to keep its inode and at least its size. After a loss, the monitor creates the missing
// directories and calls restore, with ownerLock held, until that succeeds. restore writes the file again and reopens the owner's descriptors.
func (monitor *Monitor) WatchFile(path string, ownerLock sync.Locker, restore func() error) *File {
	return monitor.addFile(&File{path: path, ownerLock: ownerLock, restore: restore})
}

// WatchContent is WatchFile for an owner that calls RecordState after every write. A file with another modification
// time then counts as replaced, which also detects an overwrite in place and a reused inode number.
func (monitor *Monitor) WatchContent(path string, ownerLock sync.Locker, restore func() error) *File {
	return monitor.addFile(&File{path: path, ownerLock: ownerLock, restore: restore, recordsEveryWrite: true})
}

func (monitor *Monitor) addFile(file *File) *File {
	if monitor == nil {
		return nil
	}
	file.monitor = monitor
	file.RecordState()
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.files[file.path] = file
	return file
}

// RecordState follows each creation, replacement or change of size by the owner. If the file is missing, the previous state stays expected.
func (file *File) RecordState() {
	if file == nil {
		return
	}
	if actual, err := os.Stat(file.path); err == nil {
		file.expected.Store(&actual)
	}
}

// StopWatching precedes the owner's deletion or closing of the file.
func (file *File) StopWatching() {
	if file == nil {
		return
	}
	file.expected.Store(nil)
	file.isUnrestored.Store(false)
	file.monitor.mutex.Lock()
	defer file.monitor.mutex.Unlock()
	if file.monitor.files[file.path] == file {
		delete(file.monitor.files, file.path)
	}
}

func (file *File) findLoss() loss {
	recorded := file.expected.Load()
	if recorded == nil {
		return lossNone
	}
	expected := *recorded
	switch actual, err := os.Stat(file.path); {
	case file.isUnrestored.Load():
		return lossUnrestored
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.ENOTDIR):
		return lossDeleted
	case err != nil:
		return lossNone // The owner's own accesses report a failing disk.
	case !os.SameFile(expected, actual):
		return lossReplaced
	case actual.Size() < expected.Size():
		return lossTruncated
	case file.recordsEveryWrite && (actual.Size() > expected.Size() || !actual.ModTime().Equal(expected.ModTime())):
		return lossReplaced
	}
	return lossNone
}

// RestoreIfLost checks the file now. It precedes a write that would hide a loss, such as an append.
func (file *File) RestoreIfLost() error {
	if file == nil {
		return nil
	}
	found, logger := file.findLoss(), file.monitor.logger
	if found == lossNone {
		return nil
	}
	if found != lossUnrestored {
		file.monitor.lossCount.Add(1)
		logger.Error("another program has changed a state file; writing again what this process holds", "path", file.path, "change", string(found))
	}
	err := atomicfile.MakeDirectory(filepath.Dir(file.path), 0o700)
	if err == nil {
		err = file.restore()
	}
	file.isUnrestored.Store(err != nil)
	if err == nil {
		file.RecordState()
		logger.Info("state file restored", "path", file.path)
		return nil
	}
	if found != lossUnrestored {
		logger.Error("state file is not restored; retrying; keep this process running", "path", file.path, "error", err)
	}
	return fmt.Errorf("restore %s: %w", file.path, err)
}
