package evidencelog

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol/codec"
)

// This file reads the statements that releases without the evidence table stored. docs/reference/formats.md defines their files.

const (
	// acceptedFileName is a ring of slots, each of which starts with one entry.
	acceptedFileName = "accepted"
	acceptedSlotSize = 256
	// maxSlotRunCount is the number of slots that one read takes.
	maxSlotRunCount       = 4096
	earlierReceivedPrefix = "received-"
)

// EarlierStatement is an entry of an earlier release's files. Exactly one field is set.
type EarlierStatement struct {
	Record   *evidence.Record
	Received *evidence.Received
}

// ListEarlierFiles returns the paths of the files of statements that an earlier release left in dataDirectory, oldest statements first.
func ListEarlierFiles(dataDirectory string) (paths []string, err error) {
	directory := filepath.Join(dataDirectory, DirectoryName)
	if _, err := os.Stat(filepath.Join(directory, acceptedFileName)); err == nil {
		paths = append(paths, filepath.Join(directory, acceptedFileName))
	}
	for _, prefix := range []string{"expected-", "unexpected-", earlierReceivedPrefix} {
		segments, _, err := listSegments(directory, prefix)
		if err != nil {
			return nil, err
		}
		paths = append(paths, segments...)
	}
	return paths, nil
}

// ReadEarlierFile passes the entries of a file of [ListEarlierFiles] to visit, until that fails. It omits damaged slots, and the rest of a segment after a damaged entry.
func ReadEarlierFile(path string, visit func([]EarlierStatement) error) error {
	switch name := filepath.Base(path); {
	case name == acceptedFileName:
		return readSlots(path, visit)
	case strings.HasPrefix(name, earlierReceivedPrefix):
		return readEarlierSegment(path, visit, func(received *evidence.Received) EarlierStatement { return EarlierStatement{Received: received} })
	default:
		return readEarlierSegment(path, visit, func(record *evidence.Record) EarlierStatement { return EarlierStatement{Record: record} })
	}
}

// WriteEarlierFile writes records as an earlier release did, for tests of the migration.
func WriteEarlierFile(dataDirectory string, records []evidence.Record) error {
	var content []byte
	for index := range records {
		content = appendEntry(content, &records[index])
	}
	directory := filepath.Join(dataDirectory, DirectoryName)
	return errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, "unexpected-0000000001"), content, 0o600))
}

func readEarlierSegment[T any, P codec.Pointer[T]](path string, visit func([]EarlierStatement) error, wrapEntry func(*T) EarlierStatement) error {
	data, err := os.ReadFile(path)
	entries := decodeSegment[T, P](path, data)
	statements := make([]EarlierStatement, len(entries))
	for index := range entries {
		statements[index] = wrapEntry(&entries[index])
	}
	return errors.Join(visit(statements), err)
}

func readSlots(path string, visit func([]EarlierStatement) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	buffer := make([]byte, maxSlotRunCount*acceptedSlotSize)
	for offset := int64(0); err == nil; offset += int64(len(buffer)) {
		var size int
		size, err = file.ReadAt(buffer, offset)
		var statements []EarlierStatement
		for slot := range slices.Chunk(buffer[:size], acceptedSlotSize) {
			record := new(evidence.Record)
			if _, damage := decodeEntry(slot, record); damage == nil {
				statements = append(statements, EarlierStatement{Record: record})
			}
		}
		err = cmp.Or(visit(statements), err)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
