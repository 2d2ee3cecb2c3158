package observer

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"laketon.example/laketon/internal/protocol"
)

// handoverHashFileName holds the header hash of each handover, in order, and then the SHA-256 of those hashes.
// It identifies a handover that the log has lost, also if the archive lacks its batch.
const handoverHashFileName = "handovers.hashes"

func appendChecksum(hashes []byte) []byte {
	checksum := sha256.Sum256(hashes)
	return append(bytes.Clone(hashes), checksum[:]...)
}

// loadHandoverHashes treats an unreadable or damaged file as empty.
func (s *store) loadHandoverHashes() {
	path := filepath.Join(s.directory, handoverHashFileName)
	content, err := s.stateFiles.ReadFile(path)
	if hashes := content[:max(0, len(content)/sha256.Size-1)*sha256.Size]; bytes.Equal(content, appendChecksum(hashes)) {
		s.loadedHashes, s.savedHashCount = hashes, len(hashes)/sha256.Size
	} else if !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("stored handover hashes are damaged, and are computed again", "path", path, "error", err)
	}
}

// saveHandoverHashes never shortens the file. It requires s.mutex.
func (s *store) saveHandoverHashes() error {
	handovers := s.trust.ListHandovers()
	if len(handovers) <= s.savedHashCount {
		return nil
	}
	var hashes []byte
	for _, handover := range handovers {
		hash := handover.Certificate.Header.ComputeHash()
		hashes = append(hashes, hash[:]...)
	}
	if err := s.stateFiles.WriteFile(filepath.Join(s.directory, handoverHashFileName), appendChecksum(hashes), 0o644); err != nil {
		return fmt.Errorf("store handover hashes: %w", err)
	}
	s.savedHashCount = len(handovers)
	return nil
}

// checkHandoverHash fails if an earlier run trusted another handover to the same member set number.
func (s *store) checkHandoverHash(handover *protocol.Handover) error {
	end := int64(handover.Update.Number) * sha256.Size
	if end == 0 || end > int64(len(s.loadedHashes)) {
		return nil
	}
	if actual, expected := handover.Certificate.Header.ComputeHash(), protocol.Hash(s.loadedHashes[end-sha256.Size:end]); actual != expected {
		return fmt.Errorf("the handover to member set %d has headerHash=%s, expected %s from %s", handover.Update.Number, actual, expected, handoverHashFileName)
	}
	return nil
}
