// Package evidencelog stores a node's proofs, and the statements that may become
// half of one. docs/evidence.md describes the files. It verifies no signature.
package evidencelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// DirectoryName is the directory of all files of this package inside the data directory.
const DirectoryName = "evidence"

const (
	proofsFileName = "proofs"
	// entryOverhead is the size of an entry's length and checksum.
	entryOverhead = 8
)

// ErrDamaged reports a file that fails its checksum.
var ErrDamaged = errors.New("damaged entry")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// appendEntry appends a length, the format version and value, and the CRC-32C of those.
func appendEntry(buffer []byte, value codec.Value) []byte {
	start := len(buffer)
	buffer = codec.Append(append(buffer, 0, 0, 0, 0, protocol.Version), value)
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-4))
	return binary.BigEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoliTable))
}

// decodeEntry fills value from the first entry of data, and returns the rest.
func decodeEntry(data []byte, value codec.Value) (rest []byte, err error) {
	if len(data) <= entryOverhead || int64(binary.BigEndian.Uint32(data)) > int64(len(data)-entryOverhead) {
		return nil, fmt.Errorf("%w: truncated with remainingByteCount=%d", ErrDamaged, len(data))
	}
	end := 4 + int(binary.BigEndian.Uint32(data))
	if end == 4 || binary.BigEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], castagnoliTable) {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrDamaged)
	}
	if data[4] != protocol.Version {
		return nil, fmt.Errorf("version=%d, expected %d", data[4], protocol.Version)
	}
	return data[end+4:], codec.Decode(data[5:end], value)
}

// Findings holds every proof that a node has accepted, oldest first, and the fork that halted it, if any.
type Findings struct {
	Proofs []evidence.Proof
	Fork   *evidence.Fork
}

// Transcode implements [codec.Value].
func (findings *Findings) Transcode(c *codec.Codec) {
	codec.Slice(c, &findings.Proofs, math.MaxUint16)
	codec.Optional(c, &findings.Fork)
}

// LoadFindings reads the findings in dataDirectory, also while its node runs. They are empty if there is no file.
func LoadFindings(dataDirectory string) (Findings, error) {
	path := filepath.Join(dataDirectory, DirectoryName, proofsFileName)
	var findings Findings
	data, err := os.ReadFile(path)
	if err == nil {
		_, err = decodeEntry(data, &findings)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Findings{}, fmt.Errorf("read proofs from %s: %w", path, err)
	}
	return findings, nil
}

// SaveFindings durably replaces the findings in dataDirectory.
func SaveFindings(dataDirectory string, findings Findings) error {
	directory := filepath.Join(dataDirectory, DirectoryName)
	if err := atomicfile.MakeDirectory(directory, 0o700); err != nil {
		return err
	}
	return atomicfile.WriteFile(filepath.Join(directory, proofsFileName), appendEntry(nil, &findings), 0o600)
}
