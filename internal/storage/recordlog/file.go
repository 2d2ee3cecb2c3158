package recordlog

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/statefile"
)

// pageSize is the unit in which a disk becomes unreadable.
const pageSize = 4096

// ReadFile returns the first size bytes at path. Missing ones are zero, and those of an unreadable page are 0xff, which decodes as damage.
func ReadFile(path string, size int) ([]byte, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return make([]byte, size), nil
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return readPages(file, size)
}

func readPages(file io.ReaderAt, size int) ([]byte, error) {
	content := make([]byte, size)
	for offset := 0; offset < size; offset += pageSize {
		page := content[offset:min(size, offset+pageSize)]
		if _, err := file.ReadAt(page, int64(offset)); errors.Is(err, syscall.EIO) {
			copy(page, bytes.Repeat([]byte{0xff}, pageSize))
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	return content, nil
}

// File is the file of a log whose records its owner also holds in memory. It is not safe for concurrent use.
type File struct {
	Path string
	Mode fs.FileMode
	// WriteContent writes the whole log, to replace a file that is lost or has an unreadable sector.
	WriteContent func(io.Writer) error
	FaultHook    diskfault.Hook

	// descriptor is nil while the file is closed.
	descriptor   *os.File
	watched      *statefile.File
	isNameSynced bool
}

// StartWatching makes monitor restore the file. The owner holds ownerLock during every call of a method.
func (file *File) StartWatching(monitor *statefile.Monitor, ownerLock sync.Locker) {
	file.watched = monitor.WatchContent(file.Path, ownerLock, file.replaceFile)
}

func (file *File) replaceFile() error {
	_ = file.Close() // Its content is replaced.
	return atomicfile.WriteStream(file.Path, file.Mode, file.WriteContent)
}

// Open opens or creates the file, unless it is open.
func (file *File) Open() (err error) {
	if err := errors.Join(file.watched.RestoreIfLost(), file.FaultHook.InjectFault(diskfault.OperationWrite, file.Path)); err != nil || file.descriptor != nil {
		return err
	}
	defer file.watched.RecordState()
	file.descriptor, err = os.OpenFile(file.Path, os.O_WRONLY|os.O_CREATE, file.Mode)
	return err
}

// WriteRecords opens the file and writes records at offset, without syncing them.
func (file *File) WriteRecords(records []byte, offset int64) error {
	return file.changeFile(func() error {
		_, err := file.descriptor.WriteAt(records, offset)
		return err
	})
}

// WriteLastRecords is WriteRecords, and discards whatever follows records.
func (file *File) WriteLastRecords(records []byte, offset int64) error {
	return file.changeFile(func() error {
		_, err := file.descriptor.WriteAt(records, offset)
		return errors.Join(err, file.descriptor.Truncate(offset+int64(len(records))))
	})
}

func (file *File) changeFile(change func() error) error {
	if err := file.Open(); err != nil {
		return err
	}
	defer file.watched.RecordState()
	if err := change(); !errors.Is(err, syscall.EIO) {
		return err
	}
	// A partial write of an unreadable sector fails every time, so a new file replaces this one.
	if err := file.replaceFile(); err != nil {
		return err
	}
	file.watched.RecordState()
	if err := file.Open(); err != nil {
		return err
	}
	return change()
}

// SyncRecords follows a successful write, and makes the records and the file's name durable. After an error the caller writes them again.
func (file *File) SyncRecords() error {
	err := file.FaultHook.InjectFault(diskfault.OperationSync, file.Path)
	if err == nil {
		err = atomicfile.SyncData(file.descriptor)
	}
	if err == nil && !file.isNameSynced {
		err = atomicfile.SyncDirectory(filepath.Dir(file.Path))
		file.isNameSynced = err == nil
	}
	return err
}

// Close closes the file if it is open. A later write opens it again.
func (file *File) Close() error {
	descriptor := file.descriptor
	if descriptor == nil {
		return nil
	}
	file.descriptor = nil
	return descriptor.Close()
}
