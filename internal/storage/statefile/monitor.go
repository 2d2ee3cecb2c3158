// Package statefile detects that a state file of a running process was deleted, replaced or truncated,
// reports that, and has the file's owner write again what it still holds. See journal/decisions/state-files.md.
//
// A check is one stat(2), and takes the owner's lock only after a mismatch. A nil *Monitor or *File
// is valid: it performs the requested writes and watches nothing.
package statefile

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
)

const (
	// CheckInterval separates two groups of checks.
	CheckInterval = 2 * time.Second
	// maxCheckCount bounds the files of one group, so that the cost does not grow with the archive.
	maxCheckCount = 256
)

// Monitor watches the state files of one process. It is safe for concurrent use.
type Monitor struct {
	logger    *slog.Logger
	lossCount atomic.Uint64

	// mutex guards the maps, whose keys are paths. It is never held during I/O.
	mutex     sync.Mutex
	files     map[string]*File
	snapshots map[string]*snapshot
}

// NewMonitor returns a monitor that reports to logger.
func NewMonitor(logger *slog.Logger) *Monitor {
	return &Monitor{logger: logger, files: map[string]*File{}, snapshots: map[string]*snapshot{}}
}

func (monitor *Monitor) listFiles() []*File {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	return slices.Collect(maps.Values(monitor.files))
}

// RunChecks checks the files until ctx ends, and then once more. The owners close their files only after it has returned.
func (monitor *Monitor) RunChecks(ctx context.Context) {
	var unchecked []*File
	for channels.WaitForDelay(ctx, CheckInterval) {
		if len(unchecked) == 0 {
			unchecked = monitor.listFiles()
		}
		count := min(len(unchecked), maxCheckCount)
		checkFiles(unchecked[:count])
		unchecked = unchecked[count:]
	}
	monitor.CheckFiles()
}

// CheckFiles checks every file once, and restores the lost ones.
func (monitor *Monitor) CheckFiles() { checkFiles(monitor.listFiles()) }

func checkFiles(files []*File) {
	for _, file := range files {
		if file.findLoss() == lossNone {
			continue
		}
		// The mismatch may be a change that the owner has not recorded yet, so RestoreIfLost compares again.
		file.ownerLock.Lock()
		_ = file.RestoreIfLost() // It logs its error, and the next check retries.
		file.ownerLock.Unlock()
	}
}

// CountLosses returns how often a file was found deleted, replaced or truncated.
func (monitor *Monitor) CountLosses() uint64 { return monitor.lossCount.Load() }

// CountUnrestored returns the number of lost files whose latest restoration has failed.
func (monitor *Monitor) CountUnrestored() (count uint64) {
	for _, file := range monitor.listFiles() {
		if file.isUnrestored.Load() {
			count++
		}
	}
	return count
}
