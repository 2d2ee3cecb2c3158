package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// writeDurably writes path so that a power loss leaves all of content or none.
// publish is os.Rename to replace an existing file, or os.Link to fail instead.
func writeDurably(path string, content []byte, mode fs.FileMode, publish func(temporaryPath, path string) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".*.tmp")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	_, err = file.Write(content)
	if err := errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(publish(file.Name(), path), syncDirectory(filepath.Dir(path)))
}

// makeDirectory durably creates path and its missing parents.
func makeDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	return errors.Join(makeDirectory(parent), os.MkdirAll(path, 0o700), syncDirectory(parent))
}

// syncDirectory makes the names in a directory durable. Windows does not allow that.
func syncDirectory(path string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
