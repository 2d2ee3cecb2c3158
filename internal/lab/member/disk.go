package member

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/overflowlog"
)

// injectDiskFault delays or fails a disk operation as the current conditions demand.
func (m *member) injectDiskFault(operation diskfault.Operation, path string) error {
	current := m.conditions.Load()
	for ; current.diskFault == scenario.ActionBlockedDisk && operation == diskfault.OperationSync; current = m.conditions.Load() {
		select {
		case <-current.replaced:
		case <-m.lifetime.Done():
			return m.lifetime.Err()
		}
	}
	switch {
	// The overflow log is preallocated, so a full disk does not fail its writes.
	case current.diskFault == scenario.ActionFullDisk && operation == diskfault.OperationWrite && filepath.Base(path) != overflowlog.FileName:
		return &fs.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	case current.diskFault == scenario.ActionFailingFsync && operation == diskfault.OperationSync:
		return &fs.PathError{Op: "sync", Path: path, Err: syscall.EIO}
	case operation == diskfault.OperationSync:
		if filepath.Base(path) != signer.LogFileName {
			m.frames.syncCount.Add(1)
		}
		time.Sleep(current.syncDelay)
	}
	return nil
}

func (m *member) openVoteLog(path string) (signer.File, error) {
	file, err := signer.OpenLogFile(path)
	if err != nil {
		return nil, err
	}
	if slices.Contains(m.settings.VolatileDiskMembers, m.id) {
		file = &volatileFile{File: file, unsynced: make(map[int64][]byte)}
	}
	return &faultyFile{File: file, member: m, path: path, skipsSync: slices.Contains(m.settings.NoFsyncMembers, m.id)}, nil
}

// faultyFile is a copy of the vote log that is subject to disk faults. It hides the direct
// writes of the product's file, so that a write reaches only the page cache until Sync.
type faultyFile struct {
	signer.File
	member    *member
	path      string
	skipsSync bool
}

func (file *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := file.member.injectDiskFault(diskfault.OperationWrite, file.path); err != nil {
		return 0, err
	}
	return file.File.WriteAt(data, offset)
}

func (file *faultyFile) Sync() error {
	if file.skipsSync {
		return nil
	}
	if err := file.member.injectDiskFault(diskfault.OperationSync, file.path); err != nil {
		return err
	}
	return file.File.Sync()
}

// blockSize is the unit of every access to a vote log.
const blockSize = 4096

// volatileFile holds unsynced blocks in the process's memory, so that SIGKILL loses them.
// Reads do not see them: the signer reads a copy only before it writes to it.
type volatileFile struct {
	signer.File
	unsynced map[int64][]byte
}

func (file *volatileFile) WriteAt(data []byte, offset int64) (int, error) {
	for block := range slices.Chunk(slices.Clone(data), blockSize) {
		file.unsynced[offset] = block
		offset += blockSize
	}
	return len(data), nil
}

func (file *volatileFile) flushBlocks() error {
	for offset, block := range file.unsynced {
		if _, err := file.File.WriteAt(block, offset); err != nil {
			return err
		}
	}
	clear(file.unsynced)
	return nil
}

func (file *volatileFile) Sync() error { return errors.Join(file.flushBlocks(), file.File.Sync()) }

func (file *volatileFile) Close() error { return errors.Join(file.flushBlocks(), file.File.Close()) }

func (m *member) openArchive(directory string, options archive.Options) (*archive.Archive, error) {
	isVolatile := slices.Contains(m.settings.VolatileDiskMembers, m.id)
	var mutex sync.Mutex
	options.FaultHook = func(operation diskfault.Operation, path string) error {
		if err := m.injectDiskFault(operation, path); err != nil || !isVolatile {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		return trackSyncedContent(operation, path)
	}
	return archive.Open(directory, options)
}

// syncedSuffix marks the copy of an archive file from before its first unsynced write.
const syncedSuffix = ".synced"

func trackSyncedContent(operation diskfault.Operation, path string) error {
	syncedPath := path + syncedSuffix
	if operation == diskfault.OperationSync {
		return os.RemoveAll(syncedPath)
	}
	if _, err := os.Stat(syncedPath); operation != diskfault.OperationWrite || !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// The rename keeps a copy that SIGKILL interrupted from being restored.
	if err := os.WriteFile(syncedPath+".partial", content, 0o600); err != nil {
		return err
	}
	return os.Rename(syncedPath+".partial", syncedPath)
}

// DropUnsyncedWrites completes a simulated power loss of a killed member of
// [Settings.VolatileDiskMembers]: each archive file returns to its content at its last sync.
func DropUnsyncedWrites(dataDirectory string) error {
	return filepath.WalkDir(dataDirectory, func(path string, _ fs.DirEntry, err error) error {
		if original, isCopy := strings.CutSuffix(path, syncedSuffix); isCopy && err == nil {
			return os.Rename(path, original)
		}
		return err
	})
}
