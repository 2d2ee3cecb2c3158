package signer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"laketon.example/laketon/internal/channels"
)

// An accepted risk must reach the next start through state that no disk snapshot includes: a marker in a tmpfs that both
// processes share, or else a marker beside the log, which counts only while the process that wrote it holds a lock on it.

// These files are beside the outer copy of the vote log.
const (
	markerLocationFileName = "marker-location.json"
	lockedMarkerFileName   = "recover.lock"
)

const deliveryPollInterval = 50 * time.Millisecond

// markerLocation describes where a process finds its markers. Two processes with equal locations share them.
type markerLocation struct {
	BootID       string `json:"boot_id"`
	Directory    string `json:"directory"`
	FileSystemID string `json:"file_system_id"`
	UserID       int    `json:"user_id"`
	LogDirectory string `json:"log_directory"`
}

// findMarkerLocation describes markerDirectory as this process sees it. A property that it cannot read stays empty.
func findMarkerLocation(markerDirectory, logPath string) markerLocation {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return markerLocation{string(bootID), resolvePath(markerDirectory), readFileSystemID(markerDirectory), os.Geteuid(), resolvePath(filepath.Dir(logPath))}
}

// resolvePath returns path unchanged if it does not exist.
func resolvePath(path string) string {
	absolute, _ := filepath.Abs(path)
	resolved, _ := filepath.EvalSymlinks(absolute)
	return cmp.Or(resolved, path)
}

// getRiskMarkerPath depends on the log's directory, because a member that has lost its handovers does not know its owner key.
func (location markerLocation) getRiskMarkerPath() string {
	return buildMarkerPath(location.Directory, sha256.Sum256([]byte(location.LogDirectory)))
}

// saveLocation does not sync, because the file is valid for one boot only.
func (location markerLocation) saveLocation() error {
	content, _ := json.Marshal(location) // Integers and strings always encode.
	return os.WriteFile(filepath.Join(location.LogDirectory, markerLocationFileName), content, 0o600)
}

// RiskDelivery passes an accepted risk to the next start of a node or signer. Its zero value is ready.
type RiskDelivery struct {
	// MustWait selects the locked marker, which needs WaitForStart. AcceptRisk sets it if the next start would find no other marker.
	MustWait bool
	// UnverifiedDirectory is the marker's directory if no start on this boot has shown that the next start reads it.
	UnverifiedDirectory string
	lock                *flock.Flock
}

// AcceptRisk is the function [AcceptRisk] with a marker for the next start. logPath is that of the outer copy.
func (delivery *RiskDelivery) AcceptRisk(copies [2]File, logPath string) error {
	var recorded markerLocation
	own := findMarkerLocation(getMarkerDirectory(), logPath)
	content, err := os.ReadFile(filepath.Join(own.LogDirectory, markerLocationFileName))
	isRecorded := json.Unmarshal(content, &recorded) == nil && recorded.BootID == own.BootID || errors.Is(err, fs.ErrPermission)
	if isRecorded {
		own = findMarkerLocation(cmp.Or(os.Getenv(MarkerDirectoryVariable), recorded.Directory), logPath)
		moved := recorded
		moved.LogDirectory = own.LogDirectory
		// The record of a moved or copied directory does not describe its next start.
		isRecorded = own == recorded || own != moved
	}
	if !delivery.MustWait && (!isRecorded || own == recorded) {
		if marker, err := OpenMarkerFile(own.getRiskMarkerPath()); err == nil {
			if !isRecorded {
				delivery.UnverifiedDirectory = own.Directory
			}
			return errors.Join(AcceptRisk(copies, Options{Marker: marker}), marker.Close())
		}
	}
	marker, path := newMemoryMarker(), filepath.Join(own.LogDirectory, lockedMarkerFileName)
	if err := AcceptRisk(copies, Options{Marker: marker}); err != nil {
		return err
	}
	// The node may run as another user.
	if err := errors.Join(os.RemoveAll(path), os.WriteFile(path, marker, 0o600), os.Chmod(path, 0o644)); err != nil {
		return err
	}
	delivery.MustWait, delivery.lock = true, flock.New(path)
	return delivery.lock.Lock()
}

// WaitForStart returns nil once a start has taken the locked marker. If ctx ends first, the accepted risk is cancelled.
func (delivery *RiskDelivery) WaitForStart(ctx context.Context) error {
	for isWaiting := true; isWaiting; {
		isWaiting = channels.WaitForDelay(ctx, deliveryPollInterval)
		if _, err := os.Stat(delivery.lock.Path()); errors.Is(err, fs.ErrNotExist) {
			return delivery.lock.Close()
		}
	}
	return errors.Join(fmt.Errorf("recover has had no effect, because no process opened the vote log while it waited: %w", context.Cause(ctx)), delivery.lock.Close())
}

// takeLockedMarker removes the locked marker in logDirectory, and copies it to marker if its writer still holds the lock.
func takeLockedMarker(logDirectory string, marker Marker) error {
	path := filepath.Join(logDirectory, lockedMarkerFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	isStale, err := lock.TryRLock()
	if err = errors.Join(err, lock.Close(), os.Remove(path)); err != nil || isStale {
		return err
	}
	return writeMarker(marker, readMarker(MemoryFile(content)))
}
