package segmentlog

import (
	"errors"
	"os"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/storage/diskfault"
)

// WriteRecordFile atomically replaces the file at path by one that holds only record.
func WriteRecordFile(path string, record Record, hook diskfault.Hook) error {
	if err := injectFaults(hook, path); err != nil {
		return err
	}
	return atomicfile.WriteFile(path, encodeRecord(record), 0o600)
}

// OverwriteRecordFile is [WriteRecordFile] with one sync, for a record of constant size that fits in a sector.
// It replaces a file that is absent or refuses the write.
func OverwriteRecordFile(path string, record Record, hook diskfault.Hook) error {
	if err := injectFaults(hook, path); err != nil {
		return err
	}
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		_, err := file.Write(encodeRecord(record))
		if errors.Join(err, atomicfile.SyncData(file), checkFile(file, path, 0), file.Close()) == nil {
			return nil
		}
	}
	return WriteRecordFile(path, record, nil)
}

func injectFaults(hook diskfault.Hook, path string) error {
	return errors.Join(hook.InjectFault(diskfault.OperationWrite, path), hook.InjectFault(diskfault.OperationSync, path))
}

// ReadRecordFile returns the record that WriteRecordFile has written to path. The error for an absent or unreadable one wraps recordlog.ErrDamaged.
func ReadRecordFile(path string) (Record, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Record{}, classifyReadError(err)
	}
	return cutRecord(content)
}
