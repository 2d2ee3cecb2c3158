// Package evidencelog stores a node's proofs, and the statements that may become
// half of one. docs/concepts/evidence.md describes the files. It verifies no signature.
package evidencelog

import (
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
	"laketon.example/laketon/internal/storage/recordlog"
	"laketon.example/laketon/internal/storage/statefile"
)

// DirectoryName is the directory of all files of this package inside the data directory.
const DirectoryName = "evidence"

const (
	proofsFileName = "proofs"
	// forkFileName holds a second copy of the fork. Lost proofs return from peers, but a node would vote before a lost fork does.
	forkFileName = "fork"
)

// ErrDamaged reports a file that fails its checksum, or has an unreadable sector.
var ErrDamaged = recordlog.ErrDamaged

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// checksumKey is the initial value of the checksums of a file's entries.
type checksumKey uint32

// noKey is for the files that hold no bytes of a peer's choice, and those of earlier releases.
const noKey checksumKey = 0

const entryLengthSize = 4

// buildFormat returns that of an entry, whose payload is the format version and a value.
func (key checksumKey) buildFormat() recordlog.Format {
	return recordlog.Format{LengthSize: entryLengthSize, ComputeChecksum: func(length, payload []byte) uint32 {
		return crc32.Update(crc32.Update(uint32(key), castagnoliTable, length), castagnoliTable, payload)
	}}
}

func appendEntry(buffer []byte, value codec.Value) []byte { return noKey.appendEntry(buffer, value) }

func decodeEntry(data []byte, value codec.Value) (rest []byte, err error) {
	return noKey.decodeEntry(data, value)
}

func (key checksumKey) appendEntry(buffer []byte, value codec.Value) []byte {
	return key.buildFormat().AppendRecord(buffer, codec.Append([]byte{protocol.Version}, value))
}

// decodeEntry fills value from the first entry of data, and returns the rest.
func (key checksumKey) decodeEntry(data []byte, value codec.Value) (rest []byte, err error) {
	payload, rest, err := key.buildFormat().CutRecord(data)
	switch {
	case err != nil:
		return nil, err
	case len(payload) == 0:
		return nil, fmt.Errorf("%w: payloadSize=0, expected at least 1", ErrDamaged)
	case payload[0] != protocol.Version:
		return nil, fmt.Errorf("version=%d, expected %d", payload[0], protocol.Version)
	}
	return rest, codec.Decode(payload[1:], value)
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
