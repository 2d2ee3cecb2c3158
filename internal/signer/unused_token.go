package signer

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/protocol"
)

// Keys that root creates may run as another user, who cannot write root's marker. A token tells that user's first start that they have
// never signed. Only root can create a token. Every user can remove one, so that it confirms no later start.

func getUnusedTokenPath(ownerKey protocol.PublicKey) string {
	return filepath.Join(getMarkerDirectory(), "laketon-unused", fmt.Sprintf("%x", ownerKey[:]))
}

func isOwnedByRoot(path string, fileType fs.FileMode) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode().Type() == fileType && atomicfile.GetOwner(info).UserID == 0
}

func createUnusedToken(ownerKey protocol.PublicKey) error {
	path := getUnusedTokenPath(ownerKey)
	directory := filepath.Dir(path)
	err := os.Mkdir(directory, 0o700)
	if err == nil || isOwnedByRoot(directory, fs.ModeDir) {
		err = os.Chmod(directory, 0o777)
	}
	if err != nil {
		return err
	}
	return atomicfile.CreateFile(path, ownerKey[:], 0o644)
}

// takeUnusedToken removes the token for ownerKey, and reports whether it was valid.
func takeUnusedToken(ownerKey protocol.PublicKey) bool {
	path := getUnusedTokenPath(ownerKey)
	if !isOwnedByRoot(filepath.Dir(path), fs.ModeDir) || !isOwnedByRoot(path, 0) {
		return false
	}
	content, _ := os.ReadFile(path)
	return os.Remove(path) == nil && bytes.Equal(content, ownerKey[:])
}
