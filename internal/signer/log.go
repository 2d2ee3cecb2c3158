package signer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"

	"laketon.example/laketon/internal/protocol"
)

// Limits on Options.BlockCount.
const (
	DefaultBlockCount = 256
	MinBlockCount     = 32
)

// File is one copy of the vote log. Every access covers whole 4 KiB blocks.
type File interface {
	io.ReaderAt
	io.WriterAt
	// Sync returns nil only if all earlier writes survive a power loss.
	Sync() error
	Close() error
}

// asyncFile is a File that can write and sync without occupying a thread.
type asyncFile interface {
	// Each call starts one operation. The caller waits for it before it starts another.
	startWrite(blocks []byte, offset int64) (wait func() error)
	startSync() (wait func() error)
}

// Options configures a vote log.
type Options struct {
	// OwnerKey identifies the member across key rotations. The first Open binds
	// the log to it and to the network id.
	OwnerKey protocol.PublicKey
	// FindKeys returns the member's keys in the given member set, or nil. It is called concurrently.
	// If it is not set, the keys passed to Open sign for every set.
	FindKeys func(memberSetHash protocol.Hash) Keys
	// Marker tells a restart from a rollback. If it is nil, as for a log that is only inspected, [AcceptRisk] alone confirms the log.
	Marker Marker
	// reportRevokedRisk, if set, is called when Open undoes [AcceptRisk].
	reportRevokedRisk func()
	// FreshLogNonce, at least MinLogNonce, becomes the log nonce unless a marker that matches the log has one. The default is random.
	FreshLogNonce uint64
	// NonceFile and BallotFile hold the [NonceRecords]. If both are nil, as for a log that is only inspected, there are none, and the log keeps its version.
	NonceFile, BallotFile File
	// MinSetNumber is a member set that is known to have taken office, although the trust store may lack it.
	MinSetNumber uint32
	// BlockCount is the size of a copy in 4 KiB blocks, or 0 for
	// DefaultBlockCount, which is the size that CreateLog and OpenLogFile use.
	BlockCount uint32
	// IsSequential makes the signer start no goroutine. A simulator sets it for a
	// deterministic order of calls; on a disk it doubles the latency of a vote.
	IsSequential bool
}

func (options Options) getBlockCount() (uint32, error) {
	blockCount := cmp.Or(options.BlockCount, DefaultBlockCount)
	if blockCount < MinBlockCount {
		return 0, fmt.Errorf("vote log: blockCount=%d, expected at least %d", blockCount, MinBlockCount)
	}
	return blockCount, nil
}

// InitializeLog writes the initial record to an empty file and syncs it.
func InitializeLog(file File, options Options) error {
	blockCount, err := options.getBlockCount()
	if err != nil {
		return err
	}
	return writeSuperblock(file, superblock{version: initialLogVersion, blockCount: blockCount}, 0)
}

// writeSuperblock replaces both superblocks of file, so that one is valid at
// every instant. The one at currentIndex, which a reader would use, goes last.
func writeSuperblock(file File, state superblock, currentIndex int) error {
	for _, index := range []int{1 - currentIndex, currentIndex} {
		if err := state.writeBlock(file, index); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return nil
}

func (state superblock) writeBlock(file File, index int) error {
	_, err := file.WriteAt(state.encodeBlock(), int64(index)*blockSize)
	return err
}

func computeRingOffset(blockIndex uint64) int64 { return int64(superblockCount+blockIndex) * blockSize }

// writeRingBlocks writes blocks from startBlock on, wrapping at ringBlockCount.
func writeRingBlocks(file File, blocks []byte, startBlock, ringBlockCount uint64) error {
	for index := startBlock % ringBlockCount; len(blocks) > 0; index = 0 {
		size := min(uint64(len(blocks)), (ringBlockCount-index)*blockSize)
		if _, err := file.WriteAt(blocks[:size], computeRingOffset(index)); err != nil {
			return err
		}
		blocks = blocks[size:]
	}
	return nil
}

// voteLog is the writer's view of two identical copies.
type voteLog struct {
	copies       [2]File
	isSequential bool
	state        superblock
	// records are the retained records, oldest first.
	records []*record
	// unrepaired holds the scans of both copies until completeRepair succeeds. No other write may precede that.
	unrepaired *[2]*scannedCopy
	// nonceRecords is nil without Options.NonceFile. If isUpgrading is set, they must be durable before state.
	nonceRecords *NonceRecords
	isUpgrading  bool
}

func (log *voteLog) getRingBlockCount() uint64 { return uint64(log.state.blockCount) - superblockCount }

// getCapacity returns the number of blocks that retained records may span. The
// rest of the ring takes the next record, so a torn write damages none of them.
func (log *voteLog) getCapacity() uint64 { return log.getRingBlockCount() - maxRecordBlockCount }

// getLastRecord returns a zero record if the log is empty.
func (log *voteLog) getLastRecord() *record {
	if len(log.records) == 0 {
		return &record{}
	}
	return log.records[len(log.records)-1]
}

// buildRecord returns the record that logs request after the last one.
//
// It recycles records up to releasedSequence once half of the capacity is in
// use, which leaves room to vote after a restart, before anything is released.
// Records from highestVote on are recycled only if the ring is full.
func (log *voteLog) buildRecord(request entry, attachment []byte, releasedSequence uint64, highestVote Position) (*record, error) {
	last := log.getLastRecord()
	next := &record{
		entry: request, attachment: string(attachment), identity: log.state.identity,
		sequence: last.sequence + 1, startBlock: last.getEndBlock(), tailSequence: last.sequence + 1,
		recycled: last.recycled, headerVoteSequence: last.headerVoteSequence,
	}
	next.blockCount = next.computeBlockCount()
	if request.Statement.Type == protocol.TypePrepare || request.Statement.Type == protocol.TypeCommit {
		next.headerVoteSequence = next.sequence
	}
	for _, oldest := range log.records {
		usedBlockCount, isReleased := next.getEndBlock()-oldest.startBlock, oldest.sequence <= releasedSequence
		isFull := usedBlockCount > log.getCapacity()
		if isFull && !isReleased {
			return nil, fmt.Errorf("%w: releasedSequence=%d, expected at least %d", ErrLogFull, releasedSequence, oldest.sequence)
		}
		isExpendable := isReleased && usedBlockCount > log.getCapacity()/2 && oldest.IsBefore(highestVote)
		if !isFull && !isExpendable {
			next.tailSequence = oldest.sequence
			break
		}
		next.recycled.addEntry(&oldest.entry)
	}
	return next, nil
}

// addRecord updates the view once written is durable.
func (log *voteLog) addRecord(written *record) {
	written.attachment = ""
	log.records = append(log.records, written)
	for log.records[0].sequence < written.tailSequence {
		log.records = log.records[1:]
	}
}

// writeRecord makes next durable in both copies, and calls compute meanwhile.
func (log *voteLog) writeRecord(next *record, duringSync, compute func()) error {
	blocks, ringBlockCount := next.encodeBlocks(), log.getRingBlockCount()
	first, isFirstAsync := log.copies[0].(asyncFile)
	second, isSecondAsync := log.copies[1].(asyncFile)
	if index := next.startBlock % ringBlockCount; isFirstAsync && isSecondAsync && index+next.blockCount <= ringBlockCount {
		offset := computeRingOffset(index)
		waitForFirst, waitForSecond := first.startWrite(blocks, offset), second.startWrite(blocks, offset)
		compute()
		if err := errors.Join(waitForFirst(), waitForSecond()); err != nil {
			return err
		}
		waitForFirst, waitForSecond = first.startSync(), second.startSync()
		duringSync()
		return errors.Join(waitForFirst(), waitForSecond())
	}
	return log.updateCopies(func() { compute(); duringSync() }, func(_ int, file File) error {
		if err := writeRingBlocks(file, blocks, next.startBlock, ringBlockCount); err != nil {
			return err
		}
		return file.Sync()
	})
}

// writeState makes state durable in both copies.
func (log *voteLog) writeState(state superblock) error {
	return log.updateCopies(func() {}, func(_ int, file File) error { return writeSuperblock(file, state, 0) })
}

// updateCopies runs compute, and update for each copy, in parallel.
func (log *voteLog) updateCopies(compute func(), update func(index int, file File) error) error {
	var group sync.WaitGroup
	var errs [2]error
	for index, file := range log.copies {
		if log.isSequential {
			errs[index] = update(index, file)
		} else {
			group.Go(func() { errs[index] = update(index, file) })
		}
	}
	compute()
	group.Wait()
	return errors.Join(errs[:]...)
}
