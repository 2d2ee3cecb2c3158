package stream_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/stream"
)

const entrySize = 100

func buildEntries(count int) []entry.Entry {
	return slices.Repeat([]entry.Entry{entry.New([entry.SaltSize]byte{}, "k", make([]byte, entrySize-21))}, count)
}

func TestRunDeliversOnlyFromCursor(t *testing.T) {
	for firstSequence, expected := range map[uint64][]uint64{0: nil, 2: nil, 3: {5}, 5: {5, 6, 7}, 6: nil, math.MaxUint64: nil} {
		var actual []uint64
		for _, delivery := range stream.SelectDeliveries(entry.Cursors{{Member: 1, NextSequence: 5}}, []*entry.Run{entry.NewRun(1, firstSequence, 0, buildEntries(3))}) {
			actual = append(actual, delivery.Sequence)
		}
		require.Equal(t, expected, actual, "firstSequence=%d", firstSequence)
	}
}

func TestRunDeliversOnlyAfterLastDeliveredEntry(t *testing.T) {
	first, second := entry.New([entry.SaltSize]byte{7: 2}, "a", nil), entry.New([entry.SaltSize]byte{7: 3}, "b", nil)
	runs := []*entry.Run{entry.NewRun(0, 5, 1, []entry.Entry{first, second})}
	for cursor, expectedCount := range map[entry.Cursor]int{
		{NextSequence: 5, LastTag: 1}: 2, {NextSequence: 5, LastTag: 2}: 0, {NextSequence: 6, LastTag: 2}: 1, {NextSequence: 6, LastTag: 1}: 0, {NextSequence: 6, LastTag: 3}: 0,
	} {
		require.Len(t, stream.SelectDeliveries(entry.Cursors{cursor}, runs), expectedCount, "cursor=%+v", cursor)
	}
}

func TestLeaderIncludesSmallestRunsUpToCapacity(t *testing.T) {
	large, small, medium := entry.NewRun(0, 0, 0, buildEntries(3)), entry.NewRun(1, 0, 0, buildEntries(1)), entry.NewRun(2, 0, 0, buildEntries(2))
	runs, capacity := []*entry.Run{large, small, medium}, len(small.Encoded)+len(medium.Encoded)
	require.Equal(t, []*entry.Run{small, medium}, stream.SelectRuns(runs, capacity))
	require.Equal(t, []*entry.Run{small}, stream.SelectRuns(runs, capacity-1))
}

func TestSendWindowPipelinesAndRepeatsAfterFailures(t *testing.T) {
	var window stream.SendWindow
	for index, step := range []struct {
		reason                     string
		cursor, queueEnd           uint64
		expectedStart, expectedEnd uint64
		reply                      stream.Reply
	}{
		{"first run", 0, 2, 0, 2, stream.ReplyAccepted},
		{"after an undecided run", 0, 4, 2, 4, stream.ReplyAccepted},
		{"after a success", 2, 6, 4, 6, stream.ReplyAccepted},
		{"after an omitted run", 2, 8, 2, 8, stream.ReplyAccepted},
		{"overlapping after a failure", 2, 9, 2, 9, stream.ReplyAccepted},
		{"backlog exceeds the limit", 8, 40, 9, 17, stream.ReplyRefused},
		{"halved limit", 9, 40, 9, 13, stream.ReplyUnreachable},
		{"unchanged limit", 9, 40, 9, 13, stream.ReplyAccepted},
		{"doubled limit", 9, 40, 13, 21, stream.ReplyAccepted},
	} {
		batch := uint64(index + 10)
		start, entries := window.SelectEntries(batch, batch-2, step.cursor, buildEntries(int(step.queueEnd-step.cursor)), entry.RunOverhead+8*entrySize)
		require.Equal(t, []uint64{step.expectedStart, step.expectedEnd}, []uint64{start, start + uint64(len(entries))}, step.reason)
		window.RecordReply(batch, step.reply)
	}
}

func TestLeaderAddsOneRefusedRunOfSingleEntry(t *testing.T) {
	small, medium, splittable := entry.NewRun(0, 0, 0, buildEntries(1)), entry.NewRun(1, 0, 0, buildEntries(5)), entry.NewRun(2, 0, 0, buildEntries(9))
	large := entry.NewRun(3, 0, 0, []entry.Entry{entry.New([entry.SaltSize]byte{}, "k", make([]byte, entry.MaxDataSize))})
	selected, totalSize := []*entry.Run{small, medium}, len(small.Encoded)+len(medium.Encoded)+len(large.Encoded)
	addRun := func(maxContentSize int) []*entry.Run {
		return stream.AddUnsplittableRun(selected, []*entry.Run{splittable, medium, large, small}, maxContentSize, func(int) int { return 0 })
	}
	require.Equal(t, []*entry.Run{small, medium, large}, addRun(totalSize))
	require.Equal(t, []*entry.Run{small, large}, addRun(totalSize-1))
}

func TestSendWindowRecoversAfterOutageWithinFourRuns(t *testing.T) {
	const outageBatchCount, maxRunSize = 20, 1 << 18
	var window stream.SendWindow
	var cursor uint64
	var entries []entry.Entry
	for batch := range uint64(outageBatchCount + 5) {
		_, entries = window.SelectEntries(batch+1, batch, cursor, buildEntries(10_000), maxRunSize)
		if window.RecordReply(batch+1, stream.ReplyAccepted); batch >= outageBatchCount {
			cursor += uint64(len(entries))
		}
	}
	require.Greater(t, len(entries)*entrySize, maxRunSize/10)
}

func TestLargestEntryFitsBesideFullShares(t *testing.T) {
	const maxBatchSize = 1 << 20
	buildRun := func(key string, dataSize int) *entry.Run {
		return entry.NewRun(0, 0, 0, []entry.Entry{entry.New([entry.SaltSize]byte{}, key, make([]byte, dataSize))})
	}
	large := buildRun(strings.Repeat("k", entry.MaxKeySize), entry.MaxDataSize)
	for _, memberCount := range []int{64, 256, 300, 1000} {
		runs := append(slices.Repeat([]*entry.Run{buildRun("k", maxBatchSize/memberCount-len(buildRun("k", 0).Encoded))}, memberCount-1), large)
		included := stream.AddUnsplittableRun(stream.SelectRuns(runs, maxBatchSize), runs, stream.ComputeMaxContentSize(maxBatchSize, memberCount), func(int) int { return 0 })
		require.Len(t, included, memberCount)
	}
	require.Equal(t, maxBatchSize, stream.ComputeMaxContentSize(maxBatchSize, 63))
}
