package archive

import (
	"bytes"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/diskfault"
)

func readFiles(t testing.TB, directory string) map[string][]byte {
	contents := map[string][]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			contents[path], err = os.ReadFile(path)
		}
		return err
	}))
	return contents
}

// diskModel records what syncs have made durable, and fails writes and syncs on request.
type diskModel struct {
	durableContents map[string][]byte
	durablePaths    map[string]bool
	// remainingOperationCount is the number of writes and syncs that succeed.
	remainingOperationCount int
}

func (disk *diskModel) handleOperation(operation diskfault.Operation, path string) error {
	if operation == diskfault.OperationRead {
		return nil
	}
	if disk.remainingOperationCount--; disk.remainingOperationCount < 0 {
		return syscall.ENOSPC
	}
	if operation == diskfault.OperationWrite {
		return nil
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		disk.durableContents[path], err = os.ReadFile(path)
	}
	for _, entry := range entries {
		disk.durablePaths[filepath.Join(path, entry.Name())] = true
	}
	return err
}

// cutPower drops a random subset of the unsynced files, size changes and sectors.
func (disk *diskModel) cutPower(t *testing.T, random *rand.Rand, directory string) {
	const sectorSize = 512
	contents := readFiles(t, directory)
	for _, path := range slices.Sorted(maps.Keys(contents)) {
		if filepath.Base(path) == identityName {
			continue
		}
		if !disk.durablePaths[path] && random.IntN(2) == 0 {
			require.NoError(t, os.Remove(path))
			delete(disk.durableContents, path)
			continue
		}
		content, durable := contents[path], disk.durableContents[path]
		content = content[:len(durable)+random.IntN(len(content)-len(durable)+1)]
		for offset := 0; offset < len(content); offset += sectorSize {
			if sector := content[offset:min(offset+sectorSize, len(content))]; random.IntN(3) == 0 {
				clear(sector)
				copy(sector, durable[min(offset, len(durable)):])
			}
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
		disk.durableContents[path], disk.durablePaths[path] = content, true
	}
}

func TestSurvivePowerLossKillAndFullDisk(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			const batchCount = 200
			random, certificates, directory := newRandom(seed), buildChain(seed, batchCount), t.TempDir()
			disk := &diskModel{durableContents: map[string][]byte{}, durablePaths: map[string]bool{}}
			options := getTestOptions()
			options.FaultHook = disk.handleOperation
			var durableBatches map[uint64]bool
			allowedSnapshots := []string{""}
			for restartIndex := range 10 {
				a := openArchive(t, directory, options)
				require.Subset(t, certificates.listStored(t, a), durableBatches)
				require.Contains(t, allowedSnapshots, loadSnapshot(t, a))
				for step := range 2 {
					disk.remainingOperationCount = random.IntN(40)
					stored := certificates.listStored(t, a)
					first := 1 + random.Uint64N(batchCount-15)
					for batch := first; batch < first+15; batch++ {
						if err := a.PutCertificate(certificates[batch]); err == nil {
							stored[batch] = true
						} else {
							require.ErrorIs(t, err, syscall.ENOSPC)
						}
					}
					require.Equal(t, stored, certificates.listStored(t, a))
					snapshot := strings.Repeat(fmt.Sprint(restartIndex, step), 1+random.IntN(1000))
					allowedSnapshots = append(allowedSnapshots, snapshot)
					if err := a.SaveCheckpoint([]byte(snapshot)); err == nil {
						durableBatches, allowedSnapshots = stored, []string{snapshot}
					} else {
						require.ErrorIs(t, err, syscall.ENOSPC)
					}
				}
				abandonArchive(t, a)
				if random.IntN(2) == 0 {
					disk.cutPower(t, random, directory)
				}
			}
			a := openArchive(t, directory, getTestOptions())
			certificates.fillGaps(t, a)
			require.Len(t, certificates.listStored(t, a), batchCount)
			certificates.requirePath(t, a, 1+random.Uint64N(batchCount), batchCount)
		})
	}
}

func TestFirstBatchSyncOverlapsThatOfItsDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options, syncedPaths := getTestOptions(), make(chan string, 8)
		options.FaultHook = func(operation diskfault.Operation, path string) error {
			if operation == diskfault.OperationSync {
				time.Sleep(time.Second)
				syncedPaths <- path
			}
			return nil
		}
		a := openArchive(t, t.TempDir(), options)
		buildChain(6, 2).putRange(t, a, 1, 1)
		startTime := time.Now()
		require.NoError(t, a.SyncBatches())
		require.Len(t, syncedPaths, 2)
		require.Equal(t, time.Second, time.Since(startTime))
	})
}

func TestRecoverBatchesStoredAfterCheckpoint(t *testing.T) {
	directory, certificates := t.TempDir(), buildChain(6, 200)
	a := openArchive(t, directory, getTestOptions())
	certificates.putRange(t, a, 30, 40)
	require.NoError(t, a.SaveCheckpoint(nil))
	certificates.putRange(t, a, 10, 70)
	certificates.putRange(t, a, 150, 200)
	expected := certificates.listStored(t, a)
	abandonArchive(t, a)
	require.Equal(t, expected, certificates.listStored(t, openArchive(t, directory, Options{ReadOnly: true})))
}

func TestRewriteRecordsAfterFailedSync(t *testing.T) {
	options, shouldFail := getTestOptions(), true
	var operations []diskfault.Operation
	options.FaultHook = func(operation diskfault.Operation, path string) error {
		if !strings.Contains(filepath.Base(path), leaderSeries) || operation == diskfault.OperationRead {
			return nil
		} else if operation == diskfault.OperationSync && shouldFail {
			return syscall.EIO
		}
		operations = append(operations, operation)
		return nil
	}
	a := openArchive(t, t.TempDir(), options)
	buildChain(1, 1).putRange(t, a, 1, 1)
	require.ErrorIs(t, a.SaveCheckpoint(nil), syscall.EIO)
	shouldFail, operations = false, nil
	require.NoError(t, a.SaveCheckpoint(nil))
	require.Equal(t, []diskfault.Operation{diskfault.OperationWrite, diskfault.OperationSync}, operations)
}

func TestSyncLoadedSlotBeforeOverwritingTheOther(t *testing.T) {
	directory, options := t.TempDir(), getTestOptions()
	writeSample(t, directory)
	var accesses []string
	options.FaultHook = func(operation diskfault.Operation, path string) error {
		if name := filepath.Base(path); strings.HasPrefix(name, checkpointSeries) && operation != diskfault.OperationRead {
			accesses = append(accesses, fmt.Sprint(operation, " ", name))
		}
		return nil
	}
	require.NoError(t, openArchive(t, directory, options).SaveCheckpoint(nil))
	require.Equal(t, []string{"write checkpoint-0", "sync checkpoint-0", "write checkpoint-1", "sync checkpoint-1"}, accesses)
}

func TestOnlyMediaErrorsBecomeGaps(t *testing.T) {
	options := getTestOptions()
	var readError error
	options.FaultHook = func(diskfault.Operation, string) error { return readError }
	a := openArchive(t, t.TempDir(), options)
	buildChain(1, 2).putRange(t, a, 1, 2)
	readError = syscall.EMFILE
	_, err := a.ReadCertificate(2)
	require.ErrorIs(t, err, syscall.EMFILE)
	require.EqualValues(t, 2, a.GetLatestBatch())
	readError = syscall.EIO
	_, err = a.ReadCertificate(2)
	require.ErrorIs(t, err, ErrNotFound)
	require.EqualValues(t, 1, a.GetLatestBatch())
	readError = nil
	_, err = a.FindByTime(1 << 50)
	require.ErrorIs(t, err, ErrIncomplete)
}

// requireSampleIsUsable requires that the sample serves nothing wrong, and returns its batch count.
func requireSampleIsUsable(t *testing.T, a *Archive, certificates chain, expectedPath protocol.Path) int {
	if actual, err := a.BuildHistoryPath(t.Context(), expectedPath.LeafIndex+1, expectedPath.TreeSize); err == nil {
		require.Equal(t, expectedPath, actual)
	} else {
		require.ErrorIs(t, err, ErrIncomplete)
	}
	for _, actual := range listRoundCertificates(t, a, 0, 0, 2) {
		require.Equal(t, buildRoundCertificate(protocol.TypePrepare, 1), actual)
	}
	batchCount := 0
	for batch := uint64(1); batch < uint64(len(certificates)); batch++ {
		err := a.ReadRange(batch, uint64(len(certificates)-1), func(encoded []byte) error {
			if !bytes.Equal(codec.Encode(certificates[batch]), encoded) {
				t.Fatalf("batch %d has a wrong encoding", batch)
			}
			batch++
			batchCount++
			return nil
		})
		if err != nil {
			require.ErrorIs(t, err, ErrNotFound)
		}
	}
	return batchCount
}

func TestDamageToAnyByteCostsAtMostOneBatch(t *testing.T) {
	slowtest.SkipIfShort(t)
	directory := t.TempDir()
	certificates := writeSample(t, directory)
	expectedPath := certificates.buildExpectedPath(36, 36)
	for path, content := range readFiles(t, directory) {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		for offset, value := range content {
			_, err := file.WriteAt([]byte{value ^ 1<<(offset%8)}, int64(offset))
			require.NoError(t, err)
			a, err := Open(directory, Options{ReadOnly: true})
			require.NoError(t, err)
			minBatchCount, allowedSnapshots := 36, []string{"newer"}
			if filepath.Base(filepath.Dir(path)) == batchDirectory {
				minBatchCount--
			} else if filepath.Base(path) == buildSlotName(2) {
				allowedSnapshots = append(allowedSnapshots, "older")
			}
			require.GreaterOrEqual(t, requireSampleIsUsable(t, a, certificates, expectedPath), minBatchCount, "path=%s offset=%d", path, offset)
			require.Contains(t, allowedSnapshots, loadSnapshot(t, a))
			require.NoError(t, a.Close())
			_, err = file.WriteAt([]byte{value}, int64(offset))
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
	}
}

func TestScrubFindsDamageForRepair(t *testing.T) {
	directory, options, log := t.TempDir(), getTestOptions(), new(bytes.Buffer)
	options.Logger = slog.New(slog.NewTextHandler(log, nil))
	certificates := writeSample(t, directory)
	segmentPath := fmt.Sprintf("%s/batches/0000000000.leader.%d", directory, len(codec.Encode(certificates[1])))
	content := readFiles(t, directory)[segmentPath]
	content[0]++
	require.NoError(t, os.WriteFile(segmentPath, content, 0o600))
	require.NoError(t, os.Remove(filepath.Join(directory, historyName)))

	a := openArchive(t, directory, options)
	requireScrub := func(expected ScrubResult) {
		actual, err := a.ScrubBatches(20)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	requireScrub(ScrubResult{HasFoundDamage: true})
	require.Contains(t, log.String(), "first_batch=1 last_batch=1")
	requireScrub(ScrubResult{CheckedBatchCount: 20})
	require.NoError(t, a.Close())
	a = openArchive(t, directory, options)
	requireScrub(ScrubResult{CheckedBatchCount: 15, IsPassComplete: true})
	certificates.fillGaps(t, a)
	require.Len(t, certificates.listStored(t, a), 36)

	require.NoError(t, os.Truncate(filepath.Join(directory, historyName), 0))
	requireScrub(ScrubResult{CheckedBatchCount: 20})
	requireScrub(ScrubResult{CheckedBatchCount: 16, IsPassComplete: true})
	require.Len(t, readFiles(t, directory)[filepath.Join(directory, historyName)], nodeRecordSize)
}

func TestOpenAfterDeletionOfFiles(t *testing.T) {
	for pattern, expectedGap := range map[string]interval{"checkpoint-*": {}, "identity": {}, "batches/0000000000.*": {1, 32}, "batches/*": {1, 36}} {
		directory := t.TempDir()
		certificates := writeSample(t, directory)
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
		a := openArchive(t, directory, getTestOptions())
		from, to, _ := a.FindNewestGap()
		require.Equal(t, expectedGap, interval{from, to}, pattern)
		require.Equal(t, expectedGap.last != 36, a.GetLatestBatch() == 36, pattern)
		certificates.fillGaps(t, a)
		require.Len(t, certificates.listStored(t, a), 36)
	}
}

// FuzzCheckpoint stores arbitrary bytes in a slot under a valid checksum. A
// false list of stored batches may cause gaps, but no wrong answer.
func FuzzCheckpoint(f *testing.F) {
	f.Add(codec.Encode(&checkpoint{sequence: 4, highestBatch: 36, stored: intervalSet{{1, 9}, {20, 36}}, snapshot: []byte("state")}))
	f.Add(codec.Encode(&checkpoint{sequence: 4, highestBatch: MaxBatch, scrubCursor: 7, stored: intervalSet{{1, MaxBatch}}}))
	directory := f.TempDir()
	certificates := writeSample(f, directory)
	expectedPath := certificates.buildExpectedPath(3, 36)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, buildSlotName(0)), buildSlotRecord(testNetworkID, checkpointSeries, encoded), 0o600))
		a := openArchive(t, directory, Options{ReadOnly: true})
		listedCount := 0
		for batch := uint64(1); batch <= 36; batch++ {
			listedCount += int(min(1, a.countStored(batch)))
		}
		// Every listed batch is served. A slot that is refused costs no batch at all.
		require.Equal(t, listedCount, requireSampleIsUsable(t, a, certificates, expectedPath))
		if slot, err := a.readSlot(0); err != nil || slot.sequence == 0 {
			require.Equal(t, 36, listedCount)
		}
		requireRepairIsComplete(t, directory, certificates)
		if a.countStored(20) > 0 {
			actual, err := a.FindByRound(certificates[20].Header.Round)
			require.NoError(t, err)
			require.EqualValues(t, 20, actual.Header.Batch)
		}
	})
}

// requireRepairIsComplete checks, on a copy of directory, that storing the unlisted batches again restores all of them.
func requireRepairIsComplete(t *testing.T, directory string, certificates chain) {
	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	a := openArchive(t, copyDirectory, getTestOptions())
	if len(a.state.stored) >= MaxGapCount {
		return
	}
	for batch := uint64(36); batch > 0; batch-- {
		if a.countStored(batch) == 0 {
			_, gapEnd, hasGap := a.FindNewestGap()
			require.True(t, batch > a.state.highestBatch || hasGap && gapEnd >= batch, "batch %d is missing without a reported gap", batch)
			require.NoError(t, a.PutCertificate(certificates[batch]))
		}
	}
	require.Len(t, certificates.listStored(t, a), 36)
	certificates.requirePath(t, a, 3, 36)
}

// A new process cannot tell which pages of the cache a failed sync has left clean but unwritten.
func TestRewriteRecoveredRecordsBeforeTheirFirstSync(t *testing.T) {
	directory, options, certificates := t.TempDir(), getTestOptions(), buildChain(1, 2)
	a := openArchive(t, directory, options)
	certificates.putRange(t, a, 1, 1)
	require.NoError(t, a.SaveCheckpoint(nil))
	certificates.putRange(t, a, 2, 2)
	abandonArchive(t, a)
	var operations []diskfault.Operation
	options.FaultHook = func(operation diskfault.Operation, path string) error {
		if strings.Contains(filepath.Base(path), leaderSeries) && operation != diskfault.OperationRead {
			operations = append(operations, operation)
		}
		return nil
	}
	require.NoError(t, openArchive(t, directory, options).SaveCheckpoint(nil))
	require.Equal(t, []diskfault.Operation{diskfault.OperationWrite, diskfault.OperationSync}, operations)
}

// FuzzUnverifiedMarks stores arbitrary marks under a valid checksum. They may cost signature checks, but no batch.
func FuzzUnverifiedMarks(f *testing.F) {
	f.Add(codec.Encode(&checkpoint{highestBatch: MaxBatch, stored: intervalSet{{1, 9}, {20, MaxBatch}}}))
	directory := f.TempDir()
	certificates := writeSample(f, directory)
	expectedPath := certificates.buildExpectedPath(3, 36)
	acceptAll := func(run []protocol.LeaderCertificate) (int, error) { return len(run), nil }
	f.Fuzz(func(t *testing.T, encoded []byte) {
		content := appendChecksum(computeSeriesSeed(testNetworkID, unverifiedName), bytes.Clone(encoded))
		require.NoError(t, os.WriteFile(filepath.Join(directory, unverifiedName), content, 0o600))
		a := openArchive(t, directory, Options{ReadOnly: true, NetworkID: testNetworkID, VerifyCertificates: acceptAll})
		require.Equal(t, 36, requireSampleIsUsable(t, a, certificates, expectedPath))
	})
}
