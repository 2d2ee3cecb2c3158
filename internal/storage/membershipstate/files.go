// Package membershipstate stores the state of package membership in a data directory.
package membershipstate

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"

	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/storage/statefile"
)

// Earlier releases stored a state of version 1 and its readiness in two files.
const (
	stateFileName     = "membership.state"
	readinessFileName = "membership.readiness"
)

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// WriteState makes encoded, an argument of membership.Config.SaveState, durable in dataDirectory.
func WriteState(monitor *statefile.Monitor, dataDirectory string, encoded []byte) error {
	if err := monitor.WriteFile(filepath.Join(dataDirectory, stateFileName), encoded, 0o644); err != nil {
		return err
	}
	return monitor.RemoveFile(filepath.Join(dataDirectory, readinessFileName))
}

// readOptionalFile returns nil for a missing file. A file with an unreadable sector reads as truncated there, which decoding detects as damage.
func readOptionalFile(monitor *statefile.Monitor, path string) ([]byte, error) {
	content, err := monitor.ReadFile(path)
	if errors.Is(err, syscall.EIO) {
		return content, nil
	}
	return content, ignoreMissingFile(err)
}

// ReadState returns the state for [membership.New] that dataDirectory holds, or nil.
func ReadState(monitor *statefile.Monitor, dataDirectory string) ([]byte, error) {
	content, stateErr := readOptionalFile(monitor, filepath.Join(dataDirectory, stateFileName))
	readinessContent, readinessErr := readOptionalFile(monitor, filepath.Join(dataDirectory, readinessFileName))
	if err := errors.Join(stateErr, readinessErr); err != nil {
		return nil, err
	}
	return membership.MergeReadinessFile(content, readinessContent), nil
}
