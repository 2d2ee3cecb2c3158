package evidencelog

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"

	"laketon.example/laketon/internal/storage/diskfault"
)

// The methods in this file may run beside the log's writer.

// pageSize is the unit in which a read can fail.
const pageSize = 4096

// ReplayEntries passes the intact entries of the log to visit, oldest first. It reads a segment only up to its first error,
// because each failed read can take seconds. Such a segment is unread, and stays on disk until [ReceivedLog.ReleaseUnread].
func (log *ReceivedLog) ReplayEntries(visit func(Received)) (err error) {
	log.segmentMutex.Lock()
	paths := make([]string, len(log.segments))
	for index := range log.segments {
		paths[index] = log.segments[index].path
	}
	log.segmentMutex.Unlock()
	for _, path := range paths {
		entries, readErr := log.readEntries(path, false)
		if readErr != nil {
			log.segmentMutex.Lock()
			log.isUnread[path], err = true, errors.Join(err, readErr)
			log.segmentMutex.Unlock()
		}
		for _, entry := range entries {
			visit(entry)
		}
	}
	return err
}

// ListUnread returns the paths of the unread segments, oldest first.
func (log *ReceivedLog) ListUnread() []string {
	log.segmentMutex.Lock()
	defer log.segmentMutex.Unlock()
	return slices.Sorted(maps.Keys(log.isUnread))
}

// RereadSegment returns the intact entries in all readable pages of the segment at path, and the first error.
func (log *ReceivedLog) RereadSegment(path string) ([]Received, error) {
	return log.readEntries(path, true)
}

// ReleaseUnread takes an unread segment whose entries have all been committed.
func (log *ReceivedLog) ReleaseUnread(path string) error {
	log.segmentMutex.Lock()
	defer log.segmentMutex.Unlock()
	// The writer may still append to one of its segments.
	if !slices.ContainsFunc(log.segments, func(listed segment) bool { return listed.path == path }) {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	delete(log.isUnread, path)
	return nil
}

// readEntries takes a missing segment for an empty one, because the writer may have released it.
func (log *ReceivedLog) readEntries(path string, skipsUnreadable bool) ([]Received, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	status, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, status.Size())
	for offset := 0; offset < len(content) && (err == nil || skipsUnreadable); offset += pageSize {
		readErr := log.faultHook.InjectFault(diskfault.OperationRead, path)
		if readErr == nil {
			_, readErr = file.ReadAt(content[offset:min(offset+pageSize, len(content))], int64(offset))
		}
		if !errors.Is(readErr, io.EOF) {
			err = cmp.Or(err, readErr)
		}
	}
	return decodeSegment[Received](path, content), err
}
