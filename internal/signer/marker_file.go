package signer

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"laketon.example/laketon/internal/protocol"
)

// MarkerDirectoryVariable names the environment variable that replaces /dev/shm as the directory of markers.
const MarkerDirectoryVariable = "LAKETON_MARKER_DIRECTORY"

// GetMarkerPath returns the path of the current user's marker for the member with ownerKey.
func GetMarkerPath(ownerKey protocol.PublicKey) string {
	return buildMarkerPath(getMarkerDirectory(), ownerKey)
}

func getMarkerDirectory() string { return cmp.Or(os.Getenv(MarkerDirectoryVariable), "/dev/shm") }

func buildMarkerPath(directory string, id [32]byte) string {
	return filepath.Join(directory, fmt.Sprintf("laketon-%d-%x", os.Geteuid(), id))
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
	return errors.Join(os.RemoveAll(GetMarkerPath(ownerKey)), os.RemoveAll(getUnusedTokenPath(ownerKey)))
}

// HasApplicantMarker reports whether [Options.AttachMarkerFile] will find a marker for the unused log at logPath.
// A firm that has not joined knows its owner key only by ownerChecksum, the field OwnerKey of [protocol.KeyChecksums].
func HasApplicantMarker(ownerChecksum uint32, logPath string) bool {
	hasDigest := func(path string) bool {
		content, _ := os.ReadFile(path) // A missing marker has no digest.
		return readMarker(MemoryFile(content)).digest != protocol.Hash{}
	}
	for _, directory := range []string{getMarkerDirectory(), filepath.Dir(getUnusedTokenPath(protocol.PublicKey{}))} {
		entries, _ := os.ReadDir(directory) // A missing directory has no entries.
		for _, entry := range entries {
			var record protocol.MemberRecord
			ownerKey, _ := hex.DecodeString(entry.Name()[strings.LastIndex(entry.Name(), "-")+1:]) // Another name fails the checksum.
			copy(record.OwnerKey[:], ownerKey)
			if record.ComputeKeyChecksums().OwnerKey == ownerChecksum && (hasUnusedToken(record.OwnerKey, logPath) || hasDigest(GetMarkerPath(record.OwnerKey))) {
				return true
			}
		}
	}
	return hasDigest(findMarkerLocation(getMarkerDirectory(), logPath).getRiskMarkerPath())
}

// AttachMarkerFile sets options.Marker to the marker of options.OwnerKey. If that fails, it logs a warning and uses one in
// this process's memory, so the log opens unconfirmed. A marker that a [RiskDelivery] has left for logPath replaces its content first.
func (options *Options) AttachMarkerFile(logPath string, logger *slog.Logger) (closeMarker func() error) {
	reportError := func(err error) {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			logger.Warn("could not take the restart marker of the command recover", "error", err)
		}
	}
	location := findMarkerLocation(getMarkerDirectory(), logPath)
	if err := location.saveLocation(); err != nil {
		logger.Warn("could not record the location of the restart marker for the command recover", "error", err)
	}
	reportError(os.Rename(location.getRiskMarkerPath(), GetMarkerPath(options.OwnerKey)))
	isUnused := takeUnusedToken(options.OwnerKey, logPath)
	if marker, err := OpenMarkerFile(GetMarkerPath(options.OwnerKey)); err == nil {
		if options.Marker, closeMarker = marker, marker.Close; isUnused {
			_ = InitializeMarker(marker) // Open reports a marker that it cannot write.
		}
	} else {
		logger.Warn("without a restart marker, every start needs replies from a quorum of other members", "error", err)
		options.Marker, closeMarker = newMemoryMarker(), func() error { return nil }
	}
	reportError(takeLockedMarker(location.LogDirectory, options.Marker))
	options.reportRevokedRisk = func() {
		logger.Error("recover has had no effect: it ran before a reboot or a restore, as another user, or with another marker directory; if it is still needed, repeat it with --wait",
			"marker_directory", location.Directory, "user_id", location.UserID)
	}
	return closeMarker
}
