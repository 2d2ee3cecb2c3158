package queue

import (
	"crypto/sha256"
	"slices"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/segmentlog"
)

// Fingerprint is a truncated SHA-256. Only the firm itself chooses the inputs, so only it could arrange a collision.
type Fingerprint [16]byte

// ComputeFingerprint returns the fingerprint of a key or of an entry's data.
func ComputeFingerprint(input []byte) Fingerprint {
	hash := sha256.Sum256(input)
	return Fingerprint(hash[:])
}

// deliveredKey is what remains of a final entry. It has no pointer, so the garbage collector does not scan millions of them.
type deliveredKey struct {
	key, data Fingerprint
	position  Position
}

// keyRecord holds the member's entries in one batch, which is the number of its record in the key log.
type keyRecord struct {
	batch, firstSequence uint64
	// lastTag is that of the member's cursor after these keys.
	lastTag uint64
	// floorBatch, firstPendingSerial and removedSerials are those of the queue before these keys.
	floorBatch, firstPendingSerial uint64
	// removedSerials holds the entries after firstPendingSerial whose keys another gateway has delivered.
	removedSerials []serialRange
	keys           []deliveredKey
}

func (record *keyRecord) addEntry(delivered entry.Entry, index int) {
	record.lastTag = delivered.GetTag()
	position := Position{Batch: record.batch, Index: uint32(index)}
	record.keys = append(record.keys, deliveredKey{ComputeFingerprint(delivered.GetKey()), ComputeFingerprint(delivered.GetData()), position})
}

func (record *keyRecord) encodeRecord() segmentlog.Record {
	return segmentlog.Record{Number: record.batch, Payload: codec.Encode(record)}
}

// Transcode implements [codec.Value]. The log's checksum protects the counts.
func (record *keyRecord) Transcode(c *codec.Codec) {
	rangeCount, keyCount := uint32(len(record.removedSerials)), uint32(len(record.keys))
	c.Uint64(&record.batch)
	c.Uint64(&record.firstSequence)
	c.Uint64(&record.lastTag)
	c.Uint64(&record.floorBatch)
	c.Uint64(&record.firstPendingSerial)
	if c.Uint32(&rangeCount); c.IsDecoding() {
		record.removedSerials = make([]serialRange, rangeCount)
	}
	for index := range record.removedSerials {
		c.Uint64(&record.removedSerials[index].start)
		c.Uint64(&record.removedSerials[index].end)
	}
	if c.Uint32(&keyCount); c.IsDecoding() {
		record.keys = slices.Repeat([]deliveredKey{{position: Position{Batch: record.batch}}}, int(keyCount))
	}
	for index := range record.keys {
		key := &record.keys[index]
		c.Fixed(key.key[:])
		c.Fixed(key.data[:])
		c.Uint32(&key.position.Index)
	}
}

// keyIndex holds the last maxCount keys that the stream has delivered for the member.
type keyIndex struct {
	maxCount int
	// keys is in the order of delivery, and ends before the sequence cursor.
	keys            []deliveredKey
	sequences       map[Fingerprint]uint64
	cursor, lastTag uint64
	// floorBatch is the batch from which keys is complete.
	floorBatch uint64
	// detached holds the keys before each gap, until RestoreKeys or ApplyBatch.
	detached []keyRun
}

// keyRun holds consecutive keys, which end before endSequence and are complete from floorBatch.
type keyRun struct {
	keys                    []deliveredKey
	endSequence, floorBatch uint64
}

// addRecord appends the keys of record. If that starts after a gap, it replaces all earlier keys, and the keys are complete only from its batch.
func (index *keyIndex) addRecord(record *keyRecord) {
	if record.firstSequence != index.cursor {
		index.detached = append(index.detached, keyRun{index.keys, index.cursor, index.floorBatch})
		index.keys, index.sequences, index.cursor = nil, map[Fingerprint]uint64{}, record.firstSequence
		index.floorBatch = max(index.floorBatch, record.batch)
	}
	index.floorBatch, index.lastTag = max(index.floorBatch, record.floorBatch), record.lastTag
	for _, delivered := range record.keys {
		if len(index.keys) == index.maxCount {
			index.evictOldestKey()
		}
		index.keys, index.sequences[delivered.key] = append(index.keys, delivered), index.cursor
		index.cursor++
	}
}

// isComplete reports whether the index has every key that the stream has delivered for the member.
func (index *keyIndex) isComplete() bool { return uint64(len(index.keys)) == index.cursor }

func (index *keyIndex) evictOldestKey() {
	oldest := index.keys[0]
	if isReused := index.sequences[oldest.key] != index.cursor-uint64(len(index.keys)); !isReused {
		delete(index.sequences, oldest.key)
	}
	index.keys, index.floorBatch = index.keys[1:], max(index.floorBatch, oldest.position.Batch+1)
}

// findKey returns nil unless key is remembered.
func (index *keyIndex) findKey(key []byte) (delivered *deliveredKey, sequence uint64) {
	sequence, isDelivered := index.sequences[ComputeFingerprint(key)]
	if !isDelivered {
		return nil, 0
	}
	return &index.keys[uint64(len(index.keys))-(index.cursor-sequence)], sequence
}
