package signer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/statefile"
)

const (
	// slotTrailerSize is that of checksum(4) zero(4), which follow a slot's value.
	slotTrailerSize = 8
	// slotChunkSize is preallocated, and the file grows by it for a higher member id.
	slotChunkSize = 64 << 10
)

// slotFile is an array of slots, indexed by member id. The checksum of a slot is the CRC-32C of the log's identity, the value and the member id.
// A write changes no byte of another slot, so a torn one damages only unsynced values. It is safe for concurrent use, and only getSyncedValue never waits for the disk.
type slotFile struct {
	name             string
	valueSize        int
	identityChecksum uint32

	// writeMutex guards the fields of this group, and is held during I/O.
	writeMutex sync.Mutex
	file       File
	watched    *statefile.File
	content    []byte
	// dirtySize is the length of the prefix of content that holds every unsynced value. At first that is all of
	// content, because a killed process may have left values that are readable but not durable.
	dirtySize int
	// isUnallocated is set from the reading of a file without values until its first sync.
	isUnallocated bool

	mutex  sync.Mutex
	synced []byte
}

// openSlotFile opens or creates the file at path.
func openSlotFile(path string) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open nonce records: %w", err)
	}
	if err := atomicfile.SyncDirectory(filepath.Dir(path)); err != nil {
		return nil, errors.Join(fmt.Errorf("open nonce records: %w", err), file.Close())
	}
	return diskFile{file}, nil
}

func readSlotFile(file File, name string, valueSize int, identity logIdentity) (*slotFile, error) {
	slots := &slotFile{name: name, valueSize: valueSize, file: file, identityChecksum: crc32.Checksum(codec.Encode(&identity), checksumTable)}
	for {
		chunk := make([]byte, slotChunkSize)
		if _, err := readBlocks(file, chunk, int64(len(slots.content))); err != nil {
			return nil, fmt.Errorf("read nonce records in %s: %w", name, err)
		}
		if len(slots.content) > 0 && slices.Max(chunk) == 0 {
			slots.dirtySize, slots.isUnallocated = len(slots.content), slices.Max(slots.content) == 0
			return slots, nil
		}
		slots.content = append(slots.content, chunk...)
	}
}

func (slots *slotFile) getSlotSize() int { return slots.valueSize + slotTrailerSize }

func (slots *slotFile) encodeSlot(member protocol.MemberID, value []byte) []byte {
	slot := binary.BigEndian.AppendUint32(append(make([]byte, 0, slots.getSlotSize()), value...), uint32(member))
	binary.BigEndian.PutUint32(slot[slots.valueSize:], crc32.Update(slots.identityChecksum, checksumTable, slot))
	return slot[:slots.getSlotSize()]
}

// decodeSlot returns zeros for a missing or damaged slot.
func (slots *slotFile) decodeSlot(content []byte, member protocol.MemberID) (value []byte, isValid bool) {
	if offset := int(member) * slots.getSlotSize(); offset < len(content) {
		if slot := slots.encodeSlot(member, content[offset:][:slots.valueSize]); bytes.HasPrefix(content[offset:], slot) {
			return slot[:slots.valueSize], true
		}
	}
	return make([]byte, slots.valueSize), false
}

// getValue returns the value of member, which may not be durable.
func (slots *slotFile) getValue(member protocol.MemberID) (value []byte, isValid bool) {
	slots.writeMutex.Lock()
	defer slots.writeMutex.Unlock()
	return slots.decodeSlot(slots.content, member)
}

// getSyncedValue returns the value of member as of the latest successful syncSlots. isSynced is false before the first.
func (slots *slotFile) getSyncedValue(member protocol.MemberID) (value []byte, isSynced bool) {
	slots.mutex.Lock()
	defer slots.mutex.Unlock()
	value, _ = slots.decodeSlot(slots.synced, member)
	return value, slots.synced != nil
}

// setValue changes the value of member in memory.
func (slots *slotFile) setValue(member protocol.MemberID, value []byte) {
	slots.writeMutex.Lock()
	defer slots.writeMutex.Unlock()
	if stored, isValid := slots.decodeSlot(slots.content, member); isValid && bytes.Equal(value, stored) {
		return
	}
	offset := int(member) * slots.getSlotSize()
	for offset >= len(slots.content) {
		// A valid first slot tells the chunk from the end of the file.
		chunk := make([]byte, slotChunkSize)
		copy(chunk, slots.encodeSlot(protocol.MemberID(len(slots.content)/slots.getSlotSize()), make([]byte, slots.valueSize)))
		slots.content = append(slots.content, chunk...)
		slots.dirtySize = len(slots.content)
	}
	copy(slots.content[offset:], slots.encodeSlot(member, value))
	slots.dirtySize = max(slots.dirtySize, (offset/blockSize+1)*blockSize)
}

// discardUnallocated follows a failed sync. If the file has never held a value, it drops those in memory, and reports whether there were none.
func (slots *slotFile) discardUnallocated() (wasEmpty bool) {
	slots.writeMutex.Lock()
	defer slots.writeMutex.Unlock()
	if !slots.isUnallocated {
		return false
	}
	wasEmpty = slices.Max(slots.content) == 0
	clear(slots.content)
	slots.mutex.Lock()
	defer slots.mutex.Unlock()
	slots.synced = []byte{}
	return wasEmpty
}

// syncSlots makes all values durable. After a failure it writes them again, because the kernel may have dropped the data.
func (slots *slotFile) syncSlots() error {
	slots.writeMutex.Lock()
	defer slots.writeMutex.Unlock()
	if slots.dirtySize == 0 {
		return nil
	}
	err := slots.watched.RestoreIfLost()
	if err == nil {
		_, err = slots.file.WriteAt(slots.content[:slots.dirtySize], 0)
	}
	if err == nil {
		err = slots.file.Sync()
	}
	if err != nil {
		return fmt.Errorf("write nonce records in %s: %w", slots.name, err)
	}
	slots.isUnallocated = false
	slots.watched.RecordState()
	slots.mutex.Lock()
	defer slots.mutex.Unlock()
	slots.synced, slots.dirtySize = append(slots.synced[:0], slots.content...), 0
	return nil
}
