package history

import (
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
)

const (
	// FileSuffix ends the name of a history file.
	FileSuffix    = ".history.jsonl"
	formatVersion = 1
)

// line is a record, the file's first line with the version, or the text of the file's next document.
type line struct {
	*Record
	Version  int     `json:"version,omitempty"`
	Document *string `json:"document,omitempty"`
}

// Writer appends to one history file. It is safe for concurrent use. The first error
// stops all writing, and [Writer.Flush] and [Writer.Close] return it.
type Writer struct {
	mutex     sync.Mutex
	file      *os.File
	buffer    *bufio.Writer
	encoder   *json.Encoder
	documents map[[sha256.Size]byte]DocumentID
	err       error
}

// CreateWriter creates directory and in it a new file whose name starts with source, such as "member-007".
// A restarted process thus never appends to a torn line.
func CreateWriter(directory, source string) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, fmt.Errorf("create history directory: %w", err)
	}
	file, err := os.CreateTemp(directory, source+"-*"+FileSuffix)
	if err != nil {
		return nil, fmt.Errorf("create history file: %w", err)
	}
	buffer := bufio.NewWriter(file)
	writer := &Writer{file: file, buffer: buffer, encoder: json.NewEncoder(buffer), documents: make(map[[sha256.Size]byte]DocumentID)}
	writer.encodeLine(line{Version: formatVersion})
	return writer, nil
}

func (writer *Writer) encodeLine(value line) {
	if writer.err == nil {
		writer.err = writer.encoder.Encode(value)
	}
}

// WriteRecord returns once record is with the operating system, so it survives a kill of the process.
func (writer *Writer) WriteRecord(record Record) {
	writer.BufferRecord(record)
	_ = writer.Flush()
}

// BufferRecord is like WriteRecord, but may keep record in memory until the next flush.
func (writer *Writer) BufferRecord(record Record) {
	if record.At == 0 {
		record.At = ReadClock()
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.encodeLine(line{Record: &record})
}

// StoreDocument buffers data unless the file has it, and returns its id. Invalid UTF-8 becomes U+FFFD.
func (writer *Writer) StoreDocument(data []byte) DocumentID {
	hash := sha256.Sum256(data)
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	id, isStored := writer.documents[hash]
	if !isStored {
		id = DocumentID(len(writer.documents) + 1)
		writer.documents[hash] = id
		writer.encodeLine(line{Document: new(string(data))})
	}
	return id
}

// Flush hands the buffered records to the operating system.
func (writer *Writer) Flush() error {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.err == nil {
		writer.err = writer.buffer.Flush()
	}
	return writer.err
}

// Close flushes and closes the file.
func (writer *Writer) Close() error { return errors.Join(writer.Flush(), writer.file.Close()) }
