package archive

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"laketon.example/laketon/internal/protocol"
)

const (
	// maxPayloadSize exceeds the size of a certificate at protocol.MaxMemberCount.
	maxPayloadSize = 4096
	// maxRunLength bounds the records of one read.
	maxRunLength = 256
)

// table stores checksummed records by series and position. A segment is a run
// of 2^height positions. It has one sparse file for each payload size that
// occurs in it, so a record's offset is known without reading other records.
type table struct {
	files     *fileStore
	directory string
	networkID protocol.Hash
	height    uint8

	mutex sync.RWMutex
	// payloadSizes lists the files of each segment. Its slices are only appended to.
	payloadSizes map[segmentID][]int
}

type segmentID struct {
	series string
	index  uint64
}

// recordRun holds the payloads of consecutive valid records of one file.
type recordRun [][]byte

func openTable(files *fileStore, directory string, networkID protocol.Hash, height uint8) (*table, error) {
	t := &table{files: files, directory: directory, networkID: networkID, height: height, payloadSizes: map[segmentID][]int{}}
	entries, err := os.ReadDir(files.getPath(directory))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if id, size, isValid := t.parseFileName(directory + "/" + entry.Name()); isValid {
			t.payloadSizes[id] = append(t.payloadSizes[id], size)
		}
	}
	return t, nil
}

func (t *table) buildFileName(id segmentID, payloadSize int) string {
	return fmt.Sprintf("%s/%010d.%s.%d", t.directory, id.index, id.series, payloadSize)
}

// locateRecord returns the segment of position and the record's index in it.
func (t *table) locateRecord(series string, position uint64) (segmentID, int64) {
	return segmentID{series, position >> t.height}, int64(position & (1<<t.height - 1))
}

func (t *table) getPayloadSizes(id segmentID) []int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.payloadSizes[id]
}

func (t *table) listSegments() []segmentID {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Keys(t.payloadSizes))
}

func (t *table) listFileNames() (names []string) {
	for _, id := range t.listSegments() {
		for _, payloadSize := range t.getPayloadSizes(id) {
			names = append(names, t.buildFileName(id, payloadSize))
		}
	}
	return names
}

// parseFileName is the inverse of buildFileName.
func (t *table) parseFileName(name string) (id segmentID, payloadSize int, isValid bool) {
	fields := strings.Split(strings.TrimPrefix(name, t.directory+"/"), ".")
	if len(fields) != 3 {
		return segmentID{}, 0, false
	}
	// A field that does not parse fails the comparison of the names.
	index, _ := strconv.ParseUint(fields[0], 10, 64)
	payloadSize, _ = strconv.Atoi(fields[2])
	id = segmentID{fields[1], index}
	return id, payloadSize, payloadSize > 0 && payloadSize <= maxPayloadSize && index <= MaxBatch>>t.height && t.buildFileName(id, payloadSize) == name
}

// readRun returns at most maxCount records from position on. It is empty only
// if the record at position is absent, damaged or on an unreadable sector.
func (t *table) readRun(series string, position, maxCount uint64) (recordRun, error) {
	id, recordIndex := t.locateRecord(series, position)
	count := int(min(maxCount, maxRunLength, 1<<t.height-uint64(recordIndex)))
	seriesSeed := computeSeriesSeed(t.networkID, series)
	for _, payloadSize := range t.getPayloadSizes(id) {
		recordSize := payloadSize + checksumSize
		buffer := make([]byte, count*recordSize)
		err := t.files.readAt(t.buildFileName(id, payloadSize), buffer, recordIndex*int64(recordSize))
		switch {
		case errors.Is(err, syscall.EIO) && count > 1:
			return t.readRun(series, position, 1)
		case errors.Is(err, syscall.EIO):
			continue
		case err != nil:
			return nil, err
		}
		run := make(recordRun, 0, count)
		for record := range slices.Chunk(buffer, recordSize) {
			payload, isValid := verifyChecksum(computeRecordSeed(seriesSeed, position+uint64(len(run))), record)
			if !isValid {
				break
			}
			run = append(run, payload)
		}
		if len(run) > 0 {
			return run, nil
		}
	}
	return nil, nil
}

// writeRecords stores payloads from position on, without syncing them. It makes one write for each file.
func (t *table) writeRecords(series string, position uint64, payloads ...[]byte) error {
	seriesSeed := computeSeriesSeed(t.networkID, series)
	for len(payloads) > 0 {
		id, recordIndex := t.locateRecord(series, position)
		payloadSize, count := len(payloads[0]), 0
		recordSize := int64(payloadSize + checksumSize)
		records := make([]byte, 0, int(recordSize)*len(payloads))
		for ; count < len(payloads) && len(payloads[count]) == payloadSize && recordIndex+int64(count) < 1<<t.height; count++ {
			records = append(records, appendChecksum(computeRecordSeed(seriesSeed, position+uint64(count)), append(records[len(records):], payloads[count]...))...)
		}
		t.mutex.Lock()
		if !slices.Contains(t.payloadSizes[id], payloadSize) {
			t.payloadSizes[id] = append(t.payloadSizes[id], payloadSize)
		}
		t.mutex.Unlock()
		if err := t.files.writeAt(t.buildFileName(id, payloadSize), records, recordIndex*recordSize, recordSize<<t.height); err != nil {
			return err
		}
		t.markDirty(series, position, payloadSize, count, false)
		position, payloads = position+uint64(count), payloads[count:]
	}
	return nil
}

// markDirty includes count records of one file in the next sync.
func (t *table) markDirty(series string, position uint64, payloadSize, count int, needsRewrite bool) {
	id, recordIndex := t.locateRecord(series, position)
	recordSize := int64(payloadSize + checksumSize)
	t.files.markDirty(t.buildFileName(id, payloadSize), dirtyRange{begin: recordIndex * recordSize, end: (recordIndex + int64(count)) * recordSize, needsRewrite: needsRewrite})
}

// findSegmentEnd returns the position after the last record that the files of a segment have space for.
func (t *table) findSegmentEnd(id segmentID) (uint64, error) {
	var recordCount int64
	for _, payloadSize := range t.getPayloadSizes(id) {
		fileSize, err := t.files.getSize(t.buildFileName(id, payloadSize))
		if err != nil {
			return 0, err
		}
		recordCount = max(recordCount, fileSize/int64(payloadSize+checksumSize))
	}
	return id.index<<t.height + min(uint64(recordCount), 1<<t.height), nil
}

// removeSegments deletes the segments of all series with an index below endIndex.
func (t *table) removeSegments(endIndex uint64) error {
	for _, id := range t.listSegments() {
		if id.index >= endIndex {
			continue
		}
		for _, payloadSize := range t.getPayloadSizes(id) {
			if err := t.files.removeFile(t.buildFileName(id, payloadSize)); err != nil {
				return err
			}
		}
		t.mutex.Lock()
		delete(t.payloadSizes, id)
		t.mutex.Unlock()
	}
	return nil
}

// findHighestIndex returns the highest segment index of all series, or 0 if there is none.
func (t *table) findHighestIndex() (highestIndex uint64) {
	for _, id := range t.listSegments() {
		highestIndex = max(highestIndex, id.index)
	}
	return highestIndex
}
