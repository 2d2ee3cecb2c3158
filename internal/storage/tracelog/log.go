// Package tracelog keeps JSON lines with a "batch" field in two files of bounded size.
// It never syncs, because a sync would compete with those of the vote log; a power loss may cost the last lines.
package tracelog

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// FileNames holds the file that receives new lines, and its predecessor.
var FileNames = [2]string{"traces.jsonl", "traces.1.jsonl"}

// DefaultFileSize is the size limit in bytes of each file.
const DefaultFileSize = 8 << 20

type extent struct{ offset, size int64 }

// Log holds no descriptor, so it continues after its files are deleted. It is not safe for concurrent use.
type Log struct {
	directory   string
	maxFileSize int64
	// extents holds the last line of each batch, in the order of FileNames.
	extents [2]map[uint64]extent
}

func parseBatch(line []byte) (batch uint64, isValid bool) {
	var fields struct{ Batch uint64 }
	err := json.Unmarshal(line, &fields)
	return fields.Batch, err == nil
}

// Open indexes the files in directory, and passes each intact line to visitLine, oldest first. It skips what it cannot read.
func Open(directory string, maxFileSize int64, visitLine func(batch uint64)) *Log {
	log := &Log{directory: directory, maxFileSize: maxFileSize, extents: [2]map[uint64]extent{{}, {}}}
	for _, fileIndex := range []int{1, 0} {
		content, _ := os.ReadFile(log.getPath(fileIndex))
		var offset int64
		for line := range bytes.Lines(content) {
			if batch, isValid := parseBatch(line); isValid {
				log.extents[fileIndex][batch] = extent{offset, int64(len(line))}
				visitLine(batch)
			}
			offset += int64(len(line))
		}
	}
	return log
}

func (log *Log) getPath(fileIndex int) string {
	return filepath.Join(log.directory, FileNames[fileIndex])
}

// AppendLine stores line, which has no newline, as that of batch.
func (log *Log) AppendLine(batch uint64, line []byte) error {
	if file, err := os.Stat(log.getPath(0)); err != nil {
		clear(log.extents[0])
	} else if file.Size()+int64(len(line))+2 > log.maxFileSize {
		if err := os.Rename(log.getPath(0), log.getPath(1)); err != nil {
			return err
		}
		log.extents = [2]map[uint64]extent{{}, log.extents[0]}
	}
	file, err := os.OpenFile(log.getPath(0), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	var information fs.FileInfo
	if information, err = file.Stat(); err == nil {
		var separator []byte
		lastByte := []byte{'\n'}
		if _, _ = file.ReadAt(lastByte, information.Size()-1); lastByte[0] != '\n' {
			separator = []byte{'\n'} // It ends a torn line.
		}
		if _, err = file.Write(append(append(separator, line...), '\n')); err == nil {
			log.extents[0][batch] = extent{information.Size() + int64(len(separator)), int64(len(line))}
		}
	}
	return errors.Join(err, file.Close())
}

// ReadLine returns the last line of batch, or nil if there is no intact one.
func (log *Log) ReadLine(batch uint64) []byte {
	for fileIndex, extents := range log.extents {
		location, exists := extents[batch]
		if !exists {
			continue
		}
		file, err := os.Open(log.getPath(fileIndex))
		if err != nil {
			continue
		}
		line := make([]byte, location.size)
		_, _ = file.ReadAt(line, location.offset) // A short read fails the check below.
		_ = file.Close()
		if actual, isValid := parseBatch(line); isValid && actual == batch {
			return bytes.TrimSpace(line)
		}
	}
	return nil
}
