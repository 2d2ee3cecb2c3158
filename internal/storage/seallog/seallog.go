// Package seallog stores the seals that a node has received for open batches, so that a restart or a power loss does not void them.
//
// The file is a ring of slots of 4,096 bytes. Batch b has slots 2(b mod 16) and the next, for the two seals
// that a node keeps of an equivocating leader. A slot holds a two-byte big-endian length, and the canonical
// encodings of the sealed header and of the claim. The leader's signature covers both, so a slot needs no checksum.
package seallog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/statefile"
)

// FileName is the log's name inside the data directory.
const FileName = "seals.log"

const (
	slotSize      = 4096
	lengthSize    = 2
	slotsPerBatch = 2
	slotCount     = slotsPerBatch * 2 * protocol.MaxSealLag
)

// Seal is a leader's claim for the batch of Header.
type Seal struct {
	Header *protocol.Header
	Claim  protocol.SealClaim
}

// Transcode implements [codec.Value].
func (seal *Seal) Transcode(c *codec.Codec) {
	if c.IsDecoding() {
		seal.Header = new(protocol.Header)
	}
	seal.Header.Transcode(c)
	seal.Claim.Transcode(c)
}

// Log is an open seal log. It is safe for concurrent use.
type Log struct {
	mutex   sync.Mutex
	watched *statefile.File
	file    *os.File
	// slots has a nil Header for a slot without a valid seal.
	slots [slotCount]Seal
}

// Open opens or creates the log in dataDirectory. It ignores the slots that trust does not verify.
func Open(dataDirectory string, trust *protocol.TrustStore) (*Log, error) {
	file, err := os.OpenFile(filepath.Join(dataDirectory, FileName), os.O_RDWR|os.O_CREATE, 0o640)
	if err != nil {
		return nil, fmt.Errorf("open seal log: %w", err)
	}
	if err := atomicfile.SyncDirectory(dataDirectory); err != nil {
		return nil, errors.Join(fmt.Errorf("open seal log: %w", err), file.Close())
	}
	log, content := &Log{file: file}, make([]byte, slotSize)
	for index := range log.slots {
		// An unreadable slot is ignored like a damaged one: the leader's vote log holds the seal too.
		byteCount, _ := file.ReadAt(content, int64(index)*slotSize)
		if seal, isValid := decodeSlot(trust, content[:byteCount]); isValid {
			log.slots[index] = seal
		}
	}
	return log, nil
}

func decodeSlot(trust *protocol.TrustStore, content []byte) (seal Seal, isValid bool) {
	if len(content) < lengthSize {
		return seal, false
	}
	end := lengthSize + int(binary.BigEndian.Uint16(content))
	if end > len(content) || codec.Decode(content[lengthSize:end], &seal) != nil {
		return seal, false
	}
	verifier, err := trust.CheckHeader(seal.Header)
	return seal, err == nil && verifier.VerifySeal(seal.Header, &seal.Claim) == nil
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
	if err := log.watched.RestoreIfLost(); err != nil {
		return err
	}
	defer log.watched.RecordState()
	index := seal.Header.Batch * slotsPerBatch % slotCount
	if first := log.slots[index]; first.Header != nil && first.Header.Batch == seal.Header.Batch && first.Claim != seal.Claim {
		index++
	}
	if _, err := log.file.WriteAt(encodeSlot(seal), int64(index)*slotSize); err != nil {
		return fmt.Errorf("store seal of batch %d: %w", seal.Header.Batch, err)
	}
	log.slots[index] = seal
	if err := atomicfile.SyncData(log.file); err != nil {
		return fmt.Errorf("sync seal of batch %d: %w", seal.Header.Batch, err)
	}
	return nil
}

// Close closes the file.
func (log *Log) Close() error {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.watched.StopWatching()
	return log.file.Close()
}

func encodeSlot(seal Seal) []byte {
	encoded := codec.Encode(&seal)
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded...)
}

// WatchFile makes monitor restore the file.
func (log *Log) WatchFile(monitor *statefile.Monitor) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.watched = monitor.WatchFile(log.file.Name(), &log.mutex, func() (err error) {
		content := make([]byte, slotCount*slotSize)
		for index, seal := range log.slots {
			if seal.Header != nil {
				copy(content[index*slotSize:], encodeSlot(seal))
			}
		}
		log.file, err = statefile.ReplaceOpenFile(log.file, content)
		return err
	})
}
