// Package archive stores verified certificates and the history tree on disk.
// docs/reference/archive-format.md describes every byte.
//
// A record's file and offset follow from its batch, so batches may arrive in
// any order and no index exists. The set of stored batches is only a hint:
// every read verifies the record's checksum, and a record that fails becomes a
// gap that the caller fills from peers.
//
// All methods are safe for concurrent use. Only Open, SaveCheckpoint, SyncBatches,
// RemoveExpiredSegments, PutAncestors, VerifyNextRun and Close wait for the disk to sync.
package archive

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/statefile"
)

const (
	// MaxBatch is the highest batch that the archive accepts.
	MaxBatch = 1 << 40
	// MaxGapCount is the number of gaps at which PutCertificate refuses to open another.
	MaxGapCount = 1 << 16

	// defaultSegmentHeight gives segments of 65,536 batches.
	defaultSegmentHeight = 16
	batchDirectory       = "batches"
	roundDirectory       = "rounds"
)

// Errors that callers can test with errors.Is.
var (
	ErrNotFound = errors.New("not in the archive")
	// ErrPruned reports a batch before the start of retention. It also matches ErrNotFound.
	ErrPruned       = fmt.Errorf("%w: older than the retained batches", ErrNotFound)
	ErrIncomplete   = errors.New("archive has a gap in the required batches")
	ErrReadOnly     = errors.New("archive is read-only")
	ErrClosed       = errors.New("archive is closed")
	ErrLocked       = errors.New("archive is in use by another process")
	ErrWrongNetwork = errors.New("archive belongs to another network")
	ErrTooManyGaps  = errors.New("archive has too many gaps")
)

// Options configures Open.
type Options struct {
	// NetworkID must equal the id that the archive was created with. With
	// ReadOnly, the zero value accepts any network.
	NetworkID protocol.Hash
	// ReadOnly opens an existing archive without locking or modifying it.
	ReadOnly bool
	// RetainedBatchCount is the minimum number of latest batches to keep.
	// SaveCheckpoint deletes older ones in whole segments. 0 keeps everything.
	RetainedBatchCount uint64
	// GenesisSetHash is the hash of member set 0, which the archive records for readers without the genesis. It may be zero.
	GenesisSetHash protocol.Hash
	// VerifyCertificates is [protocol.TrustStore.VerifySignatures]. If it is nil, the certificates
	// that PutAncestors has stored are read without a signature check.
	VerifyCertificates func([]protocol.LeaderCertificate) (validCount int, err error)
	// Logger receives reports of damage. Nil discards them.
	Logger *slog.Logger
	// Monitor, if not nil, watches all files of a writable archive.
	Monitor *statefile.Monitor
	// FaultHook receives each access to a segment, history or checkpoint file.
	FaultHook diskfault.Hook

	// segmentHeight replaces defaultSegmentHeight in a new archive.
	segmentHeight uint8
}

// Archive is an open archive directory.
type Archive struct {
	options Options
	unlock  func() error
	files   *fileStore
	batches *table
	rounds  *table
	// firstListedBatch is the lowest batch in the checkpoint that Open found, or 0. Its segment may have been pruned since that checkpoint.
	firstListedBatch uint64
	// isLatestListed is whether that checkpoint lists the latest batch that Open found, or AddUnwritten got the latest from a synced file.
	isLatestListed bool
	// settings is nil in a read-only archive without a valid settings file.
	settings *settings
	// headRound is the round of the latest stored batch.
	headRound atomic.Uint64

	// checkpointMutex serializes checkpoints. It is the only lock that is held
	// during a sync. The lock order is the order of the fields.
	checkpointMutex sync.Mutex
	// unreportedSyncErr is the failure of a sync outside SaveCheckpoint, whose caller must learn of it.
	unreportedSyncErr error
	// checkedSyncCount counts the failed syncs whose lost records have become gaps.
	checkedSyncCount uint64
	// areSettingsUnsaved makes the next checkpoint write the settings file.
	areSettingsUnsaved bool

	// writeMutex makes the conflict check and the write of a record atomic.
	writeMutex sync.Mutex

	// stateMutex guards state. It is never held during I/O.
	stateMutex sync.RWMutex
	state      checkpoint
	// unlisted holds the batches that were stored since the last checkpoint.
	unlisted intervalSet
	// unverified holds the batches whose signatures may be unchecked. It is replaced, never modified.
	unverified   intervalSet
	headFrontier protocol.Frontier

	// slotRecords holds the latest valid content of each checkpoint slot, or nil.
	slotRecords [2]atomic.Pointer[[]byte]

	// unwritten maps each batch of AddUnwritten that has no record yet to its encoded certificate.
	unwritten sync.Map

	// These belong to the caller of PutAncestors and VerifyNextRun.
	unsyncedAncestorCount, unsavedVerifiedCount int
}

// Open opens the archive in directory, and creates it unless options.ReadOnly
// is set. It reads the checkpoint and the records written since, not the history.
func Open(directory string, options Options) (*Archive, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	a := &Archive{
		options: options,
		unlock:  func() error { return nil },
		files:   newFileStore(directory, options),
	}
	a.files.recoverContent = a.recoverContent
	if err := a.loadDirectory(directory); err != nil {
		return nil, errors.Join(fmt.Errorf("open archive %s: %w", directory, err), a.files.closeFiles(), a.unlock())
	}
	return a, nil
}

func (a *Archive) loadDirectory(directory string) error {
	if !a.options.ReadOnly {
		for _, name := range []string{batchDirectory, roundDirectory} {
			if err := atomicfile.MakeDirectory(filepath.Join(directory, name), 0o750); err != nil {
				return err
			}
		}
		unlock, err := LockDirectory(a.options.Monitor, directory)
		if err != nil {
			return err
		}
		a.unlock = unlock
	}
	stored, err := openIdentity(directory, a.options)
	if err != nil {
		return err
	}
	a.options.NetworkID = stored.networkID
	if a.batches, err = openTable(a.files, batchDirectory, stored.networkID, stored.segmentHeight); err != nil {
		return err
	}
	if a.rounds, err = openTable(a.files, roundDirectory, stored.networkID, roundSegmentHeight); err != nil {
		return err
	}
	a.files.watchFiles(slices.Concat(a.batches.listFileNames(), a.rounds.listFileNames(), []string{historyName, buildSlotName(0), buildSlotName(1)}))
	if err := a.recoverState(); err != nil {
		return err
	}
	if err := a.loadMarks(); err != nil {
		return err
	}
	a.openSettings()
	if batch := a.GetLatestBatch(); batch > 0 {
		run, _ := a.batches.readRun(leaderSeries, batch-1, 1) // Without it, all rounds are retained until the next batch.
		if head := decodeCertificate(run, batch); head != nil {
			a.headRound.Store(head.Header.Round)
		}
	}
	return nil
}

// GetNetworkID returns the id of the network that the archive belongs to.
func (a *Archive) GetNetworkID() protocol.Hash { return a.options.NetworkID }

// Close makes every stored certificate durable and releases the directory.
// Further calls return nil.
func (a *Archive) Close() error {
	a.checkpointMutex.Lock()
	defer a.checkpointMutex.Unlock()
	var err error
	if a.files.checkWritable() == nil {
		snapshot, _ := a.LoadCheckpoint()
		err = a.writeCheckpoint(snapshot)
	}
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	return errors.Join(err, a.files.closeFiles(), a.unlock())
}

// LockDirectory creates the directory of an archive if it is missing, and excludes every other writer until unlock is called.
func LockDirectory(monitor *statefile.Monitor, directory string) (unlock func() error, err error) {
	if err := atomicfile.MakeDirectory(directory, 0o750); err != nil {
		return nil, err
	}
	if unlock, err = monitor.LockFile(filepath.Join(directory, "lock")); errors.Is(err, statefile.ErrLocked) {
		err = ErrLocked
	}
	return unlock, err
}
