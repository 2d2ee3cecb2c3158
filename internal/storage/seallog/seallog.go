// Package seallog stores the seals that a node has received for open batches, so that a restart or a power loss does not void them.
//
// The file is a ring of slots of 4,096 bytes. Batch b has slots 2(b mod 16) and the next, for the two seals
// that a node keeps of an equivocating leader. A slot holds a two-byte big-endian length, and the canonical
// encodings of the sealed header, the claim and the optional availability. Signatures cover them all, so a slot needs no checksum.
package seallog

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/recordlog"
	"laketon.example/laketon/internal/storage/statefile"
)

// FileName is the log's name inside the data directory.
const FileName = "seals.log"

const (
	slotSize      = 4096
	slotsPerBatch = 2
	slotCount     = slotsPerBatch * 2 * protocol.MaxSealLag
)

var recordFormat = recordlog.Format{LengthSize: 2}

// Seal is a leader's claim for the batch of Header.
type Seal struct {
	Header *protocol.Header
	Claim  protocol.SealClaim
	// Availability is nil unless the member set of Header requires it.
	Availability *protocol.Availability
}

// Transcode implements [codec.Value].
func (seal *Seal) Transcode(c *codec.Codec) {
	if c.IsDecoding() {
		seal.Header = new(protocol.Header)
	}
	seal.Header.Transcode(c)
	seal.Claim.Transcode(c)
	codec.Optional(c, &seal.Availability)
}

// IsValid reports whether trust verifies the claim of seal and the availability that its member set requires.
func (seal *Seal) IsValid(trust *protocol.TrustStore) bool {
	verifier, err := trust.CheckHeader(seal.Header)
	return err == nil && verifier.VerifySeal(seal.Header, &seal.Claim) == nil &&
		(!verifier.MemberSet.Parameters.HasGateway() || verifier.VerifyAvailability(seal.Header.Batch, seal.Claim.Digest, seal.Availability) == nil)
}

// Log is an open seal log. It is safe for concurrent use.
type Log struct {
	mutex sync.Mutex
	file  recordlog.File
	// slots has a nil Header for a slot without a valid seal.
	slots [slotCount]Seal
}

// Open opens or creates the log in dataDirectory. It ignores the slots that trust does not verify.
func Open(dataDirectory string, trust *protocol.TrustStore) (*Log, error) {
	log := new(Log)
	log.file = recordlog.File{Path: filepath.Join(dataDirectory, FileName), Mode: 0o640, WriteContent: log.writeSlots}
	content, err := recordlog.ReadFile(log.file.Path, slotCount*slotSize)
	if err == nil {
		err = log.file.Open()
	}
	if err != nil {
		return nil, fmt.Errorf("open seal log: %w", err)
	}
	for index := range log.slots {
		// An unreadable slot is ignored like a damaged one: the leader's vote log holds the seal too.
		if seal, isValid := decodeSlot(trust, content[index*slotSize:][:slotSize]); isValid {
			log.slots[index] = seal
		}
	}
	return log, nil
}

func decodeSlot(trust *protocol.TrustStore, content []byte) (seal Seal, isValid bool) {
	payload, _, err := recordFormat.CutRecord(content)
	// A slot of an earlier release ends before the presence byte of Availability.
	isDecoded := err == nil && (codec.Decode(payload, &seal) == nil || codec.Decode(slices.Concat(payload, []byte{0}), &seal) == nil)
	return seal, isDecoded && seal.IsValid(trust)
}

// ListSeals returns the stored seals in ascending order of batch.
func (log *Log) ListSeals() []Seal {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	seals := slices.DeleteFunc(slices.Clone(log.slots[:]), func(seal Seal) bool { return seal.Header == nil })
	slices.SortStableFunc(seals, func(a, b Seal) int { return cmp.Compare(a.Header.Batch, b.Header.Batch) })
	return seals
}

// PutSeal writes and syncs seal.
func (log *Log) PutSeal(seal Seal) error {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	index := seal.Header.Batch * slotsPerBatch % slotCount
	if first := log.slots[index]; first.Header != nil && first.Header.Batch == seal.Header.Batch && first.Claim != seal.Claim {
		index++
	}
	if err := log.file.WriteRecords(encodeSlot(seal), int64(index)*slotSize); err != nil {
		return fmt.Errorf("store seal of batch %d: %w", seal.Header.Batch, err)
	}
	log.slots[index] = seal
	if err := log.file.SyncRecords(); err != nil {
		return fmt.Errorf("sync seal of batch %d: %w", seal.Header.Batch, err)
	}
	return nil
}

// Close closes the file.
func (log *Log) Close() error {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.file.Close()
}

func encodeSlot(seal Seal) []byte { return recordFormat.AppendRecord(nil, codec.Encode(&seal)) }

func (log *Log) writeSlots(output io.Writer) error {
	content := make([]byte, slotCount*slotSize)
	for index, seal := range log.slots {
		if seal.Header != nil {
			copy(content[index*slotSize:], encodeSlot(seal))
		}
	}
	_, err := output.Write(content)
	return err
}

// WatchFile makes monitor restore the file. It precedes all concurrent use.
func (log *Log) WatchFile(monitor *statefile.Monitor) { log.file.StartWatching(monitor, &log.mutex) }
