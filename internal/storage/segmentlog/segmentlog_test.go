package segmentlog_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/recordlog"
	"laketon.example/laketon/internal/storage/segmentlog"
)

const firstSegmentName = "00000000000000000001.segment"

func openLog(t testing.TB, options segmentlog.Options) *segmentlog.Log {
	log, err := segmentlog.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

func appendNumbers(t testing.TB, log *segmentlog.Log, numbers ...uint64) {
	for _, number := range numbers {
		require.NoError(t, log.AppendRecords(segmentlog.Record{Number: number, Payload: fmt.Append(nil, number)}))
	}
}

func listNumbers(t testing.TB, log *segmentlog.Log) (numbers []uint64) {
	require.NoError(t, log.ReplayRecords(func(record segmentlog.Record) error {
		numbers = append(numbers, record.Number)
		return nil
	}))
	return numbers
}

func TestReadAndDeleteAcrossSegments(t *testing.T) {
	options := segmentlog.Options{Directory: t.TempDir(), SegmentSize: 30}
	appendNumbers(t, openLog(t, options), 1, 2, 3, 4, 6, 7, 8)
	log := openLog(t, options)
	require.NoError(t, log.DeleteBefore(4))
	for number, expected := range []string{3: "3", 4: "4", 6: "6", 7: "7", 8: "8", 9: ""} {
		actual, err := log.ReadRecord(uint64(number))
		if require.Equal(t, expected, string(actual)); expected == "" {
			require.ErrorIs(t, err, segmentlog.ErrNotFound)
		}
	}
	require.NoError(t, log.DeleteAll())
	appendNumbers(t, log, 2)
	require.Equal(t, []uint64{2}, listNumbers(t, openLog(t, options)))
}

func TestDeleteKeepsHigherNumberThatArrivedEarly(t *testing.T) {
	log := openLog(t, segmentlog.Options{Directory: t.TempDir(), SegmentSize: 1})
	appendNumbers(t, log, 1, 5, 3, 4, 6)
	require.NoError(t, log.DeleteBefore(5))
	require.Equal(t, []uint64{5, 3, 4, 6}, listNumbers(t, log))
}

func TestFailedSyncLeavesNoRecord(t *testing.T) {
	for _, segmentSize := range []int64{1, 1000} {
		var failing diskfault.Operation
		options := segmentlog.Options{Directory: t.TempDir(), SegmentSize: segmentSize, FaultHook: func(operation diskfault.Operation, _ string) error {
			if operation == failing {
				return syscall.ENOSPC
			}
			return nil
		}}
		log := openLog(t, options)
		appendNumbers(t, log, 1)
		failing = diskfault.OperationSync
		require.ErrorIs(t, log.AppendRecords(segmentlog.Record{Number: 2, Payload: make([]byte, 100)}), syscall.ENOSPC)
		require.Equal(t, []uint64{1}, listNumbers(t, log))
		failing = ""
		appendNumbers(t, log, 3)
		require.Equal(t, []uint64{1, 3}, listNumbers(t, openLog(t, options)))
	}
}

func buildSegment(t testing.TB) []byte {
	directory := t.TempDir()
	appendNumbers(t, openLog(t, segmentlog.Options{Directory: directory, SegmentSize: 1000}), 1, 2, 3)
	content, err := os.ReadFile(filepath.Join(directory, firstSegmentName))
	require.NoError(t, err)
	return content
}

func writeSegment(t *testing.T, content []byte) segmentlog.Options {
	options := segmentlog.Options{Directory: t.TempDir(), SegmentSize: 1000}
	require.NoError(t, os.WriteFile(filepath.Join(options.Directory, firstSegmentName), content, 0o600))
	return options
}

// writeNumbers returns the options of a closed log with the records 1 to 3, and the path of its segment.
func writeNumbers(t *testing.T) (segmentlog.Options, string) {
	options := segmentlog.Options{Directory: t.TempDir(), SegmentSize: 1000}
	log := openLog(t, options)
	appendNumbers(t, log, 1, 2, 3)
	require.NoError(t, log.Close())
	return options, filepath.Join(options.Directory, firstSegmentName)
}

func TestDamageCostsOnlyItsRecordAndIsReported(t *testing.T) {
	content := buildSegment(t)
	recordSize := len(content) / 3
	for offset := range content {
		options, path := writeNumbers(t)
		damaged := slices.Clone(content)
		damaged[offset] ^= 0x80
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		log := openLog(t, options)
		require.Equal(t, offset >= 2*recordSize, log.HasLostTail(), "offset=%d", offset)
		require.ErrorIs(t, log.CheckFiles(), recordlog.ErrDamaged)
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, damaged, actual, "Open must change no segment")
		appendNumbers(t, log, 9)
		reopened := openLog(t, options)
		require.Equal(t, slices.Delete([]uint64{1, 2, 3, 9}, offset/recordSize, offset/recordSize+1), listNumbers(t, reopened), "offset=%d", offset)
		require.NoError(t, reopened.CheckFiles())
	}
}

func TestSegmentWithoutOffsetsTellsTornTailFromDamage(t *testing.T) {
	content := buildSegment(t)
	recordSize := len(content) / 3
	for offset := recordSize; offset < len(content); offset++ {
		torn := openLog(t, writeSegment(t, content[:offset]))
		require.False(t, torn.HasLostTail())
		appendNumbers(t, torn, 9)
		require.Equal(t, append([]uint64{1, 2}[:offset/recordSize], 9), listNumbers(t, torn), "offset=%d", offset)
		require.NoError(t, torn.CheckFiles())
		if offset < 2*recordSize {
			damaged := slices.Clone(content)
			damaged[offset] ^= 0x80
			log, isLengthIntact := openLog(t, writeSegment(t, damaged)), offset >= recordSize+4
			require.ErrorIs(t, log.CheckFiles(), recordlog.ErrDamaged, "offset=%d", offset)
			require.Equal(t, !isLengthIntact, log.HasLostTail())
			require.Equal(t, isLengthIntact, slices.Contains(listNumbers(t, log), 3))
		}
	}
}

func TestRecordForgedInPayloadIsNotRecovered(t *testing.T) {
	options, forged := segmentlog.Options{Directory: t.TempDir(), SegmentSize: 1000}, buildSegment(t)
	log := openLog(t, options)
	require.NoError(t, log.AppendRecords(segmentlog.Record{Number: 1, Payload: append(make([]byte, 4), forged...)}))
	appendNumbers(t, log, 7)
	path := filepath.Join(options.Directory, firstSegmentName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[3] = 8 // This length points at the first forged record.
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.Equal(t, []uint64{7}, listNumbers(t, openLog(t, options)))
}

func TestReopenedLogWritesLastRecordsAgainBeforeSync(t *testing.T) {
	options, record := segmentlog.Options{Directory: t.TempDir(), SegmentSize: 1}, segmentlog.Record{Number: 1, Payload: make([]byte, 1<<20)}
	require.NoError(t, openLog(t, options).AppendRecords(record, record))
	before := readWrittenByteCount(t)
	require.NoError(t, openLog(t, options).SyncRecords())
	require.Greater(t, readWrittenByteCount(t)-before, 2*len(record.Payload))
}

// readWrittenByteCount returns the bytes that this process has passed to the kernel for writing.
func readWrittenByteCount(t *testing.T) (byteCount int) {
	content, err := os.ReadFile("/proc/self/io")
	if err != nil {
		t.Skip("needs Linux's I/O accounting:", err)
	}
	_, err = fmt.Sscanf(string(content), "rchar: %d\nwchar: %d", new(int), &byteCount)
	require.NoError(t, err)
	return byteCount
}

func FuzzOpen(f *testing.F) {
	f.Add(buildSegment(f))
	f.Add(make([]byte, 64))
	f.Fuzz(func(t *testing.T, content []byte) {
		options := writeSegment(t, content)
		log := openLog(t, options)
		expected := append(listNumbers(t, log), 9)
		appendNumbers(t, log, 9)
		require.Equal(t, expected, listNumbers(t, openLog(t, options)))
	})
}

func TestRunningLogReportsAndReplacesLostSegment(t *testing.T) {
	for name, test := range map[string]struct {
		loseData func(path string) error
		expected []uint64
	}{
		"deleted":           {os.Remove, []uint64{1, 2, 3, 4, 5}},
		"deleted directory": {func(path string) error { return os.RemoveAll(filepath.Dir(path)) }, []uint64{1, 2, 3, 4, 5}},
		"truncated":         {func(path string) error { return os.Truncate(path, 20) }, []uint64{1, 5}},
	} {
		options, path := writeNumbers(t)
		log := openLog(t, options)
		appendNumbers(t, log, 4)
		require.NoError(t, test.loseData(path))
		appendNumbers(t, log, 5)
		require.Error(t, log.CheckFiles(), name)
		require.NoError(t, log.CheckFiles(), name)
		require.Equal(t, test.expected, listNumbers(t, openLog(t, options)), name)
	}
}
