package signer

import (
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

// NonceFileName is the name of the file of [NonceRecords], beside the outer copy of the vote log.
const NonceFileName = "votes.nonces"

// A record is a member's log nonce, or one of the values below MinLogNonce. Package restart has the rules.
const (
	// RecordUnknown matches no nonce. A missing or damaged record has this value.
	RecordUnknown uint64 = iota
	// RecordEmpty matches any nonce, because its member has never presented one.
	RecordEmpty
	// RecordJoined is what a joiner of an earlier release stored in place of RecordEmpty.
	RecordJoined
	MinLogNonce
)

// The file is an array of slots, indexed by member id: record(8) checksum(4) zero(4). The checksum is the CRC-32C of the
// log's identity, the member id and the record. A write changes no byte of another slot, so a torn one damages only unsynced records.
const (
	nonceSlotSize = 16
	// nonceFileSize is preallocated. The file grows for a higher member id, whose record starts unknown.
	nonceFileSize = protocol.MaxMemberCount * nonceSlotSize
)

// NonceRecords holds a member's records of the log nonces of the other members. It is safe for concurrent use, and only GetSyncedRecord never waits for the disk.
type NonceRecords struct {
	identityChecksum uint32

	// writeMutex guards the fields of this group, and is held during I/O.
	writeMutex sync.Mutex
	file       File
	watched    *statefile.File
	content    []byte
	// dirtySize is the length of the prefix of content that holds every unsynced record. At first that is all of
	// content, because a killed process may have left records that are readable but not durable.
	dirtySize int

	mutex  sync.Mutex
	synced []byte
}

func getNoncePath(logPath string) string { return filepath.Join(filepath.Dir(logPath), NonceFileName) }

// OpenNonceFile opens or creates the file of nonce records beside logPath, the outer copy of the vote log.
func OpenNonceFile(logPath string) (File, error) {
	file, err := os.OpenFile(getNoncePath(logPath), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open nonce records: %w", err)
	}
	if err := atomicfile.SyncDirectory(filepath.Dir(logPath)); err != nil {
		return nil, errors.Join(fmt.Errorf("open nonce records: %w", err), file.Close())
	}
	return diskFile{file}, nil
}

func readNonceRecords(file File, identity logIdentity) (*NonceRecords, error) {
	records := &NonceRecords{file: file, identityChecksum: crc32.Checksum(codec.Encode(&identity), checksumTable)}
	for {
		chunk := make([]byte, nonceFileSize)
		if _, err := readBlocks(file, chunk, int64(len(records.content))); err != nil {
			return nil, fmt.Errorf("read nonce records: %w", err)
		}
		if len(records.content) > 0 && slices.Max(chunk) == 0 {
			records.dirtySize = len(records.content)
			return records, nil
		}
		records.content = append(records.content, chunk...)
	}
}

func (records *NonceRecords) encodeSlot(member protocol.MemberID, record uint64) (slot [nonceSlotSize]byte) {
	binary.BigEndian.PutUint64(slot[:], record)
	binary.BigEndian.PutUint32(slot[8:], uint32(member))
	binary.BigEndian.PutUint32(slot[8:], crc32.Update(records.identityChecksum, checksumTable, slot[:12]))
	return slot
}

func (records *NonceRecords) decodeSlot(content []byte, member protocol.MemberID) (record uint64, isValid bool) {
	offset := int(member) * nonceSlotSize
	if offset >= len(content) {
		return RecordUnknown, false
	}
	record = binary.BigEndian.Uint64(content[offset:])
	if records.encodeSlot(member, record) != [nonceSlotSize]byte(content[offset:]) {
		return RecordUnknown, false
	}
	return record, true
}

// GetRecord returns the record of member, which may not be durable.
func (records *NonceRecords) GetRecord(member protocol.MemberID) uint64 {
	records.writeMutex.Lock()
	defer records.writeMutex.Unlock()
	record, _ := records.decodeSlot(records.content, member)
	return record
}

// GetSyncedRecord returns the record of member as of the latest successful Sync. isSynced is false before the first.
func (records *NonceRecords) GetSyncedRecord(member protocol.MemberID) (record uint64, isSynced bool) {
	records.mutex.Lock()
	defer records.mutex.Unlock()
	record, _ = records.decodeSlot(records.synced, member)
	return record, records.synced != nil
}

// SetRecord changes the record of member in memory. The caller bounds member, on which the size of the file depends.
func (records *NonceRecords) SetRecord(member protocol.MemberID, record uint64) {
	records.writeMutex.Lock()
	defer records.writeMutex.Unlock()
	if stored, isValid := records.decodeSlot(records.content, member); isValid && record == stored {
		return
	}
	offset, slot := int(member)*nonceSlotSize, records.encodeSlot(member, record)
	for offset >= len(records.content) {
		// A valid first slot tells the chunk from the end of the file.
		chunk, first := make([]byte, nonceFileSize), records.encodeSlot(protocol.MemberID(len(records.content)/nonceSlotSize), RecordUnknown)
		copy(chunk, first[:])
		records.content = append(records.content, chunk...)
		records.dirtySize = len(records.content)
	}
	copy(records.content[offset:], slot[:])
	records.dirtySize = max(records.dirtySize, (offset/blockSize+1)*blockSize)
}

// Sync makes all records durable. After a failure it writes them again, because the kernel may have dropped the data.
func (records *NonceRecords) Sync() error {
	records.writeMutex.Lock()
	defer records.writeMutex.Unlock()
	if records.dirtySize == 0 {
		return nil
	}
	err := records.watched.RestoreIfLost()
	if err == nil {
		_, err = records.file.WriteAt(records.content[:records.dirtySize], 0)
	}
	if err == nil {
		err = records.file.Sync()
	}
	if err != nil {
		return fmt.Errorf("write nonce records: %w", err)
	}
	records.watched.RecordState()
	records.mutex.Lock()
	defer records.mutex.Unlock()
	records.synced, records.dirtySize = append(records.synced[:0], records.content...), 0
	return nil
}

// fillMissingRecords sets each record that the file lacks to RecordEmpty.
func (records *NonceRecords) fillMissingRecords() {
	for member := range protocol.MemberID(nonceFileSize / nonceSlotSize) {
		if _, isValid := records.decodeSlot(records.content, member); !isValid {
			records.SetRecord(member, RecordEmpty)
		}
	}
}

// attachNonceRecords reads the records, and prepares the upgrade of a log of initialLogVersion, which completeRepair makes durable.
// No process has replied to a request with such a log, so its records start empty.
func (log *voteLog) attachNonceRecords(options Options) (err error) {
	if log.nonceRecords, err = readNonceRecords(options.NonceFile, log.state.identity); err != nil {
		return err
	}
	if log.state.version == initialLogVersion {
		log.nonceRecords.fillMissingRecords()
		log.isUpgrading = true
	}
	log.state.version = logVersion
	return nil
}
