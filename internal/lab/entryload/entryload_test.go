package entryload

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/entrymeter"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

var recordDaySizes = &history.EntrySizes{Min: 200, Mean: 500, Max: 2048}

func buildOwnLine(number int) document.StreamEntry {
	posted := (&Application{KeyPrefix: "run-", Sizes: recordDaySizes}).buildEntry(number)
	return document.StreamEntry{Type: document.TypeStreamEntry, Key: posted.Key, Data: posted.Data}
}

func encodeLines(lines ...any) (stream []byte) {
	for _, line := range lines {
		stream = append(append(stream, document.Encode(line)...), '\n')
	}
	return stream
}

func readRecords(t testing.TB, stream []byte) (records []history.Record) {
	application := &Application{KeyPrefix: "run-", Sizes: recordDaySizes}
	application.WriteRecord = func(entries history.Entries) { records = append(records, history.Record{Entries: &entries}) }
	application.shown.Store(&streamPosition{nextBatch: 1})
	require.ErrorIs(t, application.recordStream(bytes.NewReader(stream)), io.EOF)
	return records
}

var batchLine = document.StreamBatch{Type: document.TypeStreamBatch, Batch: 1, Time: document.FormatTime(0)}

func TestPlantedViolationsAreReported(t *testing.T) {
	findViolation := func(streams ...[]any) error {
		run := &loadRun{firstBatch: 1}
		for _, lines := range streams {
			run.records = append(run.records, readRecords(t, encodeLines(append(lines, batchLine)...)))
		}
		return run.findViolation()
	}
	first, second := buildOwnLine(0), buildOwnLine(1)
	altered, extended, foreign, ofOtherRun := buildOwnLine(0), buildOwnLine(0), buildOwnLine(0), buildOwnLine(0)
	altered.Data[0]++
	extended.Data, foreign.Member, ofOtherRun.Key = append(extended.Data, 0), 1, "other-0"
	valid := []any{first, foreign, ofOtherRun, second}
	require.NoError(t, findViolation(valid, valid))
	require.Equal(t, []history.EntryRange{{Count: 2}}, readRecords(t, encodeLines(append(valid, batchLine)...))[0].Entries.Streamed.Own)
	for name, lines := range map[string][]any{
		"duplicate": {first, first}, "reordered": {second, first}, "altered": {altered}, "extended": {extended}, "repeated batch": {batchLine},
	} {
		require.ErrorIs(t, findViolation(lines), ErrViolation, name)
	}
	require.ErrorIs(t, findViolation(valid, []any{first, foreign, second, ofOtherRun}), ErrViolation)
}

func TestRunIsIncompleteWithoutEachEntryTheTrailingBatchesAndAProof(t *testing.T) {
	application := &Application{Schedule: entrymeter.BuildSchedules(&history.EntryLoad{EntriesPerSecond: 10}, 1, time.Second)[0]}
	findMissingResult := func(position streamPosition, hasProof bool) error {
		application.shown.Store(&position)
		return (&loadRun{applications: []*Application{application}, lastEntryBatch: 3, hasProof: hasProof}).findMissingResult()
	}
	require.NoError(t, findMissingResult(streamPosition{8, 10}, true))
	require.ErrorIs(t, findMissingResult(streamPosition{8, 9}, true), ErrViolation)
	require.ErrorIs(t, findMissingResult(streamPosition{7, 10}, true), ErrViolation)
	require.ErrorIs(t, findMissingResult(streamPosition{8, 10}, false), ErrViolation)
}

func TestSizesHaveTheirRangeAndMean(t *testing.T) {
	const entryCount = 20000
	total, smallest, largest := 0, recordDaySizes.Max, 0
	for number := range entryCount {
		size := len(buildOwnLine(number).Data)
		total, smallest, largest = total+size, min(smallest, size), max(largest, size)
	}
	require.InDelta(t, recordDaySizes.Mean, total/entryCount, 10)
	require.Equal(t, recordDaySizes.Min, smallest)
	require.InDelta(t, recordDaySizes.Max-5, largest, 5)
}

func BenchmarkRecordStream(b *testing.B) {
	const entryCount = 10000
	for name, member := range map[string]protocol.MemberID{"own": 0, "foreign": 1} {
		var stream []byte
		for number := range entryCount {
			line := buildOwnLine(number)
			line.Member = member
			stream = append(stream, encodeLines(line)...)
		}
		stream = append(stream, encodeLines(batchLine)...)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				readRecords(b, stream)
			}
			b.ReportMetric(float64(b.N*entryCount)/b.Elapsed().Seconds(), "entries/s")
		})
	}
}
