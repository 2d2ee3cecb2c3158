//go:build cgo && unix

package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/signer"
)

// checkMemberOwner is checkOwner for a node or signer. A lock file belongs to the user of the first start,
// so a service that runs as root is accepted also in another user's dataDirectory.
func checkMemberOwner(dataDirectory string, logPaths [2]string) error {
	for _, path := range logPaths {
		if _, err := os.Stat(path + signer.LockFileSuffix); err == nil {
			return checkOwner(path + signer.LockFileSuffix)
		}
	}
	return checkOwner(dataDirectory)
}

// checkOwner refuses root if path belongs to another user, who could not open the files that root creates. A missing path is judged by its parent.
func checkOwner(path string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	information, err := os.Stat(path)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		return checkOwner(parent)
	} else if err != nil {
		return err
	}
	if ownerID := atomicfile.GetOwner(information).UserID; ownerID != 0 {
		return fmt.Errorf("%s belongs to user id %d: run this command as that user, not as root", path, ownerID)
	}
	return nil
}
