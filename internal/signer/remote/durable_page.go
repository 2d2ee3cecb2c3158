package remote

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/storage/recordlog"
	"laketon.example/laketon/internal/storage/statefile"
)

// SealsPage is the page of TopicMember that holds the open seals. The signer stores the holder's, so that
// after a power loss they reach whichever node gets the lease.
const SealsPage uint16 = 0

const (
	// sealsFileName is in the data directory. The file has two slots, each with a record of a version and a page, so a torn write costs only the newest page.
	sealsFileName = "signer.seals"
	sealsSlotSize = 128 << 10
	versionSize   = 8
)

var sealsFormat = recordlog.Format{LengthSize: 4, ComputeChecksum: func(length, payload []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(length), crc32.IEEETable, payload)
}}

// durablePage stores the latest content of SealsPage, away from the path of a vote.
type durablePage struct {
	content atomic.Pointer[string]
	changed chan struct{}

	// mutex guards the fields below, and is held during disk writes. record is the encoding of the page with version.
	mutex   sync.Mutex
	file    recordlog.File
	version uint64
	record  []byte
}

// openDurablePage ignores a damaged slot, because the nodes store the seals too.
func openDurablePage(dataDirectory string, stateFiles *statefile.Monitor) (*durablePage, error) {
	page := &durablePage{changed: make(chan struct{}, 1)}
	page.file = recordlog.File{Path: filepath.Join(dataDirectory, sealsFileName), Mode: 0o640, WriteContent: page.writeSlots}
	slots, err := recordlog.ReadFile(page.file.Path, 2*sealsSlotSize)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", page.file.Path, err)
	}
	for slot := range slices.Chunk(slots, sealsSlotSize) {
		if payload, _, err := sealsFormat.CutRecord(slot); err == nil && len(payload) >= versionSize && binary.BigEndian.Uint64(payload) > page.version {
			page.version, page.record = binary.BigEndian.Uint64(payload), sealsFormat.AppendRecord(nil, payload)
			page.content.Store(new(string(payload[versionSize:])))
		}
	}
	page.file.StartWatching(stateFiles, &page.mutex)
	return page, nil
}

// setContent does not block.
func (page *durablePage) setContent(content string) {
	page.content.Store(&content)
	channels.SendSignal(page.changed)
}

// runWriter stores each new content until ctx ends, and then closes the file.
func (page *durablePage) runWriter(ctx context.Context, logger *slog.Logger) {
	warnings := rate.Sometimes{Interval: warningInterval}
	for channels.WaitForSignal(ctx, page.changed) {
		if err := page.storeContent(*page.content.Load()); err != nil {
			warnings.Do(func() {
				logger.Warn("could not store the open seals; after a power loss, only the nodes that stored them have them", "error", err)
			})
			channels.WaitForDelay(ctx, time.Second)
			channels.SendSignal(page.changed)
		}
	}
	page.mutex.Lock()
	defer page.mutex.Unlock()
	_ = page.file.Close() // Each write was synced or reported.
}

func (page *durablePage) storeContent(content string) error {
	page.mutex.Lock()
	defer page.mutex.Unlock()
	record := sealsFormat.AppendRecord(nil, append(binary.BigEndian.AppendUint64(nil, page.version+1), content...))
	if len(record) > sealsSlotSize {
		return fmt.Errorf("recordSize=%d, expected at most %d", len(record), sealsSlotSize)
	} else if err := page.file.WriteRecords(record, int64((page.version+1)%2*sealsSlotSize)); err != nil {
		return err
	} else if err := page.file.SyncRecords(); err != nil {
		return err
	}
	page.version, page.record = page.version+1, record
	return nil
}

func (page *durablePage) writeSlots(output io.Writer) error {
	_, err := output.Write(append(make([]byte, page.version%2*sealsSlotSize), page.record...))
	return err
}
