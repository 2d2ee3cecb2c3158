package protocol

import (
	"bytes"
	"iter"
	"math/bits"

	"laketon.example/laketon/internal/protocol/codec"
)

// Bitmap is a set of member indexes, which are positions in one member set.
// Index i is bit i%8 of byte i/8, counted from the least significant bit.
// Copies share storage; use Clone before modifying one.
type Bitmap struct {
	size uint16
	bits []byte
}

// NewBitmap returns a bitmap for size members that holds indexes.
func NewBitmap(size int, indexes ...int) Bitmap {
	bitmap := Bitmap{size: uint16(size), bits: make([]byte, (size+7)/8)}
	for _, index := range indexes {
		bitmap.Add(index)
	}
	return bitmap
}

// Transcode implements [codec.Value]. It refuses set padding bits.
func (b *Bitmap) Transcode(c *codec.Codec) {
	c.Uint16(&b.size)
	if c.IsDecoding() {
		if b.size > MaxMemberCount {
			c.Fail("bitmapSize=%d, expected at most %d", b.size, MaxMemberCount)
			b.size = 0
		}
		*b = NewBitmap(int(b.size))
	}
	c.Fixed(b.bits)
	if usedBitCount := b.size % 8; usedBitCount != 0 && b.bits[len(b.bits)-1]>>usedBitCount != 0 {
		c.Fail("bitmap of size %d has a padding bit set", b.size)
	}
}

// GetSize returns the member count that b was made for.
func (b Bitmap) GetSize() int { return int(b.size) }

// Contains reports whether index is in b. It is false outside the size.
func (b Bitmap) Contains(index int) bool {
	return index >= 0 && index < int(b.size) && b.bits[index/8]&(1<<(index%8)) != 0
}

// Add inserts index, which must be less than the size.
func (b Bitmap) Add(index int) { b.bits[index/8] |= 1 << (index % 8) }

// Remove deletes index, which must be less than the size.
func (b Bitmap) Remove(index int) { b.bits[index/8] &^= 1 << (index % 8) }

// CountMembers returns the number of indexes in b.
func (b Bitmap) CountMembers() int {
	count := 0
	for _, value := range b.bits {
		count += bits.OnesCount8(value)
	}
	return count
}

// IterateIndexes yields the indexes of b in ascending order.
func (b Bitmap) IterateIndexes() iter.Seq[int] {
	return func(yield func(int) bool) {
		for byteIndex, value := range b.bits {
			for ; value != 0; value &= value - 1 {
				if !yield(byteIndex*8 + bits.TrailingZeros8(value)) {
					return
				}
			}
		}
	}
}

// Clone returns a copy with its own storage.
func (b Bitmap) Clone() Bitmap { return Bitmap{size: b.size, bits: bytes.Clone(b.bits)} }

// Equal reports whether b and other have the same size and indexes.
func (b Bitmap) Equal(other Bitmap) bool {
	return b.size == other.size && bytes.Equal(b.bits, other.bits)
}

// Subtract returns the indexes of b that are not in other.
func (b Bitmap) Subtract(other Bitmap) Bitmap {
	difference := b.Clone()
	for byteIndex := range min(len(b.bits), len(other.bits)) {
		difference.bits[byteIndex] &^= other.bits[byteIndex]
	}
	return difference
}

// Intersect returns the indexes that are in both b and other.
func (b Bitmap) Intersect(other Bitmap) Bitmap { return b.Subtract(b.Subtract(other)) }
