package runner

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"laketon.example/laketon/internal/lab/history"
)

// logTailSize is how much of each member's log the output directory gets.
const logTailSize = 16 << 10

func (r *runner) getHistoryDirectory() string { return filepath.Join(r.OutputDirectory, "history") }

func (r *runner) getMemberHistoryDirectory() string {
	return filepath.Join(r.getHistoryDirectory(), "members")
}

// findLastWrite returns when this machine's history was last written, or zero if it has none.
func (r *runner) findLastWrite() (lastWriteAt time.Time, err error) {
	paths, err := history.ListFiles(r.getHistoryDirectory())
	for _, path := range paths {
		information, err := os.Stat(path)
		if err != nil {
			return lastWriteAt, err
		}
		if information.ModTime().After(lastWriteAt) {
			lastWriteAt = information.ModTime()
		}
	}
	return lastWriteAt, err
}

// packOutput compresses the history and the ends of the members' logs.
func (r *runner) packOutput() error {
	if err := r.mergeMemberHistories(); err != nil {
		return err
	}
	if err := history.PackDirectory(r.getHistoryDirectory()); err != nil {
		return err
	}
	var logs bytes.Buffer
	for _, entry := range r.cluster.Manifest.Members {
		content, _ := os.ReadFile(entry.LogFile) // A member that never started has no log.
		fmt.Fprintf(&logs, "== %s\n%s", entry.Name, content[max(0, len(content)-logTailSize):])
	}
	return writeCompressed(filepath.Join(r.OutputDirectory, "nodes.log.gz"), &logs)
}

// mergeMemberHistories puts the members' records in one file in order of time, where equal statements are adjacent and compress well.
func (r *runner) mergeMemberHistories() error {
	if paths, err := history.ListFiles(r.getMemberHistoryDirectory()); len(paths) == 0 {
		return err
	}
	merged, err := history.Load(r.getMemberHistoryDirectory())
	if err != nil {
		return err
	}
	writer, err := history.CreateWriter(r.getHistoryDirectory(), "members")
	if err != nil {
		return err
	}
	for _, record := range merged.Records {
		writer.BufferRecord(record)
	}
	if err := writer.Close(); err != nil {
		return err
	}
	return os.RemoveAll(r.getMemberHistoryDirectory())
}

func writeCompressed(path string, content io.Reader) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := gzip.NewWriter(file)
	_, err = io.Copy(writer, content)
	return errors.Join(err, writer.Close(), file.Close())
}
