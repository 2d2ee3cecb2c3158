package segmentlog

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"
)

// A segment's offsets file has "offset u64 || checksum u32" for each synced record. It is not synced itself, and may be incomplete or absent.
// After damage it shows where the next record starts. A search for a valid checksum could instead find a record that was forged inside a payload.
const (
	offsetsSuffix   = ".offsets"
	offsetEntrySize = 8 + crc32.Size
)

// position is the offset of a record, with its checksum and the next record's offset if those are known.
type position struct {
	offset, endOffset int64
	checksum          *uint32
}

// readOffsets returns the entries of the offsets file whose offsets ascend.
func (segment *segment) readOffsets() (listed []position) {
	content, _ := os.ReadFile(segment.path + offsetsSuffix) // Each entry is checked before it is used.
	for ; len(content) >= offsetEntrySize; content = content[offsetEntrySize:] {
		offset, checksum := int64(binary.BigEndian.Uint64(content)), binary.BigEndian.Uint32(content[8:])
		if checksum != 0 && offset >= 0 && (len(listed) == 0 || offset > listed[len(listed)-1].offset) {
			if len(listed) > 0 {
				listed[len(listed)-1].endOffset = offset
			}
			listed = append(listed, position{offset: offset, checksum: &checksum})
		}
	}
	return listed
}

// writeOffsets writes the entries from firstIndex on. A failure only costs records after later damage.
func (segment *segment) writeOffsets(firstIndex int) {
	var content []byte
	for _, location := range segment.extents[firstIndex:] {
		content = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(content, uint64(location.offset)), location.checksum)
	}
	flags := os.O_WRONLY | os.O_CREATE
	if firstIndex == 0 {
		flags |= os.O_TRUNC
	}
	if file, err := os.OpenFile(segment.path+offsetsSuffix, flags, 0o600); err == nil {
		_, _ = file.WriteAt(content, int64(firstIndex)*offsetEntrySize)
		_ = file.Close()
	}
}

// findNextPosition returns the position after the damaged record at offset, or fileSize. It trusts that record's length only if listed ends before it.
func findNextPosition(file *os.File, fileSize int64, listed []position, offset int64) position {
	index, isListed := slices.BinarySearchFunc(listed, offset, func(entry position, offset int64) int { return cmp.Compare(entry.offset, offset) })
	if isListed {
		index++
	}
	if index < len(listed) {
		return listed[index]
	} else if size, err := readFramedSize(file, offset); err == nil && !isListed && size >= lengthSize+numberSize+crc32.Size {
		return position{offset: offset + size}
	}
	return position{offset: fileSize}
}
