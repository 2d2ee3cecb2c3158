package signer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
)

// scannedCopy is the content of one copy before its repair.
type scannedCopy struct {
	file File
	// state is the first valid superblock, at stateIndex, or nil.
	state      *superblock
	stateIndex int
	ring       ringImage
	// records are all intact records, recycled ones included, newest first.
	records []*record
	// unreadableOffsets lists the blocks that the disk could not read. They count as zeros.
	unreadableOffsets []int64
	// hasFailedSync is set if any block may be readable without being durable.
	hasFailedSync bool
}

// readBlocks fills content from file, and returns the offsets of the blocks that fail with EIO.
func readBlocks(file File, content []byte, offset int64) (unreadableOffsets []int64, err error) {
	switch _, err := file.ReadAt(content, offset); {
	case err == nil || errors.Is(err, io.EOF):
		return nil, nil
	case !errors.Is(err, syscall.EIO):
		return nil, err
	case len(content) == blockSize:
		clear(content)
		return []int64{offset}, nil
	}
	for block := range slices.Chunk(content, blockSize) {
		failed, err := readBlocks(file, block, offset)
		if err != nil {
			return nil, err
		}
		unreadableOffsets, offset = append(unreadableOffsets, failed...), offset+blockSize
	}
	return unreadableOffsets, nil
}

func scanCopy(file File, blockCount uint32) (*scannedCopy, error) {
	content := make([]byte, int(blockCount)*blockSize)
	// A killed process may have left a record that is readable but not durable.
	syncErr := file.Sync()
	unreadableOffsets, err := readBlocks(file, content, 0)
	if err != nil {
		return nil, err
	}
	scanned := &scannedCopy{
		file: file, ring: content[superblockCount*blockSize:],
		unreadableOffsets: unreadableOffsets, hasFailedSync: syncErr != nil,
	}
	for index := 0; index < superblockCount && scanned.state == nil; index++ {
		state, err := decodeSuperblock(content[index*blockSize:][:blockSize])
		if err != nil {
			return nil, err
		}
		scanned.state, scanned.stateIndex = state, index
	}
	if scanned.state != nil && scanned.state.blockCount != blockCount {
		return nil, fmt.Errorf("%w: blockCount=%d, expected %d", ErrLogIncompatible, scanned.state.blockCount, blockCount)
	}
	for index := range scanned.ring.getBlockCount() {
		if decoded := scanned.ring.decodeRecord(index); decoded != nil {
			scanned.records = append(scanned.records, decoded)
		}
	}
	sortNewestFirst(scanned.records)
	return scanned, nil
}

func sortNewestFirst(records []*record) {
	slices.SortStableFunc(records, func(a, b *record) int { return cmp.Compare(b.sequence, a.sequence) })
}

// hasGap reports whether records, newest first, lack one above gapSequence that
// the newest retains.
func hasGap(records []*record, gapSequence uint64) bool {
	if len(records) == 0 {
		return false
	}
	missingSequence := records[0].sequence
	for _, present := range records {
		if present.sequence == missingSequence {
			missingSequence--
		}
	}
	return missingSequence >= records[0].tailSequence && missingSequence > gapSequence
}

// isDamaged reports whether the copy lacks something that was synced. A record
// is written only after its predecessor is synced, so only the one after the
// newest intact record can be torn. An old backup is not damaged.
func (scanned *scannedCopy) isDamaged() bool {
	if scanned.state == nil {
		return true
	}
	if scanned.state.isRepairing {
		return false
	}
	tornSequence := uint64(1)
	if len(scanned.records) > 0 {
		tornSequence += scanned.records[0].sequence
	}
	for index := range scanned.ring.getBlockCount() {
		if sequence, _ := scanned.ring.decodePrefix(index); sequence > tornSequence {
			return true
		}
	}
	return hasGap(scanned.records, scanned.state.gapSequence)
}

// mergeState adds the superblock of scanned to log.state, keeping the safer value of each field.
func (log *voteLog) mergeState(scanned *scannedCopy) error {
	for _, found := range scanned.records {
		if err := log.state.identity.bindTo(found.identity); err != nil {
			return err
		}
	}
	if scanned.state == nil {
		return nil
	}
	log.state.version = max(log.state.version, scanned.state.version)
	log.state.isLost = log.state.isLost || scanned.state.isLost
	// Any list is safe, and the one with the later floor is the newer.
	if !scanned.state.floor.IsBefore(log.state.floor) && scanned.state.nonces != (nonceList{}) {
		log.state.nonces = scanned.state.nonces
	}
	log.state.floor = selectLater(log.state.floor, scanned.state.floor)
	log.state.gapSequence = max(log.state.gapSequence, scanned.state.gapSequence)
	log.state.riskSequence = max(log.state.riskSequence, scanned.state.riskSequence)
	return log.state.identity.bindTo(scanned.state.identity)
}

// mergeRecords sets log.records to the retained records among found, and
// reports whether they account for everything that was logged.
func (log *voteLog) mergeRecords(found []*record) (isComplete bool) {
	if len(found) == 0 {
		return true
	}
	sortNewestFirst(found)
	newest, floor := found[0], log.state.floor
	retained := []*record{newest}
	isComplete = true
	for _, candidate := range found[1:] {
		successor := retained[len(retained)-1]
		isRetained := candidate.sequence >= newest.tailSequence && candidate.sequence < successor.sequence &&
			candidate.getEndBlock() <= successor.startBlock && newest.getEndBlock()-candidate.startBlock <= log.getCapacity()
		switch {
		case isRetained:
			retained = append(retained, candidate)
		case candidate.entry == successor.entry, newest.recycled.coversEntry(&candidate.entry), !floor.IsBefore(candidate.Position):
			// The record is the other copy's duplicate, or the rules exclude conflicts with it.
		default:
			// The copies have diverged: one is a backup from before the log was recreated or rolled back.
			log.state.floor, isComplete = selectLater(log.state.floor, candidate.Position), false
		}
	}
	isComplete = isComplete && !hasGap(retained, log.state.gapSequence)
	slices.Reverse(retained)
	log.records = retained
	return isComplete
}

// mayHideNextRecord reports whether an unreadable block of scanned lies where a record after the last one would.
func (log *voteLog) mayHideNextRecord(scanned *scannedCopy) bool {
	for index := range uint64(maxRecordBlockCount) {
		if slices.Contains(scanned.unreadableOffsets, computeRingOffset((log.getLastRecord().getEndBlock()+index)%log.getRingBlockCount())) {
			return true
		}
	}
	return false
}

// listRepairs returns the ring blocks in which scanned must change, by index.
// The others are nil, and so is the result if there is none.
func (log *voteLog) listRepairs(scanned *scannedCopy) [][]byte {
	repairs := make([][]byte, log.getRingBlockCount())
	tailSequence := max(1, log.getLastRecord().tailSequence)
	for index := range repairs {
		if sequence, _ := scanned.ring.decodePrefix(uint64(index)); sequence >= tailSequence {
			repairs[index] = make([]byte, blockSize)
		}
	}
	for _, retained := range log.records {
		blockNumber := retained.startBlock
		for block := range slices.Chunk(retained.encodeBlocks(), blockSize) {
			if bytes.Equal(block, scanned.ring.getBlock(blockNumber)) {
				block = nil
			}
			repairs[blockNumber%log.getRingBlockCount()] = block
			blockNumber++
		}
	}
	if scanned.hasFailedSync || len(scanned.unreadableOffsets) > 0 || scanned.state != nil && scanned.state.isRepairing {
		for index, block := range repairs {
			copy(scanned.ring.getBlock(uint64(index)), block)
		}
		return [][]byte{scanned.ring}
	}
	if !slices.ContainsFunc(repairs, func(block []byte) bool { return block != nil }) {
		return nil
	}
	return repairs
}

// repairCopy makes scanned equal to log. The lost state is durable before the
// damage that caused it is overwritten, and isRepairing tells the next recovery
// that the gaps of an interrupted repair are not damage.
//
// After a failed sync, Linux keeps the pages readable and marks them clean, so a later sync
// stores nothing. Whatever the previous process may have written last is therefore written
// again: the superblocks, the last record, and the whole ring after an interrupted repair.
func (log *voteLog) repairCopy(scanned *scannedCopy) error {
	repairs := log.listRepairs(scanned)
	if repairs == nil {
		if err := log.rewriteLastRecord(scanned.file); err != nil {
			return err
		}
		return writeSuperblock(scanned.file, log.state, scanned.stateIndex)
	}
	repairing := log.state
	repairing.isRepairing = true
	if err := writeSuperblock(scanned.file, repairing, scanned.stateIndex); err != nil {
		return err
	}
	for index, block := range repairs {
		if err := writeRingBlocks(scanned.file, block, uint64(index), log.getRingBlockCount()); err != nil {
			return err
		}
	}
	if err := log.rewriteLastRecord(scanned.file); err != nil {
		return err
	}
	return writeSuperblock(scanned.file, log.state, 0)
}

// rewriteLastRecord writes the last record, if there is one, and syncs file.
func (log *voteLog) rewriteLastRecord(file File) error {
	last := log.getLastRecord()
	if err := writeRingBlocks(file, last.encodeBlocks(), last.startBlock, log.getRingBlockCount()); err != nil {
		return err
	}
	return file.Sync()
}

func (log *voteLog) needsRepair(scanned *scannedCopy) bool {
	return scanned.state == nil || *scanned.state != log.state || log.listRepairs(scanned) != nil
}

// rewriteCopies does what repairCopy would for two copies that need no repair, in two successive syncs instead of six.
// A write can destroy its block, so each step writes the last record of only one copy, and one superblock of each.
func (log *voteLog) rewriteCopies(scans [2]*scannedCopy) error {
	for step := range superblockCount {
		if err := log.updateCopies(func() {}, func(index int, file File) error {
			if err := log.state.writeBlock(file, (scans[index].stateIndex+1+step)%superblockCount); err != nil {
				return err
			}
			if index == step {
				return log.rewriteLastRecord(file)
			}
			return file.Sync()
		}); err != nil {
			return fmt.Errorf("repair vote log: %w", err)
		}
	}
	return nil
}

// recoverLog reads the union of copies and repairs them, one after the other.
// A zero identity accepts any log. If only the repair fails, it returns the log with the error.
func recoverLog(identity logIdentity, copies [2]File, options Options) (*voteLog, error) {
	blockCount, err := options.getBlockCount()
	if err != nil {
		return nil, err
	}
	log := &voteLog{copies: copies, isSequential: options.IsSequential, state: superblock{version: initialLogVersion, blockCount: blockCount, identity: identity}}
	var scans [2]*scannedCopy
	var scanErrors [2]error
	_ = log.updateCopies(func() {}, func(index int, file File) error {
		scans[index], scanErrors[index] = scanCopy(file, blockCount)
		return nil
	})
	for index, err := range scanErrors {
		if err == nil {
			err = log.mergeState(scans[index])
		}
		if err != nil {
			return nil, fmt.Errorf("read vote log copy %d: %w", index, err)
		}
	}
	isComplete := log.mergeRecords(slices.Concat(scans[0].records, scans[1].records))
	if !isComplete || scans[0].isDamaged() || scans[1].isDamaged() || slices.ContainsFunc(scans[:], log.mayHideNextRecord) {
		log.state.isLost = true
	}
	if log.state.isLost {
		log.state.gapSequence, log.state.riskSequence = log.getLastRecord().sequence, 0
		log.state.version = max(log.state.version, recordsLogVersion) // The lost part may have had it.
	}
	if options.NonceFile != nil {
		if err := log.attachNonceRecords(options); err != nil {
			return nil, err
		}
	}
	log.unrepaired = &scans
	return log, log.completeRepair()
}

// completeRepair returns nil once both copies durably equal log. After an error, the next call repeats every write.
func (log *voteLog) completeRepair() error {
	if log.isUpgrading {
		if err := log.nonceRecords.Sync(); err != nil {
			return err
		}
		log.isUpgrading = false
	}
	switch scans := log.unrepaired; {
	case scans == nil:
	case slices.ContainsFunc(scans[:], log.needsRepair):
		for index, scanned := range scans {
			if err := log.repairCopy(scanned); err != nil {
				return fmt.Errorf("repair vote log copy %d: %w", index, err)
			}
		}
	default:
		if err := log.rewriteCopies(*scans); err != nil {
			return err
		}
	}
	log.unrepaired = nil
	return nil
}

// recreatedFloor marks a log as recreated. It excludes nothing, because every horizon is above it.
var recreatedFloor = Position{Round: 1}

func (log *voteLog) isRiskAccepted() bool {
	return log.getLastRecord().headerVoteSequence < log.state.riskSequence
}

// findLastPositionAtRisk returns the round before the first prepare or commit vote after AcceptRisk, or zero if the log does not retain that vote.
func (log *voteLog) findLastPositionAtRisk() Position {
	for _, logged := range log.records {
		if log.state.riskSequence > 0 && logged.headerVoteSequence >= log.state.riskSequence && logged.headerVoteSequence == logged.sequence {
			return Position{SetNumber: logged.SetNumber, Round: logged.Round - 1}
		}
	}
	return Position{}
}

// wasLostAtAcceptance reports whether the log was lost when its present risk was accepted.
func (log *voteLog) wasLostAtAcceptance() bool {
	state := &log.state
	// An earlier release moved riskSequence at a repetition.
	wasRepeated := state.floor == recreatedFloor && log.getLastRecord().headerVoteSequence <= state.gapSequence
	return wasRepeated || state.floor != Position{} && state.riskSequence == state.gapSequence+1
}

// AcceptRisk repairs copies from what is readable and ends the lost state without
// a horizon. The member may then contradict a statement that the log has lost.
// It takes effect only while the log matches options.Marker, in which the next start puts a new log nonce. No Signer may have copies open.
func AcceptRisk(copies [2]File, options Options) error {
	log, err := recoverLog(logIdentity{}, copies, options)
	if err != nil {
		return err
	}
	if log.state.isLost {
		log.state.floor = selectLater(log.state.floor, recreatedFloor)
	}
	// A repetition keeps riskSequence, which shows whether the log was lost.
	if log.state.isLost = false; !log.isRiskAccepted() {
		// The floor keeps the rounds of an earlier accepted risk accounted for, because a reboot can revoke this one.
		log.state.floor = selectLater(log.state.floor, log.findLastPositionAtRisk())
		log.state.riskSequence = log.getLastRecord().sequence + 1
	}
	if err := log.writeState(log.state); err != nil {
		return fmt.Errorf("write vote log: %w", err)
	}
	if options.Marker == nil {
		return nil
	}
	return writeMarker(options.Marker, markerContent{digest: computeLogDigest(log.state.floor, log.getLastRecord())})
}
