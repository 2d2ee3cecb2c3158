package segmentlog

import (
	"os"

	"laketon.example/laketon/internal/atomicfile"
)

// WriteRecordFile atomically replaces the file at path by one that holds only record.
func WriteRecordFile(path string, record Record) error {
	encoded, _ := encodeRecords([]Record{record}, 0)
	return atomicfile.WriteFile(path, encoded, 0o600)
}

// ReadRecordFile returns the record that WriteRecordFile has written to path.
func ReadRecordFile(path string) (record Record, err error) {
	content, err := os.ReadFile(path)
	if err == nil {
		record, _, err = cutRecord(content)
	}
	return record, err
}
