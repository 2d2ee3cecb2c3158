package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// ResolvePath returns path without symbolic links. Unlike [filepath.EvalSymlinks], it accepts a path
// or link target that does not exist yet, and returns where creating it would put the file.
func ResolvePath(path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return resolved, err
	}
	// filepath.Dir and filepath.Join would remove "link/.." lexically.
	directory, name := filepath.Split(strings.TrimRight(filepath.ToSlash(path), "/"))
	if name == "" || name == ".." {
		return "", err
	}
	if directory != "" {
		if directory, err = ResolvePath(directory); err != nil {
			return "", err
		}
	}
	path = filepath.Join(directory, name)
	target, err := os.Readlink(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return path, nil
	case err != nil:
		return filepath.EvalSymlinks(path)
	case !filepath.IsAbs(target):
		target = filepath.Dir(path) + "/" + target
	}
	return ResolvePath(target)
}

// writeSpecialFile writes to a pipe or device, which has no content to replace.
func writeSpecialFile(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// Owner is the user and group of a file. It is zero on Windows.
type Owner struct{ UserID, GroupID uint32 }

// copyPermissions gives file the owner, group, mode and access control list of the file at previousPath.
func copyPermissions(file *os.File, previousPath string, previous fs.FileInfo) error {
	created, err := file.Stat()
	if err != nil {
		return err
	}
	if expected := GetOwner(previous); expected != GetOwner(created) {
		// Another owner locks no reader out of a file that everyone may read.
		if err := file.Chown(int(expected.UserID), int(expected.GroupID)); err != nil && previous.Mode()&0o004 == 0 {
			return fmt.Errorf("keep uid=%d and gid=%d, which needs that user or root: %w", expected.UserID, expected.GroupID, err)
		}
	}
	// In the other order, the whole group could open the file in between.
	return errors.Join(copyAccessList(file, previousPath), setMode(file, previous.Mode().Perm()))
}
