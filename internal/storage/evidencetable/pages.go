package evidencetable

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"sort"
)

// The layout of a page in version 2 of bbolt's file format, from its internal/common/page.go, meta.go and bucket.go.
const (
	pageFlagsOffset, pageCountOffset, pageOverflowOffset, pageHeaderSize = 8, 10, 12, 16
	elementSize, branchChildOffset, leafPositionOffset, leafValueOffset  = 16, 8, 4, 12
	branchFlag, leafFlag, freelistFlag                                   = 0x01, 0x02, 0x10
	bucketHeaderSize, pageIDSize                                         = 16, 8
	// longFreelistCount in the header of a free list means that its first element is the count.
	longFreelistCount = 0xffff

	metaPageCount                                           = 2
	metaRootOffset, metaFreelistOffset, metaPageCountOffset = pageHeaderSize + 16, pageHeaderSize + 32, pageHeaderSize + 40
	metaTransactionOffset, metaChecksumOffset               = pageHeaderSize + 48, pageHeaderSize + 56
)

// page includes its overflow pages. Its methods panic on an element that is out of bounds, unless they return an error.
type page []byte

func (p page) readUint32(offset int) int { return int(binary.NativeEndian.Uint32(p[offset:])) }

func (p page) readUint64(offset int) uint64 { return binary.NativeEndian.Uint64(p[offset:]) }

func (p page) getFlags() uint16 { return binary.NativeEndian.Uint16(p[pageFlagsOffset:]) }

func (p page) isBranch() bool { return p.getFlags() == branchFlag }

func (p page) countElements() int { return int(binary.NativeEndian.Uint16(p[pageCountOffset:])) }

func getElementOffset(index int) int { return pageHeaderSize + index*elementSize }

func (p page) getChildID(index int) uint64 {
	return p.readUint64(getElementOffset(index) + branchChildOffset)
}

// locateElement returns the offsets of the key and the value of element index, and their end. A branch has no values.
func (p page) locateElement(index int, isBranch bool) (keyStart, valueStart, end int) {
	element := getElementOffset(index)
	position, valueSize := element, 0
	if !isBranch {
		position, valueSize = element+leafPositionOffset, p.readUint32(element+leafValueOffset)
	}
	keyStart = element + p.readUint32(position)
	valueStart = keyStart + p.readUint32(position+4)
	return keyStart, valueStart, valueStart + valueSize
}

func (p page) getElement(index int) (key, value []byte) {
	keyStart, valueStart, end := p.locateElement(index, p.isBranch())
	return p[keyStart:valueStart], p[valueStart:end]
}

// countKeysBefore returns the number of keys that are lower than key.
func (p page) countKeysBefore(key []byte) int {
	return sort.Search(p.countElements(), func(index int) bool {
		other, _ := p.getElement(index)
		return bytes.Compare(other, key) >= 0
	})
}

// checkElements requires a branch or leaf whose elements ascend, adjoin each other, and begin with firstKey unless that is nil.
// Only records have checksums, so this is what reveals a damaged count, size or key of a branch.
func (p page) checkElements(firstKey []byte) error {
	count, isBranch := p.countElements(), p.isBranch()
	expectedStart := getElementOffset(count)
	if !isBranch && p.getFlags() != leafFlag || expectedStart > len(p) || count == 0 && (isBranch || firstKey != nil) {
		return fmt.Errorf("%w: flags=%#x count=%d, expected a branch or leaf", ErrDamaged, p.getFlags(), count)
	}
	var previousKey []byte
	for index := range count {
		keyStart, valueStart, end := p.locateElement(index, isBranch)
		if keyStart != expectedStart || end > len(p) || bytes.Compare(previousKey, p[keyStart:valueStart]) >= 0 || index == 0 && firstKey != nil && !bytes.Equal(firstKey, p[keyStart:valueStart]) {
			return fmt.Errorf("%w: element index=%d is out of bounds or out of order", ErrDamaged, index)
		}
		previousKey, expectedStart = p[keyStart:valueStart], end
	}
	return nil
}

// checkRecords verifies the checksum of each record of a leaf, because a damaged key would mislead the search for another.
func (p page) checkRecords() error {
	for index := range p.countElements() {
		if !hasValidChecksum(p.getElement(index)) {
			return fmt.Errorf("%w: checksum mismatch of record index=%d", ErrDamaged, index)
		}
	}
	return nil
}

// checkFreelist rejects a count for which bbolt would exhaust the heap, which no recover ends.
func (p page) checkFreelist(pageCount uint64) error {
	count, ids := uint64(p.countElements()), p[pageHeaderSize:]
	if count == longFreelistCount {
		count, ids = ids.readUint64(0), ids[pageIDSize:]
	}
	if p.getFlags() != freelistFlag || count > uint64(len(ids)/pageIDSize) {
		return fmt.Errorf("%w: flags=%#x count=%d, expected a free list within size=%d", ErrDamaged, p.getFlags(), count, len(p))
	}
	previousID := uint64(metaPageCount - 1)
	for index := range int(count) {
		id := ids.readUint64(index * pageIDSize)
		if id <= previousID || id >= pageCount {
			return fmt.Errorf("%w: free page id=%d, expected %d to %d", ErrDamaged, id, previousID+1, pageCount-1)
		}
		previousID = id
	}
	return nil
}

// isValidMeta reports whether p is a meta page with the right checksum.
func (p page) isValidMeta() bool {
	hash := fnv.New64a()
	_, _ = hash.Write(p[pageHeaderSize:metaChecksumOffset]) // It never returns an error.
	return hash.Sum64() == p.readUint64(metaChecksumOffset)
}
