package statefile

import (
	"cmp"
	"errors"
	"sync"

	"github.com/gofrs/flock"
)

// ErrLocked reports a lock file that another process holds.
var ErrLocked = errors.New("another laketon process is using it")

// LockFile creates path if it is missing, and holds flock(2) on it until unlock is called.
// A lock belongs to an inode, so the monitor locks a deleted or replaced file again.
func (monitor *Monitor) LockFile(path string) (unlock func() error, err error) {
	lock := flock.New(path)
	acquireLock := func() error {
		if err := lock.Unlock(); err != nil {
			return err
		}
		isLocked, err := lock.TryLock()
		if !isLocked {
			return cmp.Or(err, ErrLocked)
		}
		return nil
	}
	if err := acquireLock(); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	file := monitor.WatchFile(path, &mutex, acquireLock)
	return func() error {
		mutex.Lock()
		defer mutex.Unlock()
		file.StopWatching()
		return lock.Unlock()
	}, nil
}
