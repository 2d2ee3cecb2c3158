package signer

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/storage/statefile"
)

// LogFileName is the name of each copy of the vote log.
const LogFileName = "votes.log"

// LogFileSize is the size of each copy in bytes.
const LogFileSize = DefaultBlockCount * blockSize

// CreateLog durably creates an empty vote log at path, which must not exist.
func CreateLog(path string) error {
	file, err := openPreallocated(path, os.O_EXCL)
	if err == nil {
		err = errors.Join(InitializeLog(file, Options{}), file.Close())
	}
	if err != nil {
		return fmt.Errorf("create vote log: %w", err)
	}
	return nil
}

// OpenLogFile opens one copy of the vote log. If path is missing or short, it is
// preallocated without an initial record, so that the log counts as lost.
func OpenLogFile(path string) (File, error) {
	file, err := openPreallocated(path, 0)
	if err != nil {
		return nil, fmt.Errorf("open vote log: %w", err)
	}
	return enableDirectWrites(file), nil
}

// LockFileSuffix follows a vote log's path in that of its lock file, which the first start creates.
const LockFileSuffix = ".lock"

// LockDirectories keeps a second process away from the directories of logPaths until unlock is called. monitor may be nil.
func LockDirectories(monitor *statefile.Monitor, logPaths ...string) (unlock func() error, err error) {
	var unlockers []func() error
	unlock = func() (err error) {
		for _, unlockFile := range unlockers {
			err = errors.Join(err, unlockFile())
		}
		return err
	}
	for _, path := range logPaths {
		unlockFile, err := monitor.LockFile(path + LockFileSuffix)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("lock directory %s: %w", filepath.Dir(path), err), unlock())
		}
		unlockers = append(unlockers, unlockFile)
	}
	return unlock, nil
}

// DescribeLogError names the files behind the copy numbers in an error of [Open].
func DescribeLogError(err error, paths [2]string) error {
	err = fmt.Errorf("%w (copy 0 is %s, copy 1 is %s)", err, paths[0], paths[1])
	if errors.Is(err, ErrLogIncompatible) {
		return fmt.Errorf("%w: check that genesis_file, key_file, data_dir and vote_log_file are those of one member in one network", err)
	}
	return err
}

func openPreallocated(path string, flags int) (diskFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|flags, 0o600)
	if err != nil {
		return diskFile{}, err
	}
	if isForeignFile(file) {
		return diskFile{}, errors.Join(newForeignFileError(path), file.Close())
	}
	if err := errors.Join(preallocateFile(file), atomicfile.SyncDirectory(filepath.Dir(path))); err != nil {
		return diskFile{}, errors.Join(err, file.Close())
	}
	return diskFile{file}, nil
}

func newForeignFileError(path string) error {
	return fmt.Errorf("%s is no vote log and is never overwritten: correct vote_log_file, or delete the file if it is a damaged log", path)
}

// CheckLogKind returns the error of [OpenLogFile] if path is a file of another kind. It creates and changes nothing.
func CheckLogKind(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if isForeignFile(file) {
		err = newForeignFileError(path)
	}
	return errors.Join(err, file.Close())
}

// isForeignFile reports whether file has data, but neither the size of a log nor a superblock's magic. A read error counts as damage to a log.
func isForeignFile(file *os.File) bool {
	info, err := file.Stat()
	if err != nil || info.Size() == LogFileSize {
		return false
	}
	head := make([]byte, min(info.Size(), superblockCount*blockSize))
	_, err = file.ReadAt(head, 0)
	return err == nil && len(bytes.Trim(head, "\x00")) > 0 && !bytes.Contains(head, []byte(logMagic))
}

// preallocateFile extends a short file with written zeros, so that no later sync
// has to update metadata. It erases the superblocks first: a crash in between
// must not leave a truncated log that looks complete.
func preallocateFile(file *os.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() >= LogFileSize {
		return err
	}
	for _, span := range [][2]int64{{0, superblockCount * blockSize}, {info.Size(), LogFileSize}} {
		if _, err := file.WriteAt(make([]byte, span[1]-span[0]), span[0]); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return nil
}

type diskFile struct{ *os.File }

func (file diskFile) Sync() error { return atomicfile.SyncData(file.File) }
