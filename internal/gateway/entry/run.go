package entry

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"laketon.example/laketon/internal/protocol"
)

const (
	runBodyOffset    = 4
	runTagOffset     = runBodyOffset + 8
	runCountOffset   = runTagOffset + 8
	runEntriesOffset = runCountOffset + 4
	signatureSize    = len(protocol.Signature{})

	// RunOverhead is the size of a run without its entries, in bytes.
	RunOverhead = runEntriesOffset + signatureSize
)

// Run is a member's consecutive entries, signed for one batch.
type Run struct {
	Member        protocol.MemberID
	FirstSequence uint64
	// PreviousTag is that of the entry before Entries in the sender's order, or 0 if there is none.
	PreviousTag uint64
	Entries     []Entry
	// Encoded is the whole run. The content of a batch is a concatenation of these.
	Encoded []byte
}

// NewRun returns a run whose signature is zero until SetSignature.
func NewRun(member protocol.MemberID, firstSequence, previousTag uint64, entries []Entry) *Run {
	size := RunOverhead
	for _, entry := range entries {
		size += len(entry)
	}
	encoded := binary.BigEndian.AppendUint32(make([]byte, 0, size), uint32(member))
	encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, firstSequence), previousTag)
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(len(entries)))
	for _, entry := range entries {
		encoded = append(encoded, entry...)
	}
	return &Run{Member: member, FirstSequence: firstSequence, PreviousTag: previousTag, Entries: entries, Encoded: encoded[:size]}
}

// GetLastTag returns the tag of the last of entries, or previousTag if there is none.
func GetLastTag(previousTag uint64, entries []Entry) uint64 {
	if len(entries) == 0 {
		return previousTag
	}
	return entries[len(entries)-1].GetTag()
}

// ComputeDigest returns the hash that the member signs.
func (run *Run) ComputeDigest() protocol.Hash {
	return sha256.Sum256(run.Encoded[runBodyOffset : len(run.Encoded)-signatureSize])
}

// GetSignature returns the signature by the member's identity key.
func (run *Run) GetSignature() protocol.Signature {
	return protocol.Signature(run.Encoded[len(run.Encoded)-signatureSize:])
}

// SetSignature writes signature into Encoded.
func (run *Run) SetSignature(signature protocol.Signature) {
	copy(run.Encoded[len(run.Encoded)-signatureSize:], signature[:])
}

// ParseRuns splits content into runs, which share its memory. It verifies no signature.
func ParseRuns(content []byte) (runs []*Run, err error) {
	for len(content) > 0 {
		if len(runs) == protocol.MaxMemberCount {
			return nil, fmt.Errorf("%w: content has more than %d runs", protocol.ErrMalformed, len(runs))
		}
		run, err := parseFirstRun(content)
		if err != nil {
			return nil, fmt.Errorf("parse run %d: %w", len(runs), err)
		}
		runs, content = append(runs, run), content[len(run.Encoded):]
	}
	return runs, nil
}

func parseFirstRun(content []byte) (run *Run, err error) {
	if len(content) < RunOverhead {
		return nil, fmt.Errorf("%w: byteCount=%d, expected at least %d", protocol.ErrMalformed, len(content), RunOverhead)
	}
	entryCount, rest := binary.BigEndian.Uint32(content[runCountOffset:]), content[runEntriesOffset:len(content)-signatureSize]
	if maxCount := len(rest) / framingSize; uint64(entryCount) > uint64(maxCount) {
		return nil, fmt.Errorf("%w: entryCount=%d, expected at most %d", protocol.ErrMalformed, entryCount, maxCount)
	}
	run = &Run{
		Member:        protocol.MemberID(binary.BigEndian.Uint32(content)),
		FirstSequence: binary.BigEndian.Uint64(content[runBodyOffset:]),
		PreviousTag:   binary.BigEndian.Uint64(content[runTagOffset:]),
		Entries:       make([]Entry, entryCount),
	}
	for index := range run.Entries {
		if run.Entries[index], rest, err = CutEntry(rest); err != nil {
			return nil, err
		}
	}
	run.Encoded = content[:len(content)-len(rest)]
	return run, nil
}
