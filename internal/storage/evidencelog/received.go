package evidencelog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/wire"
)

const (
	receivedPrefix = "received."
	// keySeparator precedes the random checksumKey in a segment's name. Without it, a peer could put entries in another's name into its message.
	keySeparator = "_"
	// maxSegmentSize ends a segment. A healthy node then replays a few minutes of messages after a crash.
	maxSegmentSize = 1 << 20
	// preallocationSize lasts a healthy member for about 30 slots.
	preallocationSize = 32 << 10
	// maxSegmentCount bounds the log while the table cannot commit.
	maxSegmentCount = 32
)

// ErrLogFull reports a [ReceivedLog] that takes no entries before some are released.
var ErrLogFull = errors.New("log of received statements is full")

// Received is a message that carries statements, and the member that sent it.
type Received struct {
	From    protocol.MemberID
	Message wire.Message
}

// Transcode implements [codec.Value].
func (received *Received) Transcode(c *codec.Codec) {
	received.From.Transcode(c)
	received.Message.Transcode(c)
}

type segment struct {
	path string
	// lastSequence is that of the latest entry, or 0 if an earlier process wrote the segment.
	lastSequence uint64
}

// ReceivedLog holds the received messages until the evidence table has committed them. Only one goroutine may write it.
// A process appends only to segments that it has created, so a torn entry is always the last of its file.
type ReceivedLog struct {
	directory string
	faultHook diskfault.Hook
	// segmentMutex guards isUnread, and the writer's changes of segments.
	segmentMutex sync.Mutex
	segments     []segment
	// isUnread holds the paths of the segments that a replay could not read. They stay on disk when they leave segments.
	isUnread map[string]bool
	// file is nil, or the last segment.
	file *os.File
	key  checksumKey
	// Zeros fill the segment from fileSize to allocatedSize.
	fileSize, allocatedSize int64
	nextNumber              uint64
	isSynced, isNameSynced  bool

	monitor *statefile.Monitor
	// watchMutex guards watched, which is file, and isSegmentLost.
	watchMutex    sync.Mutex
	watched       *statefile.File
	isSegmentLost bool
}

// listSegments returns the paths in directory of the files that are named prefix, a number and any key, and a number above those.
func listSegments(directory, prefix string) (paths []string, nextNumber uint64, err error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for _, entry := range entries {
		suffix, hasPrefix := strings.CutPrefix(entry.Name(), prefix)
		digits, _, _ := strings.Cut(suffix, keySeparator)
		if number, err := strconv.ParseUint(digits, 10, 63); hasPrefix && err == nil {
			paths, nextNumber = append(paths, filepath.Join(directory, entry.Name())), max(nextNumber, number+1)
		}
	}
	return paths, nextNumber, err
}

// decodeSegment returns the intact entries in data, the content of path. Without a key, it stops at the first damaged one.
func decodeSegment[T any, P codec.Pointer[T]](path string, data []byte) (entries []T) {
	_, keyText, _ := strings.Cut(filepath.Base(path), keySeparator)
	parsed, _ := strconv.ParseUint(keyText, 16, 32) // The name of an earlier release's segment yields noKey.
	key := checksumKey(parsed)
	for len(data) > 0 {
		var entry T
		rest, damage := key.decodeEntry(data, P(&entry))
		if damage == nil {
			entries = append(entries, entry)
		} else if rest == nil && key != noKey {
			rest = data[findNextEntry(data):]
		}
		data = rest
	}
	return entries
}

// findNextEntry returns the next offset in data at which an entry may begin, or its length. The length of the first may be damaged too.
func findNextEntry(data []byte) int {
	for offset := 1; offset+entryLengthSize < len(data); offset++ {
		if length := int(binary.BigEndian.Uint32(data[offset:])); 0 < length && length < len(data)-offset && data[offset+entryLengthSize] == protocol.Version {
			return offset
		}
	}
	return len(data)
}

// OpenReceivedLog creates no file. faultHook precedes each read, write and sync, which its error fails.
func OpenReceivedLog(dataDirectory string, monitor *statefile.Monitor, faultHook diskfault.Hook) (*ReceivedLog, error) {
	log := &ReceivedLog{directory: filepath.Join(dataDirectory, DirectoryName), monitor: monitor, faultHook: faultHook, isSynced: true, isUnread: make(map[string]bool)}
	paths, nextNumber, err := listSegments(log.directory, receivedPrefix)
	for _, path := range paths {
		log.segments = append(log.segments, segment{path: path})
	}
	log.nextNumber = nextNumber
	return log, err
}

func (log *ReceivedLog) startSegment() (err error) {
	if len(log.segments) >= maxSegmentCount {
		return fmt.Errorf("%w: segmentCount=%d", ErrLogFull, len(log.segments))
	}
	if err := atomicfile.MakeDirectory(log.directory, 0o700); err != nil {
		return err
	}
	log.key = checksumKey(max(1, rand.Uint32()))
	path := filepath.Join(log.directory, fmt.Sprintf("%s%010d%s%08x", receivedPrefix, log.nextNumber, keySeparator, log.key))
	log.nextNumber++
	if log.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return err
	}
	log.segmentMutex.Lock()
	log.segments, log.fileSize, log.allocatedSize, log.isNameSynced = append(log.segments, segment{path: path}), 0, 0, false
	log.segmentMutex.Unlock()
	log.watchMutex.Lock()
	defer log.watchMutex.Unlock()
	log.watched, log.isSegmentLost = log.monitor.WatchFile(path, &log.watchMutex, func() error {
		log.isSegmentLost = true
		return atomicfile.WriteFile(path, nil, 0o600)
	}), false
	return nil
}

// AppendEntries writes entries, which then survive the end of the process. lastSequence numbers the last of them, and only grows.
// After an error the caller may pass them again.
func (log *ReceivedLog) AppendEntries(entries []Received, lastSequence uint64) error {
	if log.file == nil {
		if err := log.startSegment(); err != nil {
			return err
		}
	}
	var encoded []byte
	for index := range entries {
		encoded = log.key.appendEntry(encoded, &entries[index])
	}
	if err := log.faultHook.InjectFault(diskfault.OperationWrite, log.file.Name()); err != nil {
		return err
	}
	if err := log.writeBytes(encoded); err != nil {
		return err
	}
	log.segmentMutex.Lock()
	defer log.segmentMutex.Unlock()
	log.segments[len(log.segments)-1].lastSequence, log.fileSize, log.isSynced = lastSequence, log.fileSize+int64(len(encoded)), false
	return nil
}

// writeBytes writes after the last entry. If that extends the segment, zeros follow, so
// that the next writes change no metadata and their syncs commit no file system journal.
func (log *ReceivedLog) writeBytes(encoded []byte) error {
	end := log.fileSize + int64(len(encoded))
	isExtending := end >= log.allocatedSize
	// Only an extension could hide a truncation from SyncEntries.
	if isExtending {
		if err := log.checkSegment(false); err != nil {
			return errors.Join(err, log.Close())
		}
	}
	if _, err := log.file.WriteAt(encoded, log.fileSize); err != nil || !isExtending {
		return err
	}
	zeroCount, _ := log.file.WriteAt(make([]byte, preallocationSize), end) // The entries are stored even if the disk is now full.
	log.allocatedSize = end + int64(zeroCount)
	_ = log.checkSegment(true) // SyncEntries returns a loss.
	return nil
}

// SyncEntries makes the appended entries survive a power loss. A failure may leave a gap
// that a second sync does not fill, so it ends the segment, as does maxSegmentSize.
func (log *ReceivedLog) SyncEntries() error {
	if log.isSynced {
		return nil
	}
	err := log.faultHook.InjectFault(diskfault.OperationSync, log.file.Name())
	if err == nil {
		err = atomicfile.SyncData(log.file)
	}
	if err == nil && !log.isNameSynced {
		err = atomicfile.SyncDirectory(log.directory)
	}
	log.isSynced, log.isNameSynced = true, true
	if err = cmp.Or(err, log.checkSegment(false)); err != nil || log.fileSize >= maxSegmentSize {
		return errors.Join(err, log.Close())
	}
	return nil
}

// checkSegment fails if another program has deleted, replaced or truncated the open segment. The table's next commit has its entries.
func (log *ReceivedLog) checkSegment(hasGrown bool) error {
	log.watchMutex.Lock()
	defer log.watchMutex.Unlock()
	if err := log.watched.RestoreIfLost(); err != nil || log.isSegmentLost {
		return cmp.Or(err, fmt.Errorf("another program has deleted, replaced or truncated %s", log.file.Name()))
	}
	if hasGrown {
		log.watched.RecordState()
	}
	return nil
}

// ReleaseEntries deletes the closed segments of earlier processes, and those without an entry after sequence, unless they are unread.
func (log *ReceivedLog) ReleaseEntries(sequence uint64) error {
	log.segmentMutex.Lock()
	defer log.segmentMutex.Unlock()
	for len(log.segments) > 0 && log.segments[0].lastSequence <= sequence && (log.file == nil || len(log.segments) > 1) {
		if path := log.segments[0].path; !log.isUnread[path] {
			if err := os.RemoveAll(path); err != nil {
				return err
			}
		}
		log.segments = log.segments[1:]
	}
	return nil
}

// Close ends the open segment without a sync. A later entry starts another.
func (log *ReceivedLog) Close() error {
	log.watchMutex.Lock()
	log.watched.StopWatching()
	log.watched, log.isSegmentLost = nil, false
	log.watchMutex.Unlock()
	file := log.file
	log.file, log.isSynced = nil, true
	if file == nil {
		return nil
	}
	return file.Close()
}
