// Package signertest provides an in-memory vote log file that simulates power
// loss and I/O errors, for tests and the simulator.
package signertest

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
)

// ErrInjected is the error of an operation that FailAfter makes fail.
var ErrInjected = errors.New("injected I/O error")

const sectorSize = 512

// pendingWrite is a write that has not been synced.
type pendingWrite struct {
	offset int64
	data   []byte
}

// File implements signer.File in memory. The zero value is an empty file. It is
// safe for concurrent use, and stays usable after Close.
type File struct {
	mutex   sync.Mutex
	durable []byte
	pending []pendingWrite
	// pendingData holds the data of pending, and is reused after a sync.
	pendingData []byte
	// remainingOperationCount applies while isLimited is set.
	isLimited               bool
	remainingOperationCount int
}

// NewFile returns a file whose synced content is a copy of content.
func NewFile(content []byte) *File { return &File{durable: slices.Clone(content)} }

func applyWrite(content []byte, offset int64, data []byte) []byte {
	if end := int(offset) + len(data); end > cap(content) {
		content = slices.Grow(content, 2*end-len(content))
	}
	content = append(content, make([]byte, max(0, int(offset)+len(data)-len(content)))...)
	copy(content[offset:], data)
	return content
}

// GetContent returns a copy of what a reader sees, unsynced writes included.
func (file *File) GetContent() []byte {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	content := slices.Clone(file.durable)
	for _, write := range file.pending {
		content = applyWrite(content, write.offset, write.data)
	}
	return content
}

// ReadAt implements [io.ReaderAt].
func (file *File) ReadAt(buffer []byte, offset int64) (int, error) {
	content := file.GetContent()
	size := copy(buffer, content[min(offset, int64(len(content))):])
	if size < len(buffer) {
		return size, io.EOF
	}
	return size, nil
}

// WriteAt implements [io.WriterAt]. A failed write changes nothing.
func (file *File) WriteAt(data []byte, offset int64) (int, error) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if err := file.countOperation(); err != nil {
		return 0, err
	}
	file.pendingData = append(file.pendingData, data...)
	file.pending = append(file.pending, pendingWrite{offset, file.pendingData[len(file.pendingData)-len(data):]})
	return len(data), nil
}

// Sync makes all writes durable. A failed sync leaves them pending.
func (file *File) Sync() error {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if err := file.countOperation(); err != nil {
		return err
	}
	for _, write := range file.pending {
		file.durable = applyWrite(file.durable, write.offset, write.data)
	}
	file.pending, file.pendingData = file.pending[:0], file.pendingData[:0]
	return nil
}

// Close does nothing.
func (file *File) Close() error { return nil }

func (file *File) countOperation() error {
	if file.isLimited && file.remainingOperationCount == 0 {
		return ErrInjected
	}
	file.remainingOperationCount--
	return nil
}

// FailAfter lets operationCount more writes and syncs succeed, and fails the
// rest until LosePower. With 1, the next record is written but not synced. A
// negative operationCount ends the failures and keeps the unsynced writes, as
// the restart of a killed process does.
func (file *File) FailAfter(operationCount int) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.isLimited, file.remainingOperationCount = operationCount >= 0, operationCount
}

// LosePower ends the failures of FailAfter. For each unsynced write, random
// decides whether all of it, nothing, a prefix or some sectors reach the disk.
func (file *File) LosePower(random *rand.Rand) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	for _, write := range file.pending {
		switch random.IntN(4) {
		case 0:
			file.durable = applyWrite(file.durable, write.offset, write.data)
		case 1:
			// Short prefixes are favored, because most of a block is padding.
			size := random.IntN(len(write.data)>>random.IntN(6) + 1)
			file.durable = applyWrite(file.durable, write.offset, write.data[:size])
		case 2:
			offset := write.offset
			for sector := range slices.Chunk(write.data, sectorSize) {
				if random.IntN(2) == 0 {
					file.durable = applyWrite(file.durable, offset, sector)
				}
				offset += sectorSize
			}
		}
	}
	file.pending, file.isLimited = nil, false
}
