package signer

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func openMemoryFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	var status unix.Stat_t
	var fileSystem unix.Statfs_t
	switch err = errors.Join(unix.Fstat(int(file.Fd()), &status), unix.Fstatfs(int(file.Fd()), &fileSystem)); {
	case err != nil:
	case fileSystem.Type != unix.TMPFS_MAGIC:
		err = fmt.Errorf("%s: fileSystemType=%#x, expected tmpfs", path, fileSystem.Type)
	case int(status.Uid) != os.Geteuid() || status.Mode != unix.S_IFREG|0o600:
		err = fmt.Errorf("%s: uid=%d mode=%#o, expected a regular file of uid %d with mode 0600", path, status.Uid, status.Mode, os.Geteuid())
	default:
		// Once the page is allocated, no write fails for lack of space.
		if status.Size == 0 {
			err = writeMarker(file, markerContent{})
		}
		if err == nil {
			return file, nil
		}
		err = errors.Join(err, os.Remove(path))
	}
	return nil, errors.Join(err, file.Close())
}

// readFileSystemID returns "" if directory is inaccessible. The device number alone would not do, because a new container can reuse it.
func readFileSystemID(directory string) string {
	var status unix.Stat_t
	var fileSystem unix.Statfs_t
	if errors.Join(unix.Stat(directory, &status), unix.Statfs(directory, &fileSystem)) != nil {
		return ""
	}
	return fmt.Sprint(status.Dev, fileSystem.Fsid.Val)
}

// readInodeID identifies the file at path across a rename or a change of owner. It includes the birth time, because inode numbers are reused.
func readInodeID(path string) (string, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return "", err
	}
	if status.Mask&unix.STATX_BTIME == 0 {
		return "", fmt.Errorf("%s: statxMask=%#x, expected STATX_BTIME", path, status.Mask)
	}
	return fmt.Sprint(status.Dev_major, status.Dev_minor, status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
}
