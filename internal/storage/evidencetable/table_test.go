package evidencetable

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	bberrors "go.etcd.io/bbolt/errors"

	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/storage/statefile/statefiletest"
)

const testMaxSize = 64 << 20

// fixture is a table whose owner and writer are the test's goroutine.
type fixture struct {
	*Table
	t           *testing.T
	options     Options
	damageCount int
}

func newFixture(t *testing.T, maxSize int64) *fixture {
	f := &fixture{t: t}
	f.options = Options{
		Path: filepath.Join(t.TempDir(), "evidence", "table"), MaxSize: maxSize, ReportDamage: func(error) { f.damageCount++ },
		StateFiles: statefile.NewMonitor(slog.New(slog.DiscardHandler)),
	}
	f.openTable()
	t.Cleanup(func() { require.NoError(t, f.Close()) })
	return f
}

func (f *fixture) openTable() {
	var err error
	f.Table, err = Open(f.options)
	require.NoError(f.t, err)
}

func (f *fixture) reopenTable() {
	require.NoError(f.t, f.Close())
	f.openTable()
}

// testSchema derives the key 0xff, which holds the number of the other records.
var testSchema = Schema{
	IsPrimary: func(key []byte) bool { return key[0] != 0xff },
	DeriveRecords: func(records iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
		return func(yield func(key, value []byte) bool) {
			count := 0
			for key := range records {
				count += len(key) / 4
			}
			yield([]byte{0xff}, buildKey(count))
		}
	},
}

func (f *fixture) repairTable() {
	require.ErrorIs(f.t, f.GetFailure(), ErrDamaged)
	require.NoError(f.t, f.RepairFile(f.t.Context(), testSchema))
	f.reopenTable()
}

// editFile closes the table, lets edit change its bytes, and opens it again.
func (f *fixture) editFile(edit func(content page)) {
	require.NoError(f.t, f.Close())
	content, err := os.ReadFile(f.options.Path)
	require.NoError(f.t, err)
	edit(content)
	require.NoError(f.t, os.WriteFile(f.options.Path, content, 0o600))
	f.openTable()
}

func (f *fixture) commitChanges() error {
	commit := f.BeginCommit()
	err := commit.WriteChanges()
	if err == nil {
		f.FinishCommit(commit)
	}
	return err
}

func buildKey(number int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(number)) }

func buildValue(number int) []byte { return bytes.Repeat(buildKey(number), 30) }

func (f *fixture) storeRecords(count int) {
	for number := range count {
		f.PutValue(buildKey(number), buildValue(number))
	}
	require.NoError(f.t, f.commitChanges())
}

// countRecords fails the test on a record that storeRecords did not write.
func (f *fixture) countRecords() (count int) {
	for key, value := range f.ScanRange([]byte{0}, []byte{0xff}, false) {
		require.True(f.t, bytes.Equal(bytes.Repeat(key, 30), value), "key=%x", key)
		count++
	}
	return count
}

func TestTableAgreesWithMapAcrossCommitsAndCrashes(t *testing.T) {
	const keyCount = 1000
	f, random := newFixture(t, testMaxSize), rand.New(rand.NewPCG(1, 1))
	expected, durable := make(map[int][]byte), make(map[int][]byte)
	var commit *Commit
	for step := range 20_000 {
		number := random.IntN(keyCount)
		switch choice := random.IntN(1000); {
		case choice < 500:
			expected[number] = buildValue(step)[:random.IntN(100)]
			f.PutValue(buildKey(number), expected[number])
		case choice < 800:
			delete(expected, number)
			f.DeleteValue(buildKey(number))
		case choice < 900:
			require.Equal(t, expected[number], f.GetValue(buildKey(number)), "step=%d", step)
		case choice < 990:
			end, isReverse := number+random.IntN(1<<random.IntN(9)), random.IntN(2) == 0
			var expectedRecords, actualRecords []record
			for next := number; next < end; next++ {
				if expected[next] != nil {
					expectedRecords = append(expectedRecords, record{buildKey(next), expected[next]})
				}
			}
			if isReverse {
				slices.Reverse(expectedRecords)
			}
			for key, value := range f.ScanRange(buildKey(number), buildKey(end), isReverse) {
				actualRecords = append(actualRecords, record{key, value})
			}
			require.Equal(t, expectedRecords, actualRecords, "step=%d", step)
		case choice == 999:
			f.reopenTable()
			expected, commit = maps.Clone(durable), nil
		case commit == nil:
			commit, durable = f.BeginCommit(), maps.Clone(expected)
			require.NoError(t, commit.WriteChanges())
		default:
			f.FinishCommit(commit)
			commit = nil
		}
	}
	require.NoError(t, errors.Join(f.commitChanges(), f.GetFailure()))
	require.Zero(t, f.changes.Len())
	require.Zero(t, f.backlogSize)
	require.Zero(t, f.damageCount)
}

func TestFailedCommitKeepsChangesUntilBacklogLimit(t *testing.T) {
	f := newFixture(t, testMaxSize)
	var fault error = syscall.ENOSPC
	f.options.FaultHook = func(diskfault.Operation, string) error { return fault }
	f.reopenTable()
	f.PutValue(buildKey(0), buildValue(0))
	require.ErrorIs(t, f.commitChanges(), fault)
	fault = nil
	require.NoError(t, f.commitChanges())

	addChanges := func(firstNumber, count int) {
		for number := range count {
			f.PutValue(buildKey(firstNumber+number), make([]byte, maxBacklogSize/16))
		}
	}
	addChanges(100, 15)
	require.False(t, f.IsBacklogged())
	addChanges(200, 1)
	require.True(t, f.IsBacklogged())
	addChanges(300, 16)
	require.NoError(t, f.GetFailure())
	addChanges(400, 1)
	require.ErrorIs(t, f.GetFailure(), ErrBacklog)
	f.reopenTable()
	require.Equal(t, 1, f.countRecords())
}

func TestFileNeverExceedsMaxSize(t *testing.T) {
	const maxSize = 1 << 20
	f := newFixture(t, maxSize)
	var err error
	for number := 0; err == nil && number < maxSize; number++ {
		f.PutValue(buildKey(number), buildValue(number))
		if number%500 == 0 {
			err = f.commitChanges()
		}
	}
	require.ErrorIs(t, err, bberrors.ErrMaxSizeReached)
	require.Greater(t, f.GetUsage().UsedSize, f.GetUsage().LimitSize)
	status, err := os.Stat(f.options.Path)
	require.NoError(t, err)
	require.LessOrEqual(t, status.Size(), int64(maxSize))
}

func TestFileShrinksToLoweredMaxSize(t *testing.T) {
	const recordCount, keptCount = 20_000, 1000
	f := newFixture(t, testMaxSize)
	f.storeRecords(recordCount)
	f.options.MaxSize = 1 << 20
	f.reopenTable()
	for number := range recordCount {
		if number%(recordCount/keptCount) != 0 {
			f.DeleteValue(buildKey(number))
		}
	}
	require.NoError(t, f.commitChanges())
	status, err := os.Stat(f.options.Path)
	require.NoError(t, err)
	require.LessOrEqual(t, status.Size(), f.options.MaxSize)
	f.options.StateFiles.CheckFiles()
	require.Zero(t, f.options.StateFiles.CountLosses())
	f.reopenTable()
	require.Equal(t, keptCount, f.countRecords())
}

func TestTableCountsAsFullWhileTheFileSystemIs(t *testing.T) {
	const limitSize = 4 << 30
	for usage, expected := range map[Usage]int64{
		{UsedSize: 2 << 30, availableSize: minAvailableSize}:     2 << 30,
		{UsedSize: 2 << 30, availableSize: minAvailableSize - 1}: limitSize + 1,
		{UsedSize: 450 << 20, availableSize: 450 << 20}:          450 << 20,
		{UsedSize: 451 << 20, availableSize: 449 << 20}:          limitSize + 1,
		{UsedSize: minLimitSize + 1}:                             limitSize + 1,
		{UsedSize: minLimitSize}:                                 minLimitSize,
	} {
		usage.LimitSize = limitSize
		require.Equal(t, expected, usage.computeEffectiveSize())
	}
}

func TestDamagedFileYieldsNoWrongRecordAndLosesOnlyTheDamagedOnes(t *testing.T) {
	slowtest.SkipIfShort(t)
	const recordCount = 300
	f, random := newFixture(t, testMaxSize), rand.New(rand.NewPCG(1, 1))
	f.storeRecords(recordCount)
	pageCount := int(f.GetUsage().FileSize / pageSize)
	original, err := os.ReadFile(f.options.Path)
	require.NoError(t, err)
	for trial := range 300 {
		require.NoError(t, f.Close())
		content := slices.Clone(original)
		offset := random.IntN(pageCount) * pageSize
		// A page holds fewer than leafCapacity records, and is lost with its id.
		const leafCapacity = 30
		maxLostCount := leafCapacity
		switch trial % 6 {
		case 0:
			content, maxLostCount = content[:offset+1], (pageCount-offset/pageSize)*leafCapacity
		case 1:
			clear(content[offset:][:pageSize])
		default:
			byteIndex := random.IntN([]int{pageSize, 64, 64, 512}[trial%6-2])
			if content[offset+byteIndex] ^= 1 << random.IntN(8); byteIndex >= pageIDSize {
				maxLostCount = 1
			}
		}
		require.NoError(t, os.WriteFile(f.options.Path, content, 0o600))
		f.openTable()
		count := f.countRecords()
		require.True(t, count == recordCount || f.GetFailure() != nil, "trial=%d: count=%d without a failure", trial, count)
		f.PutValue(buildKey(0), buildValue(0))
		if err := cmp.Or(f.GetFailure(), f.commitChanges()); err != nil {
			f.repairTable()
			count = f.countRecords()
			require.GreaterOrEqual(t, count, recordCount-maxLostCount, "trial=%d: %v", trial, err)
			require.Equal(t, buildKey(count), f.GetValue([]byte{0xff}))
			require.NoError(t, f.GetFailure())
		}
	}
	require.Greater(t, f.damageCount, 150)
}

func TestDamagedStructureLosesNoRecord(t *testing.T) {
	getFreelist := func(content page) page {
		meta := slices.MaxFunc([]page{content, content[pageSize:]}, func(a, b page) int {
			return cmp.Compare(a.readUint64(metaTransactionOffset), b.readUint64(metaTransactionOffset))
		})
		return content[meta.readUint64(metaFreelistOffset)*pageSize:][:pageSize]
	}
	for name, edit := range map[string]func(content page, rootID uint64){
		"zeroed free list": func(content page, _ uint64) { clear(getFreelist(content)) },
		"huge count of the free list": func(content page, _ uint64) {
			binary.NativeEndian.PutUint16(getFreelist(content)[pageCountOffset:], longFreelistCount)
			binary.NativeEndian.PutUint64(getFreelist(content)[pageHeaderSize:], 1<<38)
		},
		"first meta page":  func(content page, _ uint64) { content[metaRootOffset]++ },
		"second meta page": func(content page, _ uint64) { content[pageSize+metaRootOffset]++ },
		"cycle of pages": func(content page, rootID uint64) {
			binary.NativeEndian.PutUint64(content[rootID*pageSize+pageHeaderSize+branchChildOffset:], rootID)
		},
	} {
		for _, recordCount := range []int{3, 3000} {
			t.Run(name, func(t *testing.T) {
				f := newFixture(t, testMaxSize)
				f.storeRecords(recordCount)
				rootID := f.disk.file.tree.rootID
				f.editFile(func(content page) { edit(content, rootID) })
				f.countRecords()
				f.repairTable()
				require.Equal(t, recordCount, f.countRecords())
			})
		}
	}
}

func TestInterruptedRepairContinuesAfterARestart(t *testing.T) {
	const recordCount = batchCount / 2
	f := newFixture(t, testMaxSize)
	f.storeRecords(recordCount)
	f.editFile(func(content page) { content[metaRootOffset]++ })
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	interrupting := testSchema
	interrupting.IsPrimary = func(key []byte) bool {
		if bytes.Equal(key, buildKey(recordCount-1)) {
			cancel()
		}
		return true
	}
	require.ErrorIs(t, f.RepairFile(ctx, interrupting), context.Canceled)
	f.reopenTable()
	f.repairTable()
	require.Equal(t, recordCount, f.countRecords())
}

func TestRepairOutlastsReadErrorsAndGivesUpOnlyOnALastingOne(t *testing.T) {
	const recordCount = 300
	f := newFixture(t, testMaxSize)
	f.storeRecords(recordCount)
	var isUnreadable func() bool
	f.options.FaultHook = func(operation diskfault.Operation, _ string) error {
		if operation == diskfault.OperationRead && isUnreadable() {
			return syscall.EIO
		}
		return nil
	}
	f.editFile(func(content page) { content[metaRootOffset]++ })
	isUnreadable = func() bool { return true }
	for range 2 * maxReadAttemptCount {
		require.Error(t, f.RepairFile(t.Context(), testSchema))
	}
	outageReadCount := 0
	isUnreadable = func() bool { outageReadCount++; return outageReadCount == 1 }
	require.Error(t, f.RepairFile(t.Context(), testSchema), "the outage ends within this attempt")
	isUnreadable = func() bool { return false }
	f.repairTable()
	require.Equal(t, recordCount, f.countRecords())

	f.editFile(func(content page) { content[metaRootOffset]++ })
	for attempt := 1; attempt <= maxReadAttemptCount; attempt++ {
		readCount := 0
		isUnreadable = func() bool { readCount++; return readCount == 1 }
		require.Equal(t, attempt == maxReadAttemptCount, f.RepairFile(t.Context(), testSchema) == nil, "attempt=%d", attempt)
	}
}

func TestRepairOutlastsAnOutageInWhichCachedPagesAreReadable(t *testing.T) {
	for recordCount, isCached := range map[int]func(readCount int) bool{
		100:  func(readCount int) bool { return readCount == 1 },
		3000: func(readCount int) bool { return readCount%4 != 0 },
	} {
		f := newFixture(t, testMaxSize)
		f.storeRecords(recordCount)
		readCount, isOutage := 0, true
		f.options.FaultHook = func(operation diskfault.Operation, _ string) error {
			if readCount++; isOutage && operation == diskfault.OperationRead && !isCached(readCount) {
				return syscall.EIO
			}
			return nil
		}
		f.editFile(func(content page) { content[metaRootOffset]++ })
		for range maxReadAttemptCount + 1 {
			readCount = 0
			require.Error(t, f.RepairFile(t.Context(), testSchema), "recordCount=%d", recordCount)
		}
		isOutage = false
		f.repairTable()
		require.Equal(t, recordCount, f.countRecords())
	}
}

func TestFaultInMappingIsDamage(t *testing.T) {
	f := newFixture(t, testMaxSize)
	f.storeRecords(300)
	err := lockPages(f.disk.file.descriptor, func(*pageLoader) error {
		return f.disk.file.database.View(func(transaction *bbolt.Tx) error {
			require.NoError(t, os.Truncate(f.options.Path, 0))
			transaction.Bucket(bucketName).Get(buildKey(1))
			return nil
		})
	})
	require.ErrorIs(t, err, ErrDamaged)
}

func TestLostFileIsWrittenAgain(t *testing.T) {
	statefiletest.RunLosses(t, func(t *testing.T, loseFile func(string)) {
		f := newFixture(t, testMaxSize)
		f.storeRecords(3000)
		loseFile(f.options.Path)
		f.options.StateFiles.CheckFiles()
		require.EqualValues(t, 1, f.options.StateFiles.CountLosses())
		f.reopenTable()
		if strings.HasSuffix(t.Name(), "truncated") {
			require.Equal(t, 1, f.damageCount)
			if f.GetFailure() != nil {
				f.repairTable()
			}
			f.storeRecords(3000)
		}
		require.Equal(t, 3000, f.countRecords())
		require.Zero(t, f.options.StateFiles.CountUnrestored())
	})
}

// A full disk interrupts the creation of the file, and would fail any write of the next start as well.
func TestOpenWritesNothingAfterInterruptedCreation(t *testing.T) {
	const initialPageCount = 4
	for pageCount := range initialPageCount + 1 {
		f := newFixture(t, testMaxSize)
		require.NoError(t, f.disk.createFile())
		require.NoError(t, f.Close())
		require.NoError(t, os.Truncate(f.options.Path, int64(pageCount*pageSize)))
		f.openTable()
		if status, err := os.Stat(f.options.Path); !errors.Is(err, os.ErrNotExist) {
			require.NoError(t, err)
			require.EqualValues(t, pageCount*pageSize, status.Size(), "pageCount=%d", pageCount)
		}
		if f.GetFailure() != nil {
			f.repairTable()
		}
		f.storeRecords(10)
		f.reopenTable()
		require.Equal(t, 10, f.countRecords(), "pageCount=%d", pageCount)
	}
}
