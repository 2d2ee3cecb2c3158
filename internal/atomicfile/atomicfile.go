// Package atomicfile writes files and directories so that they survive a power
// loss either completely or not at all.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
)

// WriteFile durably creates or replaces path. A concurrent reader, or a reader
// after a power loss, sees either the previous content or data.
//
// mode applies to a new file; a replaced one keeps its owner and permissions. A symbolic link
// is followed, and a pipe or device is written to. Other hard links keep the previous content.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	return WriteStream(path, mode, newContentWriter(data))
}

// WriteStream is like [WriteFile] for the content that write produces. If write fails, a regular file is unchanged.
func WriteStream(path string, mode fs.FileMode, write func(io.Writer) error) error {
	setPermissions := newModeSetter(mode)
	switch previous, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case !previous.Mode().IsRegular():
		return writeSpecialFile(path, write)
	default:
		setPermissions = func(file *os.File) error { return copyPermissions(file, path, previous) }
	}
	target, err := ResolvePath(path)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return publishFile(target, write, setPermissions, os.Rename)
}

// CreateFile is like [WriteFile], but fails with [fs.ErrExist] if path exists.
func CreateFile(path string, data []byte, mode fs.FileMode) error {
	return publishFile(path, newContentWriter(data), newModeSetter(mode), func(temporaryPath, path string) error {
		err := os.Link(temporaryPath, path)
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return renameExclusively(temporaryPath, path)
		}
		return err
	})
}

// renameExclusively serves file systems without hard links, such as FAT. A power loss can leave an empty file at path.
func renameExclusively(temporaryPath, path string) error {
	placeholder, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err = errors.Join(placeholder.Close(), os.Rename(temporaryPath, path)); err != nil {
		_ = os.Remove(path)
	}
	return err
}

// setMode ignores the refusal of a file system that stores no modes.
func setMode(file *os.File, mode fs.FileMode) error {
	if err := file.Chmod(mode); err != nil && !LacksModes(file.Name()) {
		return err
	}
	return nil
}

func newModeSetter(mode fs.FileMode) func(*os.File) error {
	return func(file *os.File) error { return setMode(file, mode) }
}

func newContentWriter(data []byte) func(io.Writer) error {
	return func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	}
}

func publishFile(path string, write func(io.Writer) error, setPermissions func(*os.File) error, publish func(temporaryPath, path string) error) error {
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, getTemporaryPrefix(path)+"*"+temporarySuffix)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err = errors.Join(write(file), setPermissions(file), file.Sync(), file.Close()); err == nil {
		err = publish(file.Name(), path)
	}
	_ = os.Remove(file.Name()) // After a rename, the temporary name no longer exists.
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(directory)
}

const temporarySuffix = ".tmp"

func getTemporaryPrefix(path string) string { return "." + filepath.Base(path) + "." }

// RemoveTemporaryFiles durably deletes what killed writers of path have left. The caller excludes concurrent writers.
func RemoveTemporaryFiles(path string) error {
	directory := filepath.Dir(path)
	pattern := regexp.MustCompile("^" + regexp.QuoteMeta(getTemporaryPrefix(path)) + `\d+` + regexp.QuoteMeta(temporarySuffix) + "$")
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if pattern.MatchString(entry.Name()) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())), SyncDirectory(directory))
		}
	}
	return err
}

// MakeDirectory durably creates path and its missing parents. It succeeds if
// path is already a directory.
func MakeDirectory(path string, mode fs.FileMode) error {
	path = filepath.Clean(path)
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(path)
	if parent != path {
		if err := MakeDirectory(parent, mode); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(directory string) error {
	if runtime.GOOS == "windows" {
		return nil // FlushFileBuffers needs write access, which os.Open does not request.
	}
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
