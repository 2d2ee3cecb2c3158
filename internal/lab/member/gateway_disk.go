package member

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"laketon.example/laketon/internal/storage/diskfault"
)

// syncedSizeSuffix marks a symbolic link whose target is the size of a segment before an append that is not synced.
const syncedSizeSuffix = ".synced-size"

// TrackUnsyncedAppend is the fault hook of a gateway with a simulated power loss.
func TrackUnsyncedAppend(operation diskfault.Operation, path string) error {
	if operation == diskfault.OperationSync {
		// Without this delay, a kill would almost never fall between a write and its sync.
		time.Sleep(10 * time.Millisecond)
	}
	information, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The gateway creates such a file atomically.
	} else if err := errors.Join(err, os.RemoveAll(path+syncedSizeSuffix)); err != nil || operation != diskfault.OperationWrite {
		return err
	}
	return os.Symlink(strconv.FormatInt(information.Size(), 10), path+syncedSizeSuffix)
}

// TearUnsyncedAppends completes the power loss of a killed gateway below directory: half of each unsynced append is lost.
func TearUnsyncedAppends(directory string) error {
	return filepath.WalkDir(directory, func(linkPath string, _ fs.DirEntry, err error) error {
		path, isMarker := strings.CutSuffix(linkPath, syncedSizeSuffix)
		if !isMarker || err != nil {
			return err
		}
		sizeText, linkErr := os.Readlink(linkPath)
		syncedSize, parseErr := strconv.ParseInt(sizeText, 10, 64)
		information, statErr := os.Stat(path)
		if err := errors.Join(linkErr, parseErr, statErr); err != nil {
			return err
		}
		return errors.Join(os.Truncate(path, (syncedSize+information.Size())/2), os.Remove(linkPath))
	})
}

// ForgetUnsyncedAppends precedes the start of a gateway, which syncs what a kill without a power loss has left in dataDirectory.
func ForgetUnsyncedAppends(dataDirectory string) error {
	linkPaths, err := filepath.Glob(filepath.Join(dataDirectory, "*", "*"+syncedSizeSuffix))
	for _, linkPath := range linkPaths {
		err = errors.Join(err, os.Remove(linkPath))
	}
	return err
}
