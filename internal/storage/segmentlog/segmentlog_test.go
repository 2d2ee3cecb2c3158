package segmentlog_test

import (
	"fmt"
	"os"
	"path/filepath"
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

func TestOpenDiscardsTornTailButReportsEarlierDamage(t *testing.T) {
	content := buildSegment(t)
	for offset := len(content) / 3; offset < len(content); offset++ {
		content[offset] ^= 0x80
		damaged, truncated := writeSegment(t, content), writeSegment(t, content[:offset])
		content[offset] ^= 0x80
		expected := []uint64{1, 2, 9}
		if offset < 2*len(content)/3 {
			_, err := segmentlog.Open(damaged)
			require.ErrorIs(t, err, recordlog.ErrDamaged, "offset=%d", offset)
			damaged.IsReplaceable, expected = true, []uint64{1, 9}
		}
		for _, options := range []segmentlog.Options{damaged, truncated} {
			log := openLog(t, options)
			appendNumbers(t, log, 9)
			require.Equal(t, expected, listNumbers(t, log), "offset=%d", offset)
		}
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(buildSegment(f))
	f.Add(make([]byte, 64))
	f.Fuzz(func(t *testing.T, content []byte) {
		options := writeSegment(t, content)
		options.IsReplaceable = true
		log := openLog(t, options)
		expected := append(listNumbers(t, log), 9)
		appendNumbers(t, log, 9)
		require.Equal(t, expected, listNumbers(t, openLog(t, options)))
	})
}

func TestAppendFailsOnceSegmentIsDeleted(t *testing.T) {
	options := writeSegment(t, buildSegment(t))
	log := openLog(t, options)
	require.NoError(t, os.Remove(filepath.Join(options.Directory, firstSegmentName)))
	for range 2 {
		require.ErrorIs(t, log.AppendRecords(segmentlog.Record{Number: 4}), os.ErrNotExist)
	}
}
