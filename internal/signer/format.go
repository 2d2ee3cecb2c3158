package signer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// A copy of the vote log is an array of blocks. The first two hold the same
// superblock, and the rest form a ring of records. A record takes whole,
// consecutive blocks, so a torn write cannot damage another record.
//
//	superblock  checksum(4) length(4) magic version(1) fields
//	ring block  checksum(4) length(4) sequence(8) fragmentIndex(1), then a fragment
//	record      checksum(4) length(4) fields, split into fragments
//
// Integers are big-endian. A checksum is the CRC-32C of the length and the bytes
// that the length counts. Every ring block starts with a prefix written by the
// log, so no attachment can be mistaken for a record.
const (
	logMagic = "laketon/vote-log"
	// initialLogVersion is that of an unused log, and of one that only programs without abstentions and nonce records have opened.
	// Those programs refuse the later versions, because they could commit after an abstention.
	initialLogVersion = 1
	// recordsLogVersion has nonce records, and logVersion also the log's own nonces.
	recordsLogVersion = 2
	logVersion        = 3

	blockSize       = 4096
	superblockCount = 2
	frameHeaderSize = 8
	blockPrefixSize = frameHeaderSize + 9
	fragmentSize    = blockSize - blockPrefixSize

	// MaxAttachmentSize is the limit on len(Request.Attachment).
	MaxAttachmentSize = 32 << 10
	// maxRecordBlockCount holds the largest attachment and the other fields.
	maxRecordBlockCount = MaxAttachmentSize/blockSize + 1
)

// ErrLogIncompatible reports a log of another network, member, format version
// or size. Such a log is never modified.
var ErrLogIncompatible = errors.New("vote log is incompatible")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func encodeFrame(payload []byte) []byte {
	frame := make([]byte, 4, frameHeaderSize+len(payload))
	frame = append(binary.BigEndian.AppendUint32(frame, uint32(len(payload))), payload...)
	binary.BigEndian.PutUint32(frame, crc32.Checksum(frame[4:], checksumTable))
	return frame
}

// decodeFrame returns the payload of the frame that data starts with.
func decodeFrame(data []byte) (payload []byte, ok bool) {
	end := readFrameSize(data)
	if end > uint64(len(data)) || binary.BigEndian.Uint32(data) != crc32.Checksum(data[4:end], checksumTable) {
		return nil, false
	}
	return data[frameHeaderSize:end], true
}

func readFrameSize(data []byte) uint64 {
	return frameHeaderSize + uint64(binary.BigEndian.Uint32(data[4:]))
}

// logIdentity binds a log to one member of one network. It is zero until the
// log is first opened, because keys are generated before the genesis.
type logIdentity struct {
	networkID protocol.Hash
	ownerKey  protocol.PublicKey
}

func (identity *logIdentity) Transcode(c *codec.Codec) {
	identity.networkID.Transcode(c)
	identity.ownerKey.Transcode(c)
}

// bindTo adopts found if identity is zero, and refuses it if it differs.
func (identity *logIdentity) bindTo(found logIdentity) error {
	if *identity == (logIdentity{}) {
		*identity = found
	}
	if found != (logIdentity{}) && found != *identity {
		return fmt.Errorf("%w: it belongs to networkID=%s ownerKey=%x, expected networkID=%s ownerKey=%x",
			ErrLogIncompatible, found.networkID, found.ownerKey[:], identity.networkID, identity.ownerKey[:])
	}
	return nil
}

// superblock is a copy's initial record. It holds the state that changes rarely,
// outside the ring, so that a full ring never prevents a recovery.
type superblock struct {
	version    uint8
	blockCount uint32
	identity   logIdentity
	isLost     bool
	// isRepairing marks a copy whose ring is being overwritten from the union.
	isRepairing bool
	floor       Position
	// gapSequence is the sequence up to which records are known to be missing.
	gapSequence uint64
	// riskSequence is the first sequence after AcceptRisk, or 0.
	riskSequence uint64
	// nonces are those that a marker has held for this log.
	nonces nonceList
}

func (s *superblock) Transcode(c *codec.Codec) {
	c.Uint8(&s.version)
	if s.version < initialLogVersion || s.version > logVersion {
		c.Fail("logVersion=%d, expected %d to %d", s.version, initialLogVersion, logVersion)
	}
	c.Uint32(&s.blockCount)
	s.identity.Transcode(c)
	c.Bool(&s.isLost)
	c.Bool(&s.isRepairing)
	s.floor.TranscodeFields(c)
	c.Uint64(&s.gapSequence)
	if c.Uint64(&s.riskSequence); s.version == logVersion {
		s.nonces.Transcode(c)
	}
}

func (s *superblock) encodeBlock() []byte {
	block := make([]byte, blockSize)
	copy(block, encodeFrame(codec.Append([]byte(logMagic), s)))
	return block
}

// decodeSuperblock returns nil and no error if block is damaged or empty.
func decodeSuperblock(block []byte) (*superblock, error) {
	payload, _ := decodeFrame(block)
	fields, hasMagic := bytes.CutPrefix(payload, []byte(logMagic))
	if !hasMagic {
		return nil, nil
	}
	decoded := new(superblock)
	if err := codec.Decode(fields, decoded); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrLogIncompatible, err)
	}
	return decoded, nil
}

// record is a logged request with the state of the ring after its write.
type record struct {
	entry
	attachment string
	identity   logIdentity
	// sequence counts records from 1. startBlock counts ring blocks from 0 and
	// does not wrap.
	sequence, startBlock uint64
	// tailSequence is the oldest record retained. recycled covers all before it.
	tailSequence uint64
	recycled     watermark
	// headerVoteSequence is the sequence of the latest prepare or commit vote.
	headerVoteSequence uint64
	// blockCount is derived from the size of the encoding.
	blockCount uint64
}

func (r *record) Transcode(c *codec.Codec) {
	r.identity.Transcode(c)
	c.Uint64(&r.sequence)
	c.Uint64(&r.startBlock)
	c.Uint64(&r.tailSequence)
	r.recycled.position.TranscodeFields(c)
	c.Uint64(&r.recycled.sealBatch)
	c.Uint64(&r.headerVoteSequence)
	r.TranscodeFields(c)
	r.Statement.Transcode(c)
	c.String(&r.attachment, MaxAttachmentSize)
}

func (r *record) getEndBlock() uint64 { return r.startBlock + r.blockCount }

func countFragments(frameSize uint64) uint64 { return (frameSize + fragmentSize - 1) / fragmentSize }

func (r *record) computeBlockCount() uint64 {
	var size int
	codec.UseEncoding(func(encoded []byte) { size = len(encoded) }, r)
	return countFragments(uint64(frameHeaderSize + size))
}

// encodeBlocks returns r.blockCount whole blocks.
func (r *record) encodeBlocks() []byte {
	frame := encodeFrame(codec.Encode(r))
	blocks := make([]byte, r.blockCount*blockSize)
	for index := range r.blockCount {
		block := blocks[index*blockSize:][:blockSize]
		copy(block, encodeFrame(append(binary.BigEndian.AppendUint64(nil, r.sequence), byte(index))))
		copy(block[blockPrefixSize:], frame[index*fragmentSize:])
	}
	return blocks
}

// ringImage is the content of a ring.
type ringImage []byte

func (ring ringImage) getBlockCount() uint64 { return uint64(len(ring) / blockSize) }

func (ring ringImage) getBlock(blockNumber uint64) []byte {
	return ring[blockNumber%ring.getBlockCount()*blockSize:][:blockSize]
}

// decodePrefix returns sequence 0 for a block without a valid prefix.
func (ring ringImage) decodePrefix(blockNumber uint64) (sequence, fragmentIndex uint64) {
	payload, _ := decodeFrame(ring.getBlock(blockNumber)[:blockPrefixSize])
	if len(payload) != blockPrefixSize-frameHeaderSize {
		return 0, 0
	}
	return binary.BigEndian.Uint64(payload), uint64(payload[8])
}

// decodeRecord returns the intact record that starts at blockIndex, or nil.
func (ring ringImage) decodeRecord(blockIndex uint64) *record {
	sequence, _ := ring.decodePrefix(blockIndex)
	blockCount := countFragments(readFrameSize(ring.getBlock(blockIndex)[blockPrefixSize:]))
	if sequence == 0 || blockCount > maxRecordBlockCount {
		return nil
	}
	var frame []byte
	for index := range blockCount {
		if blockSequence, fragmentIndex := ring.decodePrefix(blockIndex + index); blockSequence != sequence || fragmentIndex != index {
			return nil
		}
		frame = append(frame, ring.getBlock(blockIndex + index)[blockPrefixSize:]...)
	}
	decoded := &record{blockCount: blockCount}
	payload, ok := decodeFrame(frame)
	if !ok || codec.Decode(payload, decoded) != nil || decoded.sequence != sequence || decoded.startBlock%ring.getBlockCount() != blockIndex {
		return nil
	}
	return decoded
}
