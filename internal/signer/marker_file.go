package signer

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"laketon.example/laketon/internal/protocol"
)

// GetMarkerPath returns the path of the current user's marker for the member with ownerKey.
func GetMarkerPath(ownerKey protocol.PublicKey) string {
	return fmt.Sprintf("/dev/shm/laketon-%d-%x", os.Geteuid(), ownerKey[:])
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

// AttachMarkerFile sets options.Marker to the marker of options.OwnerKey. If that fails, it logs a warning, and the log opens unconfirmed.
func (options *Options) AttachMarkerFile(logger *slog.Logger) (closeMarker func() error) {
	marker, err := OpenMarkerFile(GetMarkerPath(options.OwnerKey))
	if err != nil {
		logger.Warn("without a restart marker, every start needs replies from a quorum of other members", "error", err)
		return func() error { return nil }
	}
	options.Marker = marker
	return marker.Close
}
