package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"syscall"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// DirectoryName is the archive's directory inside a data directory.
const DirectoryName = "archive"

const (
	formatVersion    = 1
	identityName     = "identity"
	identityMagic    = "laketon/archive\x00"
	maxSegmentHeight = 20
)

// identity holds the properties of an archive that never change.
type identity struct {
	networkID     protocol.Hash
	segmentHeight uint8
}

// Transcode implements [codec.Value].
func (value *identity) Transcode(c *codec.Codec) {
	c.Constant("archiveFormatVersion", formatVersion)
	value.networkID.Transcode(c)
	c.Uint8(&value.segmentHeight)
	if value.segmentHeight < minStoredLevel || value.segmentHeight > maxSegmentHeight {
		c.Fail("segmentHeight=%d, expected %d to %d", value.segmentHeight, minStoredLevel, maxSegmentHeight)
	}
}

// openIdentity reads the identity file, which holds two copies. A writable
// archive creates a missing file and repairs a damaged copy.
func openIdentity(directory string, options Options) (identity, error) {
	path := filepath.Join(directory, identityName)
	value := identity{options.NetworkID, cmp.Or(options.segmentHeight, defaultSegmentHeight)}
	content, err := options.Monitor.ReadFile(path)
	if err == nil {
		err = decodeIdentity(content, &value)
	} else if errors.Is(err, fs.ErrNotExist) && !options.ReadOnly || errors.Is(err, syscall.EIO) && hasValidCheckpoint(directory, options.NetworkID) {
		err = nil
	}
	if err != nil {
		return identity{}, err
	}
	if value.networkID != options.NetworkID && (!options.ReadOnly || !options.NetworkID.IsZero()) {
		return identity{}, fmt.Errorf("%w: networkID=%s, expected %s", ErrWrongNetwork, value.networkID, options.NetworkID)
	}
	expected := bytes.Repeat(appendChecksum(0, codec.Append([]byte(identityMagic), &value)), 2)
	if !options.ReadOnly && !bytes.Equal(content, expected) {
		err = options.Monitor.WriteFile(path, expected, 0o640)
	}
	return value, err
}

// hasValidCheckpoint identifies the network of an archive without its identity file, because a checkpoint's checksum covers networkID.
func hasValidCheckpoint(directory string, networkID protocol.Hash) bool {
	options := Options{NetworkID: networkID, ReadOnly: true, Logger: slog.New(slog.DiscardHandler)}
	a := &Archive{options: options, files: newFileStore(directory, options)}
	defer func() { _ = a.files.closeFiles() }()
	return slices.ContainsFunc([]uint64{0, 1}, func(slotIndex uint64) bool {
		slot, _ := a.readSlot(slotIndex)
		return slot.sequence > 0
	})
}

func decodeIdentity(content []byte, value *identity) error {
	for record := range slices.Chunk(content, max(1, len(content)/2)) {
		payload, isValid := verifyChecksum(0, record)
		if encoded, hasMagic := bytes.CutPrefix(payload, []byte(identityMagic)); isValid && hasMagic {
			return codec.Decode(encoded, value)
		}
	}
	return fmt.Errorf("both copies in file %q are damaged; delete it, and the node recreates it", identityName)
}
