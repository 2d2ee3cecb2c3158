package archive

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"os"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/statefile"
)

func (store *fileStore) watchFiles(names []string) {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	for _, name := range names {
		store.watchFile(name)
	}
}

// watchFile requires store.writeMutex.
func (store *fileStore) watchFile(name string) *statefile.File {
	if store.watched[name] == nil {
		store.watched[name] = store.options.Monitor.WatchFile(store.getPath(name), &store.writeMutex, func() error { return store.restoreFile(name) })
	}
	return store.watched[name]
}

func (store *fileStore) stopWatching() {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	for _, watched := range store.watched {
		watched.StopWatching()
	}
}

// restoreFile gives the named file the content that its descriptor reads, which is complete if the file was open when it was
// deleted or replaced. It requires store.writeMutex.
func (store *fileStore) restoreFile(name string) error {
	err := atomicfile.WriteStream(store.getPath(name), 0o640, func(output io.Writer) error {
		err := store.accessFile(diskfault.OperationRead, name, func(file *os.File) error {
			_, err := io.Copy(output, io.NewSectionReader(file, 0, math.MaxInt64))
			return err
		})
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	if err != nil {
		return err
	}
	store.mutex.Lock()
	err = store.evictFile(name)
	store.mutex.Unlock()
	return errors.Join(err, store.recoverContent(name))
}

// recoverContent rewrites a checkpoint slot from memory, and turns the lost records of a batch segment into gaps.
// Lost history nodes are recomputed, and lost round certificates are omitted, like damaged ones.
func (a *Archive) recoverContent(name string) error {
	for slotIndex := range a.slotRecords {
		if record := a.slotRecords[slotIndex].Load(); record != nil && name == buildSlotName(uint64(slotIndex)) {
			return errors.Join(a.files.writeBuffer(name, *record, 0), a.files.syncFile(name, dirtyRange{}))
		}
	}
	id, _, isSegment := a.batches.parseFileName(name)
	if !isSegment {
		return nil
	}
	for batch := id.index<<a.batches.height + 1; batch <= (id.index+1)<<a.batches.height; batch++ {
		if a.countStored(batch) == 0 {
			continue
		}
		run, err := a.readBatchRun(batch, 1)
		if err != nil {
			return err
		}
		if len(run) == 0 {
			a.stateMutex.Lock()
			a.state.stored.removeInterval(batch, batch)
			a.stateMutex.Unlock()
		}
	}
	return nil
}
