package signer

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"laketon.example/laketon/internal/protocol"
)

// MarkerFile is a [Marker] in a memory file system.
type MarkerFile struct{ *os.File }

// GetMarkerPath returns the path of the current user's marker for the member with ownerKey.
func GetMarkerPath(ownerKey protocol.PublicKey) string {
	return fmt.Sprintf("/dev/shm/laketon-%d-%x", os.Geteuid(), ownerKey[:])
}

// OpenMarkerFile opens or creates the marker at path. It refuses a file that is on a disk or that another user can write.
func OpenMarkerFile(path string) (MarkerFile, error) {
	file, err := openMemoryFile(path)
	if err != nil {
		return MarkerFile{}, fmt.Errorf("open restart marker: %w", err)
	}
	return MarkerFile{file}, nil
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

// ReadDigest implements [Marker].
func (marker MarkerFile) ReadDigest() (digest protocol.Hash) {
	if _, err := marker.ReadAt(digest[:], 0); err != nil {
		return protocol.Hash{}
	}
	return digest
}

// WriteDigest implements [Marker].
func (marker MarkerFile) WriteDigest(digest protocol.Hash) error {
	_, err := marker.WriteAt(digest[:], 0)
	return err
}
