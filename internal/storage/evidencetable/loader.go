package evidencetable

import (
	"bytes"
	"cmp"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// bbolt reads through a memory mapping. A goroutine that waits for the disk in a page fault keeps its processor and blocks every
// garbage collection, so it stops the voting loop too. One that waits in a system call does neither. Reads therefore bypass bbolt,
// and a write first reads the pages that bbolt will touch, and locks them in memory.
// That also rejects the damage that would make bbolt exhaust its stack or the heap, which no recover ends.

const (
	// maxTreeDepth exceeds that of any intact table, so that a cycle of pages ends.
	maxTreeDepth = 16
	// maxLockCount keeps the process far below the kernel's default limit of 65,530 mappings. Each locked range adds two.
	maxLockCount = 8192
)

// tree locates the records of one committed state.
type tree struct {
	pageCount, rootID uint64
	// inlineRoot is the only leaf of a bucket that has no pages, whose rootID is 0.
	inlineRoot page
}

// pageLoader reads the pages of one access.
type pageLoader struct {
	descriptor *os.File
	tree
	// loaded is set for a write. It holds the branch pages, and the headers of the leaves.
	loaded map[uint64]page
	// mapping is set for a write. The pages that are locked in it stay in the page cache, which bbolt's mapping shares.
	mapping   []byte
	lockCount int
	// loadsSiblings is set for a deletion, after which bbolt may merge a page with the one before or after it.
	loadsSiblings bool
}

// lockPages calls access with a loader of the latest state of descriptor, which is not empty. Its pages stay locked until access returns.
func lockPages(descriptor *os.File, access func(*pageLoader) error) error {
	status, err := descriptor.Stat()
	if err != nil {
		return err
	}
	if status.Size() < metaPageCount*pageSize {
		return fmt.Errorf("%w: size=%d, expected at least %d", ErrDamaged, status.Size(), metaPageCount*pageSize)
	}
	mapping, err := unix.Mmap(int(descriptor.Fd()), 0, int(status.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(mapping) }() // It fails only for another address.
	return recoverDamage(func() error {
		loader := &pageLoader{descriptor: descriptor, tree: tree{pageCount: uint64(status.Size() / pageSize)}, loaded: make(map[uint64]page), mapping: mapping}
		if err := loader.loadMetadata(); err != nil {
			return err
		}
		return access(loader)
	})
}

// loadMetadata sets the tree, whose pageCount must be that of the file. One invalid meta page is damage,
// because bbolt would silently return to the commit before the latest.
func (loader *pageLoader) loadMetadata() error {
	metas, err := loader.readPages(0, metaPageCount)
	if err != nil {
		return err
	}
	latest, other := metas[:pageSize], metas[pageSize:]
	if other.readUint64(metaTransactionOffset) > latest.readUint64(metaTransactionOffset) {
		latest, other = other, latest
	}
	if !latest.isValidMeta() || !other.isValidMeta() || latest.readUint64(metaPageCountOffset) > loader.pageCount {
		return fmt.Errorf("%w: a meta page is invalid, or needs more than pageCount=%d", ErrDamaged, loader.pageCount)
	}
	loader.pageCount = latest.readUint64(metaPageCountOffset)
	freelist, freelistErr := loader.readPage(latest.readUint64(metaFreelistOffset))
	buckets, bucketsErr := loader.readPage(latest.readUint64(metaRootOffset))
	if err := cmp.Or(freelistErr, bucketsErr); err != nil {
		return err
	}
	if err := cmp.Or(freelist.checkFreelist(loader.pageCount), buckets.checkElements(nil)); err != nil {
		return err
	}
	// bbolt creates a file with the transactions 0 and 1, and the next adds the bucket.
	if latest.readUint64(metaTransactionOffset) < metaPageCount {
		loader.inlineRoot = buckets
		return nil
	}
	if err := buckets.checkElements(bucketName); err != nil {
		return err
	}
	_, bucket := buckets.getElement(0)
	if loader.rootID = page(bucket).readUint64(0); loader.rootID != 0 {
		return nil
	}
	loader.inlineRoot = bucket[bucketHeaderSize:]
	return cmp.Or(loader.inlineRoot.checkElements(nil), loader.inlineRoot.checkRecords())
}

// readPage reads page id with its overflow pages.
func (loader *pageLoader) readPage(id uint64) (page, error) {
	content, err := loader.readPages(id, 1)
	switch {
	case err != nil:
		return nil, err
	case content.readUint64(0) != id:
		return nil, fmt.Errorf("%w: page id=%d, expected %d", ErrDamaged, content.readUint64(0), id)
	case content.readUint32(pageOverflowOffset) > 0:
		return loader.readPages(id, 1+uint64(content.readUint32(pageOverflowOffset)))
	}
	return content, nil
}

func (loader *pageLoader) readPages(firstID, count uint64) (page, error) {
	// The largest free list, of a file of 128 GiB, takes a quarter of a GiB.
	const maxCount = 1 << 16
	if firstID >= loader.pageCount || count > min(maxCount, loader.pageCount-firstID) {
		return nil, fmt.Errorf("%w: firstID=%d count=%d, expected within pageCount=%d", ErrDamaged, firstID, count, loader.pageCount)
	}
	content := make(page, count*pageSize)
	if _, err := loader.descriptor.ReadAt(content, int64(firstID*pageSize)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if loader.mapping != nil && loader.lockCount < maxLockCount {
		loader.lockCount++
		_ = unix.Mlock(loader.mapping[firstID*pageSize:][:len(content)]) // Beyond RLIMIT_MEMLOCK the page is only cached.
	}
	return content, nil
}

// loadPage returns the checked page id of the tree. firstKey is nil for the root.
func (loader *pageLoader) loadPage(id uint64, firstKey []byte) (page, error) {
	if id == 0 && firstKey == nil {
		return loader.inlineRoot, nil
	}
	if loaded := loader.loaded[id]; loaded != nil {
		return loaded, nil
	}
	content, err := loader.readPage(id)
	if err == nil {
		err = content.checkElements(firstKey)
	}
	if err == nil && !content.isBranch() {
		err = content.checkRecords()
	}
	if err != nil || loader.loaded == nil {
		return content, err
	}
	if !content.isBranch() {
		content = bytes.Clone(content[:pageHeaderSize])
	}
	loader.loaded[id] = content
	return content, nil
}

func (loader *pageLoader) loadChild(branch page, index int) (page, error) {
	firstKey, _ := branch.getElement(index)
	return loader.loadPage(branch.getChildID(index), firstKey)
}

// walkLeaves passes the leaves from that of key on to visit, in the direction of step, which is 1 or -1, until it returns false.
func (loader *pageLoader) walkLeaves(key []byte, step int, visit func(leaf page) (needsMore bool)) error {
	root, err := loader.loadPage(loader.rootID, nil)
	if err == nil {
		_, err = loader.walkSubtree(root, 0, key, step, visit)
	}
	return err
}

func (loader *pageLoader) walkSubtree(current page, depth int, key []byte, step int, visit func(page) bool) (needsMore bool, err error) {
	if depth > maxTreeDepth {
		return false, fmt.Errorf("%w: depth=%d, expected at most %d", ErrDamaged, depth, maxTreeDepth)
	}
	if !current.isBranch() {
		return visit(current), nil
	}
	needsMore = true
	for index := max(0, current.countKeysBefore(buildSuccessor(key))-1); needsMore && 0 <= index && index < current.countElements(); index += step {
		child, err := loader.loadChild(current, index)
		if loader.loadsSiblings {
			_, previousErr := loader.loadChild(current, max(0, index-1))
			_, nextErr := loader.loadChild(current, min(index+1, current.countElements()-1))
			err = cmp.Or(err, previousErr, nextErr)
		}
		if err != nil {
			return false, err
		}
		if needsMore, err = loader.walkSubtree(child, depth+1, key, step, visit); err != nil {
			return false, err
		}
	}
	return needsMore, nil
}
