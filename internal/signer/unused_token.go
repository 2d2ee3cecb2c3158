package signer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/protocol"
)

// A token in the marker directory tells the first start that its keys have never signed. It names the inodes of the vote log and of
// a sentinel file beside it, so it is invalid for copies of them. Every start removes the token and the sentinel. A start
// with another marker directory removes only the sentinel, which invalidates the token too.

// SentinelFileName is the name of the empty file beside the outer copy of a vote log that no start has opened.
const SentinelFileName = "votes.unused"

func getUnusedTokenPath(ownerKey protocol.PublicKey) string {
	return filepath.Join(getMarkerDirectory(), "laketon-unused", fmt.Sprintf("%x", ownerKey[:]))
}

func getSentinelPath(logPath string) string {
	return filepath.Join(filepath.Dir(logPath), SentinelFileName)
}

func buildUnusedToken(ownerKey protocol.PublicKey, logPath string) (string, error) {
	logID, logErr := readInodeID(logPath)
	sentinelID, sentinelErr := readInodeID(getSentinelPath(logPath))
	return fmt.Sprintf("%x %s %s", ownerKey[:], logID, sentinelID), errors.Join(logErr, sentinelErr)
}

// hasTrustedOwner reports whether path has fileType and belongs to root or the current user.
func hasTrustedOwner(path string, fileType fs.FileMode) bool {
	info, err := os.Lstat(path)
	if err != nil || info.Mode().Type() != fileType {
		return false
	}
	userID := int(atomicfile.GetOwner(info).UserID)
	return userID == 0 || userID == os.Geteuid()
}

// CreateUnusedToken confirms the unused vote log at logPath for one start, as the current user or, if that is root, as any user.
func CreateUnusedToken(ownerKey protocol.PublicKey, logPath string) error {
	if err := atomicfile.CreateFile(getSentinelPath(logPath), nil, 0o600); err != nil {
		return err
	}
	token, err := buildUnusedToken(ownerKey, logPath)
	if err != nil {
		return err
	}
	path := getUnusedTokenPath(ownerKey)
	directory := filepath.Dir(path)
	if err = os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if hasTrustedOwner(directory, fs.ModeDir) {
		// Every user must be able to remove a token. This fails for root's directory, which already has that mode.
		_ = os.Chmod(directory, 0o777)
	}
	if info, err := os.Lstat(directory); err != nil || info.Mode() != fs.ModeDir|0o777 {
		return errors.Join(err, fmt.Errorf("%s: expected a directory with mode 0777", directory))
	}
	return errors.Join(os.RemoveAll(path), atomicfile.CreateFile(path, []byte(token), 0o644))
}

func hasUnusedToken(ownerKey protocol.PublicKey, logPath string) bool {
	path := getUnusedTokenPath(ownerKey)
	var token []byte
	if hasTrustedOwner(path, 0) {
		token, _ = os.ReadFile(path)
	}
	expected, err := buildUnusedToken(ownerKey, logPath)
	return err == nil && string(token) == expected
}

// takeUnusedToken removes the token for ownerKey and the sentinel of logPath, and reports whether they matched.
func takeUnusedToken(ownerKey protocol.PublicKey, logPath string) bool {
	hasToken := hasUnusedToken(ownerKey, logPath)
	return errors.Join(os.Remove(getSentinelPath(logPath)), os.Remove(getUnusedTokenPath(ownerKey))) == nil && hasToken
}
