// Package entry defines the signed and hashed formats of the entry stream, and the proof of one entry.
// It performs no I/O. docs/reference/formats.md gives the byte layouts.
package entry

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Sizes in bytes.
const (
	SaltSize    = 16
	MaxKeySize  = 64
	MaxDataSize = 16384
	MaxSize     = framingSize + MaxKeySize + MaxDataSize

	lengthSize  = 2
	framingSize = SaltSize + 2*lengthSize
)

// Entry is the valid encoding of a salt, a key and data. It is immutable, and may share the memory of a batch's content.
type Entry []byte

// Validate returns nil if key is 1 to MaxKeySize printable ASCII characters and data has at most MaxDataSize bytes.
func Validate[Key string | []byte](key Key, data []byte) error {
	if len(key) == 0 || len(key) > MaxKeySize {
		return fmt.Errorf("key has %d bytes, expected 1 to %d", len(key), MaxKeySize)
	}
	for index := range len(key) {
		if key[index] < ' ' || key[index] > '~' {
			return fmt.Errorf("key=%q, expected only printable ASCII characters", key)
		}
	}
	if len(data) > MaxDataSize {
		return fmt.Errorf("data has %d bytes, expected at most %d", len(data), MaxDataSize)
	}
	return nil
}

// New encodes an entry whose key and data have passed [Validate].
func New(salt [SaltSize]byte, key string, data []byte) Entry {
	encoded := append(make([]byte, 0, framingSize+len(key)+len(data)), salt[:]...)
	encoded = append(binary.BigEndian.AppendUint16(encoded, uint16(len(key))), key...)
	return append(binary.BigEndian.AppendUint16(encoded, uint16(len(data))), data...)
}

// CutEntry returns the entry at the start of encoded, without copying it, and the bytes after it.
func CutEntry(encoded []byte) (entry Entry, rest []byte, err error) {
	size := SaltSize
	for range 2 {
		if size += lengthSize; size <= len(encoded) {
			size += int(binary.BigEndian.Uint16(encoded[size-lengthSize:]))
		}
	}
	if size > len(encoded) {
		return nil, nil, fmt.Errorf("%w: entry is truncated at %d bytes, expected at least %d", protocol.ErrMalformed, len(encoded), size)
	}
	entry = encoded[:size:size]
	if err := Validate(entry.GetKey(), entry.GetData()); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", protocol.ErrMalformed, err)
	}
	return entry, encoded[size:], nil
}

// GetTag returns the first 8 bytes of the salt. They identify one acknowledgement of the entry, by one gateway.
func (entry Entry) GetTag() uint64 { return binary.BigEndian.Uint64(entry) }

// GetKey returns the sender's idempotency key.
func (entry Entry) GetKey() []byte {
	return entry[SaltSize+lengthSize:][:binary.BigEndian.Uint16(entry[SaltSize:])]
}

// GetData returns the opaque payload.
func (entry Entry) GetData() []byte { return entry[framingSize+len(entry.GetKey()):] }

// Transcode implements [codec.Value].
func (entry *Entry) Transcode(c *codec.Codec) {
	if !c.IsDecoding() {
		c.Fixed(*entry)
		return
	}
	var salt [SaltSize]byte
	var key, data string
	c.Fixed(salt[:])
	c.String(&key, MaxKeySize)
	c.String(&data, MaxDataSize)
	if err := Validate(key, nil); err != nil {
		c.Fail("%v", err)
	}
	*entry = New(salt, key, []byte(data))
}

// Delivery is an entry in the stream, with its sender and its position in that sender's order.
type Delivery struct {
	Member   protocol.MemberID
	Sequence uint64
	Entry    Entry
}

// Transcode implements [codec.Value].
func (delivery *Delivery) Transcode(c *codec.Codec) {
	delivery.Member.Transcode(c)
	c.Uint64(&delivery.Sequence)
	delivery.Entry.Transcode(c)
}

// HashLeaf returns the RFC 6962 leaf hash of the encoding of delivery.
func (delivery *Delivery) HashLeaf() protocol.Hash { return delivery.hashLeafInBuffer(new([]byte)) }

// hashLeafInBuffer overwrites buffer, and enlarges it if necessary.
func (delivery *Delivery) hashLeafInBuffer(buffer *[]byte) protocol.Hash {
	leaf := binary.BigEndian.AppendUint32(append((*buffer)[:0], 0), uint32(delivery.Member))
	*buffer = append(binary.BigEndian.AppendUint64(leaf, delivery.Sequence), delivery.Entry...)
	return sha256.Sum256(*buffer)
}

// BuildTree returns the tree whose root is the Root of the [Link] of deliveries.
func BuildTree(deliveries []Delivery) *protocol.Tree {
	leafHashes, buffer := make([]protocol.Hash, len(deliveries)), new([]byte)
	for index := range deliveries {
		leafHashes[index] = deliveries[index].hashLeafInBuffer(buffer)
	}
	return protocol.NewTree(leafHashes)
}
