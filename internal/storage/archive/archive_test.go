package archive

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/diskfault"
)

var shouldWriteSample = flag.Bool("write-sample", false, "write the sample archive of the current format version")

func TestQueriesMatchReference(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			const batchCount = 300
			random, certificates, directory := newRandom(seed), buildChain(seed, batchCount), t.TempDir()
			a, stored := openArchive(t, directory, getTestOptions()), map[uint64]bool{}
			for range 12 {
				first := 1 + random.Uint64N(batchCount)
				for _, offset := range random.Perm(int(min(random.Uint64N(70), batchCount+1-first))) {
					require.NoError(t, a.PutCertificate(certificates[first+uint64(offset)]))
					stored[first+uint64(offset)] = true
				}
				if random.IntN(4) == 0 {
					require.NoError(t, a.Close())
					a = openArchive(t, directory, getTestOptions())
				}
				requireReferenceAnswers(t, a, certificates, stored)
				treeSize := 1 + random.Uint64N(batchCount)
				batch := 1 + random.Uint64N(treeSize)
				isProvable := true
				for other := uint64(1); other <= treeSize; other++ {
					isProvable = isProvable && (stored[other] || other == batch)
				}
				if isProvable {
					certificates.requirePath(t, a, batch, treeSize)
				} else {
					_, err := a.BuildHistoryPath(t.Context(), batch, treeSize)
					require.ErrorIs(t, err, ErrIncomplete)
				}
			}
			certificates.fillGaps(t, a)
			for treeSize := uint64(1); treeSize <= batchCount; treeSize += 1 + random.Uint64N(8) {
				certificates.requirePath(t, a, 1+random.Uint64N(treeSize), treeSize)
			}
		})
	}
}

// requireReferenceAnswers compares the lookups with answers derived from the complete chain.
func requireReferenceAnswers(t *testing.T, a *Archive, certificates chain, stored map[uint64]bool) {
	require.Equal(t, stored, certificates.listStored(t, a))
	var latestBatch uint64
	for batch := range stored {
		latestBatch = max(latestBatch, batch)
	}
	require.Equal(t, latestBatch, a.GetLatestBatch())

	var expectedGap interval
	for batch := uint64(1); batch <= latestBatch; batch++ {
		if !stored[batch] && (batch == 1 || stored[batch-1]) {
			expectedGap.first = batch
		}
		if !stored[batch] {
			expectedGap.last = batch
		}
		requireAnswer := func(isKnown bool) func(*protocol.LeaderCertificate, error) {
			return func(actual *protocol.LeaderCertificate, err error) {
				if isKnown != (err == nil) || (isKnown && actual.Header.Batch != batch) || (!isKnown && !errors.Is(err, ErrIncomplete)) {
					t.Fatalf("batch=%d isKnown=%t: actual=%v err=%v", batch, isKnown, actual, err)
				}
			}
		}
		header := &certificates[batch].Header
		requireAnswer(stored[batch])(a.FindByRound(header.Round))
		requireAnswer(stored[batch])(a.FindByRound(header.ParentRound + 1))
		requireAnswer(stored[batch])(a.FindByTime(header.TimeUnixMillis))
		requireAnswer(stored[batch] && (stored[batch+1] || batch == latestBatch))(a.FindByTime(header.TimeUnixMillis + 489))
	}
	from, to, found := a.FindNewestGap()
	require.Equal(t, expectedGap, interval{from, to})
	require.Equal(t, expectedGap.first != 0, found)
	_, err := a.FindByRound(certificates[latestBatch].Header.Round + 1)
	require.ErrorIs(t, err, ErrNotFound)

	batch := expectedGap.last + 1
	err = a.ReadRange(batch, math.MaxUint64, func(encoded []byte) error {
		require.Equal(t, codec.Encode(certificates[batch]), encoded)
		batch++
		return nil
	})
	require.ErrorIs(t, err, ErrNotFound)
	require.Equal(t, latestBatch+1, batch)
}

func TestRefuseArgumentsOutOfRange(t *testing.T) {
	a := openArchive(t, t.TempDir(), getTestOptions())
	buildChain(1, 5).putRange(t, a, 1, 5)
	for _, batch := range []uint64{0, MaxBatch + 1} {
		require.ErrorContains(t, a.PutCertificate(&protocol.LeaderCertificate{Header: protocol.Header{Batch: batch}}), "expected a batch from 1")
		_, err := a.BuildHistoryPath(t.Context(), batch, batch)
		require.ErrorIs(t, err, protocol.ErrInvalidPath)
	}
	_, err := a.BuildHistoryPath(t.Context(), 1, MaxBatch)
	require.ErrorIs(t, err, ErrIncomplete)
	_, err = a.FindByTime(math.MinInt64)
	require.ErrorIs(t, err, ErrNotFound)
	_, err = a.FindByRound(0)
	require.ErrorIs(t, err, ErrNotFound)
	require.ErrorContains(t, a.PutRoundCertificate(0, buildRoundCertificate(protocol.TypeProposal, 1)), "expected a vote")
	require.ErrorContains(t, a.SaveCheckpoint(make([]byte, MaxSnapshotSize+1)), "snapshotSize")
}

func TestRefuseGapBeyondLimit(t *testing.T) {
	a, certificates := openArchive(t, t.TempDir(), getTestOptions()), buildChain(1, 10)
	for index := range uint64(MaxGapCount - 1) {
		a.addStored(100+2*index, 100+2*index)
	}
	require.NoError(t, a.PutCertificate(certificates[5]))
	require.ErrorIs(t, a.PutCertificate(certificates[3]), ErrTooManyGaps)
	require.ErrorIs(t, a.PutCertificate(certificates[7]), ErrTooManyGaps)
	certificates.putRange(t, a, 4, 7)
}

func TestReportFork(t *testing.T) {
	a, certificates := openArchive(t, t.TempDir(), getTestOptions()), buildChain(1, 40)
	certificates.putRange(t, a, 32, 32)
	for batch, modifyHeader := range map[uint64]func(*protocol.Header){
		31: func(header *protocol.Header) { header.Leader++ },
		32: func(header *protocol.Header) { header.Convicted = protocol.NewBitmap(1000) },
		33: func(header *protocol.Header) { header.ParentHash[0]++ },
	} {
		received := *certificates[batch]
		modifyHeader(&received.Header)
		var fork *ForkError
		require.ErrorAs(t, a.PutCertificate(&received), &fork)
		require.Equal(t, &ForkError{Stored: certificates[32], Received: &received}, fork)
	}
	repeated := *certificates[32]
	repeated.VoteRound++
	require.NoError(t, a.PutCertificate(&repeated))
	require.Equal(t, map[uint64]bool{32: true}, certificates.listStored(t, a))
}

func TestOpenChecksLockNetworkAndVersion(t *testing.T) {
	directory, certificates := filepath.Join(t.TempDir(), "archive"), buildChain(1, 3)
	_, err := Open(directory, Options{ReadOnly: true})
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoDirExists(t, directory)

	a := openArchive(t, directory, getTestOptions())
	_, err = Open(directory, getTestOptions())
	require.ErrorIs(t, err, ErrLocked)
	require.NoError(t, a.Close())
	require.NoError(t, a.Close())
	require.ErrorIs(t, a.PutCertificate(certificates[1]), ErrClosed)

	for _, options := range []Options{{}, {NetworkID: protocol.Hash{9}}, {NetworkID: protocol.Hash{9}, ReadOnly: true}} {
		_, err = Open(directory, options)
		require.ErrorIs(t, err, ErrWrongNetwork)
	}
	a = openArchive(t, directory, Options{ReadOnly: true})
	require.Equal(t, testNetworkID, a.GetNetworkID())
	require.ErrorIs(t, a.PutCertificate(certificates[1]), ErrReadOnly)
	require.ErrorIs(t, a.SaveCheckpoint(nil), ErrReadOnly)

	record := appendChecksum(0, append([]byte(identityMagic), formatVersion+1))
	require.NoError(t, os.WriteFile(filepath.Join(directory, identityName), append(record, record...), 0o600))
	_, err = Open(directory, getTestOptions())
	require.ErrorContains(t, err, "archiveFormatVersion=2, expected 1")
}

func TestRetentionKeepsLatestBatchesProvable(t *testing.T) {
	options, directory, certificates := getTestOptions(), t.TempDir(), buildChain(2, 700)
	options.RetainedBatchCount = 100
	a := openArchive(t, directory, options)
	certificates.putRange(t, a, 1, 700)
	require.NoError(t, os.Truncate(filepath.Join(directory, historyName), 0))
	require.NoError(t, a.SaveCheckpoint(nil))
	require.NoError(t, a.Close())

	a = openArchive(t, directory, options)
	require.NoError(t, a.PutCertificate(certificates[576]))
	require.Len(t, certificates.listStored(t, a), 700-576)
	require.Len(t, a.batches.listSegments(), 4)
	_, _, found := a.FindNewestGap()
	require.False(t, found)
	_, err := a.FindByTime(certificates[576].Header.TimeUnixMillis)
	require.ErrorIs(t, err, ErrPruned)
	certificates.requirePath(t, a, 577, 700)
	certificates.requirePath(t, a, 700, 700)
}

func TestRoundCertificatesKeepOrderAndWindow(t *testing.T) {
	directory := t.TempDir()
	a := openArchive(t, directory, getTestOptions())
	expected := []*protocol.SignedStatement{
		buildRoundCertificate(protocol.TypePrepare, 4095), buildRoundCertificate(protocol.TypeSkip, 4095), buildRoundCertificate(protocol.TypeCommit, 4096),
		buildRoundCertificate(protocol.TypeAbstain, 4097),
	}
	for _, index := range []int{3, 2, 1, 0, 0} {
		require.NoError(t, a.PutRoundCertificate(1, expected[index]))
	}
	conflicting := *expected[0]
	conflicting.HeaderHash[0]++
	var conflict *RoundConflictError
	require.ErrorAs(t, a.PutRoundCertificate(1, &conflicting), &conflict)
	require.Equal(t, expected[0], conflict.Stored)
	require.NoError(t, a.PutRoundCertificate(2, &conflicting))

	require.NoError(t, a.PutRoundCertificate(2, buildRoundCertificate(protocol.TypeSkip, 4095+RetainedRoundCount)))
	require.NoError(t, a.SaveCheckpoint(nil))
	require.NoError(t, a.Close())
	a = openArchive(t, directory, getTestOptions())
	require.Equal(t, expected, listRoundCertificates(t, a, 1, 0, 5000))
	require.Equal(t, expected[:2], listRoundCertificates(t, a, 1, 4095, 4095))

	require.NoError(t, a.PutRoundCertificate(2, buildRoundCertificate(protocol.TypeSkip, 4096+RetainedRoundCount)))
	require.NoError(t, a.SaveCheckpoint(nil))
	require.Equal(t, expected, listRoundCertificates(t, a, 1, 0, 5000), "expected all rounds after the latest batch")
	head := buildChain(1, 1)[1]
	head.Header.Round, head.VoteRound = 4097+RetainedRoundCount, 4097+RetainedRoundCount
	require.NoError(t, a.PutCertificate(head))
	require.NoError(t, a.Close())
	a = openArchive(t, directory, getTestOptions())
	require.NoError(t, a.SaveCheckpoint(nil))
	require.NoError(t, a.PutRoundCertificate(1, expected[0]))
	require.Equal(t, expected[2:], listRoundCertificates(t, a, 1, 0, math.MaxUint64))
	expiredPaths, err := filepath.Glob(filepath.Join(directory, roundDirectory, "0000000000.*"))
	require.NoError(t, err)
	require.Empty(t, expiredPaths)
}

func TestReadAndWriteDuringBlockedSync(t *testing.T) {
	options, certificates := getTestOptions(), buildChain(3, 80)
	syncStarted, syncAllowed := make(chan struct{}), make(chan struct{})
	blockFirstSync := sync.OnceFunc(func() { close(syncStarted); <-syncAllowed })
	options.FaultHook = func(operation diskfault.Operation, _ string) error {
		if operation == diskfault.OperationSync {
			blockFirstSync()
		}
		return nil
	}
	a := openArchive(t, t.TempDir(), options)
	certificates.putRange(t, a, 1, 40)
	var group errgroup.Group
	group.Go(func() error { return a.SaveCheckpoint([]byte("state")) })
	<-syncStarted
	certificates.putRange(t, a, 41, 80)
	certificates.requirePath(t, a, 7, 80)
	require.Empty(t, loadSnapshot(t, a))
	close(syncAllowed)
	require.NoError(t, group.Wait())
	require.Equal(t, "state", loadSnapshot(t, a))
}

func TestConcurrentUse(t *testing.T) {
	slowtest.SkipIfShort(t)
	const batchCount = 1500
	a, certificates := openArchive(t, t.TempDir(), getTestOptions()), buildChain(4, batchCount)
	var writers, readers errgroup.Group
	var isFinished atomic.Bool
	for seed := range uint64(3) {
		writers.Go(func() (err error) {
			for count, index := range newRandom(seed).Perm(batchCount) {
				err = errors.Join(err, a.PutCertificate(certificates[index+1]))
				if count == 700 {
					err = errors.Join(err, a.SaveCheckpoint([]byte("state")))
				}
			}
			return err
		})
		readers.Go(func() error {
			for random := newRandom(seed); !isFinished.Load(); {
				header := &certificates[1+random.IntN(batchCount)].Header
				if actual, err := a.FindByRound(header.Round); err == nil && actual.Header.Batch != header.Batch {
					return fmt.Errorf("batch=%d, expected %d", actual.Header.Batch, header.Batch)
				}
				if result, err := a.ScrubBatches(50); err != nil || result.HasFoundDamage {
					return errors.Join(err, fmt.Errorf("scrub: %+v", result))
				}
			}
			return nil
		})
	}
	err := writers.Wait()
	isFinished.Store(true)
	require.NoError(t, errors.Join(err, readers.Wait()))
	require.Len(t, certificates.listStored(t, a), batchCount)
	require.LessOrEqual(t, len(a.files.openFiles), maxOpenFileCount)
	certificates.requirePath(t, a, 1000, batchCount)
}

// writeSample stores 36 batches, one round certificate and two checkpoints,
// and removes the preallocated zeros.
func writeSample(t testing.TB, directory string) chain {
	a, certificates := openArchive(t, directory, getTestOptions()), buildChain(5, 36)
	certificates.putRange(t, a, 1, 20)
	require.NoError(t, a.SaveCheckpoint([]byte("older")))
	certificates.putRange(t, a, 21, 36)
	require.NoError(t, a.PutRoundCertificate(0, buildRoundCertificate(protocol.TypePrepare, 1)))
	require.NoError(t, a.SaveCheckpoint([]byte("newer")))
	abandonArchive(t, a)
	require.NoError(t, os.Remove(filepath.Join(directory, "lock")))
	for path, content := range readFiles(t, directory) {
		size := len(content)
		for size > checksumSize && [checksumSize]byte(content[size-checksumSize:size]) == [checksumSize]byte{} {
			size--
		}
		require.NoError(t, os.Truncate(path, int64(size)))
	}
	return certificates
}

func TestReadFrozenSample(t *testing.T) {
	if *shouldWriteSample {
		directory := fmt.Sprintf("testdata/version-%d", formatVersion)
		require.NoError(t, os.RemoveAll(directory))
		writeSample(t, directory)
	}
	a, certificates := openArchive(t, "testdata/version-1", Options{ReadOnly: true}), buildChain(5, 36)
	require.Len(t, certificates.listStored(t, a), 36)
	require.Equal(t, "newer", loadSnapshot(t, a))
	require.Equal(t, []*protocol.SignedStatement{buildRoundCertificate(protocol.TypePrepare, 1)}, listRoundCertificates(t, a, 0, 1, 1))
	a.state.stored.removeInterval(1, 32) // The path must come from the history file.
	certificates.requirePath(t, a, 33, 36)
}
