package statefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"laketon.example/laketon/internal/atomicfile"
)

// snapshot is a small file that is always written whole, and whose content stays in memory.
type snapshot struct {
	mutex sync.Mutex
	file  *File
}

// lockSnapshot returns the snapshot of path with its mutex held.
func (monitor *Monitor) lockSnapshot(path string) *snapshot {
	stored := new(snapshot)
	if monitor != nil {
		monitor.mutex.Lock()
		if existing := monitor.snapshots[path]; existing != nil {
			stored = existing
		}
		monitor.snapshots[path] = stored
		monitor.mutex.Unlock()
	}
	stored.mutex.Lock()
	return stored
}

// watchSnapshot requires stored.mutex.
func (monitor *Monitor) watchSnapshot(stored *snapshot, path string, content []byte, mode fs.FileMode) {
	stored.file.StopWatching()
	stored.file = monitor.WatchContent(path, &stored.mutex, func() error { return atomicfile.WriteFile(path, content, mode) })
}

// ReadFile is [os.ReadFile], after which the monitor keeps path at that content. The caller must not modify it.
func (monitor *Monitor) ReadFile(path string) ([]byte, error) {
	stored := monitor.lockSnapshot(path)
	defer stored.mutex.Unlock()
	if err := stored.file.RestoreIfLost(); err != nil {
		return nil, err
	}
	information, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	content, err := os.ReadFile(path)
	if err == nil {
		monitor.watchSnapshot(stored, path, content, information.Mode().Perm())
	}
	return content, err
}

// WriteFile is [atomicfile.WriteFile], after which the monitor keeps path at content. The caller must not modify it.
func (monitor *Monitor) WriteFile(path string, content []byte, mode fs.FileMode) error {
	return monitor.writeSnapshot(path, content, mode, atomicfile.WriteFile)
}

// WriteUnsyncedFile is WriteFile with [os.WriteFile], for a file that a power loss may damage.
func (monitor *Monitor) WriteUnsyncedFile(path string, content []byte, mode fs.FileMode) error {
	return monitor.writeSnapshot(path, content, mode, os.WriteFile)
}

func (monitor *Monitor) writeSnapshot(path string, content []byte, mode fs.FileMode, writeFile func(string, []byte, fs.FileMode) error) error {
	stored := monitor.lockSnapshot(path)
	defer stored.mutex.Unlock()
	if err := stored.file.RestoreIfLost(); err != nil {
		return err
	}
	if err := writeFile(path, content, mode); err != nil {
		stored.file.RecordState() // A partial write is no change by another program.
		return err
	}
	monitor.watchSnapshot(stored, path, content, mode)
	return nil
}

// RemoveFile durably deletes a file of ReadFile or WriteFile, if it exists.
func (monitor *Monitor) RemoveFile(path string) error {
	stored := monitor.lockSnapshot(path)
	defer stored.mutex.Unlock()
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	stored.file.StopWatching()
	stored.file = nil
	return atomicfile.SyncDirectory(filepath.Dir(path))
}
