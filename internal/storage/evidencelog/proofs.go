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
	"path/filepath"
	"syscall"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/statefile"
)

// DirectoryName is the directory of all files of this package inside the data directory.
const DirectoryName = "evidence"

const (
	proofsFileName = "proofs"
	// forkFileName holds a second copy of the fork. Lost proofs return from peers, but a node would vote before a lost fork does.
	forkFileName = "fork"
	// entryOverhead is the size of an entry's length and checksum.
	entryOverhead = 8
)

// ErrDamaged reports a file that fails its checksum, or has an unreadable sector.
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

// readEntryFile fills value from a file of one entry, and reports whether that exists.
func readEntryFile(files *statefile.Monitor, path string, value codec.Value) (exists bool, err error) {
	data, err := files.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case errors.Is(err, syscall.EIO):
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	case err == nil:
		_, err = decodeEntry(data, value)
	}
	return true, err
}

// LoadFindings reads the findings in dataDirectory, also while its node runs. They are empty if there is no file.
// With an error that wraps [ErrDamaged] the proofs are lost, but the result still has the fork.
func LoadFindings(files *statefile.Monitor, dataDirectory string) (Findings, error) {
	proofsPath, forkPath := filepath.Join(dataDirectory, DirectoryName, proofsFileName), filepath.Join(dataDirectory, DirectoryName, forkFileName)
	var findings Findings
	_, err := readEntryFile(files, proofsPath, &findings)
	if err != nil {
		findings, err = Findings{}, fmt.Errorf("read proofs from %s: %w", proofsPath, err)
	}
	if findings.Fork != nil {
		return findings, nil
	}
	var fork evidence.Fork
	if exists, forkErr := readEntryFile(files, forkPath, &fork); forkErr != nil {
		// The error omits ErrDamaged, on which callers continue.
		return Findings{}, fmt.Errorf("a fork was recorded in %s, and no copy of it is readable: %s", forkPath, forkErr.Error())
	} else if exists {
		findings.Fork = &fork
	}
	return findings, err
}

// SaveFindings durably replaces the findings in dataDirectory.
func SaveFindings(files *statefile.Monitor, dataDirectory string, findings Findings) error {
	directory := filepath.Join(dataDirectory, DirectoryName)
	if err := atomicfile.MakeDirectory(directory, 0o700); err != nil {
		return err
	}
	err := files.WriteFile(filepath.Join(directory, proofsFileName), appendEntry(nil, &findings), 0o600)
	if findings.Fork != nil {
		err = errors.Join(err, files.WriteFile(filepath.Join(directory, forkFileName), appendEntry(nil, findings.Fork), 0o600))
	}
	return err
}
