package membership

import (
	"crypto/sha256"
	"math"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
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

// MergeReadinessFile returns the state for [New], given the contents of the two files of an earlier release.
// It returns content unchanged unless readinessContent belongs to it.
func MergeReadinessFile(content, readinessContent []byte) []byte {
	var state storedState
	var file readinessFile
	if codec.Decode(readinessContent, &file) == nil && file.stateHash == sha256.Sum256(content) && codec.Decode(content, &state) == nil {
		state.readiness = file.readiness
		content = codec.Encode(&state)
	}
	return content
}
