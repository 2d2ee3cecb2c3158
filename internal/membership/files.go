package membership

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Earlier releases stored a state of version 1 and its readiness in two files.
const (
	stateFileName     = "membership.state"
	readinessFileName = "membership.readiness"
)

// readinessFile holds what version 1 of storedState lacks.
type readinessFile struct {
	// stateHash is the SHA-256 of the state file to which readiness belongs.
	stateHash protocol.Hash
	readiness []storedReadiness
}

func (file *readinessFile) Transcode(c *codec.Codec) {
	c.Constant("version", 1)
	file.stateHash.Transcode(c)
	codec.Slice(c, &file.readiness, math.MaxUint16)
}

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// WriteState makes encoded, an argument of Config.SaveState, durable in dataDirectory.
func WriteState(dataDirectory string, encoded []byte) error {
	if err := atomicfile.WriteFile(filepath.Join(dataDirectory, stateFileName), encoded, 0o644); err != nil {
		return err
	}
	return ignoreMissingFile(os.Remove(filepath.Join(dataDirectory, readinessFileName)))
}

// readOptionalFile returns nil for a missing file. A file with an unreadable sector reads as truncated there, which decoding detects as damage.
func readOptionalFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, syscall.EIO) {
		return content, nil
	}
	return content, ignoreMissingFile(err)
}

// ReadState returns the state for [New] that dataDirectory holds, or nil.
func ReadState(dataDirectory string) ([]byte, error) {
	content, stateErr := readOptionalFile(filepath.Join(dataDirectory, stateFileName))
	readinessContent, readinessErr := readOptionalFile(filepath.Join(dataDirectory, readinessFileName))
	if err := errors.Join(stateErr, readinessErr); err != nil {
		return nil, err
	}
	var state storedState
	var file readinessFile
	if codec.Decode(readinessContent, &file) == nil && file.stateHash == sha256.Sum256(content) && codec.Decode(content, &state) == nil {
		state.readiness = file.readiness
		content = codec.Encode(&state)
	}
	return content, nil
}
