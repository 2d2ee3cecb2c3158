package evidencetable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"os"
	"sort"
)

// bbolt reads through a memory mapping. A goroutine that waits for the disk in a page fault keeps its
// processor and blocks every garbage collection, so it stops the voting loop too. One that waits in
// pread does neither. This file therefore reads each page into the page cache before bbolt touches it.
// It also rejects the damage that would make bbolt exhaust its stack or the heap, which no recover ends.

// The layout of a page in version 2 of bbolt's file format, from its internal/common/page.go and meta.go.
const (
	pageFlagsOffset, pageCountOffset, pageOverflowOffset, pageHeaderSize = 8, 10, 12, 16
	branchKeySizeOffset, branchChildOffset, branchElementSize            = 4, 8, 16
	metaPageCount, metaMagic                                             = 2, 0xED0CDAED
	metaTransactionOffset                                                = pageHeaderSize + 48
	metaFreelistOffset                                                   = pageHeaderSize + 32
	branchFlag                                                           = 0x01
)

// maxTreeDepth exceeds that of any intact table, so that a cycle of pages ends.
const maxTreeDepth = 16

type page []byte

func (p page) isBranch() bool { return binary.NativeEndian.Uint16(p[pageFlagsOffset:]) == branchFlag }

func (p page) countElements() int { return int(binary.NativeEndian.Uint16(p[pageCountOffset:])) }

func (p page) getChildID(index int) uint64 {
	return binary.NativeEndian.Uint64(p[pageHeaderSize+index*branchElementSize+branchChildOffset:])
}

// findChildIndex returns the index of the child of a branch page whose range contains key.
func (p page) findChildIndex(key []byte) int {
	return max(0, sort.Search(p.countElements(), func(index int) bool {
		element := p[pageHeaderSize+index*branchElementSize:]
		firstKey := element[binary.NativeEndian.Uint32(element):][:binary.NativeEndian.Uint32(element[branchKeySizeOffset:])]
		return bytes.Compare(firstKey, key) > 0
	})-1)
}

// pageLoader reads the pages of one transaction.
type pageLoader struct {
	descriptor *os.File
	pageCount  uint64
	// loaded holds the branch pages, and the headers of the others.
	loaded map[uint64]page
	buffer []byte
}

func newPageLoader(descriptor *os.File, pageCount uint64) *pageLoader {
	return &pageLoader{descriptor: descriptor, pageCount: pageCount, loaded: make(map[uint64]page)}
}

// loadMetaPages returns the page of the latest list of free pages. Without a valid meta page, bbolt would panic with a lock held.
func (loader *pageLoader) loadMetaPages() (freelistID uint64, err error) {
	var latestTransactionID uint64
	for id := range uint64(metaPageCount) {
		content, err := loader.readPages(id, 1)
		if err != nil {
			return 0, err
		}
		transactionID := binary.NativeEndian.Uint64(content[metaTransactionOffset:])
		if binary.NativeEndian.Uint32(content[pageHeaderSize:]) == metaMagic && transactionID >= latestTransactionID {
			latestTransactionID, freelistID = transactionID, binary.NativeEndian.Uint64(content[metaFreelistOffset:])
		}
	}
	if freelistID == 0 {
		return 0, fmt.Errorf("%w: no meta page is valid", ErrDamaged)
	}
	return freelistID, nil
}

// loadMetadata reads the pages that bbolt needs to open descriptor, which may be empty.
func loadMetadata(descriptor *os.File) error {
	status, err := descriptor.Stat()
	if err != nil || status.Size() == 0 {
		return err
	}
	loader := newPageLoader(descriptor, uint64(status.Size()/pageSize))
	freelistID, err := loader.loadMetaPages()
	if err == nil {
		_, err = loader.loadPage(freelistID)
	}
	return err
}

// loadPage reads page id with its overflow pages.
func (loader *pageLoader) loadPage(id uint64) (page, error) {
	if loaded := loader.loaded[id]; loaded != nil {
		return loaded, nil
	}
	content, err := loader.readPages(id, 1)
	if err != nil {
		return nil, err
	}
	if overflowCount := binary.NativeEndian.Uint32(content[pageOverflowOffset:]); overflowCount > 0 {
		if content, err = loader.readPages(id, 1+uint64(overflowCount)); err != nil {
			return nil, err
		}
	}
	if !content.isBranch() {
		content = content[:pageHeaderSize]
	}
	loader.loaded[id] = bytes.Clone(content)
	return loader.loaded[id], nil
}

// readPages returns a slice that is valid until the next call.
func (loader *pageLoader) readPages(firstID, count uint64) (page, error) {
	if firstID >= loader.pageCount || count > loader.pageCount-firstID {
		return nil, fmt.Errorf("%w: firstID=%d count=%d, expected within pageCount=%d", ErrDamaged, firstID, count, loader.pageCount)
	}
	loader.buffer = append(loader.buffer[:0], make([]byte, count*pageSize)...)
	if _, err := loader.descriptor.ReadAt(loader.buffer, int64(firstID*pageSize)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return loader.buffer, nil
}

// loadLeaves reads the subtree of page id from the leaf of key on, in the direction of step, which is 1 or -1.
// It passes the number of records of each leaf to needsMore, and ends once that returns false.
func (loader *pageLoader) loadLeaves(id uint64, depth int, key []byte, step int, needsMore func(recordCount int) bool) (isDone bool, err error) {
	if depth > maxTreeDepth {
		return true, fmt.Errorf("%w: depth=%d, expected at most %d", ErrDamaged, depth, maxTreeDepth)
	}
	current, err := loader.loadPage(id)
	if err != nil {
		return true, err
	}
	if !current.isBranch() {
		return !needsMore(current.countElements()), nil
	}
	for index := current.findChildIndex(key); !isDone && 0 <= index && index < current.countElements(); index += step {
		isDone, err = loader.loadLeaves(current.getChildID(index), depth+1, key, step, needsMore)
	}
	return isDone, err
}

// loadRange reads the pages that a cursor visits for recordCount records from key on, and the leaf
// on the other side, with which a write may merge. A rootID of 0 is an inline bucket, which has no pages.
func (loader *pageLoader) loadRange(rootID uint64, key []byte, step, recordCount int) error {
	if rootID == 0 {
		return nil
	}
	return cmp.Or(loader.loadRecords(rootID, key, step, recordCount), loader.loadRecords(rootID, key, -step, 1))
}

func (loader *pageLoader) loadRecords(rootID uint64, key []byte, step, recordCount int) error {
	// The records of the first leaf may all precede key.
	isFirstLeaf := true
	_, err := loader.loadLeaves(rootID, 0, key, step, func(leafRecordCount int) bool {
		if !isFirstLeaf {
			recordCount -= max(1, leafRecordCount)
		}
		isFirstLeaf = false
		return recordCount > 0
	})
	return err
}
