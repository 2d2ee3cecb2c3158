package signer

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"laketon.example/laketon/internal/protocol"
)

// MarkerDirectoryVariable names the environment variable that replaces /dev/shm as the directory of markers.
const MarkerDirectoryVariable = "LAKETON_MARKER_DIRECTORY"

// GetMarkerPath returns the path of the current user's marker for the member with ownerKey.
func GetMarkerPath(ownerKey protocol.PublicKey) string {
	return filepath.Join(cmp.Or(os.Getenv(MarkerDirectoryVariable), "/dev/shm"), fmt.Sprintf("laketon-%d-%x", os.Geteuid(), ownerKey[:]))
}

// OpenMarkerFile opens or creates the marker at path. It refuses a file that is on a disk or that another user can write.
func OpenMarkerFile(path string) (*os.File, error) {
	file, err := openMemoryFile(path)
	if err != nil {
		return nil, fmt.Errorf("open restart marker: %w", err)
	}
	return file, nil
}

// CreateMarkerFile is [InitializeMarker] for the member with ownerKey.
func CreateMarkerFile(ownerKey protocol.PublicKey) error {
	marker, err := OpenMarkerFile(GetMarkerPath(ownerKey))
	if err != nil {
		return err
	}
	return errors.Join(InitializeMarker(marker), marker.Close())
}

// RemoveMarkerFile removes the marker of the member with ownerKey, if it has one.
func RemoveMarkerFile(ownerKey protocol.PublicKey) error {
	return os.RemoveAll(GetMarkerPath(ownerKey))
}

// getRiskMarkerPath returns the path of the marker that [AcceptRiskWithMarkerFile] leaves for the next start.
// It depends on logPath, because a member that has lost its handovers does not know its owner key.
func getRiskMarkerPath(logPath string) (string, error) {
	resolved, err := filepath.Abs(logPath)
	if err != nil {
		return "", err
	}
	resolved, err = filepath.EvalSymlinks(filepath.Dir(resolved))
	return GetMarkerPath(sha256.Sum256([]byte(resolved))), err
}

// AcceptRiskWithMarkerFile is [AcceptRisk] for the next start of the current user on this boot. logPath is that of the outer copy.
func AcceptRiskWithMarkerFile(copies [2]File, logPath string) error {
	path, err := getRiskMarkerPath(logPath)
	if err != nil {
		return err
	}
	switch marker, err := OpenMarkerFile(path); {
	case err == nil:
		return errors.Join(AcceptRisk(copies, Options{Marker: marker}), marker.Close())
	case errors.Is(err, syscall.ENOSPC):
		return err
	default:
		return AcceptRisk(copies, Options{})
	}
}

// AttachMarkerFile sets options.Marker to the marker of options.OwnerKey. If that fails, it logs a warning, and the log opens unconfirmed.
// A marker that [AcceptRiskWithMarkerFile] has left for logPath replaces it first.
func (options *Options) AttachMarkerFile(logPath string, logger *slog.Logger) (closeMarker func() error) {
	riskPath, err := getRiskMarkerPath(logPath)
	if err == nil {
		err = os.Rename(riskPath, GetMarkerPath(options.OwnerKey))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("could not take the restart marker of the command recover", "error", err)
	}
	marker, err := OpenMarkerFile(GetMarkerPath(options.OwnerKey))
	if err != nil {
		logger.Warn("without a restart marker, every start needs replies from a quorum of other members", "error", err)
		return func() error { return nil }
	}
	options.Marker = marker
	return marker.Close
}
